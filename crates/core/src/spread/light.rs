//! Spreads light sites' entries from their gateways to every voter, in the same two hops as a wave.
//!
//! They keep no beat, and no round waits for them. A cutter takes one only once it has had twice the
//! time that spreading takes. By then every voter holds it, or the cutter has seen a rival value too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Held;

use super::{Pool, Relay};
use crate::base::Base;
use crate::context::Budget;
use crate::lattice::{Entry, Published, Seq, may_cut, round_of};
use crate::roster::LIGHT_ENTRY_BYTES;
use crate::{Message, NodeId, Roster, Time};

/// Guests do not spread quite evenly, so a gateway may pass on this many times its share.
const SHARES: u64 = 4;
/// A gateway saves up for one second. The rest allows for delays on the way.
const PEER_SAVED: Duration = Duration::from_secs(3);
/// A light site itself saves up fewer entries than this.
const ENTRIES_SAVED: u32 = 8;
/// An entry that comes from its gateway again is relayed again after this long.
const RELAY_AGAIN_AFTER: Duration = Duration::from_millis(900);
/// A relay gathers for this long for each row that it sends to, and a gateway for half as long.
const GATHER_PER_ROW: Duration = Duration::from_millis(4);
const ENTRIES_PER_MESSAGE_MAX: usize = 128;

/// Whether light sites alone may open the round. Each round makes some of the voters' scans and updates
/// wait, so they get only a few a second.
pub(crate) fn is_light_round_due(base: &mut Base) -> bool {
    base.cx.is_due(base.pace.round_at + Duration::from_millis(150))
}

/// How much of one gateway's time an entry with that many bytes uses up.
pub(crate) fn light_cost(roster: &Roster, value_bytes: usize) -> Duration {
    let bytes =
        (value_bytes + LIGHT_ENTRY_BYTES) as u64 * (roster.voters().len() as u64).max(SHARES);
    Duration::from_micros(bytes * 1_000_000 / SHARES / u64::from(roster.light_bytes_per_second()))
}

/// Entries that leave together, at most once in a given time.
#[derive(Default)]
struct Gathering {
    entries: Vec<Arc<Held>>,
    sent_at: Time,
}

impl Gathering {
    fn flush(&mut self, base: &mut Base, gap: Duration, to: impl FnOnce(&Base) -> Vec<NodeId>) {
        if !self.entries.is_empty() && base.cx.is_due(self.sent_at + gap) {
            let to = to(base);
            for some in std::mem::take(&mut self.entries).chunks(ENTRIES_PER_MESSAGE_MAX) {
                let entries = some.iter().map(|held| held.published()).collect();
                base.cx.send_all(to.clone(), Message::Light(entries));
            }
            self.sent_at = base.cx.now;
        }
    }
}

#[derive(Default)]
pub(crate) struct Lights {
    /// What this node's own guests have given it, and what its row has.
    for_row: Gathering,
    for_subscribers: Gathering,
    relayed: BTreeMap<Entry, Time>,
    peers: BTreeMap<NodeId, Budget>,
    /// Each slot's rate, and the highest seq that has been charged to it.
    rates: BTreeMap<NodeId, (Budget, Seq)>,
    unripe: VecDeque<(Time, Entry)>,
}

fn gathering_time(base: &Base) -> Duration {
    GATHER_PER_ROW * base.cx.grid.rows() as u32
}

impl Lights {
    /// This node's gateway has checked these, and has kept to its budget.
    pub fn publish(&mut self, entries: Vec<Arc<Held>>) {
        self.for_row.entries.extend(entries);
    }

    /// `from` must be a row mate, or this node's source for its row.
    pub fn handle_entries(
        &mut self,
        base: &mut Base,
        pool: &mut Pool,
        from: NodeId,
        entries: Vec<Published>,
    ) {
        let (roster, now, row) = (base.cx.roster.clone(), base.cx.now, base.cx.grid.row_of(from));
        let is_gateway = row == base.cx.row();
        let gateways = if is_gateway { 1 } else { base.cx.grid.row_members(row).len() as u32 };
        let (budget, round) = (self.peers.entry(from).or_default(), base.round());
        let is_paid = |it: &Published| {
            budget.try_spend(now, light_cost(&roster, it.value.len()) / gateways, PEER_SAVED)
        };
        let is_of_use = |it: &Published| {
            roster.limits(it.slot).is_some()
                && roster.allows(it.slot, &it.value)
                && it.seq > base.kernel.snapshot().view.seq(it.slot)
                && may_cut(it.seq, round.max(round_of(it.seq)))
        };
        let paid = entries.into_iter().take_while(is_paid);
        let entries = Vec::from_iter(paid.filter(is_of_use).flat_map(Held::new));
        Held::check_all(&roster, &entries, &mut base.cx.rng);
        for held in entries {
            if held.verdict() != Some(true) {
                return base.ban(from);
            }
            let entry = *held.entry();
            // A rival value is relayed too, so that every cutter sees both before either is ripe.
            let is_new = self.relayed.get(&entry).is_none_or(|at| now >= *at + RELAY_AGAIN_AFTER);
            if is_gateway && !base.cx.grid.is_flat() && is_new {
                self.relayed.insert(entry, now);
                self.for_subscribers.entries.push(held.clone());
            }
            if pool.insert(base, held, None).is_some() && self.is_within_rate(base, &entry) {
                self.unripe.push_back((now, entry));
            }
        }
    }

    /// G5. An entry counts once, or a liar could use a site's rate up by repeating it.
    fn is_within_rate(&mut self, base: &Base, entry: &Entry) -> bool {
        let (budget, charged) = self.rates.entry(entry.slot).or_default();
        let gap = base.cx.roster.light_gap(entry.slot).unwrap_or_default();
        let is_within =
            entry.seq <= *charged || budget.try_spend(base.cx.now, gap, gap * ENTRIES_SAVED);
        *charged = if is_within { entry.seq.max(*charged) } else { *charged };
        is_within
    }

    pub fn advance(&mut self, base: &mut Base, pool: &mut Pool, relay: &Relay) {
        let (gap, now) = (gathering_time(base), base.cx.now);
        self.for_row
            .flush(base, gap / 2, |base| [relay.listeners(base), vec![base.cx.me]].concat());
        self.for_subscribers.flush(base, gap, |base| {
            self.relayed.retain(|_, at| now < *at + RELAY_AGAIN_AFTER);
            relay.subscribers(base)
        });
        let takes = (gap + base.pace.trips.far) * 2;
        // They ripen in batches, since each batch costs a wake-up.
        while self.unripe.front().is_some_and(|(at, _)| base.cx.is_due(*at + takes + gap / 4)) {
            while let Some((_, entry)) = self.unripe.pop_front_if(|(at, _)| *at + takes <= now) {
                pool.ripen_light(&entry, base.round());
            }
        }
    }
}
