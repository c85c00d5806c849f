//! Serves the clients of a voter whose link cannot carry even the rounds' small messages.
//!
//! Such a node goes **away**: it tells all to send it nothing unasked, and sends them nothing itself. It then
//! asks a **sponsor** for one thing at a time, as a guest asks its gateway: to poll for it, to pass its entry on,
//! and to send the whole view. That becomes its snapshot, so the kernel checks, dates and acknowledges as ever.
//! It comes back once views arrive quickly, or a quorum needs it.

mod absences;
mod errand;

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_kernel::{Certified, DATE_HOLDS_FOR};

use self::absences::announce;
pub(crate) use self::absences::{AWAY_FOR, Absences};
use self::errand::{Errand, Transfer, WINDOW};
use crate::base::Base;
use crate::context::doubled;
use crate::crypto::encode;
use crate::gateway::SLOTS_BYTES;
use crate::guest::{TAGS_PER_VOTER_MAX, distance};
use crate::io::Standing;
use crate::lattice::{Published, Round};
use crate::members::Members;
use crate::message::guest::{MARKS_MAX, TO_GUEST_BYTES_MAX, ToGuest};
use crate::message::{self, Proof};
use crate::read::{Board, Carried, LOOK_EVERY};
use crate::{Message, NodeId, Output, Time};

/// A node is starved once it has been behind for this many looks, with no new view and no poll answered.
const STARVED_LOOKS: u32 = 8;
/// A sponsor answers within this time, with whatever tags it has. The next is asked then.
pub(crate) const HEADER_WITHIN: Duration = Duration::from_secs(1);
/// The node comes back after this many errands on end have been quick, or have met only silence.
const ERRANDS_ON_END: u32 = 3;
/// While what was sent before it went keeps arriving, answers queue behind that, so more may fail.
const FAILURES_MAX: u32 = 12;
/// Such a link carries the small messages of any fleet's rounds.
const ENOUGH_BYTES_PER_SECOND: u64 = 128_000;
pub(crate) const PIECE_BYTES_MIN: usize = 2048;
const ZSTD_LEVEL: i32 = 1;

pub(crate) fn pack(messages: &[ToGuest]) -> message::Lifeline {
    let plain = encode(messages);
    let mut packed = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
    zstd_safe::compress(&mut packed, &plain, ZSTD_LEVEL).expect("there is room");
    message::Lifeline::Answer(packed.into())
}

fn unpack(packed: &[u8]) -> Option<Vec<ToGuest>> {
    let mut plain = Vec::with_capacity(TO_GUEST_BYTES_MAX);
    zstd_safe::decompress(&mut plain, packed).ok()?;
    borsh::from_slice(&plain).ok()
}

#[derive(Default)]
pub(crate) struct Lifeline {
    /// For how many looks on end it has been starved, and the last certified round at the first of them.
    starved: Option<(u32, Round)>,
    looked_in: Round,
    away: Option<Away>,
    /// When it last went or came back, and how often it has said so.
    moved: Option<(Time, u32)>,
    said_at: Time,
    /// How often it has gone again soon after it came back.
    relapses: u32,
    /// The sponsor to ask first is at the front.
    order: VecDeque<NodeId>,
    last_number: u32,
}

#[derive(Default)]
struct Away {
    errand: Option<Errand>,
    /// Those that were asked for the last errand, and had not answered when it failed.
    tardy: Members,
    /// How long it waits for the next message of values. The first answer sets it, and only a failure raises it.
    patience: Duration,
    /// How many errands on end have found no sponsor, and how many of them since the last stale message.
    failures: u32,
    silences: u32,
    quick: u32,
    is_needed: bool,
    /// Those that have said so since its last view.
    callers: Members,
    /// When it last got what peers had sent before they heard that it is away. Answers queue behind that.
    stale_at: Option<Time>,
    /// The size of each message of values. A window of them takes about a second, since the transport drops
    /// what waits for long.
    piece_bytes: usize,
    /// Its last entry, and how many views have come without it.
    entry: Option<(Published, u32)>,
}

impl Lifeline {
    pub fn is_away(&self) -> bool {
        self.away.is_some()
    }

    pub fn note_stale(&mut self, now: Time) {
        self.away.iter_mut().for_each(|away| (away.silences, away.stale_at) = (0, Some(now)));
    }

