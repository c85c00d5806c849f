//! Runs one [`Node`] at a time, each under one roster.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use stillframe_kernel::{
    Entrance, Halt, HandOver, Kernel, Listed, Nonce, Progress, SlotNote, Storage,
};

use super::choice::Choosing;
use super::ends::Ends;
use super::fetch::Fetch;
use super::news::News;
use super::node::Whole;
use crate::context::Context;
use crate::crypto::SecretKeys;
use crate::lattice::Certificate;
use crate::members::Members;
use crate::message::{Lane, Nat, check_version};
use crate::{
    Machine, Message, Node, NodeId, Output, Reader, RequestId, Roster, Status, Time, Tuning,
    Unpacked, Unpacking,
};

/// One member, through every roster that lists its key. Drive it through [`Machine`].
pub struct Site {
    pub(super) node: Node,
    /// Unless the driver has taken it, to run it on a thread of its own.
    reader: Option<Reader>,
    pub(super) choosing: Choosing,
    pub(super) news: News,
    pub(super) fetch: Fetch,
    pub(super) ends: Ends,
    pub(super) retirement: Option<Retirement>,
    /// When a node in doubt next calls on those from whom it has not heard.
    pub(super) ask_witnesses_at: Option<Time>,
    /// The last tidings: the progress, and whether any certificate named its roster.
    pub(super) told: Option<(Progress, Option<bool>)>,
    has_dropped_records: bool,
    /// Until the driver has taken the outputs, it still knows these slots by their old keys.
    rekeyed: Members,
    outputs: VecDeque<Output>,
}

/// A later roster is in force without this member's key.
pub(super) struct Retirement {
    pub roster: Arc<Roster>,
    /// The other members may have no one else to get it from.
    pub hand_over: Option<Whole>,
    /// One of `roster`, which then needs no one who left.
    pub certificate: Option<Certificate>,
}

/// Why a roster is known to be in force.
pub(super) enum Ground {
    HandOver(Whole),
    /// A certificate of that roster, and who showed it.
    Certificate(NodeId, Certificate),
}

impl Site {
    /// The store may be under another roster than the one that `folder` lists, which the first
    /// output then names. `records` are what the store holds: its last checkpoint and all that follows.
    /// Pass none if it is empty or damaged. `entropy` must be fresh at every start.
    pub fn new(
        folder: impl Into<Listed>,
        me: NodeId,
        keys: SecretKeys,
        tuning: Tuning,
        records: Vec<Vec<u8>>,
        entropy: [u8; 32],
        now: Time,
    ) -> Self {
        let (folder, had_records) = (folder.into(), !records.is_empty());
        let storage = Storage { records, checkpoint_after_bytes: tuning.checkpoint_after_bytes };
        let mut rng = ChaCha20Rng::from_seed(entropy);
        let kernel = Kernel::open(&folder, me, keys, storage, Nonce::draw(&mut rng));
        let roster = kernel.witness().roster().clone();
        let cx = Context { rng, ..Context::new(roster.clone(), me, tuning.clone(), entropy, now) };
        let mut node = Node::new(cx, kernel);
        let is_listed = roster.digest() == folder.roster.digest();
        let outputs = VecDeque::from_iter((!is_listed).then_some(Output::Roster(roster)));
        let reader = Reader::new(node.board.clone(), me, tuning, node.base.cx.entropy(), now);
        let mut site = Self {
            has_dropped_records: had_records && !node.base.kernel.has_read_records(),
            reader: Some(reader),
            choosing: Choosing::default(),
            node,
            news: News::default(),
            fetch: Fetch::default(),
            ends: Ends::default(),
            retirement: None,
            ask_witnesses_at: None,
            told: None,
            rekeyed: Members::default(),
            outputs,
        };
        site.follow_folder(folder);
        if let Err(halt) = check_version(site.roster()) {
            site.outputs.push_front(Output::Halt(halt));
        }
        site
    }

    /// Whether the site can run. If not, its store must stay as it is, for a program that can.
    pub fn check_start(&self) -> Result<(), Halt> {
        let halt = |it: &Output| if let Output::Halt(it) = it { Some(it.clone()) } else { None };
        self.outputs.iter().find_map(halt).map_or(Ok(()), Err)
    }

    /// Keeps for a salvage, and for nothing else, what the intact `records` of a damaged store hold.
    /// `listed` is the last roster in the folder's file.
    pub fn keep_remains(&mut self, listed: &Arc<Roster>, records: Vec<Vec<u8>>) {
        self.node.base.kernel.keep_remains(listed, records);
    }

    /// Whether the records given to [`Site::new`] were of no use, so that it began as on an empty
    /// disk. Its first write replaces them.
    pub fn has_dropped_records(&self) -> bool {
        self.has_dropped_records
    }

