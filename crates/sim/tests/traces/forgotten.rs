//! A vote that a restored disk has forgotten, and that a later liar makes a certificate of (R17).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use stillframe_core::handover::Note;
use stillframe_core::io::Standing;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::Subject;
use stillframe_core::{Message, Node, NodeId, RequestId};
use stillframe_sim::disk::Image;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, World, ms};

use crate::script::{Mode, Script, cluster, entries_of, ids, is, is_of_a_round, votes_of};

/// X and Y vote for Y's update. Y is cut off, and X is restored from a `backup` and catches up. Only then does B
/// lie, and give Y the third vote. Returns that update, and if it `scans`, a scan that began at Y before the cut.
fn certify_late(
    script: &mut Script,
    [b, x, y, z]: [Pid; 4],
    backup: Option<Image>,
    scans: bool,
) -> (RequestId, Option<RequestId>) {
    let backup = backup.unwrap_or_else(|| script.processes[x].disk.durable.clone());
    script.block(Verdict::Drop, move |_, to, message| {
        (to == b || to == z) && is_of_a_round(message) && !matches!(message, Message::Cut(_))
    });
    let update = script.update(y);
    script.until("two vote", |world| [x, y].iter().all(|pid| votes_of(world, *pid).count() > 0));
    let ballot = *votes_of(script, x).next().unwrap();
    let scan = scans.then(|| script.scan(y));
    script.wait(ms(20));
    assert!([b, z].iter().all(|pid| votes_of(script, *pid).count() == 0));

    script.block(Verdict::Drop, move |from, to, _| from == y || to == y);
    script.swap_disk(x, backup);
    script.start(x);
    [b, z].into_iter().for_each(|pid| script.restart(pid));
    script.until("X is ready", |world| world.status(x).unwrap().ready);
    let other = script.update(x);
    assert_eq!(script.answer(other).view.seq(y as NodeId), 0);
    assert!(script.faulty().is_empty());

    script.cast(&[b], Mode::Silent);
    script.block(Verdict::Drop, move |from, to, _| (from == y || to == y) && from != b);
    script.watch.forgotten = Some(ballot);
    let votes = script.forged_sum(&[b, x, y], Subject::Ballot(ballot));
    script.announce(b, &[y], &Certificate { ballot, votes });
    script.until("Y has it", |world| world.status(y).unwrap().round == ballot.round);
    script.wait(ms(2000));
    assert!(scan.iter().chain([&update]).all(|it| script.clients.answer(*it).is_none()));
    (update, scan)
}

#[test]
fn it_acknowledges_no_update() {
    let (mut script, pids @ [_, x, y, z]) = cluster();
    let (update, _) = certify_late(&mut script, pids, None, false);
    script.unblock();
    let (seq, _) = script.answer(update).saved.unwrap();
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).view.seq(y as NodeId), seq);
    script.finish(&[x, y, z]);
}

#[test]
fn it_answers_no_scan_that_has_waited() {
    let (mut script, pids @ [_, x, y, z]) = cluster();
    let (update, scan) = certify_late(&mut script, pids, None, true);
    script.cancel(update);
    script.unblock();
    assert!(script.answer(scan.unwrap()).view.seq(x as NodeId) > 0);
    script.finish(&[x, y, z]);
}

/// A life that mustered may have come between any two starts, whatever the disk says.
#[test]
fn every_start_waits_though_it_needs_no_muster() {
    let (mut script, [_, x, ..]) = cluster();
    let waits = |script: &mut Script| {
        script.until("X votes", |world| is(world, x, Standing::Voting));
        let start = script.now();
        script.until("X is ready", |world| world.status(x).unwrap().ready);
        assert!(script.now() > start + ms(5500));
    };
    waits(&mut script);
    script.restart(x);
    waits(&mut script);
    script.swap_disk(x, Image::default());
    script.start(x);
    waits(&mut script);
}

#[test]
fn a_change_of_the_roster_does_not_end_the_wait_after_a_muster() {
    let (mut script, [b, x, y, _]) = cluster();
    script.blackout(&[b, x, y]);
    let (start, update) = (script.now(), script.update(x));
    script.answer(update);
    script.until("X says that it votes", |world| world.status(x).unwrap().not_voting.is_empty());
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(x, &next);
    script.until("it is in force", |world| world.roster_in_force() == 1);
    assert!(script.now() < start + ms(3000));
    script.until("X is ready", |world| world.status(x).unwrap().ready);
    assert!(script.now() > start + ms(6000));
}

