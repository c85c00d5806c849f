//! Asks voters, picked at random, which entries they hold.
//!
//! An entry that liars have given only to the cutter would cost every voter a fetch, or the cut its
//! seal. So after a sign of liars, a cutter leaves out what has not spread.

use std::sync::Arc;

use rand_chacha::rand_core::Rng;
use stillframe_kernel::Held;

use crate::base::{Base, Chore};
use crate::context::shuffle;
use crate::crypto::Digest;
use crate::lattice::Places;
use crate::members::Members;
use crate::spread::Pool;
use crate::{Message, NodeId, Time};

const WITNESSES: usize = 48;
/// Liars that are a third of the fleet are more than the rest of this share of the witnesses about once
/// in a thousand probes.
const RIPE_PERCENT: usize = 45;

pub(super) struct Probe {
    salt: u64,
    entries: Vec<Arc<Held>>,
    /// How many witnesses hold each entry. This node is one.
    holders: Vec<usize>,
    awaited: Members,
    witnesses: usize,
    ends_at: Time,
}

fn print(salt: u64, digest: &Digest) -> u16 {
    let hash = Digest::of(&[&salt.to_le_bytes()[..], &digest.0].concat());
    u16::from_le_bytes([hash.0[0], hash.0[1]])
}

pub(crate) fn answer_probe(
    base: &mut Base,
    pool: &Pool,
    from: NodeId,
    salt: u64,
    places: &Places,
    prints: &[u16],
) {
    if !base.allows(from, Chore::Probe) {
        return;
    }
    let Some(places) = places.list(base.cx.roster.slots()) else { return };
    let is_lacking = |&((slot, seq), own): &((NodeId, u64), &u16)| {
        let held =
            pool.find(slot, seq, None).cloned().or_else(|| base.kernel.find(slot, seq, None));
        held.is_none_or(|held| print(salt, &held.entry().digest) != *own)
    };
    let slots =
        places.into_iter().zip(prints).filter(is_lacking).map(|((slot, _), _)| slot).collect();
    base.cx.send(from, Message::Lacking { salt, slots });
}

impl Probe {
    /// `entries` must be in slot order.
    pub fn begin(base: &mut Base, entries: Vec<Arc<Held>>) -> Self {
        let mut witnesses: Vec<_> =
            base.cx.others().filter(|id| !base.peers.is_passed_over(*id, base.cx.now)).collect();
        shuffle(&mut witnesses, &mut base.cx.rng);
        witnesses.truncate(if entries.is_empty() { 0 } else { WITNESSES });
        let salt = base.cx.rng.next_u64();
        let prints = entries.iter().map(|held| print(salt, &held.entry().digest)).collect();
        let places = Places::of(entries.iter().map(|held| held.entry()));
        base.cx.send_all(witnesses.clone(), Message::Probe { salt, places, prints });
        let ends_at = base.cx.after(base.pace.trips.far + base.pace.linger());
        let (holders, awaited) = (vec![1; entries.len()], witnesses.iter().copied().collect());
        Self { salt, entries, holders, awaited, witnesses: witnesses.len() + 1, ends_at }
    }

    pub fn entries(&self) -> &[Arc<Held>] {
        &self.entries
    }

    pub fn handle_lacking(&mut self, from: NodeId, salt: u64, slots: &Members) {
        if salt == self.salt && self.awaited.contains(from) {
            self.awaited.remove(from);
            for (held, holders) in self.entries.iter().zip(&mut self.holders) {
                *holders += usize::from(!slots.contains(held.entry().slot));
            }
        }
    }

    /// The entries that have spread and those that have not, once that is known.
    pub fn outcome(&self, base: &mut Base) -> Option<[Vec<Arc<Held>>; 2]> {
        let is_ripe = |holders: usize, among: usize| holders * 100 >= among * RIPE_PERCENT;
        let is_settled = |holders: &usize| {
            is_ripe(*holders, self.witnesses)
                == is_ripe(holders + self.awaited.len(), self.witnesses)
        };
        let is_known = self.holders.iter().all(is_settled);
        if !is_known && !base.cx.is_due(self.ends_at) {
            return None;
        }
        let mut sorted = [Vec::new(), Vec::new()];
        for (held, holders) in self.entries.iter().zip(&self.holders) {
            sorted[usize::from(!is_ripe(*holders, self.witnesses - self.awaited.len()))]
                .push(held.clone());
        }
        Some(sorted)
    }
}
