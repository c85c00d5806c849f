//! The certificates that this node has checked, and its newest whole view.

use std::sync::Arc;
use std::time::Duration;

use crate::crypto::{Digest, hash_of};
use crate::lattice::{Certificate, Round};
use crate::recent::Recent;
use crate::spread::ENTRY_OVERHEAD_BYTES;
use crate::timing::CERTIFY_EVERY;
use crate::{Node, NodeId, Output, Snapshot, Time};

pub(crate) struct Chain {
    /// The highest certificate checked.
    pub best: Certificate,
    /// The highest certified view whose values are all in hand.
    pub snapshot: Arc<Snapshot>,
    /// Certificates that have been taken in, and need be neither checked nor accepted again.
    accepted: Recent<(), 16>,
    pub quorum_heard_at: Option<Time>,
    /// When a certificate last ended a long silence.
    pub resumed_at: Time,
    /// When the current round began here.
    pub round_at: Time,
    /// The bytes by which the snapshot last changed.
    pub wave_bytes: usize,
}

impl Chain {
    pub fn new(best: Certificate, snapshot: Snapshot) -> Self {
        Self {
            best,
            snapshot: Arc::new(snapshot),
            accepted: Recent::default(),
            quorum_heard_at: None,
            resumed_at: Time::ZERO,
            round_at: Duration::ZERO,
            wave_bytes: 0,
        }
    }

    /// The highest round that may be voted in, and the highest seq that may be signed.
    pub fn current_round(&self) -> Round {
        self.best.ballot.round + 1
    }

    pub fn is_caught_up(&self) -> bool {
        self.snapshot.certificate.height() >= self.best.height()
    }
}

fn identity(certificate: &Certificate) -> Digest {
    hash_of("certificate", certificate)
}

impl Node {
    /// When a quorum or the waves return, needs are long overdue. Until this time, which `luck` of 0 to
    /// 1 spreads out, the node does not take that for a reason to turn to every voter.
    pub(crate) fn calm_until(&self, luck: f64) -> Time {
        let calm = self.cx.time_to_reach_all().mul_f64(1.0 + luck);
        (self.chain.resumed_at + calm).max(self.rejoined_at())
    }

    /// Takes in a certificate that `from` stands behind, if it is news. False if it is forged.
    pub(crate) fn learn(&mut self, from: NodeId, certificate: &Certificate) -> bool {
        !self.is_news(certificate) || self.check_certificate(from, certificate)
    }

    pub(crate) fn is_news(&self, certificate: &Certificate) -> bool {
        certificate.height() > self.chain.best.height()
            || certificate.ballot.term > self.follower.term
    }

    /// Checks a certificate, news or not, and takes it in.
    pub(crate) fn check_certificate(&mut self, from: NodeId, certificate: &Certificate) -> bool {
        if self.chain.accepted.contains(identity(certificate)) {
            return true;
        }
        let is_valid = certificate.is_valid(&self.cx.roster);
        if is_valid {
            self.accept_certificate(from, certificate);
        } else {
            self.shun(from);
        }
        is_valid
    }

    /// `certificate` must be valid. `from` is likely to have its view.
    pub(crate) fn accept_certificate(&mut self, from: NodeId, certificate: &Certificate) {
        self.chain.accepted.insert(identity(certificate), ());
        self.check_disk_against(certificate);
        self.follow(certificate);
        let (ballot, best) = (certificate.ballot, self.chain.best.ballot);
        if ballot.height() < best.height() {
            return;
        }
        // Longer than the calm that follows, so that no lead can keep a node calm for ever.
        let silence = self.cx.time_to_reach_all() * 2 + CERTIFY_EVERY * 3 / 2;
        if self
            .chain
            .quorum_heard_at
            .replace(self.cx.now)
            .is_none_or(|at| self.cx.now > at + silence)
        {
            self.chain.resumed_at = self.cx.now;
            self.note_silence_ended(certificate);
        }
        if ballot.round > best.round {
            self.chain.round_at = self.cx.now;
            self.pool.note_change();
        }
        if (ballot.height(), ballot.term) > (best.height(), best.term) {
            self.chain.best = certificate.clone();
            self.catch_up.note_holder(from);
            self.adopt_if_held();
            self.jobs.retry();
        }
    }

    /// A voter usually holds the best certificate's view already, having voted for it.
    pub(super) fn adopt_if_held(&mut self) {
        let (hash, snapshot) = (self.chain.best.ballot.view, &self.chain.snapshot);
        let (view, values) = match self.lock.with_hash(hash) {
            Some(held) => (&held.view, &held.values),
            None if snapshot.certificate.ballot.view == hash => (&snapshot.view, &snapshot.values),
            None => return,
        };
        let certificate = self.chain.best.clone();
        self.adopt(Snapshot { certificate, view: view.clone(), values: values.clone() });
    }

    /// `snapshot`'s certificate must have been accepted, and its values checked.
    pub(crate) fn adopt(&mut self, snapshot: Snapshot) {
        let old = &self.chain.snapshot;
        if snapshot.certificate.height() <= old.certificate.height() {
            return;
        }
        let changed = snapshot.slots().filter(|(slot, seq, _)| *seq > old.view.seq(*slot));
        let bytes: usize = changed
            .flat_map(|(.., value)| value)
            .map(|value| value.len() + ENTRY_OVERHEAD_BYTES)
            .sum();
        if bytes > 0 {
            self.chain.wave_bytes = bytes;
        }
        self.disk.note_certified(&self.lock.seals, &snapshot);
        self.shards.forget_before(snapshot.round());
        self.lock.rebase(&snapshot);
        self.pool.forget_below(&snapshot.view);
        let id = identity(&snapshot.certificate);
        self.chain.snapshot = self.cx.roster.intern(id, || Arc::new(snapshot));
        self.acknowledge_updates();
        self.look_for_fork();
        self.cx.outputs.push_back(Output::Advanced(self.chain.snapshot.clone()));
        self.jobs.retry();
    }
}
