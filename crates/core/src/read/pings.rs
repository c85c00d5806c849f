//! How long a round trip takes. Every wait follows it, so liars must not be able to stretch it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use super::rota::Rota;
use super::{Board, LOOK_EVERY, Notices, RoundTrips};
use crate::context::Context;
use crate::members::Members;
use crate::message::Read;
use crate::samples::{Samples, is_slower};
use crate::timing::SAMPLE_MAX;
use crate::{NodeId, Time};

const PING_EVERY: Duration = Duration::from_millis(500);
/// Until there are enough samples, and after a round trip that is unlike them, so many times as often.
const HASTE: u32 = 16;
const OPEN_MAX: usize = 32;
const LAST_MAX: usize = 8;
const MISSED_MAX: u32 = 3;
const CHECK_AFTER: usize = 3;
/// After so many slow pongs on end, the last quick peer is more likely behind the same slow link.
const CHECK_UNTIL: usize = 12;
/// Loss is judged over about this many pings. A bare quorum waits for any one voter that overlooks it.
const LOSS_PINGS: u32 = 48;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Near,
    Far,
    /// To a peer that was quick, since only that tells a slow link of this node's from a run of slow peers.
    Check,
}

#[derive(Default)]
pub(super) struct Pings {
    far: Samples<15>,
    near: Samples<7>,
    /// Of either kind. They are few, so that a link which turns slow soon shows it.
    last: VecDeque<(Duration, NodeId)>,
    /// How many pongs on end, other than those of checks, were slower than the quickest of those.
    slow_run: usize,
    /// Each peer's last, since some are always further off than most.
    by_peer: BTreeMap<NodeId, Duration>,
    /// Each ping's number, peer and time.
    open: VecDeque<(u64, NodeId, Time, Kind)>,
    sent: u32,
    /// How many it has sent since a pong last came in about the usual time.
    missed: u32,
    /// Pongs come although pings are late, so they have queued and are not merely lost.
    pub are_queued: bool,
    /// Whether this node's link is slower than those of the members that take turns as hubs.
    is_slow: bool,
    pinged_at: Time,
    ping_at: Time,
}

impl Pings {
    pub fn trips(&self) -> RoundTrips {
        let (far, near) = (self.far.usual(), self.near.usual());
        let far = if self.far.is_empty() { near } else { far };
        // A few slow row mates must not make this node wait as if it were slow itself.
        let near = if near > far * 2 { self.near.least().min(far) } else { near };
        let least = self.last.iter().map(|(trip, _)| *trip).min().unwrap_or_default();
        let least = if self.far.is_full() { least } else { Duration::ZERO };
        let own = least * u32::from(self.is_slow);
        RoundTrips { far, near, least, far_least: self.far.least(), own }
    }

    pub fn advance(&mut self, cx: &mut Context, board: &Board, rota: &Rota) {
        // If this link has become thin, every peer's repeats are filling it, so that must show soon.
        if self.far.is_full() && board.notices().is_needed_now {
            let gap = self.trips().far + PING_EVERY.max(cx.strain) / 4;
            self.ping_at = self.ping_at.min(self.pinged_at + gap);
        }
        if !cx.is_due(self.ping_at) {
            return;
        }
        self.pinged_at = cx.now;
        self.is_slow = rota.slow.contains(cx.me);
        self.note_loss(cx.now, &mut board.notices());
        board.notices().are_pings_late = self.are_late();
        self.missed = if cx.is_away() { 0 } else { self.missed + u32::from(self.far.is_full()) };
        let is_new = !self.far.is_full() && self.open.len() < OPEN_MAX;
        self.ping_at =
            cx.after(if is_new { PING_EVERY / HASTE } else { PING_EVERY.max(cx.strain / 4) });
        self.sent += 1;
        let is_near = self.sent % 3 == 1;
        let region = cx.grid.region_of(cx.me);
        let (own, others): (Vec<_>, Vec<_>) =
            cx.others().partition(|id| cx.grid.region_of(*id) == region);
        let mut among = match is_near {
            // A few slow neighbours can be most of a row, and would then set the pace.
            true if own.len() >= cx.row_mates().count() => own,
            true => cx.row_mates().collect(),
            false if own.len() + 1 >= cx.roster.quorum() => own,
            false => others,
        };
        // A run of pings to slow members would stretch every wait. If most seem slow, this node is.
        let fit = cx.others().filter(|id| rota.is_fit(*id)).count();
        if fit * 2 > cx.roster.voters().len() && among.iter().any(|id| rota.is_fit(*id)) {
            among.retain(|id| rota.is_fit(*id));
        }
        let Some(peer) = cx.pick(&among) else { return self.ping_at = cx.now + PING_EVERY };
        self.ping(cx, peer, if is_near { Kind::Near } else { Kind::Far });
    }

