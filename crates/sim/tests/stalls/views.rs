//! Views whose values their sender never supplies.

use std::time::Duration;

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Certificate, View};
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::judge::{FAR, assert_no_stall, corrupt, fleet, heal_and_time, time, write};
use crate::script::{Mode, Script, ids};

/// The liar says that it holds the view, and sends it as an answer, whether or not it has been asked.
fn dangle(script: &mut Script, to: &[Pid], certificate: &Certificate, view: &View) {
    let (liar, goods) =
        (script.liars[0], Goods::View(Box::new(certificate.clone()), view.clone().into()));
    script.plot().view = Some(goods.clone());
    script.announce(liar, to, certificate);
    script.send(liar, &ids(to), Message::Supply { job: Digest::default(), goods });
}

/// Until each of `victims` has taken the view from the liar and asked it for values, no one else's answers arrive.
fn hook(script: &mut Script, victims: &[Pid], certificate: &Certificate, view: &View) {
    let (liar, cut_off, end) = (script.liars[0], victims.to_vec(), script.now() + RECOVERY_MAX);
    script.freeze_and(move |from, to, message| {
        cut_off.contains(&to) && from != liar && matches!(message, Message::Supply { .. })
    });
    let job = certificate.ballot.view;
    while !victims.iter().all(|pid| script.plot().requests.contains(&(*pid as NodeId, job))) {
        assert!(script.now() < end, "the liar is never asked");
        dangle(script, victims, certificate, view);
        script.wait(ms(5));
    }
}

/// V restarts after the liar has written. Every `period` that sends V the newest view, and is otherwise honest.
fn restarted(members: usize, period: Duration, dangles: bool) -> Duration {
    let mut script = fleet(members, FAR);
    let mut others = script.order();
    let (v, liar) = (others.pop().unwrap(), others.remove(2));
    script.crash(v);
    write(&mut script, liar);
    script.cast(&[liar], Mode::Honest);
    script.wait(ms(500));
    script.start(v);
    let held = script.snapshot();
    script.plot().mode = Mode::Present;
    hook(&mut script, &[v], &held.certificate, &held.view);
    script.plot().view = None;
    script.plot().mode = Mode::Honest;
    script.block(Verdict::Drop, move |from, to, message| {
        (from, to) == (liar, v)
            && matches!(message, Message::Supply { goods: Goods::Entries(_), .. })
    });
    for &pid in &others {
        script.clients.loads[pid].updates_per_second = 1.0;
        script.begin_load(pid);
    }
    time(&mut script, &[v], period, |script, _| {
        let snapshot = script.snapshot();
        dangles.then(|| dangle(script, &[v], &snapshot.certificate, &snapshot.view));
    })
}

#[test]
fn a_liar_keeps_sending_a_restarted_node_a_view() {
    for (members, period) in [(4, ms(5)), (40, ms(1))] {
        let [attack, control] = [true, false].map(|it| restarted(members, period, it));
        assert_no_stall(&format!("views at a restart, of {members}"), attack, control);
    }
}

/// The first cutter has q - 1 voters certify an entry that the rest lack, and then only sends those the view.
fn left_out(members: usize, repeats: bool) -> Duration {
    let mut script = fleet(members, FAR);
    let correct = corrupt(&mut script, |order| vec![order[0]]);
    let (liar, (voters, rest)) = (script.liars[0], correct.split_at(script.roster.quorum() - 1));
    let secret = script.entry(liar, script.seq(), "secret");
    let seals = [script.seal(liar, voters, &[secret])];
    let (certificate, (_, view)) = (script.lock(liar, voters, &seals), script.ballot(&seals));
    script.hoard();
    script.announce(liar, voters, &certificate);
    hook(&mut script, rest, &certificate, &view);
    script.plot().view = None;
    heal_and_time(&mut script, &correct, ms(5), |script, _| {
        repeats.then(|| dangle(script, rest, &certificate, &view));
    })
}

#[test]
fn a_liar_keeps_sending_a_view_to_the_voters_that_it_left_out() {
    for members in [4, 40] {
        let [attack, control] = [true, false].map(|it| left_out(members, it));
        assert_no_stall(&format!("views to those left out, of {members}"), attack, control);
    }
}