    /// Call this at each look, unless it is away. It has seen round `certified` end, and no quorum has answered
    /// the polls that were sent from `polled_at` on.
    pub fn look(&mut self, base: &mut Base, certified: Round, polled_at: Option<Time>) {
        let is_starved = std::mem::replace(&mut self.looked_in, base.round()) == base.round()
            && certified >= base.round()
            && !base.kernel.is_rebuilding()
            // A full processor makes a node as late, and a sponsor would not help.
            && base.pace.lateness.level() < LOOK_EVERY;
        let (looks, first) = self.starved.unwrap_or((0, certified));
        self.starved = is_starved.then_some((looks + 1, first));
        let within = LOOK_EVERY * STARVED_LOOKS + base.pace.trips.least * 2;
        // Rounds that go on meanwhile show that no quorum needs it.
        if is_starved
            && looks + 1 >= STARVED_LOOKS
            && certified > first + 1
            && polled_at.is_some_and(|at| base.cx.now > at + within)
        {
            self.leave(base);
        }
    }

    fn leave(&mut self, base: &mut Base) {
        let cx = &mut base.cx;
        let is_soon = self.moved.is_some_and(|(at, _)| cx.now < at + AWAY_FOR);
        self.relapses = if is_soon { self.relapses + 1 } else { 0 };
        if self.order.is_empty() {
            self.order = cx.others().collect();
            self.order.make_contiguous().sort_by_cached_key(|id| distance(cx.me, *id));
        }
        let view_bytes = base.kernel.snapshot().values.iter().map(|it| it.len()).sum::<usize>();
        let piece_bytes = view_bytes / usize::from(WINDOW).pow(2);
        self.away = Some(Away { piece_bytes, ..Away::default() });
        self.moved = Some((cx.now, 0));
    }

    fn come_back(&mut self, base: &mut Base, board: &Board) {
        (self.away, self.moved, self.starved) = (None, Some((base.cx.now, 0)), None);
        base.cx.away = Members::default();
        announce(&mut base.cx, board, Members::default());
    }

    /// A word may be lost, or wait in a queue. One that it is away must also be renewed.
    fn tell_all(&mut self, base: &mut Base, board: &Board) {
        let is_away = self.is_away();
        let Some((_, times)) = self.moved.as_mut().filter(|(_, times)| is_away || *times < 3)
        else {
            return;
        };
        let gap = doubled(HEADER_WITHIN / 2, *times, AWAY_FOR / 3);
        if *times == 0 || base.cx.is_due(self.said_at + gap) {
            (*times, self.said_at) = (*times + 1, base.cx.now);
            // Peers that had not heard yet have dialled again, and have filled those connections too.
            if let Some(away) = self.away.as_ref().filter(|it| it.is_draining(base.cx.now)) {
                let asked =
                    away.errand.iter().flat_map(|it| it.asked.iter()).chain(away.tardy.iter());
                let mut others = base.cx.away.clone();
                asked.for_each(|id| others.remove(id));
                announce(&mut base.cx, board, others);
            }
            base.cx.broadcast(Message::Away(is_away));
        }
    }

    pub fn handle_answer(&mut self, base: &mut Base, board: &Board, from: NodeId, packed: &[u8]) {
        let Some(Away { errand: Some(errand), tardy, .. }) = &mut self.away else { return };
        if !errand.asked.contains(from) {
            // It answers, and has a connection now.
            if tardy.contains(from) && errand.transfer.is_none() {
                errand.ask(&mut base.cx, from);
            }
            return;
        }
        let (own, is_new) = (errand.number(), !errand.shown.contains_key(&from));
        let mut left = base.cx.roster.voters().len() * TAGS_PER_VOTER_MAX;
        for message in unpack(packed).into_iter().flatten().take(2) {
            match message {
                ToGuest::Tags { number, parts } if number == own && is_new => {
                    let fits = |it: &message::Tags| {
                        let size = it.voters.len().max(it.tags.len()).max(1);
                        left.checked_sub(size).map(|rest| left = rest).is_some()
                    };
                    let carried = &mut board.notices().carried;
                    carried.parts.extend(parts.into_iter().take_while(fits));
                    base.cx.outputs.push_back(Output::Wake);
                }
                ToGuest::View { number, certificate, marks, .. } if number == own && is_new => {
                    let certified = base.kernel.check_certificate(base.cx.now, &certificate);
                    let Some(certified) = certified else { return base.ban(from) };
                    errand.shown.insert(from, certified);
                    let proofs = marks.into_iter().take(MARKS_MAX).map(Proof::Equivocation);
                    base.cx.send(base.cx.me, Message::Proofs(proofs.collect()));
                }
                ToGuest::Slots { number, slots, is_last } if number == own => {
                    let Some(transfer) = errand.transfer.as_mut().filter(|it| it.sponsor == from)
                    else {
                        return;
                    };
                    return match transfer.take(&base.cx, slots, is_last, packed.len()) {
                        None => self.fail(base, board),
                        Some(()) if is_last => self.finish(base, board),
                        Some(()) => {
                            base.cx.send(from, message::Lifeline::More { number, count: 1 })
                        }
                    };
                }
                _ => {}
            }
        }
    }

