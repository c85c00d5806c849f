//! A quorum with no member to spare must bring all its voters to one cut.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::lattice::{Batch, Cut, Published, Round, may_cut, round_of};
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::network::Noise;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, World, ms};

use crate::script::{
    Mode, Script, carries_entry_of, cluster, entries_of, ids, is_of_a_round, sent_by, votes_of,
    vouch_in, vouches_of,
};
use crate::{busy, spread_out, with_seeds};

#[track_caller]
fn assert_vouches_were_split(script: &Script, voters: &[Pid]) {
    assert!(were_vouches_split(script, voters), "no round had rival cuts");
}

#[track_caller]
fn assert_round_ends(script: &mut Script, round: Round, limit: Duration) {
    let has_ended = script.run_until(limit, |world| world.watch.height().round >= round).unwrap();
    assert!(has_ended, "seed {}: the round stays open", script.setup.seed);
}

fn cuts_of(world: &World, pid: Pid) -> impl Iterator<Item = Cut> {
    sent_by(world, pid).flat_map(|message| match message {
        Message::Cut(proposal) => Some(proposal.cut),
        _ => None,
    })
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
            let offers = Vec::from_iter(cuts_of(&script, cutter).take(32));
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
        script.take_slots(&[owner, writer]).unwrap();
        let first = script.snapshot().view.seq(owner as _);
        script.network.lag[slow] = ms(150);
        script.wait(ms(5000));
        script.leave_a_bare_quorum();
        script.wait(ms(5000));
        script.forget();
        script.filter(move |parcel, _| match parcel.message.bare() {
            // The voters could still seal such a cut when the entry reaches them.
            Message::Cut(_) if parcel.from as usize == owner => Verdict::Drop,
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
        assert_eq!(
            (script.answer(update).round, script.snapshot().view.version(owner as _).seq),
            (last, first)
        );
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

/// A liar has its entry sealed with a false signature and without its own vouch, and only then sends the true
/// signature. Every stand-in cuts the same batch again. Seeds 88629, 563998 and 585325 found this.
#[test]
fn a_stand_ins_good_signatures_replace_those_that_a_liar_gave_for_the_same_batch() {
    with_seeds(0..8, &spread_out(4, 1, 1), |setup| {
        let mut script = Script::settled(setup);
        let [liar, ref correct @ ..] = script.order()[..] else { unreachable!() };
        script.cast(&[liar], Mode::Silent);
        script.hoard();
        script.forget();
        let signed = [script.entry(liar, script.seq(), "value")];
        let cut = script.cut_of(&signed);
        script.push(liar, correct, &[Published { signature: [1; 64], ..signed[0].clone() }]);
        script.seal_cut(liar, correct, cut);
        script.until("all ask for the signature", |world| {
            let asks = |it: &Message| matches!(it, Message::Want { job, .. } if *job == cut.batch);
            correct.iter().all(|pid| sent_by(world, *pid).any(asks))
        });
        script.push(liar, correct, &signed);
        assert_round_ends(&mut script, cut.round, TIMEOUT);
        assert_eq!(
            script.snapshot().view.version(liar as _).seq,
            signed[0].seq,
            "another batch was cut"
        );
    });
}

/// Every member cuts at once, so no one's next turn comes for seconds, and no collector gets the shares for any of
/// those cuts. Seed 521393 found this.
#[test]
fn cutters_that_have_all_had_their_turns_end_a_jam_before_their_next() {
    let mut setup = spread_out(22, 5, 100);
    (setup.tuning.leaderless, setup.tuning.least_caps) = (true, true);
    with_seeds(0..8, &setup, |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        script.wait(ms(5000));
        script.forget();
        let round = script.round() + 1;
        script.block(Verdict::Drop, |_, _, it| matches!(it, Message::Bundle(_) | Message::Plea(_)));
        correct.iter().for_each(|pid| _ = script.update(*pid));
        script.until("all cut", |it| correct.iter().all(|pid| cuts_of(it, *pid).count() > 0));
        let rivals = Vec::from_iter(correct.iter().flat_map(|pid| cuts_of(&script, *pid)));
        script.block(Verdict::Drop, move |_, _, message| {
            vouch_in(message).is_some_and(|cut| rivals.contains(cut))
        });
        assert_round_ends(&mut script, round, TIMEOUT);
        assert_vouches_were_split(&script, &correct);
        script.finish(&correct);
    });
}

/// The other cause in that seed. A voter answers a collector's recap with only its last few shares.
#[test]
fn a_collector_gets_the_vouch_that_it_lacks_though_many_have_followed_it() {
    let mut setup = spread_out(22, 1, 1);
    setup.tuning.leaderless = true;
    let mut script = Script::settled(setup);
    let (liars, voter) = ([0, 1, 2, 3, 4, 5], 6);
    script.cast(&liars, Mode::Silent);
    script.freeze();
    let cuts = liars.map(|liar| {
        let cut = script.cut_of(&[script.entry(liar, script.seq(), "rival")]);
        script.seal_cut(liar, &[voter], cut);
        cut
    });
    script.forget();
    let voters = ids(&[voter]).into_iter().collect();
    script.send(7, &ids(&[voter]), Message::Unvouched { cut: cuts[0], voters });
    script.wait(ms(10));
    assert!(vouches_of(&script, voter).any(|cut| *cut == cuts[0]));
}

/// And its main cause. A cut lost its turn if it came just before the first cutter's, or had to wait for the voter's
/// own pace. Each voter then took the rivals in another order.
#[test]
fn a_voter_vouches_for_rival_cuts_in_the_order_of_their_cutters() {
    let mut setup = spread_out(31, 1, 1);
    // No incumbent then comes before the first cutter.
    setup.tuning.flat_voters_max = 31;
    (setup.tuning.leaderless, setup.tuning.least_caps) = (true, true);
    let mut script = Script::settled(setup);
    let order = script.order();
    let (cutters, voter) = (&order[..10], order[10]);
    script.cast(cutters, Mode::Present);
    script.freeze();
    script.forget();
    let cut_of = |pid: &Pid| script.cut_of(&[script.entry(*pid, script.seq(), "rival")]);
    let cuts = Vec::from_iter(cutters.iter().map(cut_of));
    for rank in [1, 0].into_iter().chain(2..cuts.len()) {
        script.propose(cutters[rank], &[voter], cuts[rank]);
        script.wait(ms(1) / 10);
    }
    script.wait(ms(10_000));
    let mut open = BTreeSet::from_iter(&cuts);
    let vouched = vouches_of(&script, voter).filter(|cut| open.remove(cut));
    let ranks = vouched.flat_map(|cut| cuts.iter().position(|it| it == cut));
    assert_eq!(Vec::from_iter(ranks), Vec::from_iter(0..cuts.len()));
}

/// A needed voter's slow link makes the steps long, so the cutter's next turn is 8 s off. Mixed seed 735
/// found this, where the voter had been away.
#[test]
fn a_slow_voter_among_a_few_is_soon_sent_a_cut_that_it_missed() {
    with_seeds(0..8, &spread_out(7, 1, 1), |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        let slow = correct[0];
        script.network.lag[slow] = ms(200);
        script.load(&correct, busy(2.0));
        script.assert_serves(&correct, ms(10_000));
        let (round, mut cutter, mut has_missed) = (script.round() + 1, None, false);
        script.filter(move |parcel, to| {
            let is_lost = matches!(parcel.message, Message::Cut(_))
                && (*cutter.get_or_insert(parcel.from) != parcel.from
                    || to as usize == slow && !std::mem::replace(&mut has_missed, true));
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        // It would otherwise make the same cut itself.
        script.transport.lost = Some(Box::new(|it| matches!(it.message, Message::Bundle(_))));
        script.forget();
        script.update(correct[1]);
        script.until("a cut", |world| correct.iter().any(|pid| cuts_of(world, *pid).count() > 0));
        assert_round_ends(&mut script, round, TIMEOUT);
    });
}

/// One voter's slow disk makes its steps the longest, so it is the last to find the round jammed. Seed 521393 found this.
#[test]
fn a_voter_ends_a_jam_that_more_than_f_others_have_found() {
    let mut setup = spread_out(14, 5, 100);
    (setup.tuning.leaderless, setup.tuning.least_caps) = (true, true);
    with_seeds(0..12, &setup, |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        let (late, empty) = (correct[0], Batch::new(Vec::new()).unwrap().id());
        script.set_disk(late, ms(300), false);
        script.wait(ms(5000));
        (0..3).for_each(|_| script.finish(&[late]));
        script.forget();
        script.block(Verdict::Drop, move |_, _, message| match message {
            Message::Bundle(_) | Message::Plea(_) => true,
            _ => vouch_in(message).is_some_and(|cut| cut.batch != empty),
        });
        correct.iter().for_each(|pid| _ = script.update(*pid));
        let faults = script.roster.faults();
        let has_given_up = |world: &World, pid| cuts_of(world, pid).any(|cut| cut.batch == empty);
        let is_found =
            |it: &World| correct.iter().filter(|pid| has_given_up(it, **pid)).count() > faults;
        assert!(script.run_until(ms(30_000), is_found).unwrap(), "the round is not jammed");
        script.wait(ms(100));
        assert!(vouches_of(&script, late).any(|cut| cut.batch == empty));
    });
}

/// It has missed the cut, and after a long round no reminder may be due for seconds. Mixed seed 3092 found this.
#[test]
fn a_voter_that_returns_is_shown_the_open_cut_at_once() {
    let (mut script, [b, x, y, z]) = cluster();
    script.block(Verdict::Drop, move |from, _, message| from != z && vouch_in(message).is_some());
    script.send(z, &ids(&[b, x, y]), Message::Away(true));
    script.set_paused(z, true);
    script.update(x);
    script.wait(ms(3000));
    let is_shown = Rc::new(Cell::new(false));
    let seen = is_shown.clone();
    script.block(Verdict::Drop, move |_, to, message| {
        seen.set(seen.get() || to == z && matches!(message, Message::Cut(_)));
        vouch_in(message).is_some()
    });
    script.send(z, &ids(&[b, x, y]), Message::Away(false));
    assert!(script.run_until(ms(2), |_| is_shown.get()).unwrap());
}
