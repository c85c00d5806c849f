//! Calls and refusals that this node is working on, and fetching what they lack.

use std::sync::Arc;
use std::time::Duration;

use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{BatchName, Entry, Seq};
use crate::message::{Body, Refusal, Route, SignedCall, Wanted};
use crate::node::doubled;
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Time};

const JOBS_PER_PEER_MAX: usize = 8;
const JOBS_MAX: usize = 32;
const JOB_AGE_MAX: Duration = Duration::from_secs(20);
const FETCH_AGAIN_AFTER_MAX: Duration = Duration::from_secs(2);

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
enum Recipient {
    Head(NodeId),
    Proposer(NodeId),
}

enum Work {
    Call {
        call: Arc<SignedCall>,
        topic: Digest,
        recipients: Vec<Recipient>,
        may_refuse: bool,
    },
    /// Join the seals that a voter showed.
    Refusal(Box<Refusal>),
}

struct Job {
    work: Work,
    /// Who stands behind it and must supply what it lacks, and who passed it on.
    author: NodeId,
    via: NodeId,
    started_at: Time,
    lack: Lack,
    /// What it lacks will not come by itself.
    is_urgent: bool,
    fetches: u32,
    fetched_at: Time,
    /// A peer that has just supplied part of what it lacks.
    supplier: Option<NodeId>,
}

#[derive(Default)]
pub(crate) struct Jobs {
    jobs: Vec<Job>,
    /// Something has changed that a job may be waiting for.
    is_stale: bool,
    /// When an entry that a job lacked last came.
    pub fed_at: Time,
    /// Shares already given, for calls that are repeated.
    shares: Recent<(MultiSignature, After), 16>,
}

impl Jobs {
    pub fn has_work(&self) -> bool {
        self.is_stale && !self.jobs.is_empty()
    }

    pub fn retry(&mut self) {
        self.is_stale = true;
    }

    pub fn has_ballot_for(&self, view: Digest) -> bool {
        self.jobs.iter().any(|job| match &job.work {
            Work::Call { call, .. } => {
                matches!(&call.call.body, Body::Propose { ballot, .. } if ballot.view == view)
            }
            Work::Refusal(_) => false,
        })
    }

    pub fn is_waiting_for(&self, batch: Digest) -> bool {
        self.jobs.iter().any(|job| match (&job.lack, &job.work) {
            (Lack::Batch(id), _) => *id == batch,
            (_, Work::Call { call, .. }) => {
                matches!(&call.call.body, Body::Vouch { batch: name, .. } if name.id == batch)
            }
            _ => false,
        })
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

    pub fn note_supplied(&mut self, peer: NodeId) {
        let is_asked = |job: &&mut Job| job.fetches > 1 && [job.author, job.via].contains(&peer);
        self.jobs.iter_mut().filter(is_asked).for_each(|job| job.supplier = Some(peer));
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
        let (lack, supplier) = (Lack::Time, None);
        self.jobs.push(Job {
            work,
            author,
            via,
            started_at: now,
            lack,
            is_urgent: false,
            fetches: 0,
            fetched_at: now,
            supplier,
        });
        self.retry();
    }
}

impl Node {
    pub(super) fn start_job(&mut self, signed: &Arc<SignedCall>, from: NodeId, route: &Route) {
        let call = &signed.call;
        let Some(topic) = call.body.topic(&self.cx.roster) else { return };
        match &call.body {
            Body::Propose { ballot, .. } if !self.may_certify(call, ballot) => return,
            Body::Vouch { batch, wave: true, .. } | Body::Claim { batch, .. }
                if self.is_followed(call) =>
            {
                self.on_wave_closed(batch)
            }
            _ => {}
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
                return;
            }
        }
        let recipients = vec![recipient];
        let work = Work::Call { call: signed.clone(), topic, recipients, may_refuse: is_direct };
        self.jobs.push(work, call.proposer, from, self.cx.now);
    }

    pub(crate) fn join_later(&mut self, from: NodeId, refusal: Refusal) {
        self.jobs.jobs.retain(|job| job.author != from || !matches!(job.work, Work::Refusal(_)));
        self.jobs.push(Work::Refusal(Box::new(refusal)), from, from, self.cx.now);
    }

    pub(crate) fn advance_jobs(&mut self) {
        let is_stale = std::mem::take(&mut self.jobs.is_stale);
        let mut jobs = std::mem::take(&mut self.jobs.jobs);
        jobs.retain_mut(|job| {
            if is_stale {
                match self.attempt(job) {
                    Ok(()) | Err(Lack::Hope) => return false,
                    Err(lack) => {
                        // The list shows which entries were wrong, and no others are on their way.
                        if let (Lack::Batch(_), Lack::Entries(_)) = (&job.lack, &lack) {
                            (job.fetches, job.is_urgent) = (0, true);
                        }
                        job.lack = lack;
                    }
                }
            }
            self.fetch_for(job);
            self.cx.now < job.started_at + JOB_AGE_MAX
        });
        self.jobs.jobs = jobs;
    }

