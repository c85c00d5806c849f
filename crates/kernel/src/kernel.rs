//! One member under one roster: its parts, and what they give out.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::acceptor::Acceptor;
use crate::crypto::{Digest, MultiSignature, Rank, SecretKeys, Statement};
use crate::lattice::{Certificate, Height, Round, Seq};
use crate::log::{self, Log};
use crate::owner::Owner;
use crate::recovery::Recovery;
use crate::voucher::Shards;
use crate::{HandOver, NodeId, Nonce, Roster, Share, Snapshot, Witness, Write};

/// The driver's name for a client's request. It must not be used twice in a node's life.
pub type RequestId = u64;

#[derive(Clone, Debug)]
pub enum Effect {
    /// Store the record, sync it, then call [`Kernel::handle_synced`].
    Write(Write),
    /// All that it rests on is synced, so it may be sent to anyone, any number of times.
    Share(Box<Share>),
    /// The update is saved (R2).
    Updated {
        request: RequestId,
        seq: Seq,
        superseded: bool,
        snapshot: Arc<Snapshot>,
    },
    /// The kernel holds a higher certified view.
    Advanced(Arc<Snapshot>),
    Halt(Halt),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(
        "another process is signing for slot {slot} with this node's key (seen at seq {seq}): \
         stop the copy, or replace the key if it was stolen"
    )]
    Twin { slot: NodeId, seq: Seq },
}

/// What a kernel starts from.
pub struct Storage {
    /// The store's last checkpoint and all that follows. None if it is empty or damaged.
    pub records: Vec<Vec<u8>>,
    /// The digest of the roster that the member has closed for (H1).
    pub closed_for: Option<Digest>,
    /// The store is rewritten once it has grown by this much.
    pub checkpoint_after_bytes: u64,
}

pub struct Kernel {
    pub(crate) roster: Arc<Roster>,
    pub(crate) me: NodeId,
    pub(crate) keys: SecretKeys,
    pub(crate) owner: Owner,
    pub(crate) shards: Shards,
    pub(crate) acceptor: Acceptor,
    pub(crate) recovery: Recovery,
    pub(crate) log: Log,
    pub(crate) witness: Arc<Witness>,
    pub(crate) effects: VecDeque<Effect>,
}

impl Kernel {
    /// The record to store, as a checkpoint, when a member's key is generated (R12).
    pub fn first_record() -> Vec<u8> {
        log::first_record()
    }

    /// `nonce` must be fresh at every start.
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        storage: Storage,
        nonce: Nonce,
    ) -> Self {
        let stored = log::recover(&roster, storage.records);
        let snapshot = Arc::new(stored.snapshot);
        crate::coding::prepare_coding(&roster);
        Self {
            witness: Arc::new(Witness::new(roster.clone(), me, &keys, snapshot.clone())),
            owner: Owner::default(),
            shards: Shards::new(stored.shards),
            acceptor: Acceptor::new(snapshot, stored.voted, storage.closed_for),
            recovery: Recovery::new(stored.sound, stored.rebuild, stored.best, nonce),
            log: Log::new(storage.checkpoint_after_bytes, me),
            effects: VecDeque::new(),
            roster,
            me,
            keys,
        }
    }

    /// The kernel that this process goes on with under `roster`, a later one that lists its key (H3).
    /// It takes on the updates that wait. Its first write is a checkpoint, and is number 1.
    pub fn succeed(
        &mut self,
        roster: Arc<Roster>,
        hand_over: Option<&HandOver>,
        nonce: Nonce,
    ) -> Self {
        assert!(roster.number() > self.roster.number(), "rosters only go forward");
        self.retire();
        // A sound disk would have been under `roster` already, had the member ever voted there.
        let storage = Storage {
            records: Vec::from_iter(self.is_sound().then(Self::first_record)),
            closed_for: None,
            checkpoint_after_bytes: self.log.checkpoint_after_bytes,
        };
        let mut next = Self::new(roster, self.me, self.keys.clone(), storage, nonce);
        next.owner = self.owner.take_updates();
        let hand_over =
            hand_over.filter(|it| it.certificate().ballot.successor == Some(next.roster.digest()));
        if let Some(hand_over) = hand_over {
            next.acceptor.begin_with(hand_over.sealed());
        }
        // A process that has seen a roster answer began before any later one did, so no earlier
        // process can have signed anything under those.
        if self.floor().is_some() {
            next.recovery.begin_in_service(next.roster.first_round(), hand_over.is_some());
        }
        next.save_checkpoint();
        next.publish();
        next
    }

    /// The roster has ended. The kernel votes and answers no more.
    pub fn retire(&mut self) {
        self.recovery.is_retired = true;
        self.publish();
    }

    /// H1: from now on it answers no scan, and votes only to hand over to that roster. It must not be
    /// rebuilding. The caller stores `successor` with the write that this makes.
    pub fn close(&mut self, successor: Digest) {
        self.acceptor.closed_for.get_or_insert(successor);
        self.publish();
        self.save_state();
    }

    pub fn closed_for(&self) -> Option<Digest> {
        self.acceptor.closed_for
    }

    /// H5: its backing for a bid, or its commitment to it. Neither is a vote.
    pub fn pledge(&self, rank: Rank, commits: bool) -> MultiSignature {
        let statement = if commits { Statement::Commit(rank) } else { Statement::Back(rank) };
        self.keys.sign_share(self.me, statement.topic(&self.roster))
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// The highest certified view whose values are all in hand.
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.acceptor.snapshot
    }

    /// The current round: the one after the snapshot's.
    pub fn round(&self) -> Round {
        self.snapshot().round() + 1
    }

    /// The last vote. No earlier one was higher.
    pub fn voted(&self) -> Height {
        self.acceptor.voted
    }

    /// A certificate on the disk that may be above the snapshot, unchecked.
    pub fn stored_certificate(&self) -> Option<&Certificate> {
        self.recovery.stored_certificate.as_ref()
    }

    /// What answers polls and returns scans for this kernel, on any thread.
    pub fn witness(&self) -> &Arc<Witness> {
        &self.witness
    }

    /// Tells the witness. It must run before a vote leaves, and before a closed member's write.
    pub(crate) fn publish(&self) {
        let stated = self.may_answer().then_some(self.acceptor.stated);
        self.witness.publish(stated, self.snapshot().clone());
    }

    /// A copy that shares nothing with the original, for a model check to branch on.
    #[cfg(feature = "lies")]
    pub fn fork(&self) -> Self {
        let copy = Self {
            roster: self.roster.clone(),
            me: self.me,
            keys: self.keys.clone(),
            owner: self.owner.clone(),
            shards: self.shards.clone(),
            acceptor: self.acceptor.clone(),
            recovery: self.recovery.clone(),
            log: self.log.clone(),
            witness: Arc::new(self.witness.fork()),
            effects: self.effects.clone(),
        };
        copy.publish();
        copy
    }
}
