//! How many entries of light sites, and of voters that are away, a peer may pass on.
//!
//! Each gateway has an even share of the fleet's total, for whatever it sends. But guests may be able to dial
//! only a few voters. So beyond its share, a gateway may pass on what each site is **due** by its own rate.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Budget;
use crate::lattice::{Published, Seq};
use crate::roster::{LIGHT_BYTES_PER_SECOND, LIGHT_ENTRY_BYTES};
use crate::{NodeId, Roster, Time};

/// Guests do not spread quite evenly, so a gateway may pass on this many times its share.
const SHARES: u32 = 4;
/// This many times the total is a flood. Correct sites and a third of the shares together stay below it.
const FLOOD_TOTALS: u32 = 3;
/// A gateway saves up for one second. The rest allows for delays on the way.
const PEER_SAVED: Duration = Duration::from_secs(3);
/// A light site itself saves up fewer entries than this.
pub(super) const ENTRIES_SAVED: u32 = 8;

fn gateways(roster: &Roster) -> u32 {
    SHARES.max(roster.voters().len() as u32)
}

/// How much of one gateway's time an entry of `slot` with that many bytes uses up. A short value costs as
/// much as the site's longest, since its signature does. A low total does not bind voters.
pub(crate) fn light_cost(roster: &Roster, slot: NodeId, value_bytes: usize) -> Duration {
    let value_bytes = value_bytes.max(roster.limits(slot).map_or(0, |it| it.value_bytes.into()));
    let bytes = (value_bytes + LIGHT_ENTRY_BYTES) as u64 * u64::from(gateways(roster));
    let least = if roster.voters().contains(slot) { LIGHT_BYTES_PER_SECOND } else { 0 };
    let total = roster.light_bytes_per_second().max(least);
    Duration::from_micros(bytes * 1_000_000 / u64::from(SHARES) / u64::from(total))
}

/// What each light site has had beyond the gateways' shares, and the seq of the last.
#[derive(Default)]
pub(crate) struct Dues(BTreeMap<NodeId, (Budget, Seq)>);

impl Dues {
    /// Whether the site's own rate allows for this entry, which then counts. A repeat is never due.
    pub fn claim(&mut self, roster: &Roster, now: Time, slot: NodeId, seq: Seq) -> bool {
        let Some(gap) = roster.light_gap(slot) else { return false };
        let (budget, last) = self.0.entry(slot).or_default();
        let is_due = *last != seq && budget.try_spend(now, gap, gap * ENTRIES_SAVED);
        *last = if is_due { seq } else { *last };
        is_due
    }
}

/// What one node has charged its peers.
#[derive(Default)]
pub(super) struct Tolls {
    /// Each peer has one share for light sites' entries and one for voters', so neither can starve the other.
    shares: BTreeMap<(NodeId, bool), Budget>,
    pub dues: Dues,
    /// All light entries that shares have paid for.
    flood: Budget,
}

impl Tolls {
    /// Whether `from`, which speaks for so many `senders`, has enough of its share left.
    pub fn charge(
        &mut self,
        roster: &Roster,
        now: Time,
        (from, senders): (NodeId, u32),
        entry: &Published,
    ) -> bool {
        let (cost, is_voter) = (
            light_cost(roster, entry.slot, entry.value.len()),
            roster.voters().contains(entry.slot),
        );
        let share = self.shares.entry((from, is_voter)).or_default();
        let is_paid = share.try_spend(now, cost / senders, PEER_SAVED);
        if is_paid && !is_voter {
            self.flood.spend(now, cost * SHARES / FLOOD_TOTALS / gateways(roster));
            self.flood.forgive_beyond(now + PEER_SAVED);
        }
        is_paid
    }

    /// Whether most gateways are using all of their shares.
    pub fn is_flooded(&self, now: Time) -> bool {
        self.flood.ready_at(PEER_SAVED / 3) > now
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::SecretKeys;
    use crate::roster::{GuestEdit, Limits};

    #[test]
    fn a_voters_entry_neither_uses_nor_depends_on_the_light_sites_total() {
        let site = (&SecretKeys::stand_in(7, 0).public()).into();
        let edits =
            vec![GuestEdit::Admit(vec![site], Some(Limits::default())), GuestEdit::Cap(1000)];
        let (roster, mut tolls) = (Roster::stand_in_with(7, 1, edits).0, Tolls::default());
        for (slot, bytes) in [(1, 65_536), (7, 256), (1, 65_536)] {
            let entry =
                Published { slot, seq: 8, signature: [0; 64], value: vec![0; bytes].into() };
            assert!(tolls.charge(&roster, Time::ZERO, (0, 1), &entry), "slot {slot}");
        }
    }
}
