//! Puts a job to the step that decides on it, and sends the share or the refusal.

use super::jobs::{Job, Lack, Work};
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::BatchName;
use crate::members::Members;
use crate::message::{Body, Call};
use crate::{Message, Node, NodeId};

/// What must be on disk before a share leaves.
#[derive(Clone, Copy)]
pub(crate) enum After {
    Nothing,
    /// R15.
    Shard,
    /// R8.
    Lock,
}

pub(crate) enum Reply {
    Sign(After),
    Refuse(Message),
    Nothing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Recipient {
    Head(NodeId),
    Proposer(NodeId),
}

impl Node {
    pub(super) fn attempt(&mut self, job: &Job) -> Result<(), Lack> {
        let (call, topic, recipients, may_refuse) = match &job.work {
            Work::Refusal(refusal) => {
                return self.join_seals(job.author, &refusal.certificate, &refusal.seals);
            }
            Work::Prefetch(_) => {
                let (batch, _) =
                    job.batch().filter(|_| !self.is_overtaken(job)).ok_or(Lack::Hope)?;
                return self.resolve(batch, true).map(drop);
            }
            Work::Call { call, topic, recipients, may_refuse } => {
                (&call.call, topic, recipients, may_refuse)
            }
        };
        match self.consider_call(job, call)? {
            Reply::Sign(after) => {
                let share = self.cx.keys.share(self.cx.me, *topic);
                recipients.iter().for_each(|to| self.give_share(*to, *topic, share.clone(), after));
                self.jobs.shares.insert(*topic, (share, after));
            }
            Reply::Refuse(refusal) if *may_refuse => self.cx.send(call.proposer, refusal),
            Reply::Refuse(_) | Reply::Nothing => {}
        }
        Ok(())
    }

    fn consider_call(&mut self, job: &Job, call: &Call) -> Result<Reply, Lack> {
        Ok(match &call.body {
            // A call that has been answered without this node is not worth its work.
            Body::Claim { batch, .. }
                if self.voucher.batches.contains(batch.id) && call.proposer != self.cx.me =>
            {
                Reply::Nothing
            }
            Body::Claim { .. } if self.is_overtaken(job) => Reply::Nothing,
            Body::Claim { batch, parts } => self.consider_claim(batch, parts)?,
            Body::Vouch { batch, .. } if self.is_certified(batch) => Reply::Nothing,
            Body::Vouch { batch, claims, .. } => {
                self.consider_batch(call.proposer, batch, claims.as_ref())?
            }
            Body::Propose { ballot, seals, muster } => {
                self.consider_ballot(&call.certificate, ballot, seals, *muster)?
            }
            Body::Notice(_) => Reply::Nothing,
        })
    }

    pub(super) fn give_share(
        &mut self,
        to: Recipient,
        topic: Digest,
        share: MultiSignature,
        after: After,
    ) {
        let (to, message) = match to {
            Recipient::Head(head) => (head, Message::Share { topic, share }),
            Recipient::Proposer(proposer) => {
                (proposer, Message::Sum { topic, sum: share, checked: true })
            }
        };
        match after {
            After::Nothing => self.cx.send(to, message),
            After::Shard => self.send_when_synced(to, message),
            After::Lock => self.send_when_saved(to, message),
        }
    }

    /// Whether the snapshot has all that sealing the batch could bring.
    fn is_certified(&self, name: &BatchName) -> bool {
        let is_covered = |(seq, slots): &(_, Members)| {
            slots.iter().all(|slot| self.chain.snapshot.view.seq(slot) >= *seq)
        };
        name.slots_by_seq.iter().all(is_covered)
    }

    /// Whether the others have gone on without this node's reply.
    pub(super) fn is_overtaken(&self, job: &Job) -> bool {
        job.call().is_some_and(|call| call.certificate.height() < self.chain.best.height())
    }
}
