//! How long this node's own entries queue for the link.
//!
//! Small messages overtake them, so a round's other timings do not show that. A tracer follows the entry,
//! and a pilot overtakes both. A pause holds up the two alike, so only their difference counts.

use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::base::Base;
use crate::context::shuffle;
use crate::crypto::hash_of;
use crate::members::Members;
use crate::samples::{LAPSE_AFTER, Samples};
use crate::spread::LARGE_BYTES_MIN;
use crate::{Message, NodeId, Time};

/// A delay that a link of this rate would not explain is a stall, which a slower pace does not mend.
const BYTES_PER_SECOND_MIN: f64 = 25_000.0;
const QUEUEING_MAX: Duration = Duration::from_secs(4);
/// Entries that are spaced by a shorter queue are well within the default timeout.
const QUEUEING_HARMLESS: Duration = Duration::from_secs(1);
/// A busy machine can take this long.
const SLACK: Duration = Duration::from_millis(30);
/// A flood is easier to prevent than to end, so this many bytes are traced now and then in any case.
const TRACED_FROM_BYTES: usize = 8 << 10;
const TRACED_EVERY: Duration = Duration::from_secs(5);
/// Among many: the least value whose owner sends tracers, and to how many neighbours.
const SOUNDED_FROM_BYTES: usize = 4000;
const SOUNDED_MAX: usize = 6;
/// A queue that they have met is forgotten in this many times its length, while they go on meeting shorter ones.
const SOUNDING_FADES_IN: u32 = 4;

struct Tracer {
    number: u64,
    sent_at: Time,
    longest: Duration,
    /// How many must return it, this node included.
    needed: usize,
    returned: Members,
    pilots: Members,
    /// When a quorum's pilots were back.
    piloted_at: Option<Time>,
}

impl Tracer {
    /// When it is back if it meets no queue.
    fn due_at(&self, base: &Base) -> Time {
        self.sent_at + base.pace.trips.far * 2 + SLACK
    }
}

/// It must not give away the tracer's number, or a liar could return a tracer that still queues.
fn pilot_of(tracer: u64) -> u64 {
    u64::from_le_bytes(*hash_of("pilot", &tracer).0.first_chunk().expect("a digest is longer"))
}

#[derive(Default)]
pub(crate) struct Gauge {
    open: Option<Tracer>,
    trace_at: Time,
    measured_at: Time,
    /// When a tracer last met a queue, however short.
    met_at: Time,
    samples: Samples<3>,
    /// Of the last entry.
    value_bytes: usize,
}

impl Gauge {
    /// Sends a tracer after the entry that has just gone out.
    pub fn follow_entry(&mut self, base: &mut Base, value_bytes: usize, are_entries_slow: bool) {
        let bytes = value_bytes * base.cx.others().count();
        let is_needed =
            are_entries_slow || (bytes >= TRACED_FROM_BYTES && base.cx.now >= self.trace_at);
        (self.open, base.pace.queued_until) = Default::default();
        self.value_bytes = value_bytes;
        if base.cx.grid.is_flat() && (is_needed || !base.pace.queueing.is_zero()) {
            let to = base.cx.grid.outward_from(base.cx.me).collect();
            base.pace.queued_until = self.trace(base, to, base.cx.roster.quorum());
        }
    }

    /// Whether this node's entries are large enough to be worth tracers among many.
    pub fn has_bulk(&self) -> bool {
        self.value_bytes >= SOUNDED_FROM_BYTES
    }

