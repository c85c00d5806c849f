//! What a model check needs in order to branch on a kernel, and to merge the branches that meet.

use std::sync::Arc;

use crate::crypto::{Digest, hash_of};
use crate::{Kernel, Sealed};

impl Kernel {
    /// A copy that shares nothing with the original.
    pub fn fork(&self) -> Self {
        Self {
            roster: self.roster.clone(),
            me: self.me,
            keys: self.keys.clone(),
            owner: self.owner.clone(),
            shards: self.shards.clone(),
            equivocations: self.equivocations.clone(),
            barred: self.barred.clone(),
            acceptor: self.acceptor.clone(),
            recovery: self.recovery.clone(),
            dating: self.dating.clone(),
            settled_at: self.settled_at,
            header: self.header.clone(),
            choosing: self.choosing.clone(),
            doubt: self.doubt.clone(),
            claims: self.claims.clone(),
            ending: self.ending.clone(),
            overrun: self.overrun.clone(),
            kept: self.kept.clone(),
            log: self.log.clone(),
            witness: Arc::new(self.witness.fork()),
            effects: self.effects.clone(),
        }
    }

    /// Two kernels of one member with one fingerprint sign and answer alike from here on, once their effects have
    /// been taken. With `records` they also write alike, until a checkpoint is due. It leaves out
    /// write numbers, the signers of certificates, and the views that are kept only to save a fetch.
    pub fn fingerprint(&self, records: bool) -> Digest {
        let acceptor = &self.acceptor;
        let ids = |seals: &[Sealed]| Vec::from_iter(seals.iter().map(Sealed::id));
        let (mut seals, lock) = (ids(&acceptor.seals), ids(&acceptor.lock));
        seals.sort_unstable();
        let inherited = Vec::from_iter(acceptor.inherited.iter().map(|(at, it)| (at, it.id())));
        let votes = (acceptor.voted, acceptor.stated, acceptor.last_ballot, acceptor.closed_for);
        let shards = Vec::from_iter(self.shards.all().into_iter().map(|(coding, _)| coding));
        let [pending, stored] = self.log.fingerprint();
        let rest = (
            format!("{:?}", self.owner),
            self.recovery.fingerprint(),
            pending,
            records.then_some(stored),
        );
        let member = (self.roster.digest(), self.witness.stated(), &self.equivocations);
        let held = (acceptor.snapshot.certificate.ballot, seals, lock, inherited, shards);
        hash_of("kernel", &(member, held, votes, rest))
    }

    /// What else decides when it may commit (H10).
    pub fn ending_fingerprint(&self) -> String {
        format!("{:?}", self.ending)
    }

    /// Replaces the store now, and not once it has grown.
    pub fn checkpoint(&mut self) {
        self.save_checkpoint();
    }
}
