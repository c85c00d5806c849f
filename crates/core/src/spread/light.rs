//! Spreads light sites' entries from their gateways to every voter, in the same two hops as a wave.
//!
//! They leave with a wave's messages if those come soon, which costs no further packet or wake-up.
//! No round waits for them. A cutter takes one only once it has had twice the
//! time that spreading takes. By then every voter holds it, or the cutter has seen a rival value too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Held;

use super::{Pool, Relay, Wave};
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
/// A gateway spreads an entry that it already held only once in this time for each voter.
const REPEAT_COSTS: Duration = Duration::from_millis(4);
/// A relay gathers for this long for each row that it sends to, and a gateway for half as long.
const GATHER_PER_ROW: Duration = Duration::from_millis(4);
const ENTRIES_PER_MESSAGE_MAX: usize = 128;
/// A turn checks this many signatures together. Fewer cost more each, and a cut or a sum would wait for more.
const CHECKS_PER_TURN: usize = 64;
/// Beyond this many, entries are checked as they come.
const UNCHECKED_MAX: usize = 1024;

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

/// Entries that leave together.
#[derive(Default)]
struct Gathering {
    entries: Vec<Arc<Held>>,
    /// When they last had the chance.
    left_at: Time,
}

impl Gathering {
    fn take(&mut self, now: Time) -> Vec<Message> {
        self.left_at = now;
        let message =
            |some: &[Arc<Held>]| Message::Light(some.iter().map(|it| it.published()).collect());
        std::mem::take(&mut self.entries).chunks(ENTRIES_PER_MESSAGE_MAX).map(message).collect()
    }
}

/// An entry whose signature has yet to be checked.
struct Arrival {
    at: Time,
    from: NodeId,
    held: Arc<Held>,
}

#[derive(Default)]
pub(crate) struct Lights {
    /// What this node's own guests have given it, and what its row has.
    for_row: Gathering,
    for_subscribers: Gathering,
    /// What row mates have sent, and what sources have.
    from_row: Vec<Arrival>,
    from_sources: VecDeque<Arrival>,
    relayed: BTreeMap<Entry, Time>,
    peers: BTreeMap<NodeId, Budget>,
    repeats: Budget,
    /// Each slot's rate, and the highest seq that has been charged to it.
    rates: BTreeMap<NodeId, (Budget, Seq)>,
    unripe: BTreeSet<(Time, Entry)>,
}

fn gathering_time(base: &Base) -> Duration {
    GATHER_PER_ROW * base.cx.grid.rows() as u32
}

impl Lights {
    /// This node's gateway has checked these, and has kept to its budget. When rounds are late, every light
    /// site sends its entry again, and to further gateways. So few that have spread are spread again.
    pub fn publish(&mut self, base: &Base, pool: &Pool, mut entries: Vec<Arc<Held>>) {
        let cost = REPEAT_COSTS * base.cx.roster.voters().len() as u32;
        entries.retain(|held| {
            let Entry { slot, seq, digest } = *held.entry();
            pool.find(slot, seq, Some(digest)).is_none()
                || self.repeats.try_spend(base.cx.now, cost, RELAY_AGAIN_AFTER)
        });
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
        let entries = paid.filter(is_of_use).flat_map(Held::new);
        let mut arrivals = Vec::from_iter(entries.map(|held| Arrival { at: now, from, held }));
        let is_full =
            self.from_row.len() + self.from_sources.len() + arrivals.len() > UNCHECKED_MAX;
        // A rival value must be seen before the first is ripe.
        let is_urgent = |Arrival { held, .. }: &mut Arrival| {
            is_full
                || base.cx.grid.is_flat()
                || pool.find(held.entry().slot, held.entry().seq, None).is_some()
        };
        let urgent = arrivals.extract_if(.., is_urgent).collect();
        match is_gateway {
            true => self.from_row.extend(arrivals),
            false => self.from_sources.extend(arrivals),
        }
        self.take_in(base, pool, urgent);
    }