/// Y gets all but polls only every 7 s, and by its next poll Z has made another round.
#[test]
fn updates_and_scans_end_though_every_view_is_late() {
    let (mut script, [b, x, y, z]) = cluster();
    let mut requests = vec![script.update(y)];
    for turn in 0..5 {
        for (polls, span) in [(Verdict::Drop, 500), (Verdict::Pass, 6500)] {
            script.filter(move |parcel, to| match parcel.message {
                _ if to as usize != y => Verdict::Pass,
                Message::Read(_) => polls,
                _ => Verdict::Hold,
            });
            script.update(z);
            requests.extend((turn == 0 && span > 500).then(|| script.scan(y)));
            script.wait(ms(span));
        }
        let answered = requests.iter().flat_map(|it| script.clients.answer(*it)).count();
        assert!(turn >= 1 || answered == 0, "both wait for a late view");
        assert!(turn < 4 || answered == 2);
        script.unblock();
    }
    script.finish(&[b, x, y, z]);
}

/// Y's views come 8 s late, and Z makes rounds all the while, so none is fresh for a poll that follows it.
#[test]
fn scans_and_watches_go_on_where_only_certificates_and_polls_are_on_time() {
    let (mut script, [b, x, y, z]) = cluster();
    let mut scans = Vec::new();
    for turn in 0..6 {
        script.block(Verdict::Hold, move |_, to, message| {
            to == y && !matches!(message, Message::Read(_) | Message::Certificate(_))
        });
        let before = script.round();
        for step in 0..32 {
            script.update(z);
            script.wait(ms(250));
            scans.extend((turn < 2 && step < 20).then(|| script.scan(y)));
        }
        assert!(script.status(y).unwrap().round <= before + 1);
        script.unblock();
        script.until("Y has a later view", |it| it.status(y).unwrap().round > before + 1);
        script.wait(ms(1));
        assert!(script.watch.shown[&(y as NodeId)].round() > before + 1);
    }
    assert!(scans.iter().all(|it| script.clients.answer(*it).is_some()));
    script.finish(&[b, x, y, z]);
}

#[test]
fn no_watch_shows_it() {
    let (mut script, pids @ [_, x, y, z]) = cluster();
    script.until("Y shows a view", |it| it.watch.shown.contains_key(&(y as NodeId)));
    let (update, _) = certify_late(&mut script, pids, None, false);
    let held = script.status(y).unwrap().snapshot;
    assert!(script.watch.shown[&(y as NodeId)].round() < held.round());
    script.cancel(update);
    script.unblock();
    script.until("Y shows what X saved", |it| {
        it.watch.shown[&(y as NodeId)].view.seq(x as NodeId) > 0
    });
    script.finish(&[x, y, z]);
}

#[test]
fn a_watch_has_a_view_that_came_while_polls_failed_once_they_work() {
    let (mut script, [_, _, y, z]) = cluster();
    script.until("Y shows a view", |it| it.watch.shown.contains_key(&(y as NodeId)));
    script.block(Verdict::Drop, move |_, to, it| to == y && matches!(it, Message::Read(_)));
    script.wait(ms(6000));
    let update = script.update(z);
    let saved = script.answer(update).view;
    script.until("Y holds it", |it| it.status(y).unwrap().snapshot.view.covers(&saved));
    assert!(!script.watch.shown[&(y as NodeId)].view.covers(&saved));
    script.unblock();
    script.wait(ms(2000));
    assert!(script.watch.shown[&(y as NodeId)].view.covers(&saved));
}

#[test]
fn it_answers_no_scan_that_is_late_twice() {
    let (mut script, pids @ [b, x, y, z]) = cluster();
    // The entry of a later round can be cut for longer.
    script.urge(b, 40);
    script.wait(ms(500));
    script.forget();
    let (_, scan) = certify_late(&mut script, pids, None, true);
    script.plot().mode = Mode::Honest;
    script.block(Verdict::Drop, move |_, to, it| to == y && !matches!(it, Message::Read(_)));
    let entry = entries_of(&script, y).remove(0);
    script.send(b, &ids(&[x, z]), Message::Plea(Box::new(entry)));
    script.wait(ms(6000));
    script.unblock();
    script.answer(scan.unwrap());
}

