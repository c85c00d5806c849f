//! Gets the kernel what it needs to come back: answers to its inquiry, shards, and new rounds (R11, R12).

use std::time::Duration;

use stillframe_kernel::{Code, Standing};

use crate::base::Base;
use crate::context::{doubled, shuffle};
use crate::crypto::hash_of;
use crate::fetch::{Fetcher, Key, Route};
use crate::members::Members;
use crate::message::Want;
use crate::{Message, NodeId, Time};

/// R11 gets this long, and the node's patience, before a sound disk is trusted instead.
const MUSTER_AFTER: Duration = Duration::from_millis(200);
const INQUIRE_EVERY_MAX: Duration = Duration::from_millis(500);
/// What an inquiry and its answer cost for each voter, so that a blackout does not end in a storm.
const INQUIRY_TAKES: Duration = Duration::from_micros(1200);
/// Asking more voters than this is heavy work for a fleet in which everyone does.
const INQUIRED_MAX: usize = 100;

pub(crate) struct Restart {
    pub started_at: Time,
    inquiries: u32,
    inquire_at: Time,
    muster_at: Time,
    /// It has had to catch up under this roster.
    has_waited: bool,
}

impl Restart {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, inquiries: 0, inquire_at: now, muster_at: now, has_waited: false }
    }

    /// Says whether the node needs the current round to end.
    pub fn advance(
        &mut self,
        base: &mut Base,
        fetcher: &mut Fetcher,
        neighbours: impl FnOnce(&Base) -> Vec<NodeId>,
    ) -> bool {
        if base.kernel.standing() == Standing::Voting {
            base.kernel.advance_settling(base.cx.now);
            // H12: one that has voted at once still asks for the rounds that pass an earlier life.
            let kernel = &base.kernel;
            return !self.has_waited && kernel.floor().is_some() && !kernel.are_earlier_cuts_dead();
        }
        self.has_waited = true;
        self.inquire(base);
        self.fetch_shards(base, fetcher, neighbours);
        let progress_at =
            if base.kernel.floor().is_some() { base.pace.round_at } else { self.started_at };
        let stalled_at = progress_at + MUSTER_AFTER + base.pace.patience();
        if base.kernel.standing() == Standing::CatchingUp
            && !base.kernel.is_in_doubt()
            && base.cx.is_due(stalled_at.max(self.muster_at))
        {
            self.muster_at = base.cx.after(base.pace.step() / 2);
            if base.kernel.muster() {
                (self.inquiries, self.inquire_at) = (0, self.muster_at);
            }
        }
        // A quorum's answers may be above every certificate, and only a later round passes those.
        let is_blocked = base.kernel.horizon_from().is_some_and(|from| from.round <= base.round());
        base.kernel.rejoin_round().is_some() || is_blocked
    }

    fn inquire(&mut self, base: &mut Base) {
        if !base.cx.is_due(self.inquire_at) {
            return;
        }
        let Some((nonce, settled)) = base.kernel.inquiry() else { return };
        let mut to: Vec<_> =
            base.cx.roster.voters().iter().filter(|id| !settled.contains(*id)).collect();
        let wait = doubled(base.pace.step(), self.inquiries / 4, INQUIRE_EVERY_MAX);
        // Until its shards are in, a node needs only to find a peer that runs.
        if base.kernel.is_rebuilding() && self.inquiries > 0 && to.len() > INQUIRED_MAX {
            shuffle(&mut to, &mut base.cx.rng);
            to.truncate(INQUIRED_MAX / 8);
        }
        let cost = INQUIRY_TAKES * (to.len() * to.len().div_ceil(3 * INQUIRED_MAX)) as u32;
        self.inquire_at = base.cx.after(wait.max(cost));
        self.inquiries += 1;
        base.cx.send_all(to, Message::Inquiry(nonce));
    }

    fn fetch_shards(
        &self,
        base: &mut Base,
        fetcher: &mut Fetcher,
        neighbours: impl FnOnce(&Base) -> Vec<NodeId>,
    ) {
        // After a lone restart, a running peer has a whole view that is cheaper to take.
        if !base.kernel.is_rebuilding()
            || !base.cx.is_due(self.started_at + base.pace.patience() / 2)
        {
            return;
        }
        let (Some((coding, held)), Some(code)) =
            (base.kernel.wanted_shards(), Code::new(&base.cx.roster))
        else {
            return;
        };
        if let Some(own) =
            base.kernel.shard(&coding).filter(|own| !held.contains(&own.index)).cloned()
        {
            base.cx.go_on_soon();
            base.kernel.handle_shard(own);
            return;
        }
        let mut holders = std::collections::BTreeMap::<usize, Members>::new();
        for (rank, id) in
            base.cx.roster.voters().iter().enumerate().filter(|(_, id)| *id != base.cx.me)
        {
            holders.entry(code.index_of_rank(rank)).or_default().insert(id);
        }
        holders.retain(|index, _| !held.contains(&(*index as u16)));
        // A blackout is no time for a storm of handshakes, so peers that are connected come first.
        let neighbours: Members = neighbours(base).into_iter().collect();
        let mut jobs: Vec<(Key, Members)> = Vec::new();
        for (index, all) in holders {
            let job = Key::Other(hash_of("shard", &(coding, index as u64)));
            let near: Members = all.iter().filter(|id| neighbours.contains(*id)).collect();
            jobs.push((job, if near.is_empty() || fetcher.tries(job) > 0 { all } else { near }));
        }
        let me = base.cx.me;
        jobs.sort_by_key(|(job, among)| {
            (
                fetcher.tries(*job),
                among.is_disjoint(&neighbours),
                among.iter().map(|id| id ^ me).min(),
            )
        });
        let lacking = code.needed.saturating_sub(held.len());
        for (at, (job, among)) in jobs.iter().enumerate() {
            match at < lacking + code.needed / 4 + 1 {
                true => fetcher.want(base, *job, Route::Only(among), Want::Shard(coding)),
                false => fetcher.keep(*job),
            }
        }
    }
}
