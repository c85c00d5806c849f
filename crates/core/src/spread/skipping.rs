//! A node whose link cannot carry the waves stops taking them, and only fetches whole views.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::lattice::Round;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

const SKIP_FOR: Duration = Duration::from_millis(500);
const SKIP_FOR_MAX: Duration = Duration::from_secs(30);
/// Each time costs both ends a connection, and the last word may still be on its way.
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(1200);
/// A node that is this many rounds behind cannot put that down to a slow fleet.
const FAR_BEHIND_ROUNDS: Round = 4;
const FAR_BEHIND_PATIENCE: Duration = Duration::from_millis(750);
/// What fetching a view beside the waves may take, on a link that has little to spare.
const REJOIN_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Skipping {
    until: Option<Time>,
    /// How many times in a row this node has failed to keep up.
    times: u32,
    told_at: Time,
    resumed_at: Time,
    /// How long this node may be behind, as judged when it last was not.
    patience: Duration,
    /// The snapshot's round at the last review, and the last two times that it was seen to rise.
    round: Round,
    advanced_at: Time,
    advanced_before_at: Time,
    /// Peers that have said that they skip.
    pub(super) peers: BTreeSet<NodeId>,
}

impl Node {
    /// Whether `peer` has said that its link cannot carry the waves.
    pub(crate) fn is_skipping_neighbour(&self, peer: NodeId) -> bool {
        self.sources.skipping.peers.contains(&peer)
    }

    pub(crate) fn note_subscription(&mut self, peer: NodeId, on: bool) {
        if on {
            self.sources.skipping.peers.remove(&peer);
        }
    }

    pub(crate) fn on_skipping(&mut self, peer: NodeId) {
        self.sources.skipping.peers.insert(peer);
        self.on_subscribe(peer, false);
        self.leave_source(peer);
    }

    /// `senders` have sent bundles that this node did not want.
    pub(super) fn review_skipping(&mut self, mut senders: BTreeSet<NodeId>) {
        let (now, round) = (self.cx.now, self.chain.snapshot.round());
        let (behind_since, patience) = (self.catch_up.behind_since(), self.skip_patience());
        let wait = match behind_since {
            Some(_) if self.do_waves_arrive() => patience.max(REJOIN_TIME),
            _ if self.chain.best.ballot.round >= round + FAR_BEHIND_ROUNDS => {
                patience.min(FAR_BEHIND_PATIENCE)
            }
            _ => patience,
        };
        let skipping = &mut self.sources.skipping;
        let has_advanced = round > std::mem::replace(&mut skipping.round, round);
        if has_advanced {
            skipping.advanced_before_at = std::mem::replace(&mut skipping.advanced_at, now);
        }
        // Trying the waves again clogs a slow link, so first it must fetch views briskly.
        // But a link that is slow for whole values may well carry their differences.
        let has_deltas = self.relay.packer.is_in_use;
        let is_brisk = behind_since.is_none()
            || now < skipping.advanced_before_at + patience
            || (has_deltas
                && has_advanced
                && skipping.until.is_some_and(|until| {
                    now > until + doubled(SKIP_FOR, skipping.times, SKIP_FOR_MAX)
                }));
        match skipping.until {
            Some(until) if now >= until && (is_brisk || now >= until + SKIP_FOR_MAX * 10) => {
                (skipping.until, skipping.resumed_at) = (None, now);
                self.cx.send_all(self.sources.current(), Message::Subscribe { on: true });
                // Only a view from after the first of them lets the differences be read.
                if has_deltas {
                    self.catch_up.start_over(now + self.peers.round_trip + self.heartbeat());
                }
            }
            Some(_) if senders.is_empty() || now < skipping.told_at + TELL_AGAIN_AFTER => {}
            Some(_) => self.say_skipping(senders),
            None if !self.restart.awaits_quorum()
                && behind_since.is_some_and(|at| now > at.max(skipping.resumed_at) + wait) =>
            {
                skipping.until = Some(now + doubled(SKIP_FOR, skipping.times, SKIP_FOR_MAX));
                skipping.times += 1;
                senders.extend(self.sources.current());
                senders.extend(self.fetch_gently().iter());
                self.say_skipping(senders);
            }
            None => {
                if now > skipping.resumed_at + 10 * patience {
                    skipping.times = 0;
                }
                self.cx.send_all(senders.into_iter().collect(), Message::Subscribe { on: false });
            }
        }
    }

    /// Whether the link keeps up with the waves, even if this node cannot read them yet.
    fn do_waves_arrive(&self) -> bool {
        let (snapshot, round) = (&self.chain.snapshot, self.chain.best.ballot.round);
        // On a clogged link the certificates are late too, so keeping up with those shows nothing.
        let round = round.max(snapshot.round() + FAR_BEHIND_ROUNDS);
        let busy = snapshot.slots().filter(|(_, seq, _)| seq + 1 >= snapshot.round());
        let (here, late): (Vec<_>, Vec<_>) =
            busy.map(|(slot, ..)| self.pool.pushed(slot)).partition(|seq| seq + 1 >= round);
        here.len() > late.len()
    }

    /// A clogged link delays pings too, and would stretch the wait as fast as it passes.
    fn skip_patience(&mut self) -> Duration {
        let (patience, judged) = (self.wave_patience() * 2, &mut self.sources.skipping.patience);
        if self.catch_up.behind_since().is_none() || judged.is_zero() {
            *judged = patience;
        }
        patience.min(*judged)
    }

    fn say_skipping(&mut self, to: BTreeSet<NodeId>) {
        self.sources.skipping.told_at = self.cx.now;
        self.cx.send_all(to.into_iter().collect(), Message::Skipping);
    }
}

impl Skipping {
    pub(super) fn is_on(&self) -> bool {
        self.until.is_some()
    }
}
