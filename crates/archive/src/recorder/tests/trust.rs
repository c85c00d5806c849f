//! The recorder trusts neither its node nor its wall clock.

use stillframe_core::roster::Edit;

use super::*;

impl Rig {
    fn restart(&mut self) {
        let (dir, interval) = (TempDir::new().unwrap(), Duration::from_secs(1));
        let open =
            |dir| Recorder::open(Store::open(dir).unwrap().into(), interval, Retention::default());
        self.recorder = open(dir.path()).unwrap();
        self.recorder = open(self._dir.path()).unwrap();
    }
}

#[test]
fn true_views_that_come_again_in_one_burst_are_refused() {
    let mut rig = Rig::new(Retention::default());
    let views = [(); 3].map(|()| {
        rig.write([(0, Some("a".into()))]);
        rig.view.clone()
    });
    let event = |(at, second): (usize, u64)| {
        Event::View(Sighting {
            time: 1000 * second,
            view: views[at].clone(),
            roster: rig.roster.clone(),
        })
    };
    // The first view after a break is kept at once, as one with other claims is.
    let mut events = Vec::from_iter([0, 1, 2, 0, 1, 2].into_iter().zip(1..).map(event));
    events.insert(3, Event::Lost(Cause::Node, String::new()));
    rig.recorder.handle(events, 6000);
    let heights = Vec::from_iter(rig.places().iter().map(|it| it.height));
    assert!(heights.len() >= 3 && heights.is_sorted(), "{heights:?}");
}

#[test]
fn a_certificate_that_names_no_roster_is_refused() {
    let (mut rig, operator) = (Rig::new(Retention::default()), SecretKeys::from_seed(&[99; 32]));
    // The first roster has no rival, and needs no name.
    let first = Roster::new(rig.roster.listing().clone(), Some(operator.public().signing)).unwrap();
    let first = first.founded(vec![Edit::Version(9)], &operator).unwrap();
    let change = first.propose(vec![Edit::Version(8)]).sign(&operator);
    rig.roster = first.follow(&[change]).unwrap().into();
    rig.view.snapshot = Snapshot::genesis(&rig.roster).into();
    rig.write([(0, Some("a".into()))]);
    let named = rig.view.clone();
    let certificate = &mut Arc::make_mut(&mut rig.view.snapshot).certificate;
    let Ballot { round, view, weight, .. } = certificate.ballot;
    certificate.ballot = Ballot::new(round, view, weight, None);
    let topic = Statement::Vote(&certificate.ballot).topic(&rig.roster);
    let shares = Vec::from_iter((0..).zip(&rig.keys).map(|(slot, it)| it.share(slot, topic)));
    certificate.votes = rig.roster.add_up(shares.iter());
    assert!(certificate.is_made_under(&rig.roster));
    rig.show(1000);
    rig.view = named;
    rig.show(2000);
    assert_eq!(rig.times(), [2000]);
}

#[test]
fn a_small_step_of_the_clock_dates_the_next_view_and_makes_no_gap() {
    let mut rig = Rig::new(Retention::default());
    rig.write_and_show(1000);
    rig.recorder.set_clock(2500, 1900);
    rig.write_and_show(2000);
    rig.recorder.handle(None, 3000);
    assert_eq!((rig.times(), rig.gaps()), (vec![1000, 4500], vec![]));
}

#[test]
fn a_silence_is_noticed_after_the_clock_has_gone_back() {
    let mut rig = Rig::new(Retention::default());
    rig.recorder.set_clock(100_000, 0);
    rig.write_and_show(1000);
    rig.recorder.set_clock(0, 1500);
    rig.recorder.handle(None, 1001 + SILENCE_MS_MAX);
    assert!(rig.recorder.store.progress.borrow().open_gap().is_some());
}

#[test]
fn an_answer_about_a_time_in_a_gap_outlasts_a_step_back_and_a_restart() {
    for restarts in [false, true] {
        let mut rig = Rig::new(Retention::default());
        rig.recorder.set_clock(20_000, 0);
        rig.write_and_show(1000);
        rig.recorder.handle(None, 10_000);
        assert!(rig.recorder.store.make_final(27_000).unwrap());
        restarts.then(|| rig.restart());
        rig.recorder.set_clock(0, 10_500);
        assert!(!rig.recorder.store.make_final(28_000).unwrap());
        rig.write_and_show(11_000);
        assert_eq!(rig.times(), [21_000, 27_001]);
    }
}

#[test]
fn a_silence_is_the_nodes_only_if_the_recorder_was_awake() {
    for (tick_ms, cause) in [(250, "node"), (5000, "slow")] {
        let mut rig = Rig::new(Retention::default());
        rig.write_and_show(1000);
        for now in (1000..=6000).step_by(tick_ms) {
            rig.recorder.wake(now);
            rig.recorder.handle(None, now);
        }
        rig.write_and_show(6100);
        assert_eq!(rig.gaps(), [(1000, 6100, cause.into())]);
    }
}
