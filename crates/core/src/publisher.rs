//! When to sign this node's updates (R1), and what to do if they are left out.

mod gauge;

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Held;

use self::gauge::{Gauge, Signs};
use crate::agree::Stock;
use crate::base::Base;
use crate::context::doubled;
use crate::lattice::{LIVE_ROUNDS, Round, Seq, has_seq, may_cut, seq_of};
use crate::members::Members;
use crate::read::LOOK_EVERY;
use crate::samples::Samples;
use crate::spread::{Relay, is_own_turn};
use crate::timing::{COSTLY_RETRY_GAP_MAX, SAMPLE_MAX};
use crate::{Message, Time};

/// With this many entries uncovered, the owner waits longer and longer between signings.
const IN_FLIGHT_MAX: usize = 3;
/// A plea to all costs about this for each voter, besides its bytes.
const PLEA_TAKES: Duration = Duration::from_micros(500);
/// A pass goes to this many of the round's first cutters. The rest stand in too rarely to be worth a message.
const PASSED_TO_CUTTERS: usize = 3;

#[derive(Default)]
pub(crate) struct Publisher {
    /// Since when, and since which round, the slot has had an uncovered entry without rising.
    uncovered_since: Option<(Time, Round)>,
    certified: u64,
    /// How long that has lately lasted. Values may queue for the link while small messages pass them.
    to_cover: Samples<5>,
    are_links_full: bool,
    /// How often it has sent an entry again since then, and when it last did.
    repeats: u32,
    repeated_at: Time,
    /// The entry of its first plea, if it was passed over. A liar that lets in an older one has not met that.
    pleaded: Seq,
    /// Whether its last plea went to every voter.
    has_pleaded_to_all: bool,
    /// The last round whose cutter alone it has sent the entry.
    told_in: Round,
    /// The round and time since which there has been something to sign.
    ready: Option<(Round, Time)>,
    /// The last round for whose wave it said that it had nothing.
    passed_in: Round,
    pub gauge: Gauge,
}

impl Publisher {
    /// Says whether an update needs the current round to end. The snapshot is `lag` rounds behind.
    pub fn advance(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        relay: &mut Relay,
        lag: Round,
    ) -> bool {
        let (round, certified) = (base.round(), base.kernel.snapshot().view.seq(base.cx.me));
        if std::mem::replace(&mut self.certified, certified) != certified
            && certified >= self.pleaded
        {
            self.has_pleaded_to_all &= self.repeats > 0;
            self.repeats = 0;
            self.uncovered_since.iter().for_each(|(at, _)| self.to_cover.add(base.cx.now - *at));
            self.uncovered_since =
                (base.kernel.uncovered() > 0).then_some((base.cx.now, round + lag));
        }
        // It may have been signed while the node was away.
        if base.entry_in_flight().is_some() {
            self.uncovered_since.get_or_insert((base.cx.now, round + lag));
        }
        // Once the seqs have run out, no round helps an update. It waits for the next roster.
        let bytes = base.kernel.waiting_bytes().filter(|_| has_seq(round));
        if let Some(bytes) = bytes
            && base.may_sign()
            && self.has_reason(base)
            && is_own_turn(base, &stock.wave, bytes)
            && self.is_time(base, stock)
            && let Some(held) = self.sign(base, stock)
        {
            self.uncovered_since.get_or_insert((base.cx.now, round + lag));
            // The rest may have forgotten the value that an old snapshot shows.
            relay.publish(base, (&mut stock.pool, &stock.wave), held, lag >= LIVE_ROUNDS);
            let are_entries_slow = self.to_cover.usual() > base.cx.tuning.patience_min;
            self.gauge.follow_entry(&mut base.cx, bytes, are_entries_slow);
            self.gauge.measure(&base.cx, &base.peers, &mut base.pace);
        }
        (lag == 0).then(|| self.pass(base, stock));
        let Some(bytes) = bytes else { return false };
        let awaits_rounds = base.kernel.awaits_rounds();
        // A snapshot from before the entry went out says nothing about its fate.
        let is_too_old =
            lag > 1 && self.uncovered_since.is_some_and(|(_, since)| round <= since + 3);
        // On full links, a node that is behind needs them for the view, which may well show the entry.
        let is_crowded = lag > 1 && self.are_links_full && self.gauge.has_bulk();
        (!is_too_old && !is_crowded && self.repeat(base, stock, relay, bytes)) || awaits_rounds
    }