    fn attempt(&mut self, job: &Job) -> Result<(), Lack> {
        let (call, topic, recipients, may_refuse) = match &job.work {
            Work::Refusal(refusal) => {
                return self.join_seals(job.author, &refusal.certificate, &refusal.seals);
            }
            Work::Call { call, topic, recipients, may_refuse } => {
                (&call.call, topic, recipients, may_refuse)
            }
        };
        let reply = match &call.body {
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
        };
        match reply {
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

    fn give_share(&mut self, to: Recipient, topic: Digest, share: MultiSignature, after: After) {
        let (to, message) = match to {
            Recipient::Head(head) => (head, Message::Share { topic, share }),
            Recipient::Proposer(proposer) => (proposer, Message::Sum { topic, sum: share }),
        };
        match after {
            After::Nothing => self.cx.send(to, message),
            After::Shard => self.send_when_synced(to, message),
            After::Lock => self.send_when_saved(to, message),
        }
    }

    /// Asks first near each entry's owner, then whoever passed the job on, then its author.
    fn fetch_for(&mut self, job: &mut Job) {
        let grace = self.fetch_grace();
        let wave = match &job.work {
            Work::Call { call, .. } => match &call.call.body {
                Body::Vouch { batch, wave, .. } => {
                    Some((batch.id, *wave && self.is_followed(&call.call)))
                }
                _ => None,
            },
            Work::Refusal(_) => None,
        };
        let due_at = match (&job.lack, job.fetches) {
            (Lack::Time | Lack::Hope, _) => return,
            _ if job.supplier.is_some() => self.cx.now,
            (_, 0) if job.is_urgent => self.cx.now,
            (Lack::Batch(_), 0) if wave.is_some() => self.cx.now,
            // A side batch holds entries that the grid did not bring.
            (_, 0) if wave.is_some_and(|(_, is_wave)| !is_wave) => self.cx.now,
            // While bundles still come, the rest of the wave is probably behind them.
            (_, 0) => (job.started_at.max(self.jobs.fed_at) + grace)
                .min(job.started_at + self.wave_patience() / 2),
            (_, fetches) => job.fetched_at + doubled(grace, fetches / 3, FETCH_AGAIN_AFTER_MAX),
        };
        // A node that lags is fetching whole views, and more would only clog its link.
        let behind_since = self.catch_up.behind_since();
        let lags = self.sources.is_skipping()
            || behind_since.is_some_and(|since| self.cx.now > since + self.patience() / 2);
        let is_needed =
            !lags || self.cx.now > job.started_at + self.patience() && !self.is_overtaken(job);
        if !is_needed || !self.cx.is_due(due_at) {
            return;
        }
        let supplier = job.supplier.take();
        // A lead that calls many voters directly cannot supply them all.
        let is_direct = job.via == job.author && job.author == self.lead();
        let near = if is_direct { self.heads.head(self.cx.row()) } else { job.via };
        let is_near = job.fetches.is_multiple_of(2)
            && near != self.cx.me
            && self.peers.is_usable(near, self.cx.now);
        let holder = supplier.unwrap_or(if is_near { near } else { job.author });
        match (&job.lack, wave) {
            (Lack::Entries(wanted), Some((_, true))) if job.fetches == 0 => {
                self.fetch_near_owners(wanted, near)
            }
            (Lack::Entries(wanted), _) => {
                // Without digests, a peer can find only entries that its pool still holds.
                if let Some((id, _)) =
                    wave.filter(|_| job.fetches > 1 && wanted[0].digest.is_none())
                {
                    self.cx.send(holder, Message::WantBatch(id));
                }
                self.cx.send(holder, Message::WantEntries(wanted.clone()));
            }
            (Lack::Batch(id), _) => self.cx.send(holder, Message::WantBatch(*id)),
            _ => {}
        }
        job.fetches += u32::from(supplier.is_none());
        job.fetched_at = self.cx.now;
    }

    /// Whether the snapshot has all that sealing the batch could bring.
    fn is_certified(&self, name: &BatchName) -> bool {
        let is_covered = |(seq, slots): &(_, crate::members::Members)| {
            slots.iter().all(|slot| self.chain.snapshot.view.seq(slot) >= *seq)
        };
        name.slots_by_seq.iter().all(is_covered)
    }

    /// Whether the others have gone on without this node's reply.
    fn is_overtaken(&self, job: &Job) -> bool {
        matches!(&job.work, Work::Call { call, .. } if call.call.certificate.height() < self.chain.best.height())
    }

    fn fetch_near_owners(&mut self, wanted: &[Wanted], head: NodeId) {
        let mut by_group = std::collections::BTreeMap::<_, Vec<Wanted>>::new();
        for wanted in wanted {
            by_group.entry(self.relay.locate(&self.cx, wanted.slot)).or_default().push(*wanted);
        }
        // No third of the members can keep back so much: the fault lies with this node's own link.
        if wanted.len() > 2 * self.cx.roster.faults() + 2 {
            return;
        }
        // The head is near, and can spare a little.
        if wanted.len() <= 2 * self.cx.grid.rows()[self.cx.row()].len() && head != self.cx.me {
            self.cx.send(head, Message::WantEntries(wanted.to_vec()));
        }
        for wanted in by_group.into_values() {
            let slots: Vec<_> = wanted.iter().map(|wanted| wanted.slot).collect();
            if let Some(source) = self.blame_source_of(&slots) {
                self.cx.send(source, Message::WantEntries(wanted));
            }
        }
    }
}
