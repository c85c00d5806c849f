//! What a hostile light site sends to every voter, whenever a correct one would ask its gateway.

use fastrand::Rng;
use stillframe_core::Roster;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Published;
use stillframe_core::message::Nonce;
use stillframe_core::message::guest::{Ask, Errand, Padded, Runs};

use crate::Mutator;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestLie {
    /// The dearest poll there is, for every slot, and each entry at every gateway.
    Flood,
    /// Another value for the same seq at each gateway.
    Equivocate,
    /// A value that is longer than the roster allows.
    Bloat,
    /// An entry in the slot before its own.
    Usurp,
    /// Slots that do not exist, and a round that is far off.
    Overreach,
    Garble,
    /// Entries for many coming rounds, and for one that is far off, to write faster than its rate.
    Hurry,
    /// Changes the fields of its asks, and then signs them. Seeds do not deal this one.
    Mutate,
}

impl GuestLie {
    pub const ALL: [Self; 7] = [
        Self::Flood,
        Self::Equivocate,
        Self::Bloat,
        Self::Usurp,
        Self::Overreach,
        Self::Garble,
        Self::Hurry,
    ];

    /// What one voter gets in place of `ask`.
    pub fn twist(self, ask: &Ask, roster: &Roster, keys: &SecretKeys, rng: &mut Rng) -> Ask {
        let mut ask = Ask { number: rng.u32(..), ..ask.clone() };
        let sign = |slot, seq, value: Vec<u8>| {
            Padded::for_gateway(Published::sign(roster, keys, slot, seq, value.into()), roster)
        };
        match (self, &mut ask.errand) {
            (Self::Flood, errand @ Errand::Poll { .. }) => {
                let nonce = Nonce(std::array::from_fn(|_| rng.u8(..)));
                *errand = Errand::Poll { nonce, effort: u8::MAX, singly: true };
                (ask.slots, ask.held) = Default::default();
            }
            (Self::Equivocate, Errand::Publish(it)) => {
                *it = sign(it.entry.slot, it.entry.seq, vec![rng.u8(..)])
            }
            (Self::Bloat, Errand::Publish(it)) => {
                *it = sign(it.entry.slot, it.entry.seq + 2, vec![0; 4000])
            }
            (Self::Usurp, Errand::Publish(it)) => {
                *it = sign(it.entry.slot - 1, it.entry.seq, vec![0])
            }
            (Self::Overreach, errand @ Errand::Publish(_)) => *errand = Errand::Reach(u64::MAX),
            (Self::Overreach, _) => ask.slots = Some(Runs(vec![(rng.u32(..), rng.u32(..))])),
            (Self::Hurry, errand) => {
                let slot = roster.guest_id(&keys.public().signing).unwrap_or_default();
                let held = ask.held.list_cells(roster.slots()).into_iter().flatten();
                // A take has an odd seq, at which no value is valid.
                let newest = held.map(|(_, seq)| seq & !1).max().unwrap_or_default();
                let rounds = if rng.u8(..8) == 0 { 1 << 20 } else { rng.u64(..4) };
                *errand = Errand::Publish(sign(slot, newest + 2 * rounds, vec![0]));
            }
            (Self::Mutate, _) => ask = mutated(ask, roster, keys, rng),
            (Self::Garble, _) => ask = super::garbled(rng, ask),
            _ => {}
        }
        ask
    }
}

fn mutated(ask: Ask, roster: &Roster, keys: &SecretKeys, rng: &mut Rng) -> Ask {
    let mut mutator = Mutator::new(rng.fork());
    let mut ask = mutator.mutate(ask);
    if let Errand::Publish(Padded { entry, .. }) = &mut ask.errand {
        if rng.u8(..4) == 0 {
            (entry.seq, entry.value) =
                (entry.seq.wrapping_add(2), mutator.body(&Default::default()));
        }
        *entry = Published::sign(roster, keys, entry.slot, entry.seq, entry.value.clone());
    }
    ask
}
