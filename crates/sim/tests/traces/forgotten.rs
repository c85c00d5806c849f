//! A vote that a restored disk has forgotten, and that a later liar makes a certificate of (R17).

use stillframe_core::io::Standing;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::Subject;
use stillframe_core::{Message, Node, NodeId, RequestId};
use stillframe_sim::disk::Image;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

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
    script.until("X has caught up", |world| is(world, x, Standing::Voting));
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
                _ if usize::from(to) != y => Verdict::Pass,
                Message::Read(_) => polls,
                _ => Verdict::Hold,
            });
            script.update(z);
            requests.extend((turn == 0 && span > 500).then(|| script.scan(y)));
            script.wait(ms(span));
        }
        let answered = requests.iter().flat_map(|it| script.clients.answer(*it)).count();
        assert!(turn >= 2 || answered == 0, "both wait for a second poll");
        assert!(turn < 4 || answered == 2);
        script.unblock();
    }
    script.finish(&[b, x, y, z]);
}

// Open bugs, which `journal/bug-forgotten-vote.md` explains.

/// A watch shows each snapshot that its node holds.
#[test]
#[should_panic(expected = "a watch goes back")]
fn known_issue_a_watch_shows_the_view_of_a_forgotten_vote() {
    let (mut script, pids @ [_, _, y, _]) = cluster();
    let (update, _) = certify_late(&mut script, pids, None, false);
    let shown = script.status(y).unwrap().snapshot;
    script.cancel(update);
    script.unblock();
    script.until("Y catches up", |world| world.status(y).unwrap().round > shown.round());
    assert!(script.status(y).unwrap().snapshot.view.covers(&shown.view), "a watch goes back");
}

#[test]
#[should_panic(expected = "are both certified")]
fn known_issue_a_scan_that_is_late_twice_returns_the_view_of_a_forgotten_vote() {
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
#[should_panic(expected = "are both certified")]
fn known_issue_a_folder_from_before_its_first_start_is_ready_too_soon() {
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
