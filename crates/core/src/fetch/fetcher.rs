//! Whom to ask for what a job lacks, and when to ask someone else.

use std::collections::BTreeMap;
use std::time::Duration;

use super::CHUNK_BYTES;
use crate::base::{Base, ENTRY_OVERHEAD_BYTES};
use crate::context::{Budget, doubled};
use crate::crypto::Digest;
use crate::members::Members;
use crate::message::{Goods, Want, Wanted};
use crate::{Message, NodeId, Time};

/// All of a node's requests share one budget, so that lateness cannot make much work.
const REQUEST_EVERY: Duration = Duration::from_millis(4);
const REQUESTS_SAVED: Duration = Duration::from_secs(1);
const CHUNK_BYTES_MIN: usize = 8 << 10;
/// The chunk grows and shrinks so that an answer takes about this long at most, besides a few round trips.
const CHUNK_TAKES: Duration = Duration::from_millis(400);
const WAIT_MAX: Duration = Duration::from_secs(8);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A job asks this many peers one after another before it begins to pause between them.
const EAGER_TRIES: u32 = 6;

/// Who is likely to have what a job lacks.
#[derive(Clone, Copy)]
pub(crate) enum Route<'a> {
    /// Row mates, which are near and have other sources, and at every third try one of these.
    Near(&'a Members),
    /// These, and at every third try a row mate.
    Holders(&'a Members),
    Only(&'a Members),
}

#[derive(Default)]
struct Job {
    /// Every peer that it has asked, and those that it has asked in vain since it last began afresh.
    asked: Members,
    tried: Members,
    /// The peer that it waits for, since when, and how many entries it asked for.
    awaited: Option<(NodeId, Time, usize)>,
    /// The peer to ask next, since its last answer was full.
    helper: Option<NodeId>,
    tries: u32,
    timeouts: u32,
    /// When to give up on the awaited peer, or else when to ask.
    due_at: Time,
    is_wanted: bool,
}

pub(crate) struct Fetcher {
    jobs: BTreeMap<Digest, Job>,
    budget: Budget,
    chunk_bytes: usize,
    /// What the last few full answers took for each byte, in seconds. The least counts, since liars can dawdle.
    byte_times: [f64; 4],
}

impl Fetcher {
    pub fn new(base: &Base) -> Self {
        let byte_times = [base.cx.time_for(1 << 20).as_secs_f64() / f64::from(1 << 20); 4];
        Self {
            jobs: BTreeMap::new(),
            budget: Budget::default(),
            chunk_bytes: 4 * CHUNK_BYTES_MIN,
            byte_times,
        }
    }

    /// How many peers the job has asked in vain.
    pub fn tries(&self, job: Digest) -> u32 {
        self.jobs.get(&job).map_or(0, |job| job.tries)
    }

    /// Keeps a job that is waiting for something else.
    pub fn keep(&mut self, job: Digest) {
        self.jobs.entry(job).and_modify(|job| job.is_wanted = true);
    }

    /// Call this in every turn for as long as the job lacks something. It asks when that is due.
    pub fn want(&mut self, base: &mut Base, key: Digest, route: Route, want: Want) {
        self.want_with(base, key, route, |_, _| (want, 1));
    }

    /// The same for entries. It asks for as many as the link should carry at once.
    pub fn want_entries(
        &mut self,
        base: &mut Base,
        key: Digest,
        route: Route,
        lacking: impl Iterator<Item = Wanted>,
    ) {
        self.want_with(base, key, route, |chunk_bytes, tries| {
            let mut wanted: Vec<_> = lacking.collect();
            let most = (chunk_bytes / 256).min(wanted.len());
            // One that no peer has must not keep the rest from being asked for.
            let start = tries as usize * most % wanted.len().max(1);
            wanted.rotate_left(start);
            wanted.truncate(most);
            (Want::Entries { wanted, bytes_max: chunk_bytes as u32 }, most)
        });
    }

    fn want_with(
        &mut self,
        base: &mut Base,
        key: Digest,
        route: Route,
        want: impl FnOnce(usize, u32) -> (Want, usize),
    ) {
        let job = self.jobs.entry(key).or_default();
        job.is_wanted = true;
        if !base.cx.is_due(job.due_at) || !base.cx.is_due(self.budget.ready_at(REQUESTS_SAVED)) {
            return;
        }
        if let Some((peer, ..)) = job.awaited.take() {
            base.peers.strike(peer, base.cx.now);
            job.tried.insert(peer);
            (job.tries, job.timeouts) = (job.tries + 1, job.timeouts + 1);
            self.chunk_bytes = (self.chunk_bytes * 3 / 4).max(CHUNK_BYTES_MIN);
        }
        let Some(peer) = job.helper.take().or_else(|| job.pick(base, route)) else {
            return job.due_at = base.cx.after(PAUSE_MAX);
        };
        let (want, count) = want(self.chunk_bytes, job.tries);
        let bytes = match &want {
            Want::Entries { .. } => self.chunk_bytes.min(count * 4096),
            _ => base.cx.roster.slots() * 48,
        };
        let byte_time = self.byte_times.into_iter().fold(f64::MAX, f64::min);
        let is_near = base.cx.grid.region_of(peer) == base.cx.grid.region_of(base.cx.me);
        let round_trip = if is_near { base.pace.trips.near } else { base.pace.trips.far };
        let wait = round_trip * 3 / 2
            + base.pace.linger() * 2
            + Duration::from_secs_f64(byte_time * 2.0 * bytes as f64);
        // A third of the peers may be dead, so one timeout says little about this node's link.
        job.due_at = base.cx.after(doubled(wait, job.timeouts / 2, WAIT_MAX));
        job.awaited = Some((peer, base.cx.now, count));
        job.asked.insert(peer);
        self.budget.spend(base.cx.now, REQUEST_EVERY);
        base.cx.send(peer, Message::Want { job: key, want });
    }

    /// Whether the job has asked `from`. An answer that comes late is still good.
    pub fn has_asked(&self, job: Digest, from: NodeId) -> bool {
        self.jobs.get(&job).is_some_and(|job| job.asked.contains(from))
    }

    /// `from` has answered the job with `size` bytes, and `gained` of the things in it were of use.
    pub fn note_answer(
        &mut self,
        base: &mut Base,
        key: Digest,
        from: NodeId,
        size: usize,
        gained: usize,
    ) {
        let Some(job) = self.jobs.get_mut(&key) else { return };
        let Some((_, asked_at, count)) = job.awaited.take_if(|(peer, ..)| *peer == from) else {
            return;
        };
        let took = base.cx.now.saturating_sub(asked_at);
        let is_chunk = gained > 0 && 2 * size >= self.chunk_bytes;
        if is_chunk {
            self.byte_times.rotate_right(1);
            self.byte_times[0] = took.as_secs_f64() / size as f64;
            let allowed = CHUNK_TAKES + base.pace.trips.far * 3;
            let fits = self.chunk_bytes as f64 * allowed.div_duration_f64(took).min(2.0);
            self.chunk_bytes = (fits as usize).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES);
        }
        // A peer that doles things out must not have its time renewed for each.
        if is_chunk || (gained > 0 && 2 * gained >= count) {
            (job.helper, job.due_at) = (Some(from), base.cx.now);
        } else {
            job.tried.insert(from);
            job.tries += 1;
            let pauses = job.tries.checked_sub(EAGER_TRIES);
            job.due_at = base.cx.now
                + pauses
                    .map_or(Duration::ZERO, |it| doubled(base.pace.linger(), it / 3, PAUSE_MAX));
        }
    }

    /// Ends the jobs that no one has wanted since the last call.
    pub fn sweep(&mut self) {
        self.jobs.retain(|_, job| std::mem::take(&mut job.is_wanted));
    }

    /// The bytes of an answer's values.
    pub fn size_of(goods: &Goods) -> usize {
        match goods {
            Goods::Entries(entries) => {
                entries.iter().map(|it| it.value.len() + ENTRY_OVERHEAD_BYTES).sum()
            }
            _ => 0,
        }
    }
}

impl Job {
    /// No one is asked twice while others of its kind have not been, so every holder is asked in time.
    fn pick(&mut self, base: &mut Base, route: Route) -> Option<NodeId> {
        let (Route::Near(holders) | Route::Holders(holders) | Route::Only(holders)) = route;
        let asks_holder = match route {
            Route::Near(_) => self.tries % 3 == 2 || base.cx.grid.is_flat(),
            Route::Holders(_) => self.tries % 3 != 2,
            Route::Only(_) => true,
        };
        let mut among: Vec<_> =
            holders.iter().filter(|id| asks_holder && *id != base.cx.me).collect();
        let is_spent = among.iter().all(|id| self.tried.contains(*id));
        if !matches!(route, Route::Only(_))
            && (among.is_empty() || (is_spent && self.tries.is_multiple_of(2)))
        {
            among = base.cx.row_mates().collect();
            // The whole row may be faulty, or as far behind.
            if among.iter().all(|id| self.tried.contains(*id)) {
                among = base.cx.others().collect();
            }
        }
        if among.iter().all(|id| self.tried.contains(*id)) {
            among.iter().for_each(|id| self.tried.remove(*id));
        }
        base.pick_peer(among.into_iter().filter(|id| !self.tried.contains(*id)))
    }
}
