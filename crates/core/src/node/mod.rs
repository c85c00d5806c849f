//! The state machine: it routes events to the protocol's steps and runs them in order.

mod context;

use std::sync::Arc;

use bytes::Bytes;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

pub(crate) use context::Context;

use crate::agree::{CatchUp, Certifier, Chain, Lock, Proposer};
use crate::calls::{Admission, Caller, Head, Heads, Jobs};
use crate::chores::Chores;
use crate::crypto::SecretKeys;
use crate::disk::{self, Disk, Rebuild, Shards};
use crate::grid::Grid;
use crate::handover::Closing;
use crate::io::Machine;
use crate::lead::{Asker, Follower, Misdeeds, Pleaders, Pleas, RowAsks};
use crate::owner::Owner;
use crate::peers::Peers;
use crate::restart::Restart;
use crate::scan::Scans;
use crate::scan::poll::Polls;
use crate::seal::{Sealer, Voucher};
use crate::spread::{Forgeries, Pool, Relay, Sources, Supply};
use crate::{Message, NodeId, Output, RequestId, Roster, Status, Time, Tuning};

/// One member's protocol state. Drive it through [`Machine`].
pub struct Node {
    pub(crate) cx: Context,
    pub(crate) peers: Peers,
    pub(crate) chores: Chores,
    pub(crate) disk: Disk,
    pub(crate) shards: Shards,
    pub(crate) rebuild: Option<Rebuild>,
    pub(crate) restart: Restart,
    pub(crate) owner: Owner,
    pub(crate) scans: Scans,
    pub(crate) polls: Polls,
    pub(crate) closing: Closing,
    // Spread.
    pub(crate) pool: Pool,
    pub(crate) relay: Relay,
    pub(crate) sources: Sources,
    pub(crate) forgeries: Forgeries,
    pub(crate) supply: Supply,
    // Seal.
    pub(crate) voucher: Voucher,
    pub(crate) sealer: Sealer,
    // Agree.
    pub(crate) chain: Chain,
    pub(crate) lock: Lock,
    pub(crate) catch_up: CatchUp,
    pub(crate) proposer: Proposer,
    pub(crate) certifier: Certifier,
    // Calls and leads.
    pub(crate) admission: Admission,
    pub(crate) jobs: Jobs,
    pub(crate) head: Head,
    pub(crate) heads: Heads,
    pub(crate) caller: Caller,
    pub(crate) follower: Follower,
    pub(crate) misdeeds: Misdeeds,
    pub(crate) asker: Asker,
    pub(crate) row_asks: RowAsks,
    pub(crate) pleas: Pleas,
    pub(crate) pleaders: Pleaders,
    /// The last turn ended early, with heavy work left for this one.
    has_yielded: bool,
}

impl Node {
    /// The record to store, as a checkpoint, when a member's key is generated (R12).
    pub fn first_record() -> Vec<u8> {
        disk::first_record()
    }

