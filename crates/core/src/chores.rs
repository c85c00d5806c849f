//! Hands the checking of claims and seals, and coding, to a spare thread, so that scans never wait
//! behind them.
//!
//! That thread has the lowest priority. So the node does a chore itself if it is proposing, or if
//! the machine is too busy for the thread to get its turn.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::calls::Lack;
use crate::crypto::{Attestation, Digest, MultiSignature, hash_of};
use crate::disk::Shard;
use crate::recent::Recent;
use crate::{Node, Time};

const LATE_AFTER: Duration = Duration::from_millis(30);
/// After the spare thread has been late, the node does its own chores for this long. Its timers
/// then show how short of processor it is, and its timeouts grow to match.
const ALONE_FOR: Duration = Duration::from_secs(2);

/// Work whose result the node finds by itself at its next turn.
pub struct Chore(Box<dyn FnOnce() + Send>);

impl Chore {
    pub fn run(self) {
        (self.0)();
    }
}

impl std::fmt::Debug for Chore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Chore")
    }
}

/// The results of one kind of chore, each with the time by which it should be there.
type Results<T, const CAP: usize> = Recent<(Arc<OnceLock<T>>, Time), CAP>;

#[derive(Default)]
pub(crate) struct Chores {
    checks: Results<bool, 64>,
    /// By batch id, so that a proposer codes once for itself and as a voter.
    pub shards: Results<Shard, 4>,
    has_news: Arc<AtomicBool>,
    /// When the oldest chore that a job waits for is late.
    look_at: Option<Time>,
    alone_until: Time,
}

impl Chores {
    /// For a signature that this node has checked in some other way.
    pub fn note_valid(&mut self, topic: Digest, multi: &MultiSignature) {
        self.checks.insert(identity(topic, multi), (Arc::new(true.into()), Time::ZERO));
    }
}

fn identity(topic: Digest, multi: &MultiSignature) -> Digest {
    hash_of("checked", &(topic, multi))
}

impl Node {
    /// The result of `work`, or `None` until the spare thread has done it. Jobs are then retried.
    pub(crate) fn chore<T: Clone + Send + Sync + 'static, const CAP: usize>(
        &mut self,
        results: fn(&mut Chores) -> &mut Results<T, CAP>,
        key: Digest,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let known = results(&mut self.chores).get(key).cloned();
        let is_new = known.is_none();
        let (result, due_at) = known.unwrap_or_else(|| (Arc::default(), self.cx.now + LATE_AFTER));
        if let Some(result) = result.get() {
            return Some(result.clone());
        }
        // Too many at once would push each other's results out before any was used.
        let (now, results) = (self.cx.now, results(&mut self.chores));
        let is_crowded =
            is_new && results.iter().filter(|(_, (_, at))| *at > now).count() >= CAP / 2;
        results.insert(key, (result.clone(), due_at));
        if self.cx.is_due(due_at) {
            self.chores.alone_until = self.cx.now + ALONE_FOR;
        }
        let is_alone = !self.cx.tuning.has_spare_thread
            || self.cx.now < self.chores.alone_until
            || self.peers.pings.is_strained();
        // Everyone waits for a proposer.
        if is_crowded || is_alone || self.role().is_some() {
            // Waiting for the other thread, even if it has begun, could take any time.
            let done = work();
            result.set(done.clone()).ok();
            return Some(done);
        }
        if is_new {
            let (result, has_news) = (Arc::downgrade(&result), self.chores.has_news.clone());
            self.cx.outputs.push_back(crate::Output::Chore(Chore(Box::new(move || {
                if let Some(result) = result.upgrade().filter(|result| result.get().is_none()) {
                    result.set(work()).ok();
                    has_news.store(true, Ordering::Release);
                }
            }))));
        }
        self.chores.look_at = Some(self.chores.look_at.map_or(due_at, |at| at.min(due_at)));
        None
    }

    pub(crate) fn advance_chores(&mut self) {
        let is_late = self.chores.look_at.is_some_and(|at| self.cx.is_due(at));
        if self.chores.has_news.swap(false, Ordering::Acquire) || is_late {
            self.chores.look_at = None;
            self.jobs.retry();
        }
    }

    /// [`Attestation::is_valid`], once the spare thread has the answer.
    pub(crate) fn check_later(&mut self, attestation: Attestation) -> Result<bool, Lack> {
        let Attestation { topic, multi, needed } = &attestation;
        // Results are kept by topic and signature alone.
        if multi.signers.len() < *needed {
            return Ok(false);
        }
        let (roster, key) = (self.cx.roster.clone(), identity(*topic, multi));
        let check = move || attestation.is_valid(&roster);
        self.chore(|chores| &mut chores.checks, key, check).ok_or(Lack::Time)
    }
}
