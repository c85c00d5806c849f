//! Gathers other scanners' polls for this node's next turn as a hub, or passes them on to whoever's turn
//! comes next. So a poll that is late or misdirected costs a message, and not a question.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::admission::FLEET_POLLS_PER_SECOND;
use super::backups::{Backups, is_backup};
use super::guest_line::{GUESTS_PER_QUESTION_MAX, GuestLine};
use super::hub::Gathered;
use super::proxy::time_to_fill;
use super::rota::{Rota, stride};
use super::{RoundTrips, gap, strained_gap, tick_length};
use crate::context::{Budget, Context};
use crate::members::Members;
use crate::message::{Poll, Read, Request, Tick};
use crate::{NodeId, Time};

/// A poll that has been passed on this often stays, since the block is out of step.
const HOPS_MAX: u8 = 2;
/// A member may ask out of turn half as often as it has a turn, and save up this many such questions.
const OUT_OF_TURN_SAVED: u32 = 2;
/// A scanner may be repeating an old poll as it sends a new one.
pub(super) const POLLS_EACH_MAX: usize = 2;
const TURNS_KEPT: usize = 32;
/// Whatever ticks the polls name, a hub asks once a tick over time, which is within its ration at voters.
const QUESTIONS_SAVED: u32 = 16;
/// While polls are gathered, one hub gets all that the fleet's guests make in that time. Voters allow it 32 questions.
const OVERFLOW_SAVED: u32 = 28;
/// Hubs can ask for this many times the guests' budget, since turns fall unevenly.
const OVERFLOW_ROOM: u32 = 4;

#[derive(Default)]
pub(super) struct Intake {
    /// By whether another member passed it on, and by scanner. So no one can push out what a scanner sent itself.
    waiting: BTreeMap<(bool, NodeId), VecDeque<Request>>,
    guests: GuestLine,
    pub backups: Backups,
    /// The earliest turn that a poll has named, and those that have been used.
    turn: Option<(Time, Tick)>,
    used: VecDeque<Tick>,
    has_strays: bool,
    out_of_turn: Budget,
    overflow: Budget,
    questions: Budget,
}

impl Intake {
    pub fn handle_poll(
        &mut self,
        cx: &mut Context,
        (rota, trips): (&Rota, RoundTrips),
        from: NodeId,
        poll: Poll,
    ) {
        let Poll { scanner, tick, hops, request } = poll;
        let (block, is_relayed) = (cx.grid.block_of(cx.me), scanner != from);
        // Only a member of the block passes a poll on.
        let is_foreign = (is_relayed || hops > 0) && cx.grid.block_of(from) != block;
        if is_foreign || !cx.roster.peers().contains(scanner) {
            return;
        }
        let longest = if request.guest.is_some() { time_to_fill(cx) } else { Duration::MAX };
        // A few scanners that are not short of processor time could otherwise use every turn.
        let is_spared =
            hops == 0 && !tick.is_multiple_of(stride(cx, strained_gap(cx).min(longest)));
        match rota.own_turn(cx, tick).filter(|_| !is_spared && !self.used.contains(&tick)) {
            Some(at) => self.turn = Some(self.turn.map_or((at, tick), |it| it.min((at, tick)))),
            // If the poll itself was as late, that has been passed on.
            None if is_backup(request) => return,
            None if hops < HOPS_MAX => {
                let tick =
                    rota.next_tick(cx, trips, block, gap(cx, trips, request.idle).min(longest));
                let poll = Poll { tick, hops: hops + 1, ..poll };
                return cx.send(rota.hub(cx, block, tick), Read::Poll(poll));
            }
            None => self.has_strays = true,
        }
        if request.guest.is_some() {
            return self.guests.add(cx, from, scanner, request);
        }
        if is_backup(request) && !is_relayed {
            return self.backups.add(scanner, request);
        }
        let place = self.waiting.entry((is_relayed, scanner)).or_default();
        place.retain(|it| it.nonce != request.nonce);
        place.truncate(cx.cap(POLLS_EACH_MAX, 1) - 1);
        place.push_front(request);
    }

    /// The polls to put to the block, once it is time.
    pub fn take_due(&mut self, cx: &mut Context) -> Option<Gathered> {
        if !cx.is_due(self.questions.ready_at(tick_length(cx) * QUESTIONS_SAVED)) {
            return None;
        }
        let size = cx.grid.block_members(cx.grid.block_of(cx.me)).len() as u32;
        let every = tick_length(cx) * size * 2;
        let every = every.max(strained_gap(cx) * size / 4);
        let to_fill = Duration::from_secs(GUESTS_PER_QUESTION_MAX as u64) / FLEET_POLLS_PER_SECOND;
        let overflow_costs = (tick_length(cx) / 2).max(to_fill / OVERFLOW_ROOM) * size;
        if let Some((_, tick)) = self.turn.take_if(|(at, _)| cx.is_due(*at)) {
            if self.waiting.is_empty() && self.guests.is_empty() && self.backups.is_empty() {
                return None;
            }
            self.used.truncate(TURNS_KEPT - 1);
            self.used.push_front(tick);
        } else if self.has_strays && cx.is_due(self.out_of_turn.ready_at(every * OUT_OF_TURN_SAVED))
        {
            self.out_of_turn.spend(cx.now, every);
            self.turn = None;
        } else if self.guests.overflows()
            && cx.is_due(self.overflow.ready_at(overflow_costs * OVERFLOW_SAVED))
        {
            self.overflow.spend(cx.now, overflow_costs);
        } else {
            return None;
        }
        self.questions.spend(cx.now, tick_length(cx));
        let guests = self.guests.take(self.turn.is_none());
        self.turn.take_if(|_| self.guests.is_empty());
        self.has_strays = false;
        let (mut polls, mut relayed) = (Vec::<(usize, NodeId, Request)>::new(), Members::default());
        for ((is_relayed, scanner), place) in std::mem::take(&mut self.waiting) {
            relayed.extend(is_relayed.then_some(scanner));
            for (age, request) in place.into_iter().enumerate() {
                let is_same = |it: &(_, _, Request)| (it.1, it.2) == (scanner, request);
                if !is_relayed || !polls.iter().any(is_same) {
                    polls.push((age, scanner, request));
                }
            }
        }
        for (scanner, request) in self.backups.take() {
            if polls.iter().all(|it| (it.1, it.2.nonce) != (scanner, request.nonce)) {
                polls.push((POLLS_EACH_MAX, scanner, request));
            }
        }
        // Voters take no more than one for each member.
        polls.sort_by_key(|(age, ..)| *age);
        polls.truncate(cx.roster.voters().len());
        let polls = polls
            .into_iter()
            .map(|(_, scanner, request)| (scanner, request))
            .chain(guests)
            .collect();
        self.guests.overflows().then(|| cx.go_on_soon());
        Some(Gathered { polls, relayed })
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests;