    /// `records` are what the store holds: its last checkpoint and all that follows. Pass none if
    /// it is empty or damaged. `entropy` must be fresh at every start.
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        tuning: Tuning,
        records: Vec<Vec<u8>>,
        entropy: [u8; 32],
        now: Time,
    ) -> Self {
        let stored = disk::recover(&roster, records);
        let mut cx = Context {
            grid: roster.intern(roster.digest(), || Arc::new(Grid::new(&roster))),
            roster,
            me,
            keys,
            tuning,
            rng: ChaCha20Rng::from_seed(entropy),
            now,
            deadline: now,
            outputs: Default::default(),
            loopback: Default::default(),
        };
        let lock = Lock::new(&stored.snapshot, stored.voted);
        let chain = Chain::new(stored.best, stored.snapshot);
        disk::prepare_coding(&cx.roster);
        Self {
            peers: Peers::new(&cx),
            chores: Chores::default(),
            disk: Disk::default(),
            shards: stored.shards,
            rebuild: stored.rebuild,
            restart: Restart::new(stored.sound, now),
            owner: Owner::default(),
            scans: Scans::default(),
            polls: Polls::new(&cx),
            closing: Closing::default(),
            pool: Pool::new(cx.roster.slots()),
            relay: Relay::new(&cx),
            sources: Sources::new(&cx),
            forgeries: Forgeries::default(),
            supply: Supply::default(),
            voucher: Voucher::new(cx.roster.slots()),
            sealer: Sealer::new(cx.roster.slots()),
            lock,
            catch_up: CatchUp::default(),
            proposer: Proposer::default(),
            certifier: Certifier::default(),
            admission: Admission::default(),
            jobs: Jobs::default(),
            head: Head::default(),
            heads: Heads::new(&cx),
            caller: Caller::new(&mut cx),
            follower: Follower::new(chain.best.ballot.term, now),
            misdeeds: Misdeeds::default(),
            asker: Asker::default(),
            row_asks: RowAsks::default(),
            pleas: Pleas::default(),
            pleaders: Pleaders::default(),
            has_yielded: false,
            chain,
            cx,
        }
    }

    fn dispatch(&mut self, from: NodeId, message: Message) {
        match message {
            Message::Ping { number, above } => self.on_ping(from, number, above),
            Message::Pong { number, certificate, usual_micros } => {
                self.on_pong(from, number, certificate, usual_micros)
            }
            Message::Abstaining(on) => self.peers.abstainers.note(from, on, self.cx.now),
            Message::Bundle { level, entries, deltas } => {
                self.on_bundle(from, level, entries, deltas)
            }
            Message::Subscribe { on } => self.on_subscribe(from, on),
            Message::Forged => self.on_forged(from),
            Message::Crowded => self.on_crowded(from),
            Message::Skipping => self.on_skipping(from),
            Message::Resumed => self.on_resumed(from),
            Message::Offer(entry) => self.on_offer(from, *entry),
            Message::Evidence(proof) => self.on_evidence(from, *proof),
            Message::WantEntries(wanted) => self.on_want_entries(from, wanted),
            Message::Entries(entries) => self.on_entries(from, entries),
            Message::WantBatch(id) => self.on_want_batch(from, id),
            Message::Batch(entries) => self.on_batch(entries),
            Message::Certificate(certificate) | Message::Won(certificate) => {
                _ = self.learn(from, &certificate)
            }
            Message::WantView(above) => self.on_want_view(from, above),
            Message::View(certificate, view) => self.on_view(from, *certificate, view),
            Message::WantShard(coding) => self.on_want_shard(from, coding),
            Message::Shard(shard) => self.on_shard(*shard),
            Message::Call(call, route) => self.on_call(from, call, route),
            Message::Share { topic, share } => self.on_share(from, topic, share),
            Message::Sum { topic, sum, checked } => self.on_sum(from, topic, sum, checked),
            Message::Refusal(refusal) => self.on_refusal(from, *refusal),
            Message::Outdated(newer) => self.on_outdated(from, *newer),
            Message::Misdeed(call) => self.on_misdeed(from, call),
            Message::Ask(ask, addressee) => self.on_ask(from, ask, addressee),
            Message::Plea(plea) => self.on_plea(from, *plea),
            Message::Present { nonce, voted } => self.scans.note_present(from, nonce, voted),
            Message::Answer { nonce, voted, certificate } => {
                self.on_answer(from, nonce, voted, &certificate);
            }
            Message::Handover(_) | Message::Under(..) => {}
            Message::Poll { nonce, singly } => self.on_poll(from, nonce, singly),
            Message::PollRow(question) => self.on_poll_row(from, question),
            Message::PollMore(root) => self.on_poll_more(from, root),
            Message::Beat => self.on_beat(from),
            Message::Questions { number, questions } => self.on_questions(from, number, &questions),
            Message::Tagged { number, voted, tags } => self.on_tagged(from, number, voted, &tags),
            Message::RowTags(answers) => self.on_row_tags(from, answers),
            Message::PollResult { nonces, parts } => self.on_poll_result(from, &nonces, parts),
        }
    }

    /// Pairings and coding take milliseconds, so what is ready to be sent goes out first, once.
    fn advance_heavy_steps(&mut self) {
        let has_work = self.admission.has_admitted() || self.jobs.has_work();
        if has_work && !self.cx.outputs.is_empty() && !self.has_yielded {
            self.cx.deadline = self.cx.now;
        } else {
            self.take_admitted_calls();
            self.advance_jobs();
        }
    }

    /// One pass over every step. Steps that answer clients come first.
    fn run_steps(&mut self) {
        self.advance_chores();
        self.advance_restart();
        self.advance_catch_up();
        self.advance_scans();
        self.advance_polls();
        self.advance_owner();
        self.advance_relay();
        self.advance_rivals();
        self.advance_heavy_steps();
        self.advance_head();
        self.advance_asker();
        self.advance_pleaders();
        self.advance_pleas();
        self.advance_follower();
        self.advance_proposer();
        self.advance_sources();
        self.advance_supply();
        self.advance_pings();
        self.advance_abstaining();
    }
}

