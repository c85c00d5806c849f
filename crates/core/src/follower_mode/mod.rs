//! Follower mode: serves the clients of a voter that cannot keep up with the rounds, for want of a link or of a processor.
//!
//! Such a node goes **away**: it tells all to send it nothing unasked, and takes the [feed](crate::feed) from other
//! voters, as a follower does. Each view becomes its snapshot, so its kernel checks, dates and acknowledges as ever.
//! It comes back once its link has room, or a quorum needs it. `journal/follower-mode.md` has the design.
//!
//! | Module | Job |
//! |---|---|
//! | `lag`, `headroom`, `probe` | when it leaves, and when it could come back |
//! | `capacity`, `train` | its link's rate, so that it need not wait for a flood to show that |
//! | `summons` | when it must come back |
//! | `session`, `host`, `roll_call`, `link_delay` | runs the follower, with this voter's kernel |
//! | `upstream`, `absences` | what the other voters do for it |
//! | `ordering` | makes a stream of the messages between those two |
//! | `degraded` | slows the fleet down while a quorum needs it on a thin link |
//! | `sponsored` | serves it among voters of 0.4.1 |

mod absences;
mod capacity;
mod degraded;
mod headroom;
mod host;
mod lag;
mod link_delay;
mod ordering;
pub(crate) mod probe;
mod roll_call;
mod session;
mod sponsored;
mod summons;
mod train;
mod upstream;

use std::time::Duration;

use self::absences::announce;
pub(crate) use self::absences::{AWAY_FOR, Absences};
use self::capacity::{Capacity, busy_rate};
use self::degraded::Degraded;
use self::headroom::Headroom;
pub(crate) use self::lag::Signs;
use self::lag::{Cause, LagDetector, Link};
use self::session::Session;
use self::summons::{Summons, slack};
pub(crate) use self::train::Train;
pub(crate) use self::upstream::Upstream;
use crate::base::Base;
use crate::context::doubled;
use crate::lattice::{Round, round_of};
use crate::members::Members;
use crate::message::{Pushed, Tunnel};
use crate::read::{Board, LOOK_EVERY};
use crate::{Message, NodeId, Time};

/// A node is starved once its snapshot is this far behind the certificates that it sees.
pub(crate) const STARVED_FOR: Duration = LOOK_EVERY.saturating_mul(4);
/// It comes back if neither values nor a quorum's answers have come for this long, since the rest may need it.
/// Once they call it, it waits no longer than this for their view.
const SILENCE_MAX: Duration = STARVED_FOR.saturating_mul(3);
/// It tries the rounds once nothing has shown for this long that its link is thin, though nothing has shown room.
const TRIAL_AFTER: Duration = AWAY_FOR.saturating_mul(60);

#[derive(Default)]
pub(crate) struct FollowerMode {
    lag: LagDetector,
    capacity: Capacity,
    away: Option<Away>,
    /// It last went only for want of processor time.
    has_good_link: bool,
    pub degraded: Degraded,
    /// When it last went or came back, and how often it has said so.
    moved: Option<(Time, u32)>,
    said_at: Time,
    /// How often it has gone again soon after it came back of its own accord, and whether it last did so.
    relapses: u32,
    chose_return: bool,
    /// When more voters last called it back than may lie.
    recalled_at: Option<Time>,
    /// The round in which it last came back unwillingly. Only a later one shows that the rest can do without it.
    returned_in: Option<Round>,
}

#[derive(Default)]
struct Away {
    /// There is none until its first turn under this roster.
    session: Option<Session>,
    began_at: Time,
    first_round: Round,
    headroom: Headroom,
    /// Those who had signed the best certificate when it went, and those that say that they are away too.
    signers: Members,
    others: Members,
    summons: Summons,
    /// When it last got what peers had sent before they heard that it is away. The feed queues behind that.
    stale_at: Time,
    /// Those from whom any of that has come since it last reminded them, and when that was.
    unaware: Members,
    reminded_at: Time,
    /// When it last knew that it was heard.
    heard_at: Time,
    /// How many upstreams it has left only because their feed filled the link.
    rotations: u32,
}