    fn take_in(&mut self, base: &mut Base, pool: &mut Pool, mut arrivals: Vec<Arrival>) {
        let now = base.cx.now;
        arrivals.retain(|it| !base.peers.is_banned(it.from, now));
        Held::check_all(&base.cx.roster, arrivals.iter().map(|it| &it.held), &mut base.cx.rng);
        for Arrival { at, from, held } in arrivals {
            if held.verdict() != Some(true) {
                base.ban(from);
                continue;
            }
            let is_gateway = base.cx.grid.row_of(from) == base.cx.row();
            let entry = *held.entry();
            // A rival value is relayed too, so that every cutter sees both before either is ripe.
            let is_new = self.relayed.get(&entry).is_none_or(|at| now >= *at + RELAY_AGAIN_AFTER);
            if is_gateway && !base.cx.grid.is_flat() && is_new {
                self.relayed.insert(entry, now);
                self.for_subscribers.entries.push(held.clone());
            }
            if pool.insert(base, held, None).is_some() && self.is_within_rate(base, &entry) {
                self.unripe.insert((at, entry));
            }
        }
    }

    /// G5. An entry counts once, or a liar could use a site's rate up by repeating it.
    fn is_within_rate(&mut self, base: &Base, entry: &Entry) -> bool {
        let (budget, charged) = self.rates.entry(entry.slot).or_default();
        let gap = base.cx.roster.light_gap(entry.slot).unwrap_or_default();
        let is_within =
            entry.seq <= *charged || budget.try_spend(base.cx.now, gap, gap * ENTRIES_SAVED);
        // One entry for a distant round would otherwise pay for all before it.
        let is_near = round_of(entry.seq) <= base.round();
        *charged = if is_within && is_near { entry.seq.max(*charged) } else { *charged };
        is_within
    }

    /// Call it right after [`Relay::advance`].
    pub fn advance(&mut self, base: &mut Base, pool: &mut Pool, relay: &mut Relay, wave: &Wave) {
        let (gap, now) = (gathering_time(base), base.cx.now);
        // If waves are further apart, the light site would try again before its entry has left.
        let awaits_wave =
            wave.awaited().contains(base.cx.me) && wave.round_time() < RELAY_AGAIN_AFTER / 2;
        let for_wave = wave.round_time() * 5 / 4 * u32::from(awaits_wave);
        let due_at = self.for_row.left_at + for_wave.max(gap / 2);
        if relay.has_just_published(now)
            || !self.for_row.entries.is_empty() && base.cx.is_due(due_at)
        {
            for message in self.for_row.take(now) {
                base.cx.send_all([relay.listeners(base), vec![base.cx.me]].concat(), message);
            }
        }
        let has_any = !self.from_row.is_empty() || !self.for_subscribers.entries.is_empty();
        // A relay holds no entry for longer, since the time to ripen rests on that.
        let first_at = self.from_row.first().filter(|_| awaits_wave).map(|it| it.at);
        let first_at = first_at.filter(|_| self.for_subscribers.entries.is_empty());
        let due_at = first_at.unwrap_or(self.for_subscribers.left_at) + gap;
        if relay.has_just_relayed(now) || has_any && base.cx.is_due(due_at) {
            self.relayed.retain(|_, at| now < *at + RELAY_AGAIN_AFTER);
            let arrivals = std::mem::take(&mut self.from_row);
            self.take_in(base, pool, arrivals);
            self.for_subscribers.take(now).into_iter().for_each(|it| relay.send_along(base, it));
        }
        // By then the wave that they came with has spread, and the processor has time.
        if self.from_sources.front().is_some_and(|it| base.cx.is_due(it.at + gap)) {
            let count = self.from_sources.len().min(CHECKS_PER_TURN);
            let arrivals = self.from_sources.drain(..count).collect();
            self.take_in(base, pool, arrivals);
            base.cx.go_on_soon();
        }
        self.ripen(base, pool);
    }

    fn ripen(&mut self, base: &mut Base, pool: &mut Pool) {
        let (gap, now) = (gathering_time(base), base.cx.now);
        let takes = (gap + base.pace.trips.far) * 2;
        // They ripen in batches, since each batch costs a wake-up.
        while self.unripe.first().is_some_and(|(at, _)| base.cx.is_due(*at + takes + gap / 4)) {
            for (_, entry) in self.unripe.extract_if(.., |(at, _)| *at + takes <= now) {
                pool.ripen_light(&entry, base.round());
            }
        }
    }
}
