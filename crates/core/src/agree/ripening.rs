//! Decides when the round's wave is here, and fills the gaps that this node's sources leave in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_kernel::Held;

use super::Stock;
use crate::base::Base;
use crate::crypto::Digest;
use crate::fetch::{Key, Route};
use crate::lattice::{Round, Seq, View, round_of, seq_of};
use crate::members::Members;
use crate::message::{Goods, Wanted};
use crate::spread::Pool;
use crate::{NodeId, Time};

/// The job that asks row mates for the awaited entries.
const GLEANING: Key = Key::Other(Digest([1; 32]));
/// Fewer owners than this may all have come by chance.
const STEADY_OWNERS_MIN: usize = 100;

#[derive(Default)]
pub(crate) struct Ripening {
    round: Round,
    /// The pool's changes and the kernel's seals at the last count.
    counted: Option<(u64, usize)>,
    counted_at: Time,
    has_news: bool,
    /// A bit for each recent round: nearly all of the awaited were in the cut before it.
    turnouts: u8,
    /// The awaited owners that have nothing to cut yet.
    missing: Members,
    /// When there was first a reason to cut, and when two thirds of the awaited were in.
    first_at: Option<Time>,
    most_at: Option<Time>,
    here_at: Option<Time>,
    /// Each slot's last entry that had not spread. It is no reason for a round.
    unripe: BTreeMap<NodeId, Seq>,
}

/// Each slot's newest entry that would raise `view`.
pub(super) fn news<'a>(
    base: &'a Base,
    pool: &'a Pool,
    view: &'a View,
) -> impl Iterator<Item = &'a Arc<Held>> {
    let owners = base.cx.roster.owners().iter().filter(|slot| !base.peers.is_equivocator(*slot));
    // A closed roster takes nothing new, so that its voters come to one ballot (H1).
    let owners = owners.filter(|_| base.kernel.closed_for().is_none());
    owners
        .flat_map(|slot| pool.newest(slot, base.round()))
        .filter(|held| held.entry().seq > view.seq(held.entry().slot))
}

impl Ripening {
    /// Since when there has been something to cut. `is_wanted`: even an empty cut is of use. `is_next`:
    /// this node is about to make it.
    pub fn here_at(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        is_wanted: bool,
        is_next: bool,
    ) -> Option<Time> {
        if std::mem::replace(&mut self.round, base.round()) != base.round() {
            (self.counted, self.first_at, self.most_at, self.here_at) = Default::default();
            self.turnouts <<= 1;
        }
        let state = Some((stock.pool.changes, base.kernel.seals().len()));
        // A count takes as long as a bundle, and a stand-in is in no hurry.
        let is_urgent = is_next || self.counted.is_none() || base.cx.grid.is_flat();
        let recount_at = self.counted_at + base.pace.linger();
        if self.counted != state && (is_urgent || base.cx.is_due(recount_at)) {
            (self.counted, self.counted_at) = (state, base.cx.now);
            self.count(base, stock);
        }
        if !self.has_news && !is_wanted {
            (self.first_at, self.here_at) = (None, None);
        } else if self.here_at.is_none() && self.is_here(base, stock, is_next) {
            self.here_at = Some(base.cx.now);
        }
        self.here_at
    }