impl FollowerMode {
    pub fn is_away(&self) -> bool {
        self.away.is_some()
    }

    /// Since when a quorum has needed it, if it is away.
    pub fn called_since(&self) -> Option<Time> {
        self.away.as_ref().and_then(|it| it.summons.needed_at.or(it.summons.called_at))
    }

    /// How much longer than usual it may go without a quorum's answers.
    pub fn poll_gap(&self) -> Duration {
        let session = self.away.as_ref().and_then(|it| it.session.as_ref());
        session.map_or(Duration::ZERO, |it| STARVED_FOR + it.poll_takes() * 2)
    }

    /// Call this for each message from a peer.
    pub fn note_message(&mut self, now: Time, from: NodeId, message: &Message) {
        self.lag.heard_at = now;
        if !self.is_away() && matches!(message, Message::Bundle(_) | Message::Supply { .. }) {
            self.lag.bulk_bytes += borsh::object_length(message).unwrap_or_default();
        }
        match (&mut self.away, message) {
            (None, Message::Bundle(_)) => self.lag.fed_at = now,
            (Some(away), Message::Away(true)) => {
                away.others.insert(from);
                away.session.iter_mut().for_each(|it| it.leave(from));
            }
            (Some(away), Message::Away(false)) => away.others.remove(from),
            (Some(away), Message::Inquiry(_)) => {
                // It has just started, and so has heard no word.
                away.unaware.insert(from);
                away.summons.note_start(now, from, false);
            }
            (Some(away), Message::Answer(it)) => {
                away.summons.note_start(now, from, it.counts && !away.others.contains(from))
            }
            (Some(away), _) if !message.passes_while_away() => {
                away.stale_at = now;
                away.unaware.insert(from);
            }
            _ => {}
        }
    }

    /// `certified` is the round of the best certificate.
    pub fn note_bundle(&mut self, bundle: &[Pushed], certified: Round) {
        let newest = bundle.iter().map(|pushed| round_of(pushed.seq)).max();
        newest.into_iter().for_each(|newest| self.lag.note_bundle(bundle.len(), newest, certified));
    }

    /// Goes on under the roster of `base`, on the same link.
    pub fn succeed(self, base: &Base) -> Self {
        let away = self.away.map(|Away { others, session, .. }| {
            let signers = session.map(|it| it.voters()).unwrap_or_default();
            Away {
                others,
                signers,
                began_at: base.cx.now,
                first_round: base.round(),
                ..Away::default()
            }
        });
        Self { away, lag: self.lag.afresh(), ..self }
    }

    /// Call this at each look, unless it is away. `signers` have signed the best certificate.
    pub fn look(&mut self, base: &mut Base, board: &Board, signs: Signs, signers: &Members) {
        self.capacity.look(base);
        let rates = [busy_rate(base), self.lag.take_rate(base.cx.now) * 2.0];
        let link = match rates.map(|it| self.capacity.is_below(it) == Some(true)) {
            [true, _] => Link::Thin,
            [_, true] => Link::Saturated,
            _ => Link::Other,
        };
        let cause = self.lag.look(base.cx.now, signs, link, self.has_just_moved(base.cx.now));
        // If many are thin, they would otherwise leave together and be called back, over and over.
        let was_needed = self.recalled_at.is_some_and(|at| base.cx.now < at + TRIAL_AFTER);
        let may_be_needed = self.returned_in.is_some_and(|it| signs.certified <= it);
        let is_spare =
            link == Link::Thin && !was_needed && !may_be_needed && can_be_spared(base, signers);
        let cause = cause.or(is_spare.then_some(Cause::Link));
        self.degraded.look(base, signs, self.lag.trip);
        // One that rebuilds is behind whatever its processor. But a full link would never bring it a view.
        let cause = cause.filter(|it| *it == Cause::Link || !base.kernel.is_rebuilding());
        if cause.is_some() {
            self.has_good_link = cause == Some(Cause::Processor);
            (link == Link::Other).then(|| self.capacity.forget());
            self.leave(base, board, signers.clone());
        }
    }

