//! A voter answers others' pleas, and loses patience with a lead that goes on leaving them out.

use std::collections::BTreeMap;
use std::time::Duration;

use super::pleas::PASSED_OVER_ROUNDS;
use crate::lattice::{Entry, Published, Round, Seq};
use crate::message::Plea;
use crate::spread::{Check, Held};
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// However patient a busy voter is, it need not wait longer if rounds have passed a pleader by.
const LOOK_AFTER_MAX: Duration = Duration::from_millis(800);
/// After a peer has made this node impatient, it cannot again for this long, doubling each time.
/// Otherwise one entry that cannot be sealed would unseat every lead.
const GRIEVE_AGAIN_AFTER: Duration = Duration::from_millis(250);
const GRIEVE_AGAIN_AFTER_MAX: Duration = Duration::from_secs(3600);
const UNVOUCHED_MAX: Duration = Duration::from_secs(10);
/// About this many voters hand a pleader's entry to the lead.
const OFFERS_PER_PLEA: usize = 8;

#[derive(Default)]
struct Pleader {
    heard_at: Time,
    /// The seq that it wants certified, and when to look whether it is.
    watched: Option<(Seq, Time)>,
    /// The round in which it pleaded or was offered, and until when a slow fleet is allowed for.
    round: Option<(Round, Time)>,
    /// This node has told the lead of it. Otherwise the pleader could tell only some voters, and
    /// turn them against a lead that never heard.
    is_offered: bool,
    /// When it last made this node impatient, and how often it had before.
    grieved: Option<(Time, u32)>,
}

impl Pleader {
    fn may_grieve(&self, now: Time) -> bool {
        self.grieved.is_none_or(|(at, times)| {
            now > at + doubled(GRIEVE_AGAIN_AFTER, times, GRIEVE_AGAIN_AFTER_MAX)
        })
    }

    /// Returns how often it had before.
    fn note_grieved(&mut self, now: Time) -> u32 {
        let last = self.grieved.filter(|(at, _)| now < *at + 2 * GRIEVE_AGAIN_AFTER_MAX);
        self.grieved.insert((now, last.map_or(0, |(_, times)| times + 1))).1
    }
}

#[derive(Default)]
pub(crate) struct Pleaders {
    by_id: BTreeMap<NodeId, Pleader>,
    /// The first of the times at which to look at one.
    look_at: Option<Time>,
    /// The highest round whose certificate one of them has had to wait for.
    wanted_round: Round,
    /// The last entry over which this node lost patience. Its patience returns with that entry.
    wronged: Option<(NodeId, Seq)>,
    /// The term and round in which this node last stopped vouching.
    stopped_in: (u64, Round),
}

impl Pleaders {
    pub fn wanted_round(&self) -> Round {
        self.wanted_round
    }
}

impl Node {
    pub(crate) fn on_plea(&mut self, from: NodeId, plea: Plea) {
        // An answer costs no more than a pong.
        plea.nonce.into_iter().for_each(|nonce| self.answer_inquiry(from, nonce));
        let (now, round, patience) = (self.cx.now, self.chain.current_round(), self.patience());
        let pleader = self.pleaders.by_id.entry(from).or_default();
        if now < pleader.heard_at + self.cx.tuning.patience_min / 2 && !pleader.heard_at.is_zero() {
            return;
        }
        if plea.entry.is_some() {
            pleader.heard_at = now;
        }
        let is_watched = pleader.watched.is_some();
        self.pleas.others += u32::from(from != self.cx.me);
        if plea.round <= round && now > self.chain.round_at + patience {
            self.pleaders.wanted_round = self.pleaders.wanted_round.max(plea.round);
        }
        let is_own = |entry: &Published| entry.slot == from;
        if let Some(entry) = plea.entry.filter(is_own)
            && !is_watched
            && self.is_sealable(entry.slot, entry.seq)
        {
            self.watch(entry);
        }
    }

    pub(super) fn is_sealable(&self, slot: NodeId, seq: Seq) -> bool {
        (self.lock.contents.view.seq(slot) + 1..=self.chain.current_round()).contains(&seq)
            && self.restart.floor().is_some_and(|floor| seq >= floor)
            && !self.peers.is_proven_liar(slot)
    }

