//! When this round's wave of values starts, and who is expected in it.
//!
//! Owners sign together, so that relays send few bundles and one cut takes them all. The beat comes
//! from messages, and no clock is shared: a cut says when the wave's bytes will have been paid for, and
//! slower nodes will have finished the round. Cuts reach the nodes much closer together than those finish.

use std::time::Duration;

use super::quota::Quota;
use crate::base::{Base, ENTRY_OVERHEAD_BYTES};
use crate::context::Context;
use crate::lattice::{Round, Seq, round_of, seq_of};
use crate::members::Members;
use crate::message::Proposal;
use crate::samples::is_slower;
use crate::timing::LAPSE_AFTER;
use crate::{NodeId, Snapshot, Time};

/// An owner is awaited until it has sat out this many rounds.
const AWAITED_FOR_ROUNDS: Round = 3;
/// A fleet is quiet once this many waves on end have had only one entry each.
const QUIET_AFTER_WAVES: u8 = 4;
/// Its waves may come this many times as often, which bounds the work that a lone liar can make.
const QUIET_SPEED_UP: u32 = 4;
/// Rounds that are quick are open, from the cut to the certificate, for no more of the time than this.
const OPEN_PERCENT: u32 = 40;
/// Values that arrive this long after their wave began have queued.
pub(super) const QUEUED_AFTER: Duration = Duration::from_secs(1);
/// A quiet spell counts as a round of this length.
const ROUND_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Wave {
    /// When owners may sign in this round.
    pub starts_at: Time,
    /// When the first entry of this round arrived, and the first cut.
    pub first_entry_at: Option<Time>,
    pub cut_at: Option<Time>,
    /// Whether another member has cut too. One that is cut off sees only its own cuts.
    pub has_peer_cut: bool,
    /// The owners whose entries of this round that cut has.
    in_cut: Members,
    /// The first entry's owner, and whether another has signed too.
    first_owner: Option<NodeId>,
    is_crowded: bool,
    /// When that cut said that the next wave should start.
    next_at: Option<Time>,
    /// The periods of the last few waves, newest first.
    periods: [Duration; 4],
    /// When the last round ended, and how far apart the last few did. That is much the same at every node.
    ended_at: Time,
    round_time: Duration,
    /// Until when the links count as full.
    full_until: Time,
    /// Owners that have lately been in time for their round's cut.
    awaited: Members,
    /// Whether most of the last view's new entries were signed for an earlier round.
    was_cut_late: bool,
    /// Owners that have said that they have nothing for this round's wave, and for the next round's.
    passed: [Members; 2],
    /// How many more waves of one entry it takes until the fleet is quiet.
    quiet_in: u8,
    /// Which followers must sit waves out.
    pub(super) quota: Quota,
}

/// The least time from a wave to the next. Waves run back to back would hardly speed updates up, and
/// would keep every processor too busy to answer scans.
pub(crate) fn period(cx: &Context, entries: usize, value_bytes: usize) -> Duration {
    let gap = cx.tuning.wave_gap_min + cx.tuning.wave_gap_min * 2 * entries.min(600) as u32 / 600;
    // Among thousands, some machine is always starved, and needs the lulls to keep up.
    let beyond = entries.min(cx.roster.voters().len()).saturating_sub(600);
    let gap = gap + cx.tuning.wave_gap_min * beyond as u32 / 90;
    gap.max(cx.time_for(value_bytes + entries * ENTRY_OVERHEAD_BYTES))
}

/// That, or longer if scans would otherwise meet an open round too often, and the processors have no slack.
fn slack_period(base: &Base, entries: usize, value_bytes: usize) -> Duration {
    let slack = base.pace.to_agree() * 100 / OPEN_PERCENT;
    period(&base.cx, entries, value_bytes).max(slack.min(base.cx.tuning.wave_gap_min * 5 / 2))
}

/// How much later than most a slow node finishes a round.
fn rest(base: &Base) -> Duration {
    base.pace.work() * u32::from(base.cx.tuning.rest_percent) / 100
}

impl Wave {
    pub fn awaited(&self) -> &Members {
        &self.awaited
    }

    pub fn passed(&self) -> &Members {
        &self.passed[0]
    }

    /// Whether an entry of `owner` for this round is worth waiting for.
    pub fn expects(&self, owner: NodeId) -> bool {
        self.awaited.contains(owner) && !self.passed().contains(owner)
    }

    pub fn handle_pass(&mut self, base: &Base, from: NodeId, round: Round) {
        for (passed, of) in self.passed.iter_mut().zip(base.round()..) {
            passed.extend((of == round).then_some(from));
        }
    }