    pub fn serve_train(&self, base: &mut Base, peer: NodeId, request: (u32, u16)) {
        (!self.is_away()).then(|| self.capacity.serve(base, peer, request));
    }

    fn has_just_moved(&self, now: Time) -> bool {
        self.moved.is_some_and(|(at, _)| now < at + AWAY_FOR)
    }

    pub fn leave(&mut self, base: &mut Base, board: &Board, signers: Members) {
        let (now, others) = (base.cx.now, base.cx.away.clone());
        self.relapses =
            if self.chose_return && self.has_just_moved(now) { self.relapses + 1 } else { 0 };
        self.away = Some(Away {
            signers,
            others,
            began_at: now,
            first_round: base.round(),
            reminded_at: now,
            ..Away::default()
        });
        (self.moved, self.degraded) = (Some((now, 0)), Degraded::default());
        shut_out(base, board);
    }

    fn come_back(&mut self, base: &mut Base, board: &Board, is_needed: bool) {
        let (Some(away), now) = (self.away.take(), base.cx.now) else { return };
        if is_needed && !self.has_good_link {
            // A feed that has stopped says nothing of the link as it is now.
            let is_flowing =
                away.session.as_ref().is_some_and(|it| now < it.link_delay.flows_until());
            let is_thin = self.capacity.is_below(busy_rate(base)).filter(|it| *it);
            match away.headroom.has_room(now).or(is_thin.map(|it| !it)).filter(|_| is_flowing) {
                Some(true) => {}
                Some(false) => self.degraded.begin(now),
                None => self.degraded.test(base, away.session.as_ref().and_then(Session::upstream)),
            }
        }
        away.session.into_iter().for_each(|it| it.end(base));
        self.moved = Some((now, 0));
        // The rounds that ended while it was away do not show that a quorum can do without it now.
        self.lag = self.lag.afresh();
        base.cx.away = Members::default();
        announce(&mut base.cx, board, Members::default());
    }

    /// A word may be lost, or wait in a queue. One that it is away must also be renewed.
    fn tell_all(&mut self, base: &mut Base) {
        let is_away = self.is_away();
        let Some((_, times)) = self.moved.as_mut().filter(|(_, times)| is_away || *times < 3)
        else {
            return;
        };
        let gap = doubled(STARVED_FOR / 2, *times, AWAY_FOR / 3);
        if *times == 0 || base.cx.is_due(self.said_at + gap) {
            (*times, self.said_at) = (*times + 1, base.cx.now);
            base.cx.broadcast(Message::Away(is_away));
        }
    }

    /// Call this while no quorum answers. Peers that missed its return drop all that they have for it,
    /// so its last word must follow the outage.
    pub fn say_again_that_it_is_back(&mut self, base: &mut Base) {
        if self.has_just_moved(base.cx.now) {
            self.moved.iter_mut().for_each(|(_, times)| *times = (*times).min(1));
        }
    }

    pub fn handle_frame(&mut self, base: &mut Base, board: &Board, from: NodeId, frame: Tunnel) {
        let Some(Away { session: Some(session), headroom, summons, .. }) = &mut self.away else {
            return;
        };
        let round = base.round();
        let pieces = session.handle_frame(base, board, (from, frame));
        pieces.into_iter().for_each(|piece| headroom.note_piece(base.cx.now, piece));
        if base.round() > round {
            summons.note_round();
        }
    }

    pub fn handle_answer(&mut self, base: &mut Base, board: &Board, from: NodeId, packed: &[u8]) {
        match &mut self.away {
            None if packed == probe::ZEROS => self.degraded.handle_zeros(base, from),
            Some(away) if packed == probe::ZEROS => away.headroom.handle_zeros(base, from),
            Some(Away { session: Some(it), .. }) => it.handle_sponsor(base, board, from, packed),
            _ => {}
        }
    }