    /// `entry` must have come from its owner.
    fn watch(&mut self, entry: Published) {
        let Some(held) = self.unpack(entry.clone()) else { return };
        if !held.signed.is_valid(&self.cx.roster) {
            return self.shun(entry.slot);
        }
        self.hold(Held { check: Check::Valid, ..held });
        let look_at = self.cx.now + self.wave_patience().min(LOOK_AFTER_MAX);
        let round = self.allow_for_slow_fleet();
        let pleader = self.pleaders.by_id.entry(entry.slot).or_default();
        (pleader.watched, pleader.is_offered) = (Some((entry.seq, look_at)), false);
        pleader.round = Some(round);
        self.pleaders.look_at = Some(self.pleaders.look_at.map_or(look_at, |at| at.min(look_at)));
        if self.cx.below(self.cx.roster.voters().len()) < OFFERS_PER_PLEA {
            self.cx.send(self.lead(), Message::Offer(Box::new(entry)));
        }
    }

    pub(crate) fn advance_pleaders(&mut self) {
        let view = &self.lock.contents.view;
        if self.pleaders.wronged.take_if(|(id, seq)| view.seq(*id) >= *seq).is_some() {
            self.follower.forgive();
        }
        if !self.pleaders.look_at.is_some_and(|at| self.cx.is_due(at)) {
            return;
        }
        let (now, mut by_id) = (self.cx.now, std::mem::take(&mut self.pleaders.by_id));
        for (id, pleader) in &mut by_id {
            if let Some((seq, _)) = pleader.watched.take_if(|(_, at)| *at <= now)
                && self.lock.contents.view.seq(*id) < seq
                && !self.peers.is_proven_liar(*id)
                && pleader.may_grieve(now)
            {
                self.stand_up_for(*id, seq, pleader);
            }
        }
        let watched = by_id.values().flat_map(|pleader| pleader.watched);
        self.pleaders.look_at = watched.map(|(_, at)| at).min();
        self.pleaders.by_id = by_id;
    }

    /// The entry is still left out. This node waits on, then offers it, and then loses patience.
    fn stand_up_for(&mut self, id: NodeId, seq: Seq, pleader: &mut Pleader) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let patience = self.wave_patience();
        let is_early = |(since, until)| round < since + PASSED_OVER_ROUNDS && now < until;
        if pleader.round.is_some_and(is_early) {
            // The lead has had few waves in which to serve it, and an offer from each voter would
            // slow the next.
            pleader.watched = Some((seq, now + self.heartbeat()));
        } else if !std::mem::replace(&mut pleader.is_offered, true) {
            self.offer_held(id, seq);
            pleader.watched = Some((seq, now + patience.min(LOOK_AFTER_MAX)));
            pleader.round = (patience > LOOK_AFTER_MAX).then(|| self.allow_for_slow_fleet());
        } else if now >= self.follower.term_at() + patience + self.cx.time_to_reach_all()
            && self.chain.is_caught_up()
        {
            pleader.note_grieved(now);
            // Voters come to this at different times, and a successor needs a quorum at once.
            self.follower.aggrieved_until = now + patience + self.cx.time_to_reach_all() * 3;
            self.pleaders.wronged = Some((id, seq));
        }
    }

    /// Round after round has passed the entry over, and this node has seen that for itself.
    pub(super) fn object_for(&mut self, entry: &Entry) {
        let (now, patience) = (self.cx.now, self.wave_patience());
        let pleader = self.pleaders.by_id.entry(entry.slot).or_default();
        if !pleader.may_grieve(now) {
            return;
        }
        let times = pleader.note_grieved(now);
        self.follower.complain(now + patience * 2);
        // Without the liars, a successor may need slow voters. They join in once the lead is stopped.
        // But an old entry may lie below others' floors (R11), and must not stop one lead after another.
        let (term, round) = self.pleaders.stopped_in;
        if times > 0 && (term == self.follower.term || entry.seq > round) {
            self.pleaders.stopped_in = (self.follower.term, self.chain.current_round());
            self.offer_held(entry.slot, entry.seq);
            let start = now + patience;
            self.follower.unvouched = start..start + doubled(patience, times, UNVOUCHED_MAX);
            self.pleaders.wronged = Some((entry.slot, entry.seq));
        }
    }

    fn allow_for_slow_fleet(&self) -> (Round, Time) {
        let longest = self.wave_patience().max(LOOK_AFTER_MAX + self.cx.time_to_reach_all() * 2);
        (self.chain.current_round(), self.cx.now + longest)
    }
}
