//! A vote that a restored disk has forgotten, and that a later liar makes a certificate of (R17).

use stillframe_core::io::Standing;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, RequestId};
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::script::{Mode, Script, cluster, is, is_of_a_round, votes_of};

/// X and Y vote for Y's update. Y is cut off, and X is restored and catches up. Only `seconds` later does B
/// lie, and give Y the third vote. Returns that update, or else a scan that began at Y before the cut.
fn certify_late(
    script: &mut Script,
    [b, x, y, z]: [Pid; 4],
    scans: bool,
    seconds: u64,
) -> RequestId {
    let backup = script.processes[x].disk.durable.clone();
    script.block(Verdict::Drop, move |_, to, message| {
        (to == b || to == z) && is_of_a_round(message) && !matches!(message, Message::Cut(_))
    });
    let update = script.update(y);
    script.until("two vote", |world| [x, y].iter().all(|pid| votes_of(world, *pid).count() > 0));
    let ballot = *votes_of(script, x).next().unwrap();
    let scan = scans.then(|| script.scan(y));
    scans.then(|| script.cancel(update));
    script.wait(ms(20));
    assert!([b, z].iter().all(|pid| votes_of(script, *pid).count() == 0));

    script.block(Verdict::Drop, move |from, to, _| from == y || to == y);
    script.swap_disk(x, backup);
    script.start(x);
    [b, z].into_iter().for_each(|pid| script.restart(pid));
    script.until("three vote", |world| [b, x, z].iter().all(|it| is(world, *it, Standing::Voting)));
    let other = script.update(x);
    assert_eq!(script.answer(other).view.seq(y as NodeId), 0);
    script.wait(ms(1000 * seconds));
    assert!(script.faulty().is_empty());

    script.cast(&[b], Mode::Silent);
    script.block(Verdict::Drop, move |from, to, _| (from == y || to == y) && from != b);
    script.watch.forgotten = Some(ballot);
    let votes = script.forged_sum(&[b, x, y], Subject::Ballot(ballot));
    script.announce(b, &[y], &Certificate { ballot, votes });
    script.until("Y has it", |world| world.status(y).unwrap().round == ballot.round);
    script.wait(ms(2000));
    let request = scan.unwrap_or(update);
    assert!(script.clients.answer(request).is_none());
    script.unblock();
    request
}

#[test]
fn it_acknowledges_no_update() {
    let (mut script, pids @ [_, x, y, z]) = cluster();
    let update = certify_late(&mut script, pids, false, 0);
    let (seq, _) = script.answer(update).saved.unwrap();
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).view.seq(y as NodeId), seq);
    script.finish(&[x, y, z]);
}

#[test]
fn it_answers_no_scan_that_has_waited() {
    let (mut script, pids @ [_, x, y, z]) = cluster();
    let scan = certify_late(&mut script, pids, true, 5);
    assert!(script.answer(scan).view.seq(x as NodeId) > 0);
    script.finish(&[x, y, z]);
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