    /// `from` says that no round ends without this node.
    pub fn handle_call(&mut self, base: &Base, from: NodeId) {
        self.away.iter_mut().for_each(|it| it.summons.note_call(base, from));
    }

    /// `needs_rounds`: it has started, and needs further rounds before it may vote or sign.
    pub fn advance(&mut self, base: &mut Base, board: &Board, needs_rounds: bool) {
        if self.is_away() && !base.cx.is_away() {
            shut_out(base, board);
        }
        if self.capacity.is_surveying() {
            let away = self.away.as_ref().map_or(&base.cx.away, |it| &it.others).clone();
            self.capacity.advance(base, board, &away);
        }
        // Its word to all is long in leaving a thin link, so that follows its request for a tunnel.
        let Some(away) = &mut self.away else { return self.tell_all(base) };
        away.remind(base, board);
        let drained_at = away.drained_at();
        let session = away.session.get_or_insert_with(|| {
            Session::new(base, board, &away.signers, &away.others, self.lag.trip)
        });
        session.advance(base, board, needs_rounds, &away.others);
        session.fall_back(base, board, drained_at);
        // Whatever it said while no one heard it is lost, so it begins again.
        if let Some(at) = session.progress_at {
            let last_at = std::mem::replace(&mut away.heard_at, at).max(away.began_at);
            if at > last_at + SILENCE_MAX + session.poll_takes() {
                self.moved.iter_mut().for_each(|(_, times)| *times = 0);
            }
        }
        let is_behind =
            away.headroom.is_receiving() || session.offered() > base.kernel.snapshot().height();
        is_behind.then(|| away.headroom.note_behind(base.cx.now));
        session.link_delay.is_queued().then(|| away.headroom.note_queue(base.cx.now));
        let is_fresh =
            base.kernel.fresh_at().is_some_and(|at| at + STARVED_FOR / 4 > away.began_at);
        (base.round() > away.first_round || is_fresh).then(|| away.headroom.note_view(base));
        let left_at = self.moved.map_or(base.cx.now, |(at, _)| at);
        // Each move is told to every voter, so in a large fleet they must be rare.
        let least = STARVED_FOR * (1 + base.cx.roster.voters().len() as u32 / 32);
        if base.cx.is_due(left_at + doubled(least, self.relapses * 2, least * 60)) {
            away.headroom.advance(
                base,
                &mut self.capacity,
                (session.clear_trip(), least),
                &away.others,
            );
        }
        away.rotate(base);
        let now = base.cx.now;
        let is_thin = self.capacity.is_below(busy_rate(base)) == Some(true);
        if away.is_needed(base, self.has_good_link, is_thin) {
            let was_called = away.summons.called_at.is_some_and(|at| now < at + AWAY_FOR / 6);
            let is_in_touch = away.session.as_ref().is_some_and(|it| !it.voters().is_empty());
            self.recalled_at = away.summons.needed_at.or(self.recalled_at);
            self.come_back(base, board, was_called || is_in_touch);
            (self.chose_return, self.returned_in) = (false, Some(base.round()));
        } else if away.headroom.has_room(now) == Some(true)
            || now >= left_at.max(away.headroom.thin_at()) + TRIAL_AFTER
        {
            self.come_back(base, board, false);
            // A probe has overruled the trains, whose rates would send it away at its next look.
            is_thin.then(|| self.capacity.forget());
            self.chose_return = true;
            // The link may have another length now, and pings would take that for a queue.
            board.notices().has_new_link = true;
        }
        self.tell_all(base);
    }
}

/// From now on this voter sends no one anything unasked.
fn shut_out(base: &mut Base, board: &Board) {
    base.cx.away = base.cx.roster.voters().to_members();
    let all = base.cx.away.clone();
    announce(&mut base.cx, board, all);
}