    /// Among many, most of a node's bulk is others' entries. So tracers go all the time, to a few neighbours.
    pub fn sound(&mut self, base: &mut Base, are_links_full: bool) {
        let is_large = self.value_bytes > LARGE_BYTES_MIN && base.kernel.uncovered() > 0;
        let is_needed = is_large || are_links_full || !base.pace.queueing.is_zero();
        // A queue fades only as tracers return, so they go on after the values have turned small.
        let is_measured = self.has_bulk() || !base.pace.queueing.is_zero();
        if base.cx.grid.is_flat() || !is_measured || !is_needed {
            return;
        }
        if let Some(tracer) = &self.open {
            // A small value explains less than the way there and back takes.
            if base.cx.now < tracer.due_at(base).max(tracer.sent_at + tracer.longest) {
                return;
            }
            // A queue that is too long drops it.
            if tracer.piloted_at.is_some() && are_links_full {
                (base.pace.queueing, self.measured_at) = (tracer.longest, base.cx.now);
                // The links may have cleared at any time since it set out.
                self.met_at = tracer.sent_at + tracer.longest / 2;
            }
            return self.open = None;
        }
        let cx = &mut base.cx;
        let rows = (0..cx.grid.rows()).filter(|row| *row != cx.row());
        let sources = rows.flat_map(|row| cx.grid.sources(cx.me, row).next());
        let mut to = Vec::from_iter(sources.chain(cx.row_mates()));
        shuffle(&mut to, &mut cx.rng);
        to.truncate(SOUNDED_MAX);
        // The first to return it counts, so liars can stretch nothing unless they are all of them.
        self.trace(base, to, 2);
    }

    /// Returns when it should be back at the latest.
    fn trace(&mut self, base: &mut Base, to: Vec<NodeId>, needed: usize) -> Time {
        let (number, sent_at) = (base.cx.rng.next_u64(), base.cx.now);
        let bytes = self.value_bytes * base.cx.others().count();
        let longest = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let (longest, returned) = (longest.min(QUEUEING_MAX), Members::from_iter([base.cx.me]));
        let (pilots, piloted_at) = (returned.clone(), None);
        self.open = Some(Tracer { number, sent_at, longest, needed, returned, pilots, piloted_at });
        self.trace_at = sent_at + TRACED_EVERY;
        base.cx.send_all(to.clone(), Message::Pilot(pilot_of(number)));
        base.cx.send_all(to, Message::Tracer(number));
        sent_at + longest
    }

    /// An owner that goes on writing traces its next entry after two such delays, and has it back after a third.
    pub fn age(&mut self, base: &mut Base) {
        self.forget_if_paused(base);
        if base.cx.now > self.measured_at + LAPSE_AFTER + base.pace.queueing * 3 {
            (base.pace.queueing, self.samples) = Default::default();
        }
    }

    /// A pause between a pilot and its tracer would pass for a queue.
    fn forget_if_paused(&mut self, base: &mut Base) {
        if self.open.take_if(|it| base.pace.was_paused_since(it.sent_at, base.cx.now)).is_some() {
            base.pace.queued_until = Time::ZERO;
        }
    }

    /// Liars can stretch it only to what a quorum takes without them.
    pub fn handle_echo(&mut self, base: &mut Base, from: NodeId, number: u64) {
        let now = base.cx.now;
        self.forget_if_paused(base);
        if let Some(tracer) = self.open.as_mut().filter(|it| pilot_of(it.number) == number) {
            tracer.pilots.insert(from);
            tracer.piloted_at =
                tracer.piloted_at.or((tracer.pilots.len() >= tracer.needed).then_some(now));
            base.pace.queued_until = tracer.sent_at + tracer.longest;
        }
        let Some(tracer) = self.open.as_mut().filter(|it| it.number == number) else { return };
        tracer.returned.insert(from);
        if tracer.returned.len() >= tracer.needed {
            let due_at = tracer.due_at(base).max(tracer.piloted_at.unwrap_or(now));
            let sample = now.saturating_sub(due_at).min(tracer.longest);
            self.samples.add(sample);
            let passed = now - std::mem::replace(&mut self.measured_at, now);
            if !sample.is_zero() {
                self.met_at = now;
            }
            // One quick entry must not bring back the flood. But if it met no queue at all, the links have
            // probably cleared, and the next must not miss its timeout for them.
            let kept =
                if sample.is_zero() && base.pace.queueing > QUEUEING_HARMLESS { 4 } else { 7 };
            let fading = (base.pace.queueing * kept / 8).saturating_sub(Duration::from_millis(1));
            base.pace.queueing = match base.cx.grid.is_flat() {
                true => self.samples.usual().max(fading),
                // Links that are full hold up some tracer in every wave, so these have cleared.
                false if now > self.met_at + LAPSE_AFTER => Duration::ZERO,
                // Most tracers meet only the end of a wave's queue.
                false => sample.max(base.pace.queueing.saturating_sub(passed / SOUNDING_FADES_IN)),
            };
            self.open = None;
            base.pace.queued_until = Time::ZERO;
        }
    }
}
