//! Makes up for lost messages. Two nodes tell each other where they stand, and each sends the other what
//! it lacks: a certificate, seals, proofs and shares.

use super::seals::SEALS_SHOWN_MAX;
use super::voter::matters;
use super::{Cuts, Voter};
use crate::base::{Base, Chore};
use crate::context::doubled;
use crate::lattice::Round;
use crate::members::Members;
use crate::message::Recap;
use crate::spread::Evidence;
use crate::timing::{CHECK_EVERY, RETRY_GAP_MAX};
use crate::{Message, NodeId, Time};

#[derive(Default)]
pub(crate) struct Recaps {
    round: Round,
    /// The round that a peer last needed, if it was this node's or the next.
    urged: Round,
    /// The same for a collector that asked for this node's shares.
    pub asked_in: Round,
    /// How often it has recapped about this round, and when it does so next.
    ticks: u32,
    tick_at: Option<Time>,
    has_urged: bool,
    idle_at: Time,
    /// Peers that seem to be ahead, and when the next may be asked.
    ahead: Members,
    ask_at: Time,
}

fn recap(base: &Base, wanted_round: Round, collects: bool, is_reply: bool) -> Message {
    let (height, convicted) = (base.kernel.snapshot().height(), base.peers.convicted_by_kind());
    let seals = base.kernel.seals().iter().map(|sealed| sealed.id()).collect();
    Message::Recap(Box::new(Recap { height, seals, convicted, wanted_round, collects, is_reply }))
}

impl Recaps {
    pub fn is_urged(&self, base: &Base) -> bool {
        self.urged == base.round()
    }

    /// `peer` has sent something that rests on what this node lacks.
    pub fn note_ahead(&mut self, base: &mut Base, peer: NodeId) {
        if self.ahead.is_empty() {
            // It is most likely on its way.
            self.ask_at = self.ask_at.max(base.cx.now + base.pace.linger());
        }
        self.ahead.extend((peer != base.cx.me).then_some(peer));
    }

    /// Asks every voter for its shares.
    pub fn stand_in(base: &mut Base, voter: &mut Voter) {
        base.cx.broadcast(recap(base, 0, true, false));
        voter.add_stand_in(base.cx.me);
        voter.send_again(base, base.cx.me);
    }

    pub fn collect_from(base: &mut Base, voters: &Members) {
        base.cx.send_all(voters.iter().collect(), recap(base, 0, true, false));
    }

    pub fn handle_recap(
        &mut self,
        base: &mut Base,
        voter: &mut Voter,
        from: NodeId,
        theirs: Recap,
    ) {
        let (snapshot, round) = (base.kernel.snapshot().clone(), base.round());
        if !base.allows(from, Chore::Recap) {
            return;
        }
        if (round..=round + 1).contains(&theirs.wanted_round)
            && (self.urged < round || theirs.wanted_round == round)
        {
            self.urged = theirs.wanted_round;
        }
        let is_behind = theirs.height < snapshot.height();
        if is_behind {
            base.cx.send(from, Message::Certificate(Box::new(snapshot.certificate.clone())));
        }
        let their_round = theirs.height.round.saturating_add(1);
        let lacked = base.kernel.seals().iter().filter(|sealed| {
            let is_just_certified =
                is_behind && sealed.warrant().cut().is_some_and(|cut| cut.round == their_round);
            their_round >= round - 1
                && !sealed.warrant().is_dead_in(their_round)
                && !theirs.seals.contains(&sealed.id())
                && (is_just_certified || matters(base, sealed))
        });
        for seal in Vec::from_iter(lacked.take(SEALS_SHOWN_MAX).map(|sealed| sealed.seal().clone()))
        {
            base.cx.send(from, Message::Seal(Box::new(seal)));
        }
        let proofs = Evidence::proofs_beyond(base, &theirs.convicted);
        if !proofs.is_empty() && !theirs.collects && base.allows(from, Chore::Proofs) {
            base.cx.send(from, Message::Proofs(proofs));
        }
        if theirs.collects && (round..=round + 1).contains(&their_round) {
            self.asked_in = self.asked_in.max(their_round);
            base.pace.is_awaited = true;
        }
        if theirs.collects && their_round == round {
            voter.send_again(base, from);
            let rank = base.rank(round, from);
            Cuts::is_open_to(base, rank).then(|| voter.add_stand_in(from));
        }
        let is_held = |id| base.kernel.seals().iter().any(|sealed| sealed.id() == id);
        let has_more = theirs.height > snapshot.height()
            || (!is_behind && !theirs.seals.iter().copied().all(is_held));
        if has_more && !theirs.is_reply {
            base.cx.send(from, recap(base, 0, false, true));
        }
    }

    /// `is_wanted`: this node needs the round to end. `is_open`: it knows that the round has begun.
    pub fn advance(&mut self, base: &mut Base, voter: &Voter, is_wanted: bool, is_open: bool) {
        let (round, step) = (base.round(), base.pace.step());
        if std::mem::replace(&mut self.round, round) != round {
            (self.ticks, self.tick_at, self.has_urged, self.ahead) = Default::default();
        }
        let wanted_round = if is_wanted { round } else { 0 };
        if is_wanted && !is_open && !std::mem::replace(&mut self.has_urged, true) {
            let first = base.cutter_at(0);
            base.cx.send_all(Vec::from_iter(first), recap(base, round, false, false));
        }
        if !is_wanted && !is_open {
            self.tick_at = None;
        } else {
            let tick_at = *self.tick_at.get_or_insert(base.cx.now + step);
            // A vote is progress, and has its own time.
            let voted_at = voter.first_vote_at.filter(|_| self.ticks == 0);
            if base.cx.is_due(tick_at.max(voted_at.map_or(Time::ZERO, |at| at + step))) {
                self.ticks += 1;
                self.tick_at = Some(base.cx.after(doubled(step, self.ticks / 4, RETRY_GAP_MAX)));
                let next = base.cutter_at(self.ticks as usize);
                next.into_iter().for_each(|peer| voter.send_again(base, peer));
                let any = base
                    .cx
                    .pick(&Vec::from_iter(base.cx.others()))
                    .filter(|peer| Some(*peer) != next);
                base.cx.send_all(
                    next.into_iter().chain(any).collect(),
                    recap(base, wanted_round, false, false),
                );
            }
        }
        if !self.ahead.is_empty() && base.cx.is_due(self.ask_at) {
            let peer = base.cx.pick(&Vec::from_iter(self.ahead.iter())).expect("there is one");
            self.ahead.remove(peer);
            self.ask_at = base.cx.after(base.pace.linger() * 2);
            base.cx.send(peer, recap(base, wanted_round, false, false));
        }
        // Even with nothing to wait for, a node recaps with some peer.
        if base.cx.is_due(self.idle_at) {
            self.idle_at = base.cx.after(CHECK_EVERY);
            let any = base.cx.pick(&Vec::from_iter(base.cx.others()));
            base.cx.send_all(Vec::from_iter(any), recap(base, wanted_round, false, false));
        }
    }
}