#[test]
fn it_acknowledges_no_update_after_a_folder_from_before_its_first_start() {
    let (mut script, pids @ [_, x, _, z]) = cluster();
    // The stored certificates must not show that X has voted.
    script.block(Verdict::Drop, move |from, _, _| from == x);
    for _ in 0..3 {
        let update = script.update(z);
        script.answer(update);
    }
    script.unblock();
    script.wait(ms(500));
    script.forget();
    certify_late(&mut script, pids, Some(vec![Node::first_record().into()]), false);
}

/// X and Y close for the next roster and vote to hand over. X forgets both, and goes on with B and Z, who have
/// committed but hear no more of the change. Once X is ready, B makes a hand-over of those votes.
#[test]
fn it_makes_no_hand_over_that_lacks_later_updates() {
    let (mut script, [b, x, y, z]) = cluster();
    let backup = script.processes[x].disk.durable.clone();
    let next = script.sign(&script.roster, &[]).unwrap();
    script.block(Verdict::Drop, move |_, to, message| match message {
        Message::Handover(note) => match **note {
            Note::Chosen(..) | Note::Closed(..) => to == b || to == z,
            Note::Pledge(_) => to != y,
            _ => false,
        },
        _ => false,
    });
    script.submit(y, &next);
    let hand_over =
        |world: &World, pid| votes_of(world, pid).find(|it| it.successor.is_some()).copied();
    script.until("two vote", |world| [x, y].iter().all(|pid| hand_over(world, *pid).is_some()));
    let ballot = hand_over(&script, x).unwrap();
    assert_eq!(hand_over(&script, y), Some(ballot));

    let is_cut = move |from, to| from == y || to == y;
    script.block(Verdict::Drop, move |from, to, it| {
        is_cut(from, to) || matches!(it, Message::Handover(_))
    });
    script.swap_disk(x, backup);
    script.start(x);
    let is_ready = |world: &World| world.status(x).unwrap().ready;
    let update = script.update(z);
    let (seq, _) = script.answer(update).saved.unwrap();
    // First it may hear of no bid, then of no decision, and then all but Y are in touch.
    script.run_until(ms(8000), is_ready).unwrap();
    for hides_pledges in [true, false] {
        if !is_ready(&script) {
            script.block(Verdict::Drop, move |from, to, it| {
                let is_pledge =
                    matches!(it, Message::Handover(it) if matches!(**it, Note::Pledge(_)));
                is_cut(from, to) || (hides_pledges && is_pledge)
            });
            script.run_until(ms(15_000), is_ready).unwrap();
        }
    }
    assert!(is_ready(&script));

    script.cast(&[b], Mode::Silent);
    let votes = script.forged_sum(&[b, x, y], Subject::Ballot(ballot));
    let (changes, proof) = (next.changes().to_vec(), Certificate { ballot, votes });
    script.block(Verdict::Drop, move |from, to, it| {
        from != b && to == y && !matches!(it, Message::Handover(_) | Message::Under(..))
    });
    script.send(b, &ids(&[x, y, z]), Note::InForce { changes, proof }.into());
    script.until("it is in force", |world| world.roster_in_force() == 1);
    script.unblock();
    let scan = script.scan(y);
    assert!(script.answer(scan).view.seq(z as NodeId) >= seq);
    script.finish(&[x, y, z]);
}

/// No campaign need ever send it the bid, if an earlier life has pledged.
#[test]
fn a_node_that_starts_during_a_change_asks_for_the_bid() {
    let (mut script, [_, x, y, _]) = cluster();
    let is_of = |message: &Message, picks: fn(&Note) -> bool| matches!(message, Message::Handover(note) if picks(note));
    script.block(Verdict::Drop, move |_, _, it| is_of(it, |it| matches!(it, Note::Pledge(_))));
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(y, &next);
    script.wait(ms(100));
    script.swap_disk(x, Image::default());
    let has_asked = AtomicBool::new(false);
    script.block(Verdict::Drop, move |_, to, it| {
        let is_deaf = !has_asked.fetch_or(is_of(it, |it| *it == Note::WantBid), Relaxed);
        is_of(it, |it| matches!(it, Note::Pledge(_))) || (is_deaf && to == x && is_of(it, |_| true))
    });
    script.start(x);
    script.until("X votes", |world| is(world, x, Standing::Voting));
}
