//! Calls and refusals that this node is working on.

use std::sync::Arc;
use std::time::Duration;

use super::fetching::Fetching;
use super::replies::{After, Recipient};
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{BatchName, Entry, Seq};
use crate::message::{Body, Call, Refusal, Route, SignedCall, Wanted};
use crate::recent::Recent;
use crate::{Node, NodeId, Time};

const JOBS_PER_PEER_MAX: usize = 8;
const JOBS_MAX: usize = 32;
const JOB_AGE_MAX: Duration = Duration::from_secs(20);

/// Why a job cannot be done yet.
pub(crate) enum Lack {
    /// In slot order.
    Entries(Vec<Wanted>),
    Batch(Digest),
    /// Something that another step is seeing to, such as a view or a sync.
    Time,
    /// It never can.
    Hope,
}

pub(super) enum Work {
    Call {
        call: Arc<SignedCall>,
        topic: Digest,
        recipients: Vec<Recipient>,
        may_refuse: bool,
    },
    /// Fetch the batch of this call for claims, ahead of the call to vouch for it.
    Prefetch(Arc<SignedCall>),
    /// Join the seals that a voter showed.
    Refusal(Box<Refusal>),
}

pub(super) struct Job {
    pub work: Work,
    /// Who stands behind it and must supply what it lacks, and who passed it on.
    pub author: NodeId,
    pub via: NodeId,
    pub started_at: Time,
    /// When its author last asked.
    pub called_at: Time,
    pub lack: Lack,
    pub fetching: Fetching,
}

impl Job {
    pub fn call(&self) -> Option<&Call> {
        match &self.work {
            Work::Call { call, .. } | Work::Prefetch(call) => Some(&call.call),
            Work::Refusal(_) => None,
        }
    }

    /// The batch that it needs all of, and whether that closes a wave.
    pub fn batch(&self) -> Option<(&BatchName, bool)> {
        match (&self.call()?.body, &self.work) {
            (Body::Vouch { batch, wave, .. }, _) => Some((batch, *wave)),
            (Body::Claim { batch, .. }, Work::Prefetch(_)) => Some((batch, true)),
            _ => None,
        }
    }

    fn batch_id(&self) -> Option<Digest> {
        self.batch().map(|(batch, _)| batch.id)
    }

    /// Whether it is a ballot with a seal of one of `batches`.
    fn rests_on(&self, batches: &[(NodeId, Digest)]) -> bool {
        let Some(Body::Propose { seals, .. }) = self.call().map(|call| &call.body) else {
            return false;
        };
        seals.iter().any(|seal| batches.contains(&(self.author, seal.batch.id)))
    }
}

#[derive(Default)]
pub(crate) struct Jobs {
    jobs: Vec<Job>,
    /// Something has changed that a job may be waiting for.
    is_stale: bool,
    /// When an entry that a job lacked last came.
    pub fed_at: Time,
    /// Shares already given, for calls that are repeated.
    pub(super) shares: Recent<(MultiSignature, After), 16>,
}

impl Jobs {
    pub fn has_work(&self) -> bool {
        self.is_stale && !self.jobs.is_empty()
    }

    pub fn retry(&mut self) {
        self.is_stale = true;
    }

    pub fn has_ballot_for(&self, view: Digest) -> bool {
        let mut calls = self.jobs.iter().flat_map(Job::call);
        calls.any(|call| matches!(&call.body, Body::Propose { ballot, .. } if ballot.view == view))
    }

    pub fn is_waiting_for(&self, batch: Digest) -> bool {
        let is_lacking = |job: &Job| matches!(job.lack, Lack::Batch(id) if id == batch);
        self.jobs.iter().any(|job| is_lacking(job) || job.batch_id() == Some(batch))
    }

    pub fn wants(&self, entry: &Entry) -> bool {
        self.wanted(entry.slot, entry.seq).any(|want| want.digest.is_none_or(|d| d == entry.digest))
    }

    pub fn wants_place(&self, slot: NodeId, seq: Seq) -> bool {
        self.wanted(slot, seq).next().is_some()
    }

    fn wanted(&self, slot: NodeId, seq: Seq) -> impl Iterator<Item = &Wanted> {
        self.jobs.iter().filter_map(move |job| {
            let Lack::Entries(wanted) = &job.lack else { return None };
            let at = wanted.binary_search_by_key(&slot, |wanted| wanted.slot).ok()?;
            Some(&wanted[at]).filter(|wanted| wanted.seq == seq)
        })
    }

    pub fn note_answer(&mut self, peer: NodeId, is_useful: bool) {
        for job in &mut self.jobs {
            job.fetching.note_answer(peer, [job.author, job.via].contains(&peer), is_useful);
        }
    }