    /// Whether updates come one at a time, so that waiting would gather no others.
    pub fn is_quiet(&self) -> bool {
        self.quiet_in == 0 && !self.is_crowded
    }

    /// Whether every voter is to add up this round's shares for itself. A sum from a collector is checked twice, one
    /// check after the other, and that is half of a round where lone updates follow each other on a quick network.
    pub fn lets_all_collect(&self, cx: &Context) -> bool {
        self.is_quiet()
            && self.round_time < cx.tuning.wave_gap_min
            && cx.roster.voters().len() <= cx.tuning.flat_voters_max * 2
    }

    /// That of the fullest recent wave.
    pub fn period(&self) -> Duration {
        self.periods.into_iter().max().unwrap_or_default()
    }

    /// Whether a quorum needs voters so slow that a wave must be given a whole round to reach them.
    pub fn is_cut_a_round_late(&self, base: &Base) -> bool {
        let trip = base.pace.needed_trip;
        let is_too_long = is_slower(trip, base.pace.trips.far_least) && !self.has_room_for(trip);
        base.needs_slow() && (trip.is_zero() || is_too_long)
    }

    /// How much earlier than the rest a slow `owner` signs, if that can bring its entry in with theirs.
    pub fn head_start(&self, base: &Base, owner: NodeId) -> Option<Duration> {
        base.peers.said_trip(owner).filter(|trip| self.has_room_for(*trip))
    }

    /// Whether such a round trip is small beside a wave. In a large fleet, a cellular link's is.
    fn has_room_for(&self, trip: Duration) -> bool {
        trip * 3 / 2 <= self.period()
    }

    pub fn round_time(&self) -> Duration {
        self.round_time
    }

    /// Values have arrived.
    pub fn note_bulk(&mut self, now: Time) {
        if self.first_entry_at.or(self.cut_at).is_some_and(|at| now > at + QUEUED_AFTER) {
            self.full_until = now + LAPSE_AFTER;
        }
    }

    /// Then what has been measured of queues stands, however rarely it can be measured again.
    pub fn are_links_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    pub fn note_entry(&mut self, base: &Base, owner: NodeId, seq: Seq) {
        if seq == seq_of(base.round()) {
            self.first_entry_at.get_or_insert(base.cx.now);
            // The view will not show it, if the cut has gone with the first entry of a crowd.
            self.is_crowded |= *self.first_owner.get_or_insert(owner) != owner;
        }
    }

    /// Whether an entry that is ready `at` has missed this round's wave. Alone it would cost a message to every node, and be
    /// too late for the cut.
    pub fn has_left_by(&self, base: &Base, at: Time) -> bool {
        let is_late = |first_at: Time| at > first_at.max(self.starts_at) + base.pace.linger();
        self.cut_at.is_some() || !base.cx.grid.is_flat() && self.first_entry_at.is_some_and(is_late)
    }

    /// A cut of this round has arrived `at`. Only the first sets the beat.
    pub fn note_cut(&mut self, base: &Base, cutter: NodeId, at: Time, proposal: &Proposal) {
        self.has_peer_cut |= cutter != base.cx.me;
        if self.cut_at.is_none() {
            let places = proposal.places.list(base.cx.roster.slots()).into_iter().flatten();
            let new = places.filter(|(_, seq)| *seq == seq_of(base.round()));
            self.in_cut = new.map(|(slot, _)| slot).collect();
            self.cut_at = Some(at);
            self.next_at = Some(at + Duration::from_micros(proposal.wave_in_micros.into()));
        }
    }

    /// Whether the round's cut has `owner`'s entry, so that voters are waiting for it.
    pub(super) fn is_in_cut(&self, owner: NodeId) -> bool {
        self.cut_at.is_some() && self.in_cut.contains(owner)
    }

    /// What a cutter of such a batch tells the owners.
    pub fn next_in(&self, base: &Base, entries: usize, value_bytes: usize) -> Duration {
        let began_at = self.first_entry_at.unwrap_or_default().saturating_sub(base.pace.trips.near);
        let paid_at = self.starts_at.max(began_at) + slack_period(base, entries, value_bytes);
        paid_at.saturating_sub(base.cx.now).max(base.pace.to_agree() + rest(base))
    }

    /// Whether a wave that missed its cut is to wait for the next wave. Cut at once, it makes that one miss in its
    /// turn. In a large fleet that can go on for good, and every update then takes a round longer.
    pub fn must_regain_beat(&self, base: &Base) -> bool {
        base.pace.is_pressed() || (base.pace.is_large() && self.was_cut_late)
    }

