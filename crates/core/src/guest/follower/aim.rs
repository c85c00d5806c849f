//! When a follower signs: as late as still reaches a wave, so that the entry has the newest update that it can.
//!
//! Each certificate says when the next wave leaves. A follower that is near enough signs for that one. Any other
//! aims **ahead**, at the wave after, whose time it must guess. `journal/when-followers-sign.md` has the trials.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::lattice::{Round, Seq};
use crate::samples::Samples;

/// An upstream can put an entry off by no more than this.
const WAVE_IN_MAX: Duration = Duration::from_millis(500);
/// For the work at both ends.
const WORK: Duration = Duration::from_millis(3);
/// The margin's bounds, as parts of a period. Below the least, many entries come just after their wave has left, and
/// each costs its gateway's row a bundle. Liars can cause misses, so there is a most.
const MARGIN_MIN: f64 = 1.0 / 16.0;
const MARGIN_MAX: f64 = 1.0 / 3.0;
/// A miss lengthens the margin by this factor, and each entry that is in time takes this part of the excess off. So
/// the misses that no margin prevents, as of lost packets, add little until they are one in 20.
const GROWTH: f64 = 1.5;
const DECAY: f64 = 1.0 / 32.0;
/// To begin to aim ahead costs a wave, so it goes on until it has this part of a period to spare.
const SPARE: f64 = 1.0 / 8.0;
/// Only so many entries can be on their way to waves that it has aimed at.
const SHOTS_MAX: usize = 3;

/// What a certificate says of the waves, and what the follower's view has of its entries.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub round: Round,
    pub wave_in: Duration,
    pub period: Duration,
    /// The seq of its slot.
    pub shown: Seq,
    /// Whether a later entry is on its way.
    pub has_entry_out: bool,
}

#[derive(Default)]
pub(super) struct Aim {
    pub sign_at: Time,
    /// The round whose wave that time is for, until it has come.
    round: Option<Round>,
    is_ahead: bool,
    /// How much earlier than its link needs it signs, beyond [`MARGIN_MIN`].
    excess: f64,
    /// How long after their certificates waves have lately left.
    room: Samples<9>,
    /// The entries that were signed on time, oldest first, each with the round that should show it.
    shots: VecDeque<(Seq, Round)>,
}

impl Aim {
    /// Whether to sign before it takes a higher certificate. Each round has one seq, and one that aims ahead needs
    /// the next round's for the next wave.
    pub fn must_sign_before_view(&self) -> bool {
        self.is_ahead && self.round.is_some()
    }

    /// The time to sign has come, and it has signed an entry with that seq or had none. One that follows later
    /// shows nothing about the margin.
    pub fn note_turn(&mut self, signed: Option<Seq>) {
        self.shots.extend(signed.zip(self.round.take()));
        self.shots.drain(..self.shots.len().saturating_sub(SHOTS_MAX));
    }

    /// `trip` is the round trip to its gateway.
    pub fn note_view(&mut self, now: Time, seen: Sighting, trip: Duration) {
        let Sighting { round, wave_in, period, shown, has_entry_out } = seen;
        self.learn(round, shown);
        self.room.add(wave_in);
        self.room.age(now, period);
        let lead = trip + WORK + period.mul_f64(MARGIN_MIN + self.excess);
        let spare = period.mul_f64(SPARE) * u32::from(self.is_ahead);
        self.is_ahead = lead + spare > self.room.usual();
        // While no entry is on its way, the next wave is worth a try.
        let waves = u32::from(self.is_ahead && has_entry_out);
        let at = now + (wave_in + period * waves).min(WAVE_IN_MAX).saturating_sub(lead);
        // Rounds that come sooner than was said must not put off for ever one that has nothing on its way.
        self.sign_at = if self.sign_at > now && !has_entry_out { self.sign_at.min(at) } else { at };
        self.round = Some(round + 1 + Round::from(waves));
    }

    fn learn(&mut self, round: Round, shown: Seq) {
        while let Some((seq, _)) = self.shots.pop_front_if(|(_, due_in)| *due_in <= round) {
            self.excess = match seq <= shown {
                true => self.excess * (1.0 - DECAY),
                false => ((MARGIN_MIN + self.excess) * GROWTH).min(MARGIN_MAX) - MARGIN_MIN,
            };
        }
    }
}
