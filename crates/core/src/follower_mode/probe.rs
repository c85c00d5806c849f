//! Times some zeros from a peer, to see whether the link has room for the rounds.
//!
//! The rounds' messages are far more than a view of small values, which comes quickly on the thinnest link.

use std::time::Duration;

use bytes::Bytes;

use crate::base::{Base, Chore};
use crate::gateway::PIECE_BYTES_MIN;
use crate::message::Lifeline;
use crate::samples::SLOW_BY;
use crate::timing::SAMPLE_MAX;
use crate::{NodeId, Time};

/// Asks for zeros in place of a view's piece.
pub(crate) const PIECE: u16 = u16::MAX;
/// No packed answer is all zeros.
pub(super) static ZEROS: [u8; PIECE_BYTES_MIN] = [0; _];
/// How many pieces each step has. The first only opens the connection. A thin link fails early, and cheaply.
const STEPS: [usize; 3] = [1, 6, 18];

/// About what a link must carry for each voter, besides values: in each second for polls, and in each round.
const POLL_BYTES: f64 = 1500.0;
const ROUND_BYTES: f64 = 300.0;

/// What a link must at least be.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub trip: Duration,
    pub slack: Duration,
    pub bytes_a_second: f64,
}

/// The rate of such a fleet's small messages.
pub(super) fn needed_rate(voters: usize, rounds_a_second: f64) -> f64 {
    voters as f64 * (POLL_BYTES + ROUND_BYTES * rounds_a_second)
}

pub(super) struct Probe {
    peer: NodeId,
    limits: Limits,
    step: usize,
    pieces_left: usize,
    /// When the last piece came, and how many of this step's came more slowly than the limit allows.
    piece_at: Time,
    slow_pieces: usize,
    pub began_at: Time,
    pub due_at: Time,
}

impl Probe {
    /// `is_connected`: it need not open the connection first.
    pub fn begin(base: &mut Base, peer: NodeId, limits: Limits, is_connected: bool) -> Self {
        let (step, now) = (usize::from(is_connected), base.cx.now);
        let mut probe = Self {
            peer,
            limits,
            step,
            pieces_left: 0,
            piece_at: now,
            slow_pieces: 0,
            began_at: now,
            due_at: now,
        };
        probe.ask(base);
        probe
    }

    fn ask(&mut self, base: &mut Base) {
        let Limits { trip, slack, bytes_a_second } = self.limits;
        (self.pieces_left, self.slow_pieces) = (STEPS[self.step], 0);
        base.cx
            .send(self.peer, Lifeline::More { number: 0, pieces: vec![PIECE; self.pieces_left] });
        let passing =
            Duration::from_secs_f64((self.pieces_left * ZEROS.len()) as f64 / bytes_a_second);
        // A connection that has carried little needs a further round trip to open its window.
        let allowed = trip * self.step as u32 + passing + slack;
        self.due_at = base.cx.now + if self.step == 0 { SAMPLE_MAX + trip } else { allowed };
    }

    /// Says whether the link has passed.
    pub fn handle_zeros(&mut self, base: &mut Base, from: NodeId) -> bool {
        if from != self.peer || base.cx.now > self.due_at || self.pieces_left == 0 {
            return false;
        }
        self.pieces_left -= 1;
        // On a far link the deadline is mostly round trips, but the gaps between pieces show the link's own rate.
        let Limits { trip, bytes_a_second, .. } = self.limits;
        let gap = base.cx.now - std::mem::replace(&mut self.piece_at, base.cx.now);
        self.slow_pieces += usize::from(gap.as_secs_f64() * bytes_a_second > ZEROS.len() as f64);
        if trip > SLOW_BY * 2 && bytes_a_second.is_finite() && self.slow_pieces > STEPS[2] * 2 / 3 {
            self.pieces_left = 0;
            self.due_at = base.cx.now;
            return false;
        }
        self.step += usize::from(self.pieces_left == 0);
        (self.pieces_left == 0 && self.step < STEPS.len()).then(|| self.ask(base));
        self.step == STEPS.len()
    }
}

/// Serves a peer that asks for so many pieces of zeros.
pub(crate) fn serve(base: &mut Base, peer: NodeId, pieces: usize) {
    for _ in 0..pieces {
        if !base.allows(peer, Chore::Ballast) {
            return;
        }
        base.cx.send(peer, answer());
    }
}

pub(crate) fn answer() -> Lifeline {
    Lifeline::Answer(Bytes::from_static(&ZEROS))
}