    /// The new snapshot lacks entries of these `owners`. If they are most of the wave, it was the cut that was early.
    pub fn note_left_out(&mut self, base: &Base, owners: &Members) {
        let voters = || owners.iter().filter(|id| base.cx.roster.voters().contains(*id));
        if self.must_regain_beat(base) && voters().count() > self.awaited.len() {
            self.awaited.extend(voters());
        }
    }

    /// The snapshot has risen from `old`, by a certificate that came at `certified_at`.
    pub fn note_snapshot(&mut self, base: &Base, old: &Snapshot, certified_at: Time) {
        let (new, now) = (base.kernel.snapshot(), base.cx.now);
        let mut risen = new.slots_changed_from(&old.view);
        risen.retain(|(slot, seq, _)| *seq > old.view.seq(*slot));
        self.quota.note_snapshot(base, &risen);
        let changed = || risen.iter().copied();
        let is_in_time = |seq: Seq| round_of(seq) >= new.round();
        // If most were late, it was the cut that was. Light sites keep no beat, so they say nothing of that.
        let on_beat = || changed().filter(|(slot, ..)| base.cx.roster.voters().contains(*slot));
        let was_cut_late =
            on_beat().filter(|(_, seq, _)| is_in_time(*seq)).count() * 2 < on_beat().count();
        // An owner that is awaited sends its row mates, and the first cutter, an entry or a pass.
        let is_silent = |id: NodeId| {
            let should_hear = base.incumbent() == Some(base.cx.me)
                || (base.cx.roster.voters().contains(id)
                    && base.cx.grid.row_of(id) == base.cx.row());
            should_hear
                && !was_cut_late
                && id != base.cx.me
                && base.peers.heard_at(id) < Some(self.ended_at)
        };
        let is_awaited = |&(slot, seq, _): &(_, Seq, _)| match seq > old.view.seq(slot) {
            _ if round_of(seq) + AWAITED_FOR_ROUNDS <= new.round()
                || base.peers.is_equivocator(slot) =>
            {
                false
            }
            true => is_in_time(seq) || was_cut_late,
            false => self.awaited.contains(slot) && !is_silent(slot),
        };
        let voters = base.cx.roster.voters().iter().map(|id| new.slot(id));
        self.awaited = voters.filter(is_awaited).map(|(slot, ..)| slot).collect();
        self.was_cut_late = was_cut_late;
        if new.round() == old.round() {
            return;
        }
        // A view that was fetched holds many waves' changes, and says nothing about their pace.
        let bytes = changed().flat_map(|(.., value)| value).map(|value| value.len()).sum();
        let is_next = new.round() == old.round() + 1;
        let bytes = if is_next { bytes } else { 0 };
        let entries = changed().count();
        self.quiet_in = match entries {
            _ if std::mem::take(&mut self.is_crowded) => QUIET_AFTER_WAVES,
            0 => self.quiet_in,
            // Light sites keep no beat, so their entries would come one to a round.
            1 if changed().all(|(slot, ..)| base.cx.roster.keeps_beat(slot)) => {
                self.quiet_in.saturating_sub(1)
            }
            _ => QUIET_AFTER_WAVES,
        };
        let (period, rest) = if self.is_quiet() && entries == 1 {
            let gap = base.cx.tuning.wave_gap_min / QUIET_SPEED_UP;
            (gap.max(base.cx.time_for(bytes)), Duration::ZERO)
        } else {
            (slack_period(base, entries, bytes), rest(base))
        };
        let [_, early] = std::mem::take(&mut self.passed);
        self.passed[0] = if is_next { early } else { Members::default() };
        let took = now.saturating_sub(std::mem::replace(&mut self.ended_at, now));
        let took = took.div_f64((new.round() - old.round()) as f64).min(ROUND_TIME_MAX);
        self.round_time = (self.round_time * 3 + took) / 4;
        self.periods.rotate_right(1);
        self.periods[0] = period;
        let wanted = self.next_at.take().unwrap_or(self.starts_at + period);
        // A wave that is still to come keeps its time, or hurried rounds would put it off for ever.
        if self.starts_at < now {
            // A cutter can move the beat only so far.
            let began_at = self.starts_at.max(self.first_entry_at.unwrap_or_default());
            let latest =
                (began_at + period * 9 / 8).max(certified_at + (rest * 3 / 2).min(period / 2));
            self.starts_at =
                wanted.clamp(self.starts_at + period / 2, latest).clamp(now, now + period);
        }
        (self.first_entry_at, self.first_owner, self.cut_at, self.has_peer_cut) =
            Default::default();
    }
}
