//! How long this node's own entries queue for the link, where it sends them to every member itself.
//!
//! Small messages overtake them, so a round's other timings do not show that.

use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::base::Base;
use crate::context::Samples;
use crate::members::Members;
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
}

#[derive(Default)]
pub(crate) struct Gauge {
    open: Option<Tracer>,
    trace_at: Time,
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
            self.open = Some(Tracer { number, sent_at, longest, returned });
            base.pace.queued_until = sent_at + longest;
            self.trace_at = sent_at + TRACED_EVERY;
            base.cx.broadcast(Message::Tracer(number));
        }
    }

    /// Liars can stretch it only to what a quorum takes without them.
    pub fn handle_echo(&mut self, base: &mut Base, from: NodeId, number: u64) {
        let Some(tracer) = self.open.as_mut().filter(|it| it.number == number) else { return };
        tracer.returned.insert(from);
        if tracer.returned.len() >= base.cx.roster.quorum() {
            let due_at = tracer.sent_at + base.pace.trips.far * 2 + SLACK;
            self.samples.add(base.cx.now.saturating_sub(due_at).min(tracer.longest));
            // One quick entry must not bring back the flood.
            let fading = (base.pace.queueing * 7 / 8).saturating_sub(Duration::from_millis(1));
            (base.pace.queueing, self.open) = (self.samples.usual().max(fading), None);
            base.pace.queued_until = Time::ZERO;
        }
    }
}
