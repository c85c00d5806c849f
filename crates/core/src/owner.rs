//! Signs this node's updates (R1) and acknowledges them (R2).

use std::time::Duration;

use bytes::Bytes;

use crate::io::Halt;
use crate::lattice::{BatchName, Entry, Published, Round, Seq, Version};
use crate::timing::doubled;
use crate::waiting::Waiting;
use crate::{Message, Node, Output, RequestId, Time};

/// How many entries may be uncovered before the owner waits between signings.
const IN_FLIGHT_MAX: usize = 2;
const SIGN_AGAIN_AFTER_MAX: Duration = Duration::from_secs(60);

struct Signed {
    version: Version,
    /// The number of the update that it was signed for.
    update: u64,
    at: Time,
}

#[derive(Default)]
pub(crate) struct Owner {
    pub waiting: Waiting,
    newest: Bytes,
    /// What this process signed above its highest certified entry, oldest first.
    uncovered: Vec<Signed>,
    last_signed: Option<Published>,
    last_signed_update: u64,
    /// When the first update after that one arrived.
    unsigned_since: Time,
    certified_seq: Seq,
    /// The wave of this round is closed, so an entry signed now would only wait for the next.
    closed_round: Round,
    /// The last round for which the lead has called for votes, and when.
    voting: (Round, Time),
    /// The round and time since which the owner has had something to sign.
    ready: Option<(Round, Time)>,
    /// When the lead says that the next wave may start.
    pub wave_at: Time,
    /// The round whose certificate the owner needs before it can sign.
    wanted_round: Round,
    offered: Seq,
    /// Its newest seq when the last wave was cut, if its slot was in that wave.
    pub batched: Seq,
}

impl Owner {
    pub fn push(&mut self, request: RequestId, value: Bytes, now: Time) {
        if self.waiting.last() == self.last_signed_update {
            self.unsigned_since = now;
        }
        self.newest = value;
        self.waiting.push(request);
    }

    pub fn has_signed(&self, entry: &Entry) -> bool {
        self.uncovered
            .iter()
            .any(|signed| signed.version == Version { seq: entry.seq, digest: entry.digest })
    }

    /// Takes on the updates that wait under an earlier roster, and signs the newest again (R1).
    pub fn take_updates(&mut self, old: &mut Self) {
        let Self { waiting, newest, .. } = std::mem::take(old);
        (self.waiting, self.newest) = (waiting, newest);
    }

    pub fn note_ballot(&mut self, round: Round, now: Time) {
        if self.voting.0 != round {
            self.voting = (round, now);
        }
    }

    pub fn wanted_round(&self) -> Round {
        self.wanted_round
    }

    /// The newest entry that a client waits for, and since when the slot has been uncovered.
    pub fn uncovered(&self) -> Option<(&Published, Time)> {
        let oldest = self.uncovered.first().filter(|_| !self.waiting.is_empty())?;
        Some((self.last_signed.as_ref()?, oldest.at))
    }
}

impl Node {
    pub(crate) fn advance_owner(&mut self) {
        let round = self.chain.current_round();
        self.owner.wanted_round = 0;
        let may_sign = self.restart.floor().is_some_and(|floor| round >= floor);
        if self.owner.waiting.is_empty() || !may_sign || self.must_wait_to_sign() {
            return;
        }
        if self.owner.last_signed.as_ref().is_some_and(|last| last.seq >= round) {
            // An entry on its way brings a new round by itself, unless it is stuck.
            let signed_at = self.owner.uncovered.last().map(|last| last.at);
            if signed_at.is_none_or(|at| self.cx.is_due(at + self.wave_patience())) {
                self.owner.wanted_round = round;
            }
            return;
        }
        if !self.is_own_turn(self.owner.newest.len()) {
            return;
        }
        let sign_at = self.sign_at(round);
        if self.cx.is_due(sign_at) {
            self.owner.ready = None;
            self.sign_newest(round);
        }
    }

    /// R1: the same update, or one more than may be in flight, is signed only after a wait.
    fn must_wait_to_sign(&mut self) -> bool {
        let owner = &self.owner;
        let is_new = owner.waiting.last() > owner.last_signed_update;
        // In a far fleet two waves overlap, even if none is missed.
        let most = IN_FLIGHT_MAX + usize::from(self.peers.pings.is_fleet_far());
        let has_room = is_new && owner.uncovered.len() < most;
        let Some(last) = owner.uncovered.last().filter(|_| !has_room) else { return false };
        // What was signed before the waves or a quorum returned had no chance.
        let since = self.waves_resumed_at().max(self.chain.resumed_at);
        let tried = owner.uncovered.iter().filter(|signed| signed.at >= since);
        let tries = tried.count().saturating_sub(most) as u32;
        !self.cx.is_due(last.at + doubled(self.wave_patience(), tries, SIGN_AGAIN_AFTER_MAX))
    }

