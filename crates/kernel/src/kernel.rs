//! One member under one roster: its parts, and what they give out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::acceptor::Acceptor;
use crate::choice::Choosing;
use crate::crypto::SecretKeys;
use crate::dating::Dating;
use crate::doubt::Doubt;
use crate::ending::Ending;
use crate::lattice::{Certificate, Equivocation, Height, Round, Seq};
use crate::log::{self, Header, Log, Stored};
use crate::members::Members;
use crate::naming::Claims;
use crate::overrun::Overrun;
use crate::owner::Owner;
use crate::recovery::Recovery;
use crate::settling::rules_out_overrun;
use crate::voucher::Shards;
use crate::witness::WitnessState;
use crate::{Entrance, NodeId, Nonce, Roster, Salvage, Share, Snapshot, Time, Witness, Write};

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
    /// The kernel holds a higher certified view. Watches get it only if `may_show` (R11, R17).
    Advanced {
        snapshot: Arc<Snapshot>,
        may_show: bool,
    },
    /// The view of `round` shows that another process has written the slot, at `seq`, since this one
    /// served an earlier roster (R2). The values that waited are dropped, and get no answer.
    Displaced {
        seq: Seq,
        round: crate::lattice::Round,
    },
    /// R24: the view of `round` has a value that may be from another folder, which the values that waited must not
    /// replace. They are dropped, and get no answer.
    Overtaken {
        round: crate::lattice::Round,
    },
    Halt(Halt),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(
        "another process is signing for slot {slot} with this node's key (seen at seq {seq}): \
         stop the copy, or replace the key if it was stolen"
    )]
    Twin { slot: NodeId, seq: Seq },
    #[error(
        "roster {roster} puts wire version {version} in force, and this program speaks only \
         {spoken}: install a release that speaks it, and start the node again"
    )]
    Version { roster: u32, version: u16, spoken: crate::roster::Versions },
}

/// What a kernel starts from.
pub struct Storage {
    /// The store's last checkpoint and all that follows. None if it is empty or damaged.
    pub records: Vec<Vec<u8>>,
    /// The store is rewritten once it has grown by this much.
    pub checkpoint_after_bytes: u64,
}

pub struct Kernel {
    pub(crate) roster: Arc<Roster>,
    pub(crate) me: NodeId,
    pub(crate) keys: SecretKeys,
    pub(crate) owner: Owner,
    pub(crate) shards: Shards,
    pub(crate) equivocations: BTreeMap<NodeId, Equivocation>,
    /// G5: those of them that it had at the first cut of that round.
    pub(crate) barred: Option<(Round, Members)>,
    pub(crate) acceptor: Acceptor,
    pub(crate) recovery: Recovery,
    pub(crate) dating: Dating,
    /// R17: when the member stops counting among the f, once that is known.
    pub(crate) settled_at: Option<Time>,
    pub(crate) header: Header,
    pub(crate) choosing: Choosing,
    pub(crate) doubt: Option<Doubt>,
    pub(crate) claims: Claims,
    pub(crate) ending: Ending,
    pub(crate) overrun: Overrun,
    /// R16: what an earlier roster, or a rebuild that failed, left beyond the snapshot.
    pub(crate) kept: Salvage,
    pub(crate) log: Log,
    pub(crate) witness: Arc<Witness>,
    pub(crate) effects: VecDeque<Effect>,
}

impl Kernel {
    /// The record to store, as a checkpoint, when a member's key is generated (R12).
    pub fn first_record() -> Vec<u8> {
        log::first_record()
    }