    fn push(&mut self, work: Work, author: NodeId, via: NodeId, now: Time) {
        let of_author = || self.jobs.iter().enumerate().filter(|(_, job)| job.author == author);
        if let Some((oldest, _)) =
            of_author().next().filter(|_| of_author().count() >= JOBS_PER_PEER_MAX)
        {
            self.jobs.remove(oldest);
        } else if self.jobs.len() >= JOBS_MAX {
            self.jobs.remove(0);
        }
        let (lack, fetching) = (Lack::Time, Fetching::default());
        let mut job = Job { work, author, via, started_at: now, called_at: now, lack, fetching };
        let is_its_start = |early: &Job| {
            matches!(early.work, Work::Prefetch(_))
                && (early.author, early.batch_id()) == (author, job.batch_id())
        };
        if let Some(at) = self.jobs.iter().position(is_its_start) {
            job = Job { work: job.work, via, called_at: now, ..self.jobs.remove(at) };
        }
        self.jobs.push(job);
        self.retry();
    }
}

impl Node {
    pub(super) fn start_job(&mut self, signed: &Arc<SignedCall>, from: NodeId, route: &Route) {
        let call = &signed.call;
        let Some(topic) = call.body.topic(&self.cx.roster) else { return };
        match &call.body {
            Body::Propose { ballot, .. } if !self.may_certify(call, ballot) => return,
            Body::Propose { ballot, .. }
                if self.is_followed(call) && ballot.round == self.chain.current_round() =>
            {
                self.owner.note_ballot(ballot.round, self.cx.now);
            }
            Body::Vouch { batch, wave: true, .. } | Body::Claim { batch, .. }
                if self.is_followed(call)
                    && call.certificate.ballot.round >= self.chain.best.ballot.round =>
            {
                self.on_wave_closed(batch);
                self.note_gaps(batch);
            }
            _ => {}
        }
        if let Body::Claim { batch, parts } = &call.body {
            self.voucher.parts.insert(batch.id, parts.clone());
        }
        let recipient = match route {
            Route::Direct => Recipient::Proposer(from),
            Route::ToHead { .. } => Recipient::Head(self.cx.me),
            Route::FromHead { .. } => Recipient::Head(from),
        };
        if let Some((share, after)) = self.jobs.shares.get(topic).cloned() {
            return self.give_share(recipient, topic, share, after);
        }
        // Heads are a sample of the voters, which spares the proposer a refusal from each.
        let is_direct = !matches!(route, Route::FromHead { .. });
        for job in &mut self.jobs.jobs {
            if let Work::Call { topic: held, recipients, may_refuse, .. } = &mut job.work
                && (*held, job.author) == (topic, call.proposer)
            {
                recipients.retain(|known| *known != recipient);
                recipients.insert(0, recipient);
                recipients.truncate(3);
                *may_refuse |= is_direct;
                job.called_at = self.cx.now;
                return;
            }
        }
        let recipients = vec![recipient];
        let work = Work::Call { call: signed.clone(), topic, recipients, may_refuse: is_direct };
        self.jobs.push(work, call.proposer, from, self.cx.now);
        if matches!(call.body, Body::Claim { .. }) && self.expects_gaps() {
            self.jobs.push(Work::Prefetch(signed.clone()), call.proposer, from, self.cx.now);
        }
    }

    pub(crate) fn join_later(&mut self, from: NodeId, refusal: Refusal) {
        self.jobs.jobs.retain(|job| job.author != from || !matches!(job.work, Work::Refusal(_)));
        self.jobs.push(Work::Refusal(Box::new(refusal)), from, from, self.cx.now);
    }

    pub(crate) fn advance_jobs(&mut self) {
        let is_stale = std::mem::take(&mut self.jobs.is_stale);
        let mut jobs = std::mem::take(&mut self.jobs.jobs);
        let mut fetched = Vec::new();
        jobs.retain_mut(|job| {
            if is_stale {
                match self.attempt(job) {
                    Ok(()) => return false,
                    Err(Lack::Hope) => {
                        if let Work::Call { call, .. } = &job.work {
                            self.expose_if_false(call);
                        }
                        return false;
                    }
                    Err(lack) => {
                        // The list shows which entries were wrong, and no others are on their way.
                        if let (Lack::Batch(_), Lack::Entries(_)) = (&job.lack, &lack) {
                            job.fetching.start_over();
                        }
                        job.lack = lack;
                    }
                }
            }
            // Two jobs should not fetch the same entries.
            if !job.rests_on(&fetched) && self.fetch_for(job) {
                fetched.extend(job.batch_id().map(|batch| (job.author, batch)));
            }
            self.cx.now < job.started_at + JOB_AGE_MAX
        });
        self.jobs.jobs = jobs;
    }
}
