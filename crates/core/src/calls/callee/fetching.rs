//! When a job fetches what it lacks, and from whom.
//!
//! Each neighbour hears of a wave through different relays, so what one lacks another has. Only what
//! they all lack is fetched from the head, which fetches it from the proposer.

use std::time::Duration;

use super::jobs::{Job, Lack};
use crate::spread::lacks_nearly_all;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

const FETCH_AGAIN_AFTER_MAX: Duration = Duration::from_secs(2);
/// This many neighbours are tried before the head is.
const NEIGHBOURS_FIRST: u32 = 2;
/// So few entries are cheaper to fetch twice than to wait for.
const FEW: usize = 8;

/// How often a job has asked in one direction, and when last.
#[derive(Clone, Copy, Default)]
struct Asked {
    times: u32,
    at: Time,
}

impl Asked {
    /// The wait doubles after every third try.
    fn again_at(self, wait: Duration) -> Time {
        self.at + doubled(wait, self.times / 3, FETCH_AGAIN_AFTER_MAX)
    }
}

#[derive(Default)]
pub(super) struct Fetching {
    neighbours: Asked,
    neighbour: Option<NodeId>,
    /// Whoever passed the job on, or its author.
    upward: Asked,
    /// What the job lacks will not come by itself.
    is_urgent: bool,
    /// One of those two has just supplied a part.
    supplier: Option<NodeId>,
}

impl Fetching {
    /// The job has turned out to lack something else.
    pub fn start_over(&mut self) {
        *self = Self { is_urgent: true, ..Self::default() };
    }

    /// `peer` has answered, and the next need not be kept waiting for it.
    pub fn note_answer(&mut self, peer: NodeId, is_upward: bool, is_useful: bool) {
        if self.neighbour == Some(peer) && (is_useful || self.neighbours.times <= NEIGHBOURS_FIRST)
        {
            self.neighbours.at = Time::ZERO;
        } else if is_upward && is_useful && self.upward.times > 0 {
            self.supplier = Some(peer);
        }
    }

    fn has_begun(&self) -> bool {
        self.neighbours.times + self.upward.times > 0
    }
}

impl Job {
    fn lacks_nearly_all(&self) -> bool {
        let (Some((batch, _)), Lack::Entries(wanted)) = (self.batch(), &self.lack) else {
            return false;
        };
        let batched: usize = batch.slots_by_seq.iter().map(|(_, slots)| slots.len()).sum();
        lacks_nearly_all(wanted.len(), batched)
    }
}

impl Node {
    /// Says whether the job is after something.
    pub(super) fn fetch_for(&mut self, job: &mut Job) -> bool {
        let is_lacking = matches!(job.lack, Lack::Entries(_) | Lack::Batch(_));
        let is_fetching = is_lacking && self.is_worth_fetching(job);
        if is_fetching {
            self.fetch_if_due(job);
        }
        is_fetching
    }

    fn fetch_if_due(&mut self, job: &mut Job) {
        let followed = job.call().filter(|call| self.is_followed(call));
        let (is_followed, head) =
            (followed.is_some(), followed.map_or(job.via, |call| call.heads[self.cx.row()]));
        let is_wave = is_followed && job.batch().is_some_and(|(_, is_wave)| is_wave);
        if !job.fetching.has_begun() && !job.fetching.is_urgent {
            let is_coming = is_wave && matches!(job.lack, Lack::Entries(_));
            if (is_coming || !is_followed) && !self.cx.is_due(self.wave_over_at(job)) {
                return;
            }
        }
        let (now, grace) = (self.cx.now, self.fetch_grace());
        let Fetching { neighbours, upward, .. } = job.fetching;
        // Only a call that all voters work on makes the neighbours hold what it needs.
        let mut asks_upward = !is_followed || neighbours.times > NEIGHBOURS_FIRST;
        if is_followed && self.cx.is_due(neighbours.again_at(self.neighbour_wait(job))) {
            job.fetching.neighbour = self.pick_neighbour(job.fetching.neighbour.as_slice());
            job.fetching.neighbours = Asked { times: neighbours.times + 1, at: now };
            job.fetching.neighbour.into_iter().for_each(|peer| self.ask_for(job, peer));
            asks_upward |= neighbours.times == NEIGHBOURS_FIRST;
        }
        if let Some(supplier) = job.fetching.supplier.take() {
            job.fetching.upward.at = now;
            self.ask_for(job, supplier);
        } else if asks_upward && self.cx.is_due(upward.again_at(grace)) {
            job.fetching.upward = Asked { times: upward.times + 1, at: now };
            // A lead cannot supply every voter, so it is asked only once the head has had its time.
            let is_heads_turn = upward.times % 3 < 1 + u32::from(is_followed)
                && head != self.cx.me
                && self.peers.is_usable(head, now);
            self.ask_for(job, if is_heads_turn { head } else { job.author });
        }
    }

    fn is_worth_fetching(&self, job: &Job) -> bool {
        let now = self.cx.now;
        // A node on a clogged link is fetching whole views, and more would only clog it further. But
        // one that is behind for want of good relays stays so until it has found others.
        let is_clogged = self.sources.is_skipping()
            || (self.is_long_behind() && (job.lacks_nearly_all() || job.batch().is_none()));
        match self.is_overtaken(job) {
            // A proposer that still needs the reply calls again.
            true => !is_clogged && now < job.called_at + self.patience(),
            false => !is_clogged || now > job.started_at + self.patience(),
        }
    }

    /// While bundles still come, the rest of the wave is probably behind them.
    fn wave_over_at(&self, job: &Job) -> Time {
        let is_few = matches!(&job.lack, Lack::Entries(wanted) if wanted.len() <= FEW);
        let is_slow = self.peers.laggards.contains(self.cx.me) || self.peers.pings.is_row_far();
        if is_few && (self.expects_gaps() || is_slow) {
            return job.started_at;
        }
        let grace = match self.expects_wide_gaps() && !job.lacks_nearly_all() {
            true => self.linger() + self.peers.pings.near,
            false => self.fetch_grace(),
        };
        (job.started_at.max(self.jobs.fed_at) + grace)
            .min(job.started_at + self.wave_patience() / 2)
    }

    /// Asking the next too soon for many entries would have them all sent twice.
    fn neighbour_wait(&self, job: &Job) -> Duration {
        let transfer = match &job.lack {
            Lack::Entries(wanted) if wanted.len() <= FEW => Duration::ZERO,
            Lack::Entries(wanted) => {
                self.linger() + self.cx.time_for(self.likely_bytes(wanted.len())) / 2
            }
            _ => self.linger(),
        };
        self.row_linger() + (self.peers.pings.near + self.peers.pings.stall()) * 2 + transfer
    }

    fn ask_for(&mut self, job: &Job, peer: NodeId) {
        match (&job.lack, job.batch()) {
            (Lack::Entries(wanted), batch) => {
                // Without digests, a peer can find only entries that its pool still holds.
                let is_blind = job.fetching.upward.times > 1 && wanted[0].digest.is_none();
                if let Some((batch, _)) = batch.filter(|_| is_blind) {
                    self.cx.send(peer, Message::WantBatch(batch.id));
                }
                self.cx.send(peer, Message::WantEntries(wanted.clone()));
            }
            (Lack::Batch(id), _) => self.cx.send(peer, Message::WantBatch(*id)),
            _ => {}
        }
    }
}
