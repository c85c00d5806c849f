//! A supplier keeps a few snapshots for slow peers, and anyone can ask it to keep another.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Height;
use stillframe_core::message::{Want, Wanted};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::ms;

use crate::judge::{FAR, assert_no_stall, fleet, time};
use crate::script::{Mode, ids};

/// 47 of 49 are busy, and V's link is too thin for the waves. One liar, which is otherwise honest, asks
/// every member to keep its view once a round, and every 5 ms for an entry of one of the last seven views.
/// Returns the longest of five waits at V.
fn unpinned(asks: bool) -> Duration {
    let mut script = fleet(49, FAR);
    let mut others = script.order();
    let (v, liar) = (others.pop().unwrap(), others.remove(5));
    script.cast(&[liar], Mode::Honest);
    for &pid in &others {
        let values = ValueKind::Random(2048);
        script.clients.loads[pid] = Load { updates_per_second: 10.0, values, ..Load::default() };
        script.begin_load(pid);
    }
    script.set_link_rate(v, Some(500_000));
    script.wait(ms(10_000));
    assert!(script.status(v).unwrap().round + 8 < script.round(), "more views pass than are kept");
    let mut recent = VecDeque::new();
    let mut wait = || {
        time(&mut script, &[v], ms(5), |script, tick| {
            let snapshot = script.snapshot();
            let newest = snapshot.view.entries().max_by_key(|entry| entry.seq).unwrap();
            let (view, wanted) = (snapshot.certificate.ballot.view, Wanted::from(&newest));
            let (job, want) = if recent.back() != Some(&(view, wanted)) {
                recent.push_back((view, wanted));
                recent.drain(..recent.len().saturating_sub(7));
                (Digest::default(), Want::View { above: Height::default(), keep: true })
            } else {
                let (job, wanted) = recent[tick % recent.len()];
                (job, Want::Entries { wanted: vec![wanted], bytes_max: 1 })
            };
            asks.then(|| script.send(liar, &ids(&others), Message::Want { job, want }));
        })
    };
    (0..5).map(|_| wait()).max().unwrap()
}

#[test]
fn a_liar_keeps_pinning_snapshots_while_a_slow_node_fetches_one() {
    assert_no_stall("pins", unpinned(true), unpinned(false));
}
