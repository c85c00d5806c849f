//! A quorum with no member to spare must bring all its voters to one cut.

use std::collections::{BTreeMap, BTreeSet};

use stillframe_core::Message;
use stillframe_core::lattice::{Cut, may_cut, round_of};
use stillframe_sim::network::Noise;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::script::{
    Mode, Script, carries_entry_of, entries_of, is_of_a_round, sent_by, votes_of, vouches_of,
};
use crate::{busy, spread_out, with_seeds};

#[track_caller]
fn assert_vouches_were_split(script: &Script, voters: &[Pid]) {
    assert!(were_vouches_split(script, voters), "no round had rival cuts");
}

fn were_vouches_split(script: &Script, voters: &[Pid]) -> bool {
    let mut rounds = BTreeMap::<_, BTreeSet<_>>::new();
    for cut in voters.iter().flat_map(|pid| vouches_of(script, *pid)) {
        rounds.entry(cut.round).or_default().insert(cut);
    }
    rounds.values().any(|cuts| cuts.len() >= 3)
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

/// The cause of that stall. A cut that was left over from the last round put its cutter's next one
/// behind all rivals, and that one also had to wait for a rival's place.
#[test]
fn the_first_cutter_is_served_at_once_after_its_old_cut_and_among_rivals() {
    let mut setup = spread_out(10, 1, 1);
    setup.tuning.least_caps = true;
    with_seeds(0..4, &setup, |setup| {
        let mut script = Script::settled(setup);
        let [first, second, third, .., voter] = script.order()[..] else { unreachable!() };
        script.cast(&[first, second, third], Mode::Silent);
        script.freeze();
        let entries = [script.entry(first, script.seq(), "good")];
        let good = script.cut_of(&entries);
        // Nobody supplies these, so each holds its place until it is pushed out.
        let hollow = |script: &Script, pid: Pid| {
            let entry = script.entry(pid, script.seq() - 2, "hollow");
            let cut = script.cut_of(&[entry]);
            script.plot().batches.get_mut(&cut.batch).unwrap().1.clear();
            cut
        };
        let old = Cut { round: good.round - 1, ..hollow(&script, first) };
        script.propose(first, &[voter], old);
        script.wait(ms(1000));
        assert!(script.was_asked_by(voter), "the old cut had no turn");
        for rival in [second, third] {
            let cut = hollow(&script, rival);
            script.propose(rival, &[voter], cut);
        }
        script.plot().requests.clear();
        let is_admitted = |_| {
            script.wait(ms(1));
            script.plot().requests.iter().any(|(_, job)| *job != old.batch)
        };
        assert!((0..20_000).any(is_admitted), "no rival got the place");
        script.forget();
        script.push(first, &[voter], &entries);
        script.propose(first, &[voter], good);
        script.wait(ms(10));
        assert!(vouches_of(&script, voter).any(|cut| *cut == good), "it waits behind its rivals");
    });
}

/// The cause of the next. New entries keep coming while one voter, whom all need, hears nothing of the round.
#[test]
fn a_cutter_repeats_a_flawless_cut_for_a_voter_that_has_yet_to_come_to_it() {
    with_seeds(0..4, &spread_out(10, 1, 1), |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        let (slow, rest) = (correct[0], &correct[1..]);
        script.forget();
        script.block(Verdict::Drop, move |from, to, message| {
            [from, to].contains(&slow) && is_of_a_round(message)
        });
        for (&writer, doublings) in rest.iter().zip(0..) {
            script.update(writer);
            script.wait(ms(50 << doublings));
        }
        script.wait(ms(20_000));
        let mut longest = 0;
        for &cutter in rest {
            let offers = sent_by(&script, cutter).flat_map(|message| match message {
                Message::Cut(proposal) => Some(proposal.cut),
                _ => None,
            });
            let offers = Vec::from_iter(offers.take(32));
            // An objection from the voters may cost one more.
            assert!(BTreeSet::from_iter(&offers).len() <= 2, "{offers:?}");
            longest = longest.max(offers.len());
        }
        assert!(longest >= 8, "no cut was offered often");
        script.assert_serves_in_time(&correct, ms(500));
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
        // Whether rivals arise in so few rounds is a matter of chance.
        for _ in 0..8 {
            if !were_vouches_split(&script, &correct) {
                script.load(&correct, busy(15.0));
                script.assert_serves(&correct, ms(500));
            }
        }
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