    /// Tells those who expect an entry that this wave has begun without one, so that they need not wait.
    fn pass(&mut self, base: &mut Base, stock: &Stock) {
        let round = base.round();
        // A client that waits for each acknowledgment needs a moment to send its next update.
        let moment = if stock.wave.is_quiet() { Duration::ZERO } else { base.pace.linger() };
        let due_at = stock.wave.starts_at.max(base.pace.round_at + moment);
        if stock.wave.awaited().contains(base.cx.me)
            && self.passed_in < round
            && base.kernel.signed_seq() < seq_of(round)
            && base.cx.is_due(due_at)
        {
            self.passed_in = round;
            let cutters = (0..PASSED_TO_CUTTERS).flat_map(|rank| base.cutter_at(rank));
            let mut to = Members::from_iter(cutters);
            to.extend(base.cx.row_mates().chain([base.cx.me]));
            base.cx.send_all(to.iter().collect(), Message::Pass(round));
        }
    }

    fn sign(&mut self, base: &mut Base, stock: &mut Stock) -> Option<Arc<Held>> {
        let held = base.sign_update()?;
        crate::trace::event(crate::trace::Work::None, "entry", &[held.entry().seq]);
        crate::trace::step("xsign", base.cx.me, &[held.entry().seq]);
        self.ready = None;
        stock.wave.note_entry(base, base.cx.me, held.entry().seq);
        Some(held)
    }

    pub fn age(&mut self, base: &mut Base, are_values_late: bool, is_behind: bool) {
        self.are_links_full =
            if self.gauge.is_tracing() { !base.pace.queueing.is_zero() } else { are_values_late };
        if !self.are_links_full {
            self.to_cover.age(base.cx.now, base.pace.harmless());
        }
        let is_uncovered = base.kernel.uncovered() > 0;
        // After a blackout, a whole fleet is behind for want of processor time.
        let is_behind = is_behind && base.pace.mean_crowding() < LOOK_EVERY;
        self.gauge.look(&mut base.cx, Signs { is_uncovered, are_values_late, is_behind });
    }

    /// An entry that waits this long makes the next measurement, so only full links let the wait outgrow one.
    fn patience(&self, base: &Base) -> Duration {
        let most = if self.are_links_full { Duration::MAX } else { SAMPLE_MAX };
        base.pace.patience().max((self.to_cover.usual() * 3).min(most))
    }

    fn has_reason(&self, base: &mut Base) -> bool {
        let uncovered = base.kernel.uncovered();
        let Some((held, at)) = base.last_entry().filter(|_| uncovered > 0) else { return true };
        if !may_cut(held.entry().seq, base.round()) {
            return true;
        }
        // If entries take far longer than a round should, more of them would only queue.
        let is_queued = match self.gauge.is_tracing() {
            true => self.are_links_full,
            false => self.to_cover.usual() > base.pace.patience() * 2,
        };
        let waits = uncovered.checked_sub(if is_queued { 1 } else { IN_FLIGHT_MAX });
        base.kernel.has_unsigned_update()
            && waits.is_none_or(|waits| {
                base.cx
                    .is_due(at + doubled(self.patience(base), waits as u32, COSTLY_RETRY_GAP_MAX))
            })
    }