    /// A kernel under `roster` itself, whatever a folder says. A node uses [`Kernel::open`].
    #[cfg(feature = "lies")]
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        mut storage: Storage,
        nonce: Nonce,
    ) -> Self {
        let header =
            Header::take_from(&mut storage.records).filter(|it| it.changes == roster.changes());
        let header = header.unwrap_or_else(|| Header::under(&roster));
        Self::read(roster, me, keys, header, storage, nonce)
    }

    /// `header` is the last of those that were taken off the records.
    pub(crate) fn read(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        header: Header,
        storage: Storage,
        nonce: Nonce,
    ) -> Self {
        let mut stored = log::recover(&roster, me, storage.records);
        // Disk format 2 kept the closing only in the header.
        stored.closed_for = stored.closed_for.or(header.next.as_ref().map(|it| it.change.digest()));
        let resumed = Self::resume(roster, me, keys, stored, storage.checkpoint_after_bytes, nonce);
        let mut kernel = Self { header, ..resumed };
        kernel.resume_choice();
        kernel
    }

    fn resume(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        stored: Stored,
        checkpoint_after_bytes: u64,
        nonce: Nonce,
    ) -> Self {
        let snapshot = Arc::new(stored.snapshot);
        crate::coding::prepare_coding(&roster);
        Self {
            witness: Arc::new(Witness::new(roster.clone(), me, &keys, nonce, snapshot.clone())),
            owner: Owner::default(),
            equivocations: BTreeMap::new(),
            barred: None,
            shards: Shards::new(stored.shards),
            acceptor: Acceptor::new(snapshot, stored.voted, stored.closed_for),
            recovery: Recovery::new(stored.sound, stored.rebuild, stored.best, nonce),
            dating: Dating::default(),
            settled_at: None,
            header: Header::default(),
            choosing: Choosing::default(),
            doubt: None,
            claims: Claims::default(),
            ending: Ending::default(),
            overrun: Overrun::default(),
            kept: stored.kept,
            log: Log::new(checkpoint_after_bytes, me, stored.is_copy),
            effects: VecDeque::new(),
            roster,
            me,
            keys,
        }
    }

    /// The kernel that this process goes on with under `roster`, a later one that lists its key (H3).
    /// It takes on the updates that wait, the store, and what that held (R16). Its first write is a
    /// checkpoint.
    ///
    /// # Panics
    /// If `entrance` is not to `roster`, or this kernel has retired.
    pub fn succeed(&mut self, roster: Arc<Roster>, entrance: &Entrance, nonce: Nonce) -> Self {
        assert!(roster.number() > self.roster.number(), "rosters only go forward");
        assert!(!self.log.is_given_up, "a member has one kernel under each roster");
        let (proof, hand_over) = match entrance {
            Entrance::HandOver(hand_over) => {
                (hand_over.certificate(), Some(hand_over.sealed(&roster)))
            }
            Entrance::Certificate(certificate) => {
                assert!(
                    certificate.is_made_under(&roster) && self.is_borne_out(&roster, certificate),
                    "the roster is not shown to be in force"
                );
                (certificate, None)
            }
        };
        let known_overrun = self.served_past_end();
        if hand_over.is_some() {
            self.check_overrun_of(proof);
        }
        self.retire();
        self.give_up_store();
        // A sound disk would have been under `roster` already, had the member ever voted there.
        // A copy need not have been, unless this process has seen an earlier roster answer.
        let is_copy = self.is_copy() && self.floor().is_none();
        let stored =
            Stored { kept: self.salvage(), is_copy, ..Stored::genesis(&roster, self.is_sound()) };
        let (keys, after_bytes) = (self.keys.clone(), self.log.checkpoint_after_bytes);
        let mut next = Self::resume(roster, self.me, keys, stored, after_bytes, nonce);
        self.equivocations.values().for_each(|proof| _ = next.convict(*proof));
        next.overrun = self.overrun_on_leaving(&next.roster, entrance);
        next.header = Header { proof: Some(proof.clone()), ..Header::under(&next.roster) };
        (next.doubt, next.claims.folder) = (self.doubt.take(), self.claims.folder.take());
        next.witness.keys.take_guests_from(&next.roster, (&self.witness.keys, &self.roster));
        next.log.written = self.log.written;
        next.owner = self.owner.take_updates(self.floor());
        // A process that has seen a roster answer began before any later one did, unless that whole
        // quorum was restored. So it votes at once, but takes its floor only from a poll (H12).
        let is_in_service = self.floor().is_some() || self.awaits_first_poll();
        if is_in_service && hand_over.is_some() && next.served_past_end() == known_overrun {
            next.recovery.vote_at_once();
            let is_oldest_life = rules_out_overrun(&next.roster, &self.roster);
            next.settled_at = self.settled_at.filter(|_| is_oldest_life);
        }
        hand_over.into_iter().for_each(|sealed| next.acceptor.begin_with(sealed));
        next.save_entrance(self.saved_standing());
        next.check_overrun_on(entrance);
        next.publish();
        next
    }

    /// The roster has ended. The kernel votes and answers no more.
    pub fn retire(&mut self) {
        self.recovery.is_retired = true;
        self.publish();
    }

    /// The hand-over or the certificate on which the member entered this roster.
    pub fn entered_on(&self) -> Option<&Certificate> {
        self.header.proof.as_ref()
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
        self.witness.sweeps().floor = self.floor();
        self.witness.publish(WitnessState {
            stated: self.may_answer().then(|| self.last_vote()),
            snapshot: self.snapshot().clone(),
            seen_at: self.dating.seen_at,
            open: self.open_vote(),
        });
    }
}