    /// Once more have called than may lie, it fetches the view of one of them, and comes back.
    pub fn handle_call(&mut self, base: &mut Base, board: &Board, from: NodeId) {
        let Some(away) = self.away.as_mut().filter(|it| !it.is_needed) else { return };
        away.callers.insert(from);
        let roster = &base.cx.roster;
        if away.callers.len() > roster.voters().len() - roster.quorum() {
            (away.is_needed, away.errand) = (true, None);
            self.order.make_contiguous().sort_by_key(|id| !away.callers.contains(*id));
            begin_poll(base, board);
        }
    }

    /// The next errand asks others first.
    fn fail(&mut self, base: &mut Base, board: &Board) {
        let Some(away) = &mut self.away else { return };
        let Some(errand) = away.errand.take() else { return };
        // While the link drains, one of them is probably only late, and has a connection by now.
        let kept = usize::from(away.is_draining(base.cx.now));
        let passed =
            if errand.transfer.is_some() { 1 } else { errand.asked.len().saturating_sub(kept) };
        self.order.rotate_left(passed);
        away.tardy = errand.asked.iter().filter(|id| !errand.shown.contains_key(id)).collect();
        let is_unanswered = u32::from(errand.transfer.is_none());
        (away.failures, away.silences) =
            (away.failures + is_unanswered, away.silences + is_unanswered);
        away.quick = 0;
        if away.is_needed || away.silences >= ERRANDS_ON_END || away.failures >= FAILURES_MAX {
            self.come_back(base, board);
        } else {
            begin_poll(base, board);
        }
    }

    fn finish(&mut self, base: &mut Base, board: &Board) {
        let Some(away) = &mut self.away else { return };
        let Some(transfer) = away.errand.as_ref().and_then(|it| it.transfer.as_ref()) else {
            return;
        };
        let (now, contents) = (base.cx.now, transfer.contents(&base.kernel));
        let Some(contents) = contents.filter(|it| it.hash() == transfer.certified.ballot.view)
        else {
            return self.fail(base, board);
        };
        let has_risen = base.kernel.adopt(now, &transfer.certified, &contents);
        away.patience = away.patience.min(HEADER_WITHIN + transfer.longest_gap * 3);
        let pieces_a_second =
            f64::from(transfer.messages) / (now - transfer.began_at).as_secs_f64();
        let growth = (pieces_a_second / f64::from(WINDOW)).min(2.0);
        away.piece_bytes = (away.piece_bytes as f64 * growth) as usize;
        away.quick = if is_quick(base, transfer) { away.quick + 1 } else { 0 };
        (away.errand, away.tardy, away.failures, away.silences) = Default::default();
        away.callers = Members::default();
        let shown = base.kernel.snapshot().view.seq(base.cx.me);
        away.entry.take_if(|(entry, _)| entry.seq <= shown);
        // A sponsor may serve views, and drop entries.
        if let Some((_, misses)) = &mut away.entry {
            *misses += 1;
            self.order.rotate_left(usize::from(misses.is_multiple_of(2)));
        }
        let stays_until = self.moved.map_or(now, |(at, _)| at)
            + doubled(HEADER_WITHIN, self.relapses * 2, AWAY_FOR);
        let have_rounds_stopped = !has_risen && now >= base.pace.round_at + HEADER_WITHIN;
        if away.is_needed
            || have_rounds_stopped
            || away.quick >= ERRANDS_ON_END && now >= stays_until
        {
            self.come_back(base, board);
        } else {
            begin_poll(base, board);
        }
    }