    /// A full link loses most pongs, so the round trips that it shows are slow to follow.
    pub fn are_late(&self) -> bool {
        self.missed >= MISSED_MAX
    }

    /// Finds whether the last pings show loss on the way to several peers. A full link loses only its own.
    fn note_loss(&self, now: Time, notices: &mut Notices) {
        let is_lost = |&&(_, peer, at, _): &&(u64, NodeId, Time, Kind)| {
            let has_answered_since = notices.health.of(peer).asked_at > Some(at);
            let lost_at = at + PING_EVERY * 2 + self.trips().far * 2;
            has_answered_since && (lost_at..lost_at + PING_EVERY * LOSS_PINGS).contains(&now)
        };
        let peers = Members::from_iter(self.open.iter().filter(is_lost).map(|it| it.1));
        notices.is_lossy = peers.len() > 1;
    }

    fn ping(&mut self, cx: &mut Context, peer: NodeId, kind: Kind) {
        // Random, so that no pong can be sent ahead of its ping.
        let number = cx.rng.next_u64();
        self.open.truncate(OPEN_MAX - 1);
        self.open.push_front((number, peer, cx.now, kind));
        cx.send(peer, Read::Ping(number));
    }

    /// The last quick one, after a run of slow pongs. If this link has turned slow, that shows it sooner too.
    fn peer_to_check(&self) -> Option<NodeId> {
        let least = self.trips().least;
        let at = self.last.iter().position(|(trip, _)| !is_slower(*trip, least))?;
        (at >= CHECK_AFTER && self.slow_run < CHECK_UNTIL).then_some(self.last[at].1)
    }

    pub fn handle_pong(&mut self, cx: &mut Context, from: NodeId, number: u64) {
        let at = self.open.iter().position(|(sent, to, ..)| (*sent, *to) == (number, from));
        let Some((.., sent_at, kind)) = at.and_then(|at| self.open.remove(at)) else { return };
        let (sample, usual) = (cx.now.saturating_sub(sent_at), self.trips().far);
        if sample <= usual + LOOK_EVERY / 2 {
            self.missed = 0;
        }
        let before = self.by_peer.insert(from, sample).unwrap_or(sample);
        let has_queued = sample > before + LOOK_EVERY;
        // Just after a start, a missing pong may only wait for a handshake.
        self.missed += u32::from(has_queued && !self.far.is_full());
        self.are_queued = self.are_late() && has_queued;
        self.last.truncate(LAST_MAX - 1);
        self.last.push_front((sample.min(SAMPLE_MAX), from));
        if kind == Kind::Check {
            return;
        }
        let is_slow = is_slower(sample, self.trips().least) && self.far.is_full();
        self.slow_run = if is_slow { self.slow_run + 1 } else { 0 };
        if let Some(peer) = self.peer_to_check().filter(|id| cx.roster.voters().contains(*id)) {
            self.ping(cx, peer, Kind::Check);
        }
        if kind == Kind::Near {
            return self.near.add(sample);
        }
        self.far.add(sample);
        if sample > usual * 2 + PING_EVERY / HASTE || sample * 2 + PING_EVERY / HASTE < usual {
            self.ping_at = self.ping_at.min(cx.now + PING_EVERY / HASTE);
        }
    }
}