    /// Takes the read path out. The caller then gives it the scans and the messages of [`Lane::Read`],
    /// on the same clock as the site's.
    ///
    /// # Panics
    /// If it has been taken already.
    pub fn take_reader(&mut self) -> Reader {
        self.reader.take().expect("a site has one reader")
    }

    /// What serves light sites and observers for this site, on any thread and on the same clock.
    pub fn gateway(&self, waker: std::task::Waker) -> crate::Gateway {
        let cx = &self.node.base.cx;
        crate::Gateway::new(self.node.board.clone(), cx.me, cx.tuning.clone(), waker)
    }

    /// R24: takes the note that the process has found in its folder.
    pub fn set_note(&mut self, note: Option<SlotNote>) {
        self.node.base.kernel.set_note(note, self.node.base.cx.now);
    }

    /// Has the voter begin in follower mode. Call this at once if its last [`Output::Away`] had itself in it.
    pub fn begin_away(&mut self) {
        self.node.begin_away();
    }

    /// What serves followers for this site. `entropy` must be fresh.
    pub fn feeder(&self, waker: std::task::Waker, entropy: [u8; 32]) -> crate::Feeder {
        let tuning = self.node.base.cx.tuning.clone();
        crate::Feeder::at_voter(self.node.board.clone(), tuning, waker, entropy)
    }

    /// The round of its last vote.
    pub fn voted_round(&self) -> crate::lattice::Round {
        self.node.base.kernel.voted().round
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.node.base.cx.roster
    }

    pub(super) fn kernel(&self) -> &Kernel {
        &self.node.base.kernel
    }

    /// The newest roster that the site knows to have begun.
    pub(super) fn newest_roster(&self) -> &Arc<Roster> {
        self.retirement.as_ref().map_or(self.roster(), |it| &it.roster)
    }

    pub(super) fn votes_in(&self, roster: &Roster) -> bool {
        let me = self.node.base.cx.me;
        roster.keys(me) == self.roster().keys(me)
    }

    /// Leaves the current roster for `roster`, a later one. H17: that ends a retirement if it has promoted the
    /// site again.
    pub(super) fn enter(&mut self, roster: Arc<Roster>, ground: Ground) {
        let is_retired = !self.votes_in(&roster);
        if roster.number() < self.newest_roster().number() {
            return;
        }
        if let Some(retirement) = self.retirement.as_mut().filter(|_| is_retired) {
            if let Ground::Certificate(_, certificate) = ground {
                (retirement.roster, retirement.certificate) = (roster, Some(certificate));
            }
            return;
        }
        self.collect_outputs();
        (self.fetch, self.ends.search) = Default::default();
        let Context { me, now, .. } = self.node.base.cx;
        // H13. It saves nothing of that roster, and so comes back as a site that was off.
        if !is_retired && let Err(halt) = check_version(&roster) {
            return self.outputs.push_back(Output::Halt(halt));
        }
        self.outputs.push_back(Output::Roster(roster.clone()));
        if is_retired {
            self.node.base.kernel.retire();
            let (hand_over, certificate) = match ground {
                Ground::HandOver(whole) => (Some(whole), None),
                Ground::Certificate(_, certificate) => (None, Some(certificate)),
            };
            self.retirement = Some(Retirement { roster, hand_over, certificate });
            return;
        }

        let node = match ground {
            Ground::HandOver(Whole { certificate, contents }) => {
                self.ends.keep(&certificate, contents.view());
                let hand_over = HandOver::check(&roster, certificate, contents);
                let entrance = Entrance::HandOver(hand_over.expect("it was checked when it came"));
                self.node.succeed(roster.clone(), &entrance)
            }
            Ground::Certificate(from, certificate) => {
                let entrance = Entrance::Certificate(certificate.clone());
                let mut node = self.node.succeed(roster.clone(), &entrance);
                // A retired member can show it, and cannot be asked for its view.
                let holder = if roster.voters().contains(from) { from } else { me };
                node.views.handle_certificate(&mut node.base, holder, &certificate);
                node
            }
        };
        self.outputs.push_back(Output::Wake);
        let old = self.node.base.cx.roster.clone();
        self.rekeyed.extend(old.peers().iter().filter(|id| old.keys(*id) != roster.keys(*id)));
        (self.choosing, self.retirement) = Default::default();
        self.node = node;
        for (from, message) in self.news.begin_again() {
            self.handle_message(now, from, message);
        }
    }

    /// Call this before the node is replaced.
    fn collect_outputs(&mut self) {
        while let Some(output) = self.take_output() {
            self.outputs.push_back(output);
        }
    }

    fn take_output(&mut self) -> Option<Output> {
        self.node.take_effects();
        Some(match self.node.base.cx.outputs.pop_front()? {
            Output::Send { to, message } => {
                Output::Send { to, message: message.under(self.roster().number()) }
            }
            output => output,
        })
    }
}