    /// Owners sign together. One that has missed the wave waits for the next, but not for long.
    fn is_time(&mut self, base: &mut Base, stock: &Stock) -> bool {
        let (round, wave) = (base.round(), &stock.wave);
        let (ready_in, ready_at) = *self.ready.get_or_insert((round, base.cx.now));
        // Rounds that are hurried must not make more bytes.
        // And full links must carry the last entry to the slowest too, with room left for the rest.
        let space = (wave.period() * 2 / 3).max(base.pace.queueing * 2);
        // Updates that come faster than rounds end are no lone ones, and a wave can take several of them.
        let is_stream = wave.is_quiet() && (ready_in < round || ready_at <= base.pace.round_at);
        let space = if is_stream { space.max(base.cx.tuning.wave_gap_min) } else { space };
        let spaced_at = base.last_entry().map_or(Time::ZERO, |(_, at)| at + space);
        let spaced_at = spaced_at.max(base.pace.queued_until);
        let has_missed = wave.has_left_by(base, ready_at.max(spaced_at));
        // A slow member is late for every wave.
        let has_missed = has_missed && !base.peers.slow.contains(base.cx.me);
        // A cut for slow voters takes the entries of the round before, so this one is for the next cut.
        let has_missed = has_missed && !wave.is_cut_a_round_late(base);
        let latest = ready_at + base.pace.patience();
        let starts_at =
            wave.starts_at.saturating_sub(wave.head_start(base, base.cx.me).unwrap_or_default());
        base.cx
            .is_due(if has_missed && ready_in == round { latest } else { starts_at }.max(spaced_at))
    }

    /// Says whether the slot is overdue.
    fn repeat(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        relay: &mut Relay,
        bytes: usize,
    ) -> bool {
        let (Some((mut held, _)), Some((since, since_round))) =
            (base.last_entry(), self.uncovered_since)
        else {
            return false;
        };
        // If the rounds have stopped, the fault is not this entry's, and every owner is as overdue.
        let is_passed_over = base.round() > since_round + 3;
        let wait = self.patience(base) + stock.wave.period() * 2;
        // Rounds that go by show that the fleet is quicker than this node's measurements say.
        let is_prompt = is_passed_over && self.repeats <= 1 && !self.are_links_full;
        let wait = if is_prompt {
            wait.min(COSTLY_RETRY_GAP_MAX.max(base.pace.queueing * 3))
        } else {
            wait
        };
        if !base.cx.is_due((since + wait).max(base.pace.queued_until)) {
            return false;
        }
        // A round that a peer has cut waits for voters, and a repeat would only queue before what they need. So even
        // an owner that is passed over makes one plea a round.
        let is_open = stock.wave.has_peer_cut;
        if is_open
            && (!is_passed_over || self.repeats > 0 && self.repeated_at >= base.pace.round_at)
        {
            return true;
        }
        // After a slow round many owners are overdue. They tell only the cutter, since their relays may be what was slow.
        if !is_passed_over && !base.cx.is_due(base.pace.round_at + wait) {
            if std::mem::replace(&mut self.told_in, base.round()) != base.round() {
                let cutter = base.cutter_at(0);
                base.cx.send_all(Vec::from_iter(cutter), Message::Plea(Box::new(held.published())));
            }
            return true;
        }
        let voters = base.cx.roster.voters().len();
        let to_all = PLEA_TAKES * voters as u32 + base.cx.time_for(held.value().len() * voters);
        // Where waves fill the links, a plea to all takes as long as one of them.
        let to_all = to_all.max(base.pace.queueing * 4);
        let again_at =
            self.repeated_at + doubled(wait, self.repeats / 4, COSTLY_RETRY_GAP_MAX).max(to_all);
        if self.repeats == 0 || base.cx.is_due(again_at) {
            // Or the updates that have come since would wait for a plea of their own.
            if is_prompt
                && base.kernel.has_unsigned_update()
                && base.may_sign()
                && is_own_turn(base, &stock.wave, bytes)
            {
                held = self.sign(base, stock).unwrap_or(held);
            }
            if is_prompt && self.repeats == 0 {
                self.pleaded = held.entry().seq;
            }
            let plea = Message::Plea(Box::new(held.published()));
            relay.publish(base, (&mut stock.pool, &stock.wave), held.clone(), true);
            self.has_pleaded_to_all = is_passed_over
                && (self.repeats > 0
                    || base.cx.grid.is_flat()
                    || is_prompt && self.has_pleaded_to_all);
            if self.has_pleaded_to_all {
                base.cx.broadcast(plea);
            } else {
                let cutter = base.cutter_at(self.repeats as usize);
                base.cx.send_all(Vec::from_iter(cutter), plea);
            }
            (self.repeats, self.repeated_at) = (self.repeats + 1, base.cx.now);
            base.cx.after(wait);
        }
        true
    }
}
