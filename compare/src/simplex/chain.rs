//! A replicated log of updates and scan markers.
//!
//! A site sends each operation to the leader, and again to each new leader until it is finalized.
//! A validator votes to notarize a block once it holds the bytes, and to finalize it once they are
//! on its disk. An operation ends when its own validator applies the finalized block.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use commonware_consensus::Viewable;
use commonware_cryptography::{Blake3, Hasher, Signer, blake3::Digest, ed25519::PublicKey};
use commonware_p2p::{CheckedSender, Receiver, Recipients, Sender};
use commonware_utils::{channel::oneshot, ordered::Set};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, interval, sleep_until},
};

use super::{
    Args, TERM_VIEWS,
    disk::Disk,
    mailbox::{Context, Event, Mailbox},
    tree::Tree,
};
use crate::{
    load::{DEADLINE, Kind, Schedule, VALUE_BYTES, random_value},
    record::Record,
};

/// Caps a block, so that a new leader with a backlog does not run into the timeout itself.
const BLOCK_OPERATIONS_PER_SITE: usize = 8;
/// Applied blocks that stay in memory for validators that missed them.
const BLOCKS_KEPT: usize = 128;
const REPAIR_PERIOD: Duration = Duration::from_millis(100);

pub fn genesis() -> Digest {
    Blake3::hash(&[b"genesis"])
}

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    site: usize,
    seq: u64,
    /// `None` is a scan's marker. An empty value gave way to a newer one in the same block.
    value: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    view: u64,
    parent: [u8; 32],
    relays: Vec<usize>,
    operations: Vec<Operation>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Operation(Operation),
    Block(Block),
    Want([u8; 32]),
}

impl Message {
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("every message has an encoding").into()
    }
}

struct Held {
    block: Block,
    /// The message that carried the block, which is what its digest covers.
    bytes: Bytes,
    saved: bool,
}

struct Proposal {
    context: Context,
    reply: oneshot::Sender<Digest>,
}

pub struct Chain<S> {
    site: usize,
    me: PublicKey,
    validators: Set<PublicKey>,
    schedule: Schedule,
    block_gap_min: Duration,
    /// An idle leader proposes an empty block after this long, to keep the lead.
    block_gap_max: Duration,
    sender: S,
    tree: Tree,
    disk: Disk,

    /// The newest term seen, and its leader.
    lead: Option<(u64, PublicKey)>,
    next_seq: u64,
    in_flight: BTreeMap<u64, (Operation, Kind, Instant)>,
    pool: VecDeque<Operation>,
    proposal: Option<Proposal>,
    proposed_at: Instant,

    blocks: HashMap<Digest, Held>,
    verifying: Vec<(Context, Digest, oneshot::Sender<bool>)>,
    certifying: Vec<(Digest, oneshot::Sender<bool>)>,
    /// The block that was missing at the last repair tick.
    missed: Option<Digest>,
    finalized: (u64, Digest),
    applied: VecDeque<Digest>,
    /// Each site's newest seq and value.
    slots: Vec<(u64, Bytes)>,
    record: Record,
}

impl<S: Sender<PublicKey = PublicKey>> Chain<S> {
    pub fn new(
        args: &Args,
        schedule: Schedule,
        me: PublicKey,
        validators: Set<PublicKey>,
        sender: S,
        disk: Disk,
    ) -> Self {
        Self {
            site: args.index,
            me,
            slots: vec![Default::default(); validators.len()],
            validators,
            schedule,
            block_gap_min: Duration::from_millis(args.block_ms),
            block_gap_max: Duration::from_millis(args.block_ms.max(args.leader_timeout_ms / 4)),
            sender,
            tree: Tree::new(args),
            disk,
            lead: None,
            next_seq: 1,
            in_flight: BTreeMap::new(),
            pool: VecDeque::new(),
            proposal: None,
            proposed_at: Instant::now(),
            blocks: HashMap::new(),
            verifying: Vec::new(),
            certifying: Vec::new(),
            missed: None,
            finalized: (0, genesis()),
            applied: [genesis()].into(),
            record: Record::default(),
        }
    }

