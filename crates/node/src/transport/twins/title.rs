//! What decides which of two processes with one key goes on.
//!
//! A process stops at its twin's entry anyway (R2). So the one that was the later to begin signing goes
//! on, and if neither has signed, the one that started first. A title only ever rises, so two processes
//! never both give way, however old the cards that they see.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_core::lattice::Seq;

/// Twins that run together first see each other within this time.
const SIGHTINGS_APART_MAX: Duration = Duration::from_secs(60);

const SIGNED: u64 = 1 << 63;
const TICK_MICROS: u64 = 100_000;
const TICKS_MASK: u64 = 0x3ff;
/// A packed age has 22 bits, which last almost five days.
const PACKED_TICKS_MAX: u64 = (1 << 22) - 1;

/// A seq with [`SIGNED`], or else an age in microseconds with a number of ticks in its lowest bits. It is
/// one number, since peers of wire version 8 hand back no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Default)]
pub(super) struct Title(u64);

impl Title {
    /// Of a process whose first entry had this seq.
    pub fn signed(seq: Seq) -> Self {
        Self(SIGNED | seq)
    }

    /// Of a process that had this `age` when it first saw its twin, and had first met a peer `in_touch` before.
    pub fn aged(age: Duration, in_touch: Duration) -> Self {
        // Two ticks are added, since a peer may have had its card a moment before the handshake ended here.
        let ticks = in_touch.min(SIGHTINGS_APART_MAX).as_micros() as u64 / TICK_MICROS + 2;
        Self(age.as_micros() as u64 & !TICKS_MASK | ticks)
    }

    pub fn is_signed(self) -> bool {
        self.0 & SIGNED != 0
    }

    /// This age in ticks, and the low bits of the start in milliseconds. A card whose title is signed has
    /// room for only one more number, and needs both to break a tie.
    pub fn packed(self, born_micros: u64) -> u64 {
        let age = (self.0 / TICK_MICROS).min(PACKED_TICKS_MAX);
        (born_micros / 1000) << 32 | age << 10 | self.0 & TICKS_MASK
    }

    /// [`Title::lead_over`], for two [packed](Title::packed) ages.
    pub fn lead_of_packed(own: u64, twin: u64) -> i128 {
        let age = |it: u64| {
            let micros = (it >> 10 & PACKED_TICKS_MAX) * TICK_MICROS;
            Self(micros & !TICKS_MASK | it & TICKS_MASK)
        };
        let by_clocks_ms = (twin >> 32).wrapping_sub(own >> 32) as i32;
        age(own).lead_over(age(twin), i128::from(by_clocks_ms) * 1000)
    }

    /// Above 0 if this one prevails. By their wall clocks, it started `by_clocks` microseconds earlier.
    ///
    /// Ages are taken at two moments, so they cannot order two starts that are closer than those. Wall
    /// clocks can, and count unless the ages show them to be wrong.
    pub fn lead_over(self, twin: Self, by_clocks: i128) -> i128 {
        let [own, other] = [self, twin].map(|it| i128::from(it.0));
        let in_touch = |it: Self| i128::from(((it.0 & TICKS_MASK) * TICK_MICROS).min(it.0));
        // Neither saw the other before that had met a peer.
        let possible = own - other - in_touch(self)..=own - other + in_touch(twin);
        let are_ages = !self.is_signed() && !twin.is_signed();
        if are_ages && possible.contains(&by_clocks) { by_clocks } else { own - other }
    }
}
