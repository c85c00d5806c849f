//! A node whose link cannot carry the waves stops taking them, and only fetches whole views.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::grid::Group;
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
const RENEW_AFTER_ROUNDS: Round = 2;

#[derive(Default)]
pub(super) struct Skipping {
    until: Option<Time>,
    /// How many times in a row this node has failed to keep up.
    times: u32,
    told_at: Time,
    /// Who has been told since this node began to skip.
    told: BTreeSet<NodeId>,
    resumed_at: Time,
    /// The snapshot's round when subscriptions were last looked over.
    renewed_in: Round,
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

    pub(crate) fn waves_resumed_at(&self) -> Time {
        self.sources.skipping.resumed_at
    }

    /// By when the waves should have met this node's needs, if it has skipped them.
    pub(crate) fn rejoined_at(&self) -> Time {
        let Skipping { times, resumed_at, patience, .. } = self.sources.skipping;
        if times > 0 { resumed_at + patience } else { Time::ZERO }
    }

    pub(crate) fn on_skipping(&mut self, peer: NodeId) {
        self.sources.skipping.peers.insert(peer);
        self.on_subscribe(peer, false);
        self.leave_source(peer);
    }

    pub(crate) fn on_resumed(&mut self, peer: NodeId) {
        self.sources.skipping.peers.remove(&peer);
    }

    /// `senders` have sent bundles that this node did not want.
    pub(super) fn review_skipping(&mut self, senders: BTreeSet<NodeId>) {
        let (now, round) = (self.cx.now, self.chain.snapshot.round());
        let patience = self.skip_patience();
        let skipping = &mut self.sources.skipping;
        let has_advanced = round > std::mem::replace(&mut skipping.round, round);
        if has_advanced {
            skipping.advanced_before_at = std::mem::replace(&mut skipping.advanced_at, now);
        }
        let Skipping { until, told_at, resumed_at, .. } = *skipping;
        match until {
            Some(until) if self.may_resume(until, patience, has_advanced) => self.resume_waves(),
            Some(_) if senders.is_empty() || now < told_at + TELL_AGAIN_AFTER => {}
            Some(_) => self.say_skipping(senders),
            None if self.must_skip(patience) => self.skip_waves(senders),
            None => {
                if now > resumed_at + 10 * patience {
                    self.sources.skipping.times = 0;
                }
                self.cx.send_all(senders.into_iter().collect(), Message::Subscribe { on: false });
                self.renew_subscriptions();
            }
        }
    }

    /// Asks again each source that has pushed none of its group's newly certified entries. A reset
    /// connection may have lost the request, and a member of the node's own group has no stand-in.
    fn renew_subscriptions(&mut self) {
        let snapshot = &self.chain.snapshot;
        let since = self.sources.skipping.renewed_in;
        if snapshot.round() < since + RENEW_AFTER_ROUNDS {
            return;
        }
        self.sources.skipping.renewed_in = snapshot.round();
        let groups = self.relay.levels.iter().flat_map(|level| &level.siblings);
        let is_silent = |group: &Group| {
            let members = self.cx.grid.members(group);
            let pushed = members.iter().map(|id| self.pool.pushed(*id)).max().unwrap_or(0);
            members.iter().any(|id| snapshot.view.seq(*id) > since.max(pushed + 1))
        };
        let silent = groups.zip(self.sources.current()).filter(|(group, _)| is_silent(group));
        let silent = silent.map(|(_, source)| source).collect();
        self.cx.send_all(silent, Message::Subscribe { on: true });
    }

    fn must_skip(&self, patience: Duration) -> bool {
        let Some(behind_since) = self.catch_up.behind_since() else { return false };
        let wait = if self.do_waves_arrive() {
            patience.max(REJOIN_TIME)
        } else if self.chain.best.ballot.round >= self.chain.snapshot.round() + FAR_BEHIND_ROUNDS {
            patience.min(FAR_BEHIND_PATIENCE)
        } else {
            patience
        };
        let since = behind_since.max(self.sources.skipping.resumed_at);
        !self.restart.awaits_quorum() && self.cx.now > since + wait
    }

    fn skip_waves(&mut self, mut senders: BTreeSet<NodeId>) {
        let skipping = &mut self.sources.skipping;
        skipping.until = Some(self.cx.now + skipping.span());
        skipping.times += 1;
        senders.extend(self.sources.current());
        senders.extend(self.fetch_gently().iter());
        self.say_skipping(senders);
    }

    fn may_resume(&self, until: Time, patience: Duration, has_advanced: bool) -> bool {
        let (now, skipping) = (self.cx.now, &self.sources.skipping);
        // Trying the waves again clogs a slow link, so first it must fetch views briskly.
        let is_brisk =
            self.catch_up.behind_since().is_none() || now < skipping.advanced_before_at + patience;
        // But a link that is slow for whole values may well carry their differences.
        let may_carry_deltas =
            self.relay.packer.is_in_use && has_advanced && now > until + skipping.span();
        now >= until && (is_brisk || may_carry_deltas || now >= until + SKIP_FOR_MAX * 10)
    }

    fn resume_waves(&mut self) {
        let (now, skipping) = (self.cx.now, &mut self.sources.skipping);
        (skipping.until, skipping.resumed_at) = (None, now);
        self.cx
            .send_all(std::mem::take(&mut skipping.told).into_iter().collect(), Message::Resumed);
        self.cx.send_all(self.sources.current(), Message::Subscribe { on: true });
        // Only a view from after the first of them lets the differences be read.
        if self.relay.packer.is_in_use {
            self.catch_up.start_over(now + self.peers.round_trip + self.heartbeat());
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
        self.sources.skipping.told.extend(&to);
        self.cx.send_all(to.into_iter().collect(), Message::Skipping);
    }
}

impl Skipping {
    pub(super) fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// How long to skip for next.
    fn span(&self) -> Duration {
        doubled(SKIP_FOR, self.times, SKIP_FOR_MAX)
    }
}
