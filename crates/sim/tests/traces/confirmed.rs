//! Polls that stand in for a certificate, and those that must not (R18).

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Ballot;
use stillframe_core::message::{LastVote, Read};
use stillframe_core::{Message, NodeId};
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::polls::witness;
use crate::script::{Script, cluster, sent_by};

/// X and Y have voted for B's entry, and Z has not. Nobody has a certificate.
fn two_votes() -> (Script, [Pid; 4], Ballot) {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let entry = script.entry(b, script.seq(), "open");
    let seal = script.seal(b, &[x, y], &[entry]);
    let ballot = script.lock(b, &[x, y], &[seal]).ballot;
    (script, [b, x, y, z], ballot)
}

/// The liar answers each of X's questions for a while, with `voted` under a tag for `tagged`.
fn state(script: &mut Script, [b, x]: [Pid; 2], voted: LastVote, tagged: LastVote) {
    let (liar, mut answered) = (witness(script, b), 0);
    for _ in 0..100 {
        script.forget();
        script.wait(ms(10));
        let answer = |message: &Message| {
            let Message::Read(Read::Question { number, scanners, .. }) = message else {
                return None;
            };
            let tags = scanners.iter().map(|(id, nonce)| liar.forge_tag(*id, *nonce, tagged));
            Some(Read::Stated { number: *number, voted, tags: tags.collect(), abstains: false })
        };
        for stated in Vec::from_iter(sent_by(script, x).filter_map(answer)) {
            script.send(b, &[x as NodeId], stated.into());
            answered += 1;
        }
    }
    assert!(answered > 0);
}

/// Z is cut off from X, so the liar's word decides.
fn is_returned(lie: impl Fn(LastVote) -> [LastVote; 2]) -> bool {
    let (mut script, [b, x, y, z], ballot) = two_votes();
    script.freeze_and(move |from, to, _| (from, to) == (z, x));
    let (scan, [voted, tagged]) = (script.scan(x), lie(ballot.into()));
    state(&mut script, [b, x], voted, tagged);
    assert!(script.round() < ballot.round);
    let answer = script.clients.answer(scan).cloned();
    script.finish(&[x, y, z]);
    answer
        .inspect(|it| assert_eq!((it.round, it.view.hash()), (ballot.round, ballot.view)))
        .is_some()
}

#[test]
fn a_quorum_that_states_one_vote_needs_no_certificate() {
    assert!(is_returned(|vote| [vote; 2]));
}

#[test]
fn a_height_without_a_vote_or_with_another_view_confirms_nothing() {
    for view in [None, Some(Digest::of(b"another"))] {
        assert!(!is_returned(|vote| [LastVote { view, ..vote }; 2]));
        assert!(!is_returned(|vote| [vote, LastVote { view, ..vote }]));
    }
}

/// The liar never votes, and then tells Z that it never did.
#[test]
fn a_confirmed_view_outlasts_a_blackout() {
    let (mut script, [b, x, y, z], ballot) = two_votes();
    script.freeze_and(move |from, to, _| (from, to) == (z, x));
    let scan = script.scan(x);
    state(&mut script, [b, x], ballot.into(), ballot.into());
    let seq = script.answer(scan).view.seq(b as NodeId);
    assert!(seq > 0 && script.watch.confirmed_scans == 1);

    let later = script.scan(z);
    state(&mut script, [b, z], LastVote::default(), LastVote::default());
    assert!(script.clients.answer(later).is_none());
    script.blackout(&[x, y, z]);
    script.unblock();
    let last = script.scan(z);
    assert_eq!(script.answer(last).view.seq(b as NodeId), seq);
    script.finish(&[x, y, z]);
}
