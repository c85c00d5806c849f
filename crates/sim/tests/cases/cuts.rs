//! A quorum with no member to spare must bring all its voters to one cut.

use std::collections::{BTreeMap, BTreeSet};

use stillframe_core::Message;
use stillframe_core::lattice::{may_cut, round_of};
use stillframe_sim::network::Noise;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::script::{Script, carries_entry_of, entries_of, sent_by, votes_of, vouches_of};
use crate::{busy, spread_out, with_seeds};

#[track_caller]
fn assert_vouches_were_split(script: &Script, voters: &[Pid]) {
    let mut rounds = BTreeMap::<_, BTreeSet<_>>::new();
    for cut in voters.iter().flat_map(|pid| vouches_of(script, *pid)) {
        rounds.entry(cut.round).or_default().insert(cut);
    }
    assert!(rounds.values().any(|cuts| cuts.len() >= 3), "no round had rival cuts");
}

/// Every member cuts at once, and each voter has one place. Seed 117409 found this.
#[test]
fn rival_cuts_with_the_least_caps_meet_the_timeout() {
    let mut setup = spread_out(7, 4, 132);
    (setup.tuning.leaderless, setup.tuning.least_caps) = (true, true);
    setup.tuning.code_from_bytes = 2;
    with_seeds(0..16, &setup, |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        script.load(&correct, busy(18.0));
        script.forget();
        script.assert_serves_in_time(&correct, ms(10_000));
        assert_vouches_were_split(&script, &correct);
    });
}

/// Cutters with quick clocks once replaced each cut before the slowest voter had come to it. Seed 2256 found this.
#[test]
fn a_bare_quorum_with_wild_clocks_comes_to_one_cut() {
    let mut setup = spread_out(40, 4, 7);
    (setup.tuning.wave_gap_min, setup.tuning.patience_min) = (ms(6), ms(14));
    setup.disk_latency = ms(28);
    with_seeds(0..3, &setup, |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        for (&pid, percent) in correct.iter().zip([50, 100, 200, 400, 1000].into_iter().cycle()) {
            script.set_clock(pid, ms(0), percent);
        }
        script.network.noise =
            Noise { jitter: ms(20), straggling: 0.2, straggle_max: ms(1000), ..Noise::default() };
        script.load(&correct, busy(15.0));
        script.forget();
        script.assert_serves(&correct, ms(500));
        assert_vouches_were_split(&script, &correct);
    });
}

/// A cutter that waited for slow voters once took a slot's older entry, which had just become too
/// old, and no one vouched. Seed 21584 found this.
#[test]
fn no_cut_for_slow_voters_holds_a_lapsed_entry() {
    with_seeds(0..4, &spread_out(13, 1, 1), |setup| {
        let mut script = Script::settled(setup);
        let (correct, _) = script.split();
        let [slow, owner, writer, ..] = correct[..] else { unreachable!() };
        script.network.lag[slow] = ms(150);
        script.wait(ms(5000));
        script.leave_a_bare_quorum();
        script.wait(ms(5000));
        script.forget();
        script.filter(move |parcel, _| match parcel.message.bare() {
            // The voters could still seal such a cut when the entry reaches them.
            Message::Cut(_) if usize::from(parcel.from) == owner => Verdict::Drop,
            message if carries_entry_of(message, owner) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        let update = script.update(owner);
        script.until("the owner signs", |world| !entries_of(world, owner).is_empty());
        script.cancel(update);
        let old = entries_of(&script, owner)[0].seq;
        let last = (round_of(old)..).find(|round| !may_cut(old, round + 1)).unwrap();
        script.urge(writer, last - 1);

        // The old entry arrives just too late for its last round, and a new one opens the next.
        let update = script.update(writer);
        script.until("the vote", |world| votes_of(world, writer).any(|it| it.round == last));
        script.unblock();
        assert_eq!((script.answer(update).round, script.snapshot().view.0[owner].seq), (last, 0));
        script.until("the owner knows", |world| world.status(owner).unwrap().round == last);
        let update = script.update(owner);
        script.answer(update);
        assert_eq!(round_of(entries_of(&script, owner)[1].seq), last + 1);

        script.assert_serves_in_time(&correct, ms(500));
        for message in correct.iter().flat_map(|pid| sent_by(&script, *pid)) {
            let Message::Cut(proposal) = message else { continue };
            let places = proposal.places.list(13).unwrap();
            assert!(places.iter().all(|(_, seq)| may_cut(*seq, proposal.cut.round)), "{places:?}");
        }
    });
}
