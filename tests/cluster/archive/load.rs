//! Sellers and writers run while voters, the observer and the archive are killed and paused.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::history::{LedgerRow, Moment, Past, Time};
use stillframe_client::{Claim, Client, View};
use tokio::time::sleep;

use super::ledger::claim;
use super::{Fleet, OBSERVER};
use crate::common::until;

/// What a seller knows of one period.
struct Sold {
    claimed: u64,
    kept: u64,
    /// When it began and ended.
    span: (Time, Time),
}

/// Repeats a call until it has an answer.
async fn insist<T, E>(call: impl AsyncFn() -> Result<T, E>) -> T {
    loop {
        match call().await {
            Ok(answer) => return answer,
            Err(_) => sleep(Duration::from_millis(50)).await,
        }
    }
}

/// Three of these compete for each period, which has room for two or three.
async fn sell(node: Client, seed: u64, stop: &Cell<bool>) -> BTreeMap<u64, Sold> {
    let (mut random, mut record) = (fastrand::Rng::with_seed(seed), BTreeMap::new());
    for period in (0..190).take_while(|_| !stop.get()) {
        let (began, claimed) = (Time::now(), random.u64(250..500));
        let claim = Claim { receipt: false, ..claim(period, claimed, "bid") };
        let answer = insist(async || node.reserve(&claim).await).await;
        assert_ne!(answer.reason.as_deref(), Some("unsure"), "no seller's node is killed");
        if answer.granted {
            sleep(Duration::from_millis(random.u64(..150))).await;
            let keep = [0, claimed / 2, claimed][random.usize(..3)];
            let kept = insist(async || node.give_back("line", period, "bid", keep).await).await;
            record.insert(period, Sold { claimed, kept, span: (began, Time::now()) });
        }
    }
    record
}

async fn write_and_scan(node: Client, stop: &Cell<bool>, views: &RefCell<Vec<View>>) {
    for count in (0..).take_while(|_| !stop.get()) {
        if let Ok((_, view)) = node.update_then_scan(format!("{count:2000}")).await {
            views.borrow_mut().push(view);
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn inflict_faults(fleet: &mut Fleet, shown: &mut Vec<Past>) {
    for fault in [0, 1, 2, 3, 0, 2] {
        sleep(Duration::from_millis(1200)).await;
        shown.push(fleet.catch_up().await);
        match fault {
            0 => fleet.record(&[]).await,
            1 | 2 => {
                fleet.cluster.kill(if fault == 1 { OBSERVER } else { 3 });
                sleep(Duration::from_millis(500)).await;
                fleet.cluster.start_all().await;
            }
            _ => {
                fleet.process.as_ref().unwrap().signal(Signal::STOP);
                sleep(Duration::from_millis(3500)).await;
                fleet.process.as_ref().unwrap().signal(Signal::CONT);
            }
        }
    }
}

#[tokio::test]
async fn under_faults_every_view_is_in_the_chain_and_the_ledger_is_the_sellers_own() {
    let mut fleet = Fleet::recording().await;
    let (stop, views, mut shown) = (Cell::new(false), RefCell::new(Vec::new()), Vec::new());
    let [a, b, c, d] = [0, 1, 2, 3].map(|node| fleet.cluster.client(node));
    let faults = async {
        inflict_faults(&mut fleet, &mut shown).await;
        stop.set(true);
    };
    let (first, second, third, ..) = tokio::join!(
        sell(a.clone(), 0, &stop),
        sell(b, 1, &stop),
        sell(c, 2, &stop),
        write_and_scan(a, &stop, &views),
        write_and_scan(d, &stop, &views),
        faults,
    );
    let records = [first, second, third];
    let kept: u64 = records.iter().flat_map(BTreeMap::values).map(|it| it.kept).sum();
    until("the ledger has all that was kept", async || {
        let all = fleet.archive().ledger("line", 0, 200).await.unwrap().amounts;
        (all.kept, all.undecided) == (kept, 0)
    })
    .await;

    let gaps = fleet.archive().status().await.unwrap().gaps;
    let rows = fleet.rows("ledger --pool=line --from=0 --count=200 --rows");
    let rows = rows.into_iter().filter(|it| it["gap"].is_null());
    let rows = rows.map(|it| serde_json::from_value::<LedgerRow>(it).unwrap());
    let mut rows = BTreeMap::from_iter(rows.map(|it| ((it.site.slot, it.period), it.site.amounts)));
    let (mut whole, mut skipped) = (0, 0);
    for (slot, (period, sold)) in
        (0..).zip(&records).flat_map(|(slot, it)| it.iter().map(move |it| (slot, it)))
    {
        let row = rows.remove(&(slot, *period)).unwrap();
        assert_eq!(row.kept, sold.kept);
        assert!(row.partial || row.claimed == sold.claimed, "site {slot}, period {period}");
        let is_in = |gap: &stillframe_client::history::Gap| {
            gap.from <= sold.span.1 && gap.until.is_none_or(|it| it >= sold.span.0)
        };
        whole += usize::from(!row.partial);
        skipped += usize::from(row.partial && !gaps.iter().any(is_in));
    }
    println!("{whole} whole rows, and {skipped} partial ones outside the gaps");
    assert!(rows.is_empty() && whole > 0, "{rows:?}");
    fleet.history("ledger --pool=line --from=0 --count=200 --proofs=ledger").unwrap();
    assert_eq!(fleet.verify("ledger").unwrap()["ledgers"][0]["kept"], kept);

    for past in &shown {
        fleet.assert_has(past).await;
    }
    fs::create_dir(fleet.path("all")).unwrap();
    let (archive, mut chain, mut time) = (fleet.archive(), views.take(), Time::now());
    let count = archive.status().await.unwrap().views;
    while let Ok(past) = archive.scan(Moment::At(time)).await {
        let path = fleet.path(&format!("all/{}.json", past.seen_at.0));
        fs::write(path, serde_json::to_vec(&past.view).unwrap()).unwrap();
        time = Time(past.seen_at.0 - 1);
        chain.push(past.view);
    }
    assert!(fleet.verify("all").unwrap()["scans"].as_u64().unwrap().abs_diff(count) <= 2);
    chain.sort_by_key(|it| (it.round, it.slots.iter().map(|slot| slot.seq).sum::<u64>()));
    for (low, high) in chain.windows(2).flat_map(|it| it[0].slots.iter().zip(&it[1].slots)) {
        assert!(low.seq < high.seq || low == high, "{low:?} is before {high:?}");
    }
}