/// Whether a voter may leave for a load that has yet to come. The best certificate's `signers` must have done without
/// it, and half of the faults that the fleet can bear must be left.
fn can_be_spared(base: &Base, signers: &Members) -> bool {
    let is_gone = |id: &NodeId| base.cx.away.contains(*id) || base.peers.is_unheard(*id);
    let gone = base.cx.others().filter(is_gone).count();
    !signers.contains(base.cx.me) && (gone + 1) * 2 <= base.cx.roster.faults()
}

impl Away {
    /// When the rounds' last messages came. A liar can send those for ever.
    fn drained_at(&self) -> Time {
        self.stale_at.clamp(self.began_at, self.began_at + AWAY_FOR)
    }

    /// Whether the rest have called it, or may be unable to. A thin link brings their view sooner by the feed.
    fn is_needed(&self, base: &mut Base, has_good_link: bool, is_thin: bool) -> bool {
        let Some(session) = &self.session else { return false };
        let is_behind =
            self.headroom.is_receiving() || session.offered() > base.kernel.snapshot().height();
        let wait = SILENCE_MAX * u32::from(is_behind && !has_good_link);
        let is_cut_off = self.may_be_cut_off(base, session, is_thin);
        if !is_behind
            && !is_cut_off
            && session.progress_at.is_some()
            && self.summons.is_borne_out(base)
        {
            return true;
        }
        let stops_at = session.link_delay.flows_until();
        // A poll's answers can be behind what is stale even after a view has passed that.
        let heard_at = session.progress_at.unwrap_or_default().max(self.drained_at() + STARVED_FOR);
        // Peers whose trains reach it can call it too, so two lost polls are no reason to return.
        let silence = SILENCE_MAX * (1 + u32::from(self.headroom.has_proved_thin(base.cx.now)));
        let silent_at = heard_at.max(self.summons.starting_until(base)) + silence;
        self.summons.needed_at.is_some_and(|at| base.cx.is_due((at + wait).min(stops_at).max(at)))
            || !is_cut_off && base.cx.is_due(silent_at + session.poll_takes())
    }

    /// Whether its feed has lately stopped, and only more than f callers would show that its vote could help.
    /// A minority that is cut off calls it too, and in a large fleet the healing would then flood its thin link.
    /// A fleet that lacks a quorum has that many callers, unless they are away too, or cannot reach a hidden voter.
    fn may_be_cut_off(&self, base: &Base, session: &Session, is_thin: bool) -> bool {
        let (roster, now) = (&base.cx.roster, base.cx.now);
        let has_stopped = |at| (at + STARVED_FOR * 3 / 2..at + AWAY_FOR).contains(&now);
        !slack(roster).is_zero()
            && (is_thin || !self.headroom.thin_at().is_zero())
            && session.progress_at.is_some_and(has_stopped)
            && !base.hidden().contains(base.cx.me)
            && self.others.len() <= roster.faults()
    }

    /// An upstream that doles views out can make a good link look thin. So it tries another, ever more rarely.
    fn rotate(&mut self, base: &Base) {
        let most = doubled(AWAY_FOR / 2, self.rotations, Duration::MAX);
        if base.cx.now >= self.began_at + most * 2
            && self.headroom.take_doubt(base.cx.now, most)
            && let Some(session) = &mut self.session
        {
            self.rotations += 1;
            session.upstream().into_iter().for_each(|it| session.leave(it));
        }
    }

    /// Tells those again who may not have heard. They may also have dialled again, and filled those connections.
    fn remind(&mut self, base: &mut Base, board: &Board) {
        if self.unaware.is_empty() || !base.cx.is_due(self.reminded_at + STARVED_FOR) {
            return;
        }
        let unaware = std::mem::take(&mut self.unaware);
        let used = self.session.as_ref().map(Session::connected).unwrap_or_default();
        announce(&mut base.cx, board, unaware.iter().filter(|id| !used.contains(*id)).collect());
        base.cx.send_all(unaware.iter().collect(), Message::Away(true));
        self.reminded_at = base.cx.now;
    }
}