impl Machine for Site {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.node.base.cx.now = now;
        if !self.roster().peers().contains(from) || self.rekeyed.contains(from) {
            return;
        }
        if message.lane() == Lane::Read {
            return self
                .reader
                .iter_mut()
                .for_each(|it| it.handle_message(now, from, message.clone()));
        }
        match message.opened() {
            (_, Message::Handover(note)) => self.on_note(from, *note),
            (_, Message::Tracer(number)) => self.node.base.cx.send(from, Message::Echo(number)),
            (_, Message::Echo(number)) => {
                self.fetch.handle_echo(from, number);
                self.node.handle_message(from, Message::Echo(number));
            }
            (_, Message::Nat(nat)) => {
                if let Nat::Hidden(hidden) = *nat
                    && from == self.node.base.cx.me
                {
                    self.node.base.set_hidden(hidden);
                }
            }
            (number, message) if number == self.roster().number() && self.retirement.is_none() => {
                if matches!(&message, Message::Answer(answer) if answer.is_wary) {
                    self.on_wary_answer(from);
                }
                self.node.handle_message(from, message);
            }
            (number, message) => self.on_other_roster(from, number, message),
        }
    }

    fn plan_unpacking(&mut self, now: Time, from: NodeId, message: &Message) -> Option<Unpacking> {
        self.node.base.cx.now = now;
        self.roster()
            .peers()
            .contains(from)
            .then(|| self.node.plan_unpacking(from, message.bare()))?
    }

    fn handle_unpacked(&mut self, now: Time, from: NodeId, message: Message, unpacked: Unpacked) {
        self.node.set_unpacked(from, unpacked);
        self.handle_message(now, from, message);
        self.node.set_unpacked(from, Unpacked::default());
    }

    fn handle_link(&mut self, _now: Time, peer: NodeId, up: bool) {
        if self.roster().peers().contains(peer) {
            self.node.base.peers.set_link(peer, up);
        }
    }

    fn handle_update(&mut self, _now: Time, request: RequestId, value: Bytes) {
        self.node.base.kernel.handle_update(request, value);
    }

    fn taken_at(&self) -> Option<crate::lattice::Seq> {
        self.node.base.kernel.taken_at()
    }

    fn note(&self) -> Option<SlotNote> {
        self.node.base.kernel.note()
    }

    fn signed_seq(&self) -> crate::lattice::Seq {
        self.node.base.kernel.signed_seq()
    }

    fn fresh_at(&self) -> Option<Time> {
        self.node.base.kernel.fresh_at()
    }

    fn hold_updates(&mut self, are_held: bool) {
        self.node.base.kernel.hold_updates(are_held);
    }

    fn can_updates_wait(&self) -> bool {
        let kernel = &self.node.base.kernel;
        kernel.waiting_bytes().is_some() && (kernel.has_unsigned_update() || !kernel.may_sign())
    }

    fn take_unchecked(&mut self) -> Option<crate::Unchecked> {
        self.node.take_unchecked()
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.reader
            .as_mut()
            .expect("scans go to the reader once it is taken")
            .handle_scan(now, request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.node.base.kernel.cancel_update(request);
        self.reader.iter_mut().for_each(|reader| reader.handle_cancel(request));
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.node.base.cx.now = now;
        self.node.handle_synced(number);
    }

    fn advance(&mut self, now: Time) {
        self.node.base.cx.now = now;
        self.advance_retirement();
        while self.retirement.is_none() {
            let number = self.roster().number();
            self.node.base.cx.now = now;
            self.node.advance();
            self.advance_doubt();
            self.advance_stubs();
            self.advance_choice();
            self.advance_news();
            self.advance_fetch();
            self.advance_ends();
            self.advance_retirement();
            if self.roster().number() == number {
                break;
            }
        }
        self.supply_changes();
        if let Some(reader) = self.reader.as_mut().filter(|_| self.retirement.is_none()) {
            reader.advance(now);
            self.node.base.cx.is_due(reader.deadline());
            while let Some(output) = reader.poll_output() {
                match output {
                    Output::Wake => self.node.base.cx.go_on_soon(),
                    output => self.outputs.push_back(output),
                }
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        loop {
            let output =
                self.take_tidings().or_else(|| self.outputs.pop_front()).or_else(|| {
                    self.rekeyed = Members::default();
                    self.take_output()
                })?;
            if !matches!(output, Output::Wake) || self.reader.is_none() {
                return Some(output);
            }
        }
    }

    fn deadline(&self) -> Time {
        self.node.base.cx.deadline
    }

    fn status(&self, now: Time) -> Status {
        let status = self.node.status(now);
        Status { ready: status.ready && self.retirement.is_none(), ..status }
    }
}