    fn count(&mut self, base: &Base, stock: &Stock) {
        let (view, awaited) = (base.kernel.joined_view(), stock.wave.awaited());
        let (mut new, mut any) = (Members::default(), Members::default());
        self.has_news = false;
        for entry in news(base, &stock.pool, &view).map(|held| held.entry()) {
            self.has_news |= self.unripe.get(&entry.slot) != Some(&entry.seq);
            any.extend(awaited.contains(entry.slot).then_some(entry.slot));
            new.extend((entry.seq == seq_of(self.round)).then_some(entry.slot));
        }
        // If the last wave was never cut, it need not wait for the next.
        let is_overdue =
            any.iter().filter(|slot| !new.contains(*slot)).count() * 3 >= awaited.len() * 2;
        let here = if is_overdue { any } else { new };
        self.missing = awaited
            .iter()
            .filter(|slot| !here.contains(*slot) && !base.peers.is_passed_over(*slot, base.cx.now))
            .collect();
        let snapshot = &base.kernel.snapshot().view;
        let last = awaited.iter().filter(|slot| round_of(snapshot.seq(*slot)) + 1 >= self.round);
        self.turnouts |= u8::from(
            !base.cx.grid.is_flat() && last.count() * 6 >= awaited.len().max(STEADY_OWNERS_MIN) * 5,
        );
        if self.missing.len() * 3 <= awaited.len() {
            self.most_at.get_or_insert(base.cx.now);
        }
    }

    /// Whoever misses the cut waits a whole further round, so a few stragglers are worth a wait. But liars
    /// could trickle in their entries for ever, and do not set the pace of most.
    fn is_here(&mut self, base: &mut Base, stock: &mut Stock, is_next: bool) -> bool {
        let (pace, first_at) = (&base.pace, *self.first_at.get_or_insert(base.cx.now));
        let (linger, started_at) = (pace.linger(), stock.wave.starts_at);
        if self.missing.is_empty() {
            // Empty rounds are paced like waves.
            return self.has_news || base.cx.is_due(started_at);
        }
        let reached_at = (started_at + pace.trips.far / 2 + pace.trips.near + linger).max(first_at);
        // If most of a steady wave is missing, the lull is at this node.
        let is_steady = (self.turnouts & 0b1111).count_ones() >= 3;
        let lull = if is_steady && self.most_at.is_none() { pace.step() } else { linger };
        let quiet_at = reached_at.max(stock.pool.arrived_at) + lull;
        let by_most = self
            .most_at
            .map(|at| at.max(reached_at))
            .map(|at| at + at.saturating_sub(started_at).min(pace.step()) / 2 + linger);
        let latest = by_most.unwrap_or(reached_at + pace.step() * 2 + stock.wave.period());
        let ends_at = (quiet_at + linger).min(latest + linger);
        if is_next
            && self.has_news
            && base.cx.is_due(quiet_at.min(latest))
            && stock.fetcher.tries(GLEANING) < 2
        {
            let wanted = self.missing.iter().map(|slot| Wanted {
                slot,
                seq: seq_of(self.round),
                digest: None,
            });
            stock.fetcher.want_entries(base, GLEANING, Route::Near(&Members::default()), wanted);
        } else {
            stock.fetcher.keep(GLEANING);
        }
        base.cx.is_due(ends_at)
    }

    pub fn has_job(job: Key) -> bool {
        job == GLEANING
    }

    /// Takes an answer to its job, and says how many of its entries were of use.
    pub fn handle_goods(&mut self, base: &mut Base, pool: &mut Pool, goods: Goods) -> usize {
        let Goods::Entries(entries) = goods else { return 0 };
        let wanted = entries
            .into_iter()
            .filter(|it| self.missing.contains(it.slot) && it.seq == seq_of(self.round));
        let gleaned: Vec<_> = wanted.take(self.missing.len()).flat_map(Held::new).collect();
        Held::check_all(&base.cx.roster, &gleaned, &mut base.cx.rng);
        gleaned
            .into_iter()
            .filter(|held| held.verdict() == Some(true))
            .flat_map(|held| pool.insert(base, held, None))
            .count()
    }

    pub(super) fn note_unripe(&mut self, entries: &[Arc<Held>]) {
        self.unripe.extend(entries.iter().map(|held| (held.entry().slot, held.entry().seq)));
        self.counted = None;
    }

    /// The slot's owner has pleaded, so its entry has spread by now.
    pub fn note_plea(&mut self, slot: NodeId) {
        self.unripe.remove(&slot);
        self.counted = None;
    }
}