    pub async fn run(
        mut self,
        mailbox: Mailbox,
        mut events: mpsc::Receiver<Event>,
        mut receiver: impl Receiver<PublicKey = PublicKey>,
    ) -> Result<Record> {
        let schedule = self.schedule;
        for kind in Kind::ALL {
            let mailbox = mailbox.clone();
            tokio::spawn(
                schedule.play(kind, move |due| _ = mailbox.send(Event::Submit(kind, due))),
            );
        }
        let cores = tokio::spawn(schedule.cores(std::process::id() as i32));
        let mut repair = interval(REPAIR_PERIOD);
        let mut kill_at = schedule.kill_at;

        while Instant::now() < schedule.end + DEADLINE {
            tokio::select! {
                Some(event) = events.recv() => self.handle_event(event),
                Ok((from, bytes)) = receiver.recv() => self.handle_message(from, bytes.into())?,
                () = at(self.propose_at()) => self.propose()?,
                _ = repair.tick() => self.repair(),
                () = at(kill_at) => {
                    kill_at = None;
                    let fatal = super::key(schedule.fatal_leader(self.site, self.slots.len()));
                    if self.lead.as_ref().is_some_and(|(_, leader)| *leader == fatal.public_key()) {
                        // Its peers see what a kill shows them: sockets closed with no goodbye.
                        Record { killed: 1, ..Record::default() }.print()?;
                        std::process::exit(0);
                    }
                }
            }
            self.answer_engine();
            self.apply_finalized();
        }

        let failed = self.in_flight.into_values();
        let failed =
            failed.filter_map(|(_, kind, due)| schedule.sample(self.site, kind, due, false));
        self.record.samples.extend(failed);
        self.record.node_cores = cores.await?;
        Ok(self.record)
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Submit(kind, due) => {
                let value = (kind == Kind::Update).then(random_value);
                let operation = Operation { site: self.site, seq: self.next_seq, value };
                self.next_seq += 1;
                self.in_flight.insert(operation.seq, (operation.clone(), kind, due));
                self.forward(operation);
            }
            Event::Propose(context, reply) => {
                self.follow(&context);
                self.proposal = Some(Proposal { context, reply });
            }
            Event::Broadcast(digest) => self.spread(digest, true),
            Event::Verify(context, digest, reply) => {
                self.follow(&context);
                self.verifying.push((context, digest, reply));
            }
            Event::Certify(digest, reply) => self.certifying.push((digest, reply)),
            Event::Saved(digest) => {
                _ = self.blocks.entry(digest).and_modify(|held| held.saved = true)
            }
            Event::Finalized { view, digest } => {
                self.finalized = self.finalized.max((view, digest))
            }
        }
    }

    fn handle_message(&mut self, from: PublicKey, bytes: Bytes) -> Result<()> {
        match postcard::from_bytes(&bytes)? {
            Message::Operation(operation) => self.pool.push_back(operation),
            Message::Block(block) => {
                let digest = self.hold(block, bytes)?;
                self.spread(digest, false);
            }
            Message::Want(digest) => self.send_block(Recipients::One(from), digest.into()),
        }
        Ok(())
    }

    /// Notices a new leader, and gives it all that the old one left unfinished.
    fn follow(&mut self, context: &Context) {
        let term = (context.view().get() - 1) / u64::from(TERM_VIEWS.get());
        if self.lead.as_ref().is_some_and(|(known, _)| *known >= term) {
            return;
        }
        self.lead = Some((term, context.leader.clone()));
        self.record.leader_changes += u64::from(Instant::now() > self.schedule.measure_from);
        self.pool.clear();
        let unfinished: Vec<_> =
            self.in_flight.values().map(|(operation, ..)| operation.clone()).collect();
        unfinished.into_iter().for_each(|operation| self.forward(operation));
    }

    fn forward(&mut self, operation: Operation) {
        match &self.lead {
            Some((_, leader)) if *leader == self.me => self.pool.push_back(operation),
            Some((_, leader)) => {
                let message = Message::Operation(operation).encode();
                self.sender.send(Recipients::One(leader.clone()), message, true);
            }
            None => {}
        }
    }

    fn propose_at(&self) -> Option<Instant> {
        let gap = if self.pool.is_empty() { self.block_gap_max } else { self.block_gap_min };
        self.proposal.as_ref().map(|_| self.proposed_at + gap)
    }

    fn propose(&mut self) -> Result<()> {
        let Some(Proposal { context, reply }) = self.proposal.take() else { return Ok(()) };
        let count = self.pool.len().min(BLOCK_OPERATIONS_PER_SITE * self.slots.len());
        let mut operations: Vec<_> = self.pool.drain(..count).collect();
        // Like Stillframe, spread only a site's newest value.
        let mut written = vec![false; self.slots.len()];
        for Operation { site, value, .. } in operations.iter_mut().rev() {
            if let Some(value) = value
                && std::mem::replace(&mut written[*site], true)
            {
                value.clear();
            }
        }
        let linked = self.sender.check(Recipients::All).map(|all| all.recipients());
        let relays = self.tree.pick_relays(&linked.unwrap_or_default());
        let block =
            Block { relays, view: context.view().get(), parent: context.parent.1.0, operations };
        let message = Message::Block(block);
        let bytes = message.encode();
        if let Message::Block(block) = message {
            _ = reply.send(self.hold(block, bytes)?);
        }
        self.proposed_at = Instant::now();
        Ok(())
    }

    fn hold(&mut self, block: Block, bytes: Bytes) -> Result<Digest> {
        let digest = Blake3::hash(&[&bytes]);
        if !self.blocks.contains_key(&digest) {
            self.disk.try_send((digest, bytes.clone()))?;
            self.blocks.insert(digest, Held { block, bytes, saved: false });
        }
        Ok(digest)
    }

    fn spread(&mut self, digest: Digest, leading: bool) {
        let Some(held) = self.blocks.get(&digest) else { return };
        let children = self.tree.children(&held.block.relays, leading);
        if !children.is_empty() {
            self.send_block(Recipients::Some(children), digest);
        }
    }

    fn send_block(&mut self, to: Recipients<PublicKey>, digest: Digest) {
        if let Some(held) = self.blocks.get(&digest) {
            self.sender.send(to, held.bytes.clone(), true);
        }
    }

    fn answer_engine(&mut self) {
        let blocks = &self.blocks;
        self.verifying.retain(|(.., reply)| !reply.is_closed());
        for (context, digest, reply) in
            self.verifying.extract_if(.., |(_, digest, _)| blocks.contains_key(digest))
        {
            let block = &blocks[&digest].block;
            _ = reply
                .send(block.view == context.view().get() && block.parent == context.parent.1.0);
        }
        self.certifying.retain(|(_, reply)| !reply.is_closed());
        let saved = |digest: &Digest| blocks.get(digest).is_some_and(|held| held.saved);
        for (_, reply) in self.certifying.extract_if(.., |(digest, _)| saved(digest)) {
            _ = reply.send(true);
        }
    }

    /// The finalized blocks that are yet to be applied, newest first, or the first one missing.
    fn unapplied(&self) -> Result<Vec<Digest>, Digest> {
        let mut path = Vec::new();
        let mut digest = self.finalized.1;
        while Some(&digest) != self.applied.back() {
            path.push(digest);
            digest = self.blocks.get(&digest).ok_or(digest)?.block.parent.into();
        }
        Ok(path)
    }

    fn apply_finalized(&mut self) {
        for digest in self.unapplied().unwrap_or_default().into_iter().rev() {
            for Operation { site, seq, value } in &self.blocks[&digest].block.operations {
                // An operation sent to two leaders can be in the log twice.
                if let Some(value) = value
                    && !value.is_empty()
                    && *seq > self.slots[*site].0
                {
                    self.slots[*site] = (*seq, value.clone());
                }
                if *site == self.site
                    && let Some((_, kind, due)) = self.in_flight.remove(seq)
                {
                    let whole = kind == Kind::Update
                        || self.slots.iter().all(|(_, value)| value.len() == VALUE_BYTES);
                    self.record.samples.extend(self.schedule.sample(self.site, kind, due, whole));
                }
            }
            self.applied.push_back(digest);
            if self.applied.len() > BLOCKS_KEPT {
                self.applied.pop_front().map(|old| self.blocks.remove(&old));
            }
        }
    }

    /// Asks a peer for a block that has been missing for a whole tick, as happens when a leader
    /// dies in the middle of sending it.
    fn repair(&mut self) {
        let uncertified = self
            .certifying
            .iter()
            .map(|(digest, _)| *digest)
            .find(|digest| !self.blocks.contains_key(digest));
        let missing = self.unapplied().err().or(uncertified);
        if let Some(digest) = missing
            && missing == self.missed
        {
            let peer = self.validators[fastrand::usize(..self.validators.len())].clone();
            self.sender.send(Recipients::One(peer), Message::Want(digest.0).encode(), true);
        }
        self.missed = missing;
    }
}

/// Waits until the time, or forever. A time that has passed costs no tick of the timer.
async fn at(time: Option<Instant>) {
    match time {
        Some(time) if time <= Instant::now() => {}
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