impl Machine for Node {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.cx.now = now;
        if self.cx.roster.voters().contains(from) && self.peers.admit(from, &message, now) {
            self.dispatch(from, message);
        }
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.cx.now = now;
        if self.cx.roster.voters().contains(peer) && peer != self.cx.me {
            self.peers.set_link(peer, up, now);
            self.on_source_link(peer, up);
        }
    }

    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        assert!(value.len() <= crate::VALUE_BYTES_MAX, "the driver refuses oversized values");
        self.cx.now = now;
        self.owner.push(request, value, now);
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.cx.now = now;
        self.scans.waiting.push(request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.owner.waiting.cancel(request);
        self.scans.waiting.cancel(request);
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.cx.now = now;
        self.on_synced(number);
    }

    fn advance(&mut self, now: Time) {
        self.cx.now = now;
        self.peers.pings.note_late(now.saturating_sub(self.cx.deadline));
        loop {
            self.cx.deadline = now + self.heartbeat();
            let (outputs, height) = (self.cx.outputs.len(), self.chain.best.height());
            let had_work = self.admission.has_admitted();
            self.run_steps();
            // A step that acted may have set a timer, or made work for an earlier step.
            let acted = self.cx.outputs.len() > outputs
                || self.chain.best.height() > height
                || (had_work && !self.admission.has_admitted());
            // A hand-over ends this node. A sole voter would otherwise make one after another.
            if (!acted && self.cx.loopback.is_empty()) || self.closing.hand_over.is_some() {
                self.has_yielded = self.cx.deadline <= now;
                return;
            }
            self.has_yielded = false;
            while let Some(message) = self.cx.loopback.pop_front() {
                self.dispatch(self.cx.me, message);
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.cx.outputs.pop_front()
    }

    fn deadline(&self) -> Time {
        self.cx.deadline
    }

    fn status(&self, now: Time) -> Status {
        let quorum_heard_ago = self.chain.quorum_heard_at.map(|at| now.saturating_sub(at));
        let abstains = |id: &NodeId| match *id == self.cx.me {
            true => !self.can_vote(now),
            false => self.peers.seems_alive(*id, now) && self.peers.abstainers.contains(*id, now),
        };
        let others = || self.cx.roster.voters().iter().filter(|id| *id != self.cx.me);
        Status {
            standing: self.saved_standing(),
            round: self.chain.snapshot.round(),
            lead: self.lead(),
            quorum_heard_ago,
            ready: self.can_vote(now)
                && quorum_heard_ago.is_some_and(|ago| ago < self.quorum_silence_max()),
            disk_hangs: self.disk.hangs(now),
            not_voting: self.cx.roster.voters().iter().filter(abstains).collect(),
            unheard: others().filter(|id| !self.peers.seems_alive(*id, now)).collect(),
            equivocations: self.peers.proofs.all(),
            shunned: others().filter(|id| self.peers.is_caught(*id, now)).collect(),
            unread: others().filter(|id| self.peers.is_shunned(*id, now)).collect(),
            round_trip: self.peers.round_trip,
        }
    }
}
