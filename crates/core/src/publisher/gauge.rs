//! How long this node's own entries queue for the link, where it sends them to every member itself.
//!
//! Small messages overtake them, so a round's other timings do not show that. A tracer follows the entry,
//! and a pilot overtakes both. A pause holds up the two alike, so only their difference counts.

use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::base::Base;
use crate::members::Members;
use crate::samples::{LAPSE_AFTER, Samples};
use crate::{Message, NodeId, Time};

/// A delay that a link of this rate would not explain is a stall, which a slower pace does not mend.
const BYTES_PER_SECOND_MIN: f64 = 25_000.0;
const QUEUEING_MAX: Duration = Duration::from_secs(4);
/// A busy machine can take this long.
const SLACK: Duration = Duration::from_millis(30);
/// A flood is easier to prevent than to end, so this many bytes are traced now and then in any case.
const TRACED_FROM_BYTES: usize = 8 << 10;
const TRACED_EVERY: Duration = Duration::from_secs(5);

struct Tracer {
    number: u64,
    sent_at: Time,
    longest: Duration,
    returned: Members,
    pilots: Members,
    /// When a quorum's pilots were back.
    piloted_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Gauge {
    open: Option<Tracer>,
    trace_at: Time,
    measured_at: Time,
    samples: Samples<3>,
}

impl Gauge {
    /// Sends a tracer after the entry that has just gone out.
    pub fn follow_entry(&mut self, base: &mut Base, value_bytes: usize, are_entries_slow: bool) {
        let bytes = value_bytes * base.cx.others().count();
        let is_needed =
            are_entries_slow || (bytes >= TRACED_FROM_BYTES && base.cx.now >= self.trace_at);
        (self.open, base.pace.queued_until) = Default::default();
        if base.cx.grid.is_flat() && (is_needed || !base.pace.queueing.is_zero()) {
            let (number, sent_at) = (base.cx.rng.next_u64(), base.cx.now);
            let longest = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
            let (longest, returned) = (longest.min(QUEUEING_MAX), Members::from_iter([base.cx.me]));
            let pilots = returned.clone();
            self.open =
                Some(Tracer { number, sent_at, longest, returned, pilots, piloted_at: None });
            base.pace.queued_until = sent_at + longest;
            self.trace_at = sent_at + TRACED_EVERY;
            base.cx.broadcast(Message::Pilot(!number));
            base.cx.broadcast(Message::Tracer(number));
        }
    }

    /// An owner that goes on writing traces its next entry after two such delays, and has it back after a third.
    pub fn age(&mut self, base: &mut Base) {
        if base.cx.now > self.measured_at + LAPSE_AFTER + base.pace.queueing * 3 {
            (base.pace.queueing, self.samples) = Default::default();
        }
    }

    /// Liars can stretch it only to what a quorum takes without them.
    pub fn handle_echo(&mut self, base: &mut Base, from: NodeId, number: u64) {
        let (now, quorum) = (base.cx.now, base.cx.roster.quorum());
        if let Some(tracer) = self.open.as_mut().filter(|it| it.number == !number) {
            tracer.pilots.insert(from);
            tracer.piloted_at =
                tracer.piloted_at.or((tracer.pilots.len() >= quorum).then_some(now));
        }
        let Some(tracer) = self.open.as_mut().filter(|it| it.number == number) else { return };
        tracer.returned.insert(from);
        if tracer.returned.len() >= quorum {
            let due_at = tracer.sent_at + base.pace.trips.far * 2 + SLACK;
            let due_at = due_at.max(tracer.piloted_at.unwrap_or(now));
            self.samples.add(now.saturating_sub(due_at).min(tracer.longest));
            self.measured_at = now;
            // One quick entry must not bring back the flood.
            let fading = (base.pace.queueing * 7 / 8).saturating_sub(Duration::from_millis(1));
            (base.pace.queueing, self.open) = (self.samples.usual().max(fading), None);
            base.pace.queued_until = Time::ZERO;
        }
    }
}