    pub fn advance(&mut self, base: &mut Base, board: &Board) {
        if self.is_away() && !base.cx.is_away() {
            base.cx.away = base.cx.roster.voters().to_members();
            let all = base.cx.away.clone();
            announce(&mut base.cx, board, all);
            begin_poll(base, board);
        }
        self.tell_all(base, board);
        let Some(away) = &mut self.away else { return };
        let (nonce, fresh_from, are_checked) = {
            let Carried { nonce, fresh_from, parts } = &board.notices().carried;
            (*nonce, *fresh_from, parts.is_empty())
        };
        let Some(nonce) = nonce else { return };
        if away.errand.is_none() {
            self.last_number += 1;
            let (poll, entry) =
                ((self.last_number, nonce, 1 + away.failures as u8), away.sign(base));
            away.piece_bytes = away.piece_bytes.clamp(PIECE_BYTES_MIN, SLOTS_BYTES);
            away.errand =
                Some(Errand::new(base.cx.now, &base.kernel, poll, away.piece_bytes, entry));
        }
        // Each further sponsor costs a handshake.
        let hedge_every = HEADER_WITHIN * 5 / if away.is_draining(base.cx.now) { 2 } else { 4 };
        let Some(errand) = &mut away.errand else { return };
        // Two sponsors that find no quorum show that the rest may need this node. It needs their view to vote.
        away.is_needed |= errand.transfer.is_none()
            && errand.shown.len() > 1
            && are_checked
            && fresh_from.is_none();
        let highest = errand.shown.iter().max_by_key(|(_, it)| it.height());
        let is_fresh = |it: &Certified| fresh_from.is_some_and(|least| it.height() >= least);
        if errand.transfer.is_none()
            && let Some((&sponsor, certified)) =
                highest.filter(|(_, it)| away.is_needed || is_fresh(it))
        {
            let at = self.order.iter().position(|id| *id == sponsor).unwrap_or_default();
            self.order.rotate_left(at);
            errand.choose(&mut base.cx, sponsor, certified.clone());
            if away.patience.is_zero() {
                let took = base.cx.now - errand.began_at.max(away.stale_at.unwrap_or_default());
                away.patience = (HEADER_WITHIN + took).min(DATE_HOLDS_FOR * 2 / 3) * 3;
            }
        }
        if let Some(Transfer { heard_at, .. }) = errand.transfer {
            if base.cx.is_due(heard_at.max(away.stale_at.unwrap_or_default()) + away.patience) {
                away.patience = doubled(away.patience, 1, AWAY_FOR);
                away.piece_bytes /= 4;
                self.fail(base, board);
            }
        // R17: the poll would not date a certificate that came later.
        } else if base.cx.is_due(errand.began_at + DATE_HOLDS_FOR - HEADER_WITHIN / 2) {
            self.fail(base, board);
        } else if let Some(next) = self.order.iter().find(|id| !errand.asked.contains(**id))
            && base.cx.is_due(errand.began_at + hedge_every * errand.asked.len() as u32)
        {
            errand.ask(&mut base.cx, *next);
        }
    }
}

impl Away {
    fn is_draining(&self, now: Time) -> bool {
        self.stale_at.is_some_and(|at| now < at + HEADER_WITHIN)
    }

    /// The entry that is to go with the next ask.
    fn sign(&mut self, base: &mut Base) -> Option<Published> {
        base.kernel.waiting_bytes()?;
        // An acknowledgment tells its client that the node no longer counts among the f.
        let votes = matches!(base.kernel.saved_standing(), Standing::Mustered | Standing::Voting);
        if let Some(held) = votes.then(|| base.kernel.sign_update(base.cx.now)).flatten() {
            self.entry = Some((held.published(), self.entry.as_ref().map_or(0, |it| it.1)));
        }
        self.entry.as_ref().map(|(entry, _)| entry.clone())
    }
}

fn begin_poll(base: &mut Base, board: &Board) {
    board.notices().carried = Carried::default();
    base.cx.outputs.push_back(Output::Wake);
}

fn is_quick(base: &Base, transfer: &Transfer) -> bool {
    let trips =
        (base.pace.trips.least * 2 + LOOK_EVERY / 4) * (1 + transfer.messages / u32::from(WINDOW));
    let bytes = Duration::from_micros(transfer.bytes as u64 * 1_000_000 / ENOUGH_BYTES_PER_SECOND);
    base.cx.now <= transfer.began_at + trips + bytes
}
