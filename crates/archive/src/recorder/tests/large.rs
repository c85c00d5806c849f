//! Views that are large enough for several cores to share.

use stillframe_api::service::PastTotals;
use stillframe_client::totals::Decimal;

use super::*;

/// Records six views, in which each slot has a number among 12 KB. Gives each view with its numbers' sum.
fn large_views(rig: &mut Rig) -> Vec<(Kept, i64)> {
    let (mut random, mut numbers) = (fastrand::Rng::with_seed(1), [0; SLOTS as usize]);
    let next = |second: u64| {
        let slots = (0..SLOTS).filter(|slot| second == 1 || u64::from(slot % 3) != second % 3);
        rig.write(slots.map(|slot| {
            let log = String::from_iter((0..12_000).map(|_| random.alphanumeric()));
            let kw = random.i64(0..1000);
            numbers[slot as usize] = kw;
            (slot, Some(format!(r#"{{"log":"{log}","kw":{kw}}}"#).into()))
        }));
        rig.show(1000 * second);
        rig.recorder.handle(None, 1000 * second + 1000);
        (rig.view.clone(), numbers.iter().sum())
    };
    (1..=6).map(next).collect()
}

#[test]
fn large_views_come_back_and_are_added_up_in_any_order() {
    let mut rig = Rig::new(Retention::default());
    let (views, mut cursor) = (large_views(&mut rig), Cursor::default());
    let mut adder = PastTotals::new("field=/kw", &rig.roster).unwrap();
    for at in [0, 1, 2, 5, 3, 4] {
        let kept = cursor.read(&rig.recorder.store, rig.places()[at]).unwrap().snapshot;
        assert!(kept == views[at].0.snapshot, "{at}");
        let sum = adder.add_up(kept, &rig.roster, &[]).unwrap().all;
        assert_eq!((sum.total, sum.counted), (Decimal::from(views[at].1), SLOTS));
    }
}

#[test]
fn damage_to_any_page_of_a_large_view_is_noticed() {
    let mut rig = Rig::new(Retention::default());
    large_views(&mut rig);
    let (last, store) = (rig.places()[5], &rig.recorder.store);
    let whole = fs::read(store.segment_path(last.segment)).unwrap();
    for at in (last.key..last.end).step_by(7001) {
        let mut damaged = whole.clone();
        damaged[at as usize] ^= 1;
        fs::write(store.segment_path(last.segment), damaged).unwrap();
        assert!(Cursor::default().read(store, last).is_err_and(|it| it.is::<Damage>()), "{at}");
    }
}