    /// When to sign, so as to be in a wave.
    fn sign_at(&mut self, round: Round) -> Time {
        // Waves save messages, but a lead that keeps closing them early must not starve the owner.
        let (ready_in, ready_at) = *self.owner.ready.get_or_insert((round, self.cx.now));
        let latest = ready_at + self.wave_patience();
        let wave_at = self.wave_start();
        match ready_in == round {
            true if self.signs_during_votes(round) => self.votes_due_at(round).min(latest),
            true if self.owner.closed_round >= round => latest,
            // Alone it would cost a message to every node, and keep the wave open for all.
            true if self.relay.wave >= round
                && self.owner.unsigned_since > wave_at + self.linger() / 2 =>
            {
                ready_at + self.fetch_grace() * 2
            }
            _ => wave_at.min(latest),
        }
    }

    /// When this round's wave may start. The lead cannot hold it back for longer than its bytes justify.
    pub(crate) fn wave_start(&self) -> Time {
        let longest =
            self.cx.time_for(self.chain.wave_bytes) + self.cx.wave_gap(self.cx.roster.slots());
        self.owner.wave_at.clamp(self.chain.round_at, self.chain.round_at + longest)
    }

    /// Where every hop is slow, a wave spreads while the one before it is voted on.
    fn signs_during_votes(&self, round: Round) -> bool {
        let is_under_way = self.owner.closed_round >= round
            || self.owner.uncovered.last().is_some_and(|last| last.version.seq + 1 == round);
        is_under_way && self.peers.pings.is_fleet_far()
    }

    /// Lost packets may hold up the seal or the call for votes, which is awaited only as long as it takes
    /// without them.
    fn votes_due_at(&self, round: Round) -> Time {
        let usual = self.chain.round_at + self.peers.round_trip * 5 / 4;
        match self.owner.voting {
            (voting_in, at) if voting_in == round => usual.min(at),
            _ => usual,
        }
    }

    /// R1: one entry a seq, for the newest update.
    fn sign_newest(&mut self, seq: Seq) {
        let (update, value) = (self.owner.waiting.last(), self.owner.newest.clone());
        let entry = Published::sign(&self.cx.roster, &self.cx.keys, self.cx.me, seq, value);
        let version = Version { seq, digest: entry.signed_entry().entry.digest };
        self.owner.uncovered.push(Signed { version, update, at: self.cx.now });
        self.owner.last_signed = Some(entry.clone());
        self.owner.last_signed_update = update;
        self.publish(entry);
    }

    /// R2, for a new snapshot.
    pub(crate) fn acknowledge_updates(&mut self) {
        let snapshot = self.chain.snapshot.clone();
        let shown = snapshot.view.0[usize::from(self.cx.me)];
        let owner = &mut self.owner;
        if shown.seq <= owner.certified_seq {
            return;
        }
        owner.certified_seq = shown.seq;
        let Some(signed) = owner.uncovered.iter().find(|signed| signed.version == shown) else {
            return self.halt_if_twin(shown.seq);
        };
        for (update, request) in owner.waiting.take_up_to(signed.update) {
            let (superseded, snapshot) = (update < signed.update, snapshot.clone());
            let seq = shown.seq;
            self.cx.outputs.push_back(Output::Updated { request, seq, superseded, snapshot });
        }
        owner.uncovered.retain(|signed| signed.version.seq > shown.seq);
    }

    /// This node's key signed an entry that this process did not. Below the floor, an earlier
    /// process may have (R2, R11).
    pub(crate) fn halt_if_twin(&mut self, seq: Seq) {
        if self.restart.floor().is_some_and(|floor| seq >= floor) {
            self.cx.outputs.push_back(Output::Halt(Halt::Twin { slot: self.cx.me, seq }));
        }
    }

    /// The lead has cut the wave's batch. If that lacks this node's entry, hand it over directly.
    pub(crate) fn on_wave_closed(&mut self, batch: &BatchName) {
        self.owner.closed_round = self.chain.current_round();
        let Some(entry) = self.owner.uncovered().map(|(entry, _)| entry.clone()) else { return };
        // With an earlier entry in the batch, the newest is only late.
        let is_in = batch.slots_by_seq.iter().any(|(_, slots)| slots.contains(entry.slot));
        self.owner.batched = if is_in { entry.seq } else { 0 };
        // From a slow link it is more likely late than lost, and offers would swamp the lead.
        if !is_in && self.owner.offered < entry.seq && !self.peers.pings.is_row_far() {
            self.owner.offered = entry.seq;
            self.cx.send(self.lead(), Message::Offer(Box::new(entry)));
        }
    }
}
