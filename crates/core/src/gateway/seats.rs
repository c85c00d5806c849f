//! A gateway's connections. Most guests are idle for most of the time, so a turn looks only at the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::SeatId;
use super::task::{SMALL_BYTES_MAX, Task};
use super::uptake::Uptake;
use crate::crypto::Digest;
use crate::guest::BUSY_EVERY;
use crate::message::guest::Errand;
use crate::roster::SigningKey;
use crate::{NodeId, Roster, Time};

/// A guest that has just connected or been answered is given this long for its next ask.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// A guest is told that the gateway is busy shortly before it would ask another.
const POLL_LATE_AFTER: Duration = Duration::from_millis(200);
const WORK_LATE_AFTER: Duration = Duration::from_millis(700);

pub(super) struct Seat {
    pub key: SigningKey,
    pub guest: NodeId,
    /// The roster no longer lists the key.
    pub is_retired: bool,
    /// It lists the key as a guest's, and not as a voter's.
    pub is_listed: bool,
    /// How late this voter comes in the guest's order.
    pub distance: Digest,
    /// The newest roster that it has named or been sent. Changes can be long, so it is sent each only once.
    pub roster: Option<u32>,
    /// One for each lane, and one that shows a later roster, which no ask can replace or cancel.
    pub tasks: [Option<Box<Task>>; Errand::LANES + 1],
    pub unsent_bytes: usize,
    pub sent_at: Time,
    pub uptake: Uptake,
    /// When it last had a turn at the budget for entries, and at that for retired keys.
    pub turn_at: Time,
    /// When to tell the guest that the gateway is busy, if it waits for more than a watch.
    pub busy_at: Option<Time>,
    pub said_busy_at: Option<Time>,
}

impl Seat {
    pub fn look_up(&mut self, roster: &Roster) {
        let (id, key) = (self.guest, self.key);
        self.is_listed = roster.guest(id).is_some_and(|it| it.keys.signing == key);
        let votes =
            roster.voters().contains(id) && roster.keys(id).is_some_and(|it| it.signing == key);
        self.is_retired = !self.is_listed && !votes;
    }

    /// Dates its new asks. One that has given way to a later roster still counts as waiting.
    pub fn note_asks(&mut self, now: Time) {
        let [polls, work, _, news] = &mut self.tasks;
        self.busy_at.take_if(|_| polls.is_none() && work.is_none() && news.is_none());
        for (task, wait) in [(polls, POLL_LATE_AFTER), (work, WORK_LATE_AFTER)] {
            if let Some(task) = task.as_mut().filter(|it| it.asked_at.is_none()) {
                let late_at = *task.asked_at.insert(now) + wait;
                let at = late_at.max(self.said_busy_at.map_or(now, |at| at + BUSY_EVERY));
                self.busy_at = Some(self.busy_at.map_or(at, |it| it.min(at)));
            }
        }
    }

    /// Says whether to tell the guest now that the gateway is busy. An answer that is on its way says more.
    pub fn take_busy(&mut self, now: Time) -> bool {
        let is_due = self.busy_at.is_some_and(|at| at <= now);
        is_due.then(|| self.busy_at = Some(now + BUSY_EVERY));
        let is_said = is_due && self.unsent_bytes == 0 && !self.has_no_ask();
        is_said.then(|| self.said_busy_at = Some(now));
        is_said
    }

    /// Replaces the asks under an earlier roster with one task that shows the newest. An idle guest gets that too,
    /// since the voters that it knows may be about to stop.
    pub fn bring_up_to(&mut self, newest: u32) {
        let [asked @ .., news] = &mut self.tasks;
        asked.iter_mut().for_each(|place| _ = place.take_if(|it| it.ask.roster < newest));
        if news.is_none() {
            *news = self.roster.filter(|it| *it < newest).map(|it| Task::for_news(it).into());
        }
    }

    /// `None` while it has an ask, or may be about to send one.
    pub fn idle_for(&self, now: Time) -> Option<Duration> {
        now.checked_sub(self.sent_at + IDLE_AFTER).filter(|_| self.has_no_ask())
    }

    fn has_no_ask(&self) -> bool {
        self.unsent_bytes == 0 && self.tasks.iter().all(Option::is_none)
    }

    pub fn asked_bytes(&self) -> usize {
        self.tasks.iter().flatten().map(|it| it.ask_bytes).sum()
    }

    /// Its asks, and its answers until they have left the process.
    pub fn held_bytes(&self) -> usize {
        self.unsent_bytes + self.tasks.iter().flatten().map(|it| it.held_bytes()).sum::<usize>()
    }

    pub fn answer_bytes(&self) -> usize {
        self.held_bytes() - self.asked_bytes()
    }

    /// Whether it has a large answer, and its link has not turned out slow.
    pub fn is_quick(&self) -> bool {
        self.uptake.slow_since.is_none() && self.answer_bytes() > SMALL_BYTES_MAX
    }

    pub fn lingering_bytes(&self) -> usize {
        if self.is_quick() { self.asked_bytes() } else { self.held_bytes() }
    }
}

#[derive(Default)]
pub(super) struct Seats {
    /// Every seat that has a task or unsent bytes is here.
    pub busy: BTreeMap<SeatId, Box<Seat>>,
    idle: BTreeMap<SeatId, Box<Seat>>,
    by_key: BTreeSet<(SigningKey, SeatId)>,
}

impl Seats {
    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    pub fn get(&self, id: SeatId) -> Option<&Seat> {
        self.busy.get(&id).or_else(|| self.idle.get(&id)).map(|it| &**it)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SeatId, &Seat)> {
        self.busy.iter().chain(&self.idle).map(|(id, seat)| (*id, &**seat))
    }

    /// The seats of that key, from the newest on.
    pub fn of_key(&self, key: SigningKey) -> impl Iterator<Item = SeatId> {
        self.by_key.range((key, 0)..=(key, SeatId::MAX)).rev().map(|it| it.1)
    }

    pub fn insert(&mut self, id: SeatId, seat: Seat) {
        self.by_key.insert((seat.key, id));
        self.idle.insert(id, seat.into());
    }

    /// Says whether there was such a seat.
    pub fn remove(&mut self, id: SeatId) -> bool {
        let seat = self.busy.remove(&id).or_else(|| self.idle.remove(&id));
        seat.is_some_and(|it| self.by_key.remove(&(it.key, id)))
    }

    /// The seat, which the next turn then looks at.
    pub fn wake(&mut self, id: SeatId) -> Option<&mut Seat> {
        self.busy.extend(self.idle.remove_entry(&id));
        self.busy.get_mut(&id).map(|it| &mut **it)
    }

    pub fn wake_all(&mut self) {
        self.busy.append(&mut self.idle);
    }

    /// Sets aside those that have nothing to do.
    pub fn settle(&mut self) {
        for (id, mut seat) in self.busy.extract_if(.., |_, seat| seat.has_no_ask()) {
            (seat.uptake, seat.busy_at) = Default::default();
            self.idle.insert(id, seat);
        }
    }
}
