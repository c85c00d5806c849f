//! When a follower polls, and what it does while a poll is late.
//!
//! Polls overlap, so that no scan waits for an earlier one's round trip. A gateway repeats a lost poll by itself, so it
//! is asked again only once it has answered, or has given the poll up.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stillframe_kernel::{DATE_HOLDS_FOR, Nonce};

use super::gateways::{Gateways, STRIKES_MAX};
use super::{Context, Host, LinkId};
use crate::Time;
use crate::context::{Budget, doubled};
use crate::guest::TAGS_PER_VOTER_MAX;
use crate::guest::pace::WAIT_MAX;
use crate::message::Tags;
use crate::message::feed::Up;
use crate::samples::Samples;
use crate::timing::{CALL_TIMEOUT, SUSPECT_FOR};

/// Scans that come faster than this share polls, as do those of a quarter of a poll's usual time.
const POLL_COSTS: Duration = Duration::from_millis(20);
const POLLS_SAVED: u32 = 2;
/// On a thin link, answers wait behind a view. Polls must go on meanwhile, or their scans would miss the next.
const UNANSWERED_MAX: usize = 8;
/// An answered poll stays open until its view has come, which takes a second on a thin link.
const OPEN_MAX: usize = 32;
const FIRST_GUESS: Duration = Duration::from_millis(200);
/// A vote that was open when the voters answered has its certificate well within this.
const VIEW_SLACK: Duration = Duration::from_millis(150);
/// When the whole fleet is slow, most polls are late. Beyond this budget, each waits four times as long for its hedge.
const HEDGE_COSTS: Duration = Duration::from_secs(1);
const HEDGES_SAVED: u32 = 4;
/// From this call for a round on, each counts against the gateway, even if no other does better.
const BLAMED_FROM: u32 = 3;

struct Poll {
    nonce: Nonce,
    began_at: Time,
    /// The gateway that it asked first and when, and whether the other had it as soon, as for a far follower.
    link: LinkId,
    asked_at: Time,
    is_doubled: bool,
    singly: bool,
    /// The gateways that are at work on it, and since when.
    out_at: BTreeMap<LinkId, Time>,
    /// When it was last sent, or a quorum answered.
    since: Time,
    repeats: u32,
    /// How often it was repeated at gateways that have been closed since.
    earlier_repeats: u32,
    is_answered: bool,
    answered_at: Time,
}

#[derive(Default)]
pub(super) struct Polls {
    /// Oldest first.
    open: VecDeque<Poll>,
    budget: Budget,
    is_wanted: bool,
    singly_until: Time,
    hedges: Budget,
    newest_link: LinkId,
    to_answer: Samples<9>,
    /// From then to the view, for the polls that had to wait for one.
    to_settle: Samples<9>,
}

impl Polls {
    pub fn open_since(&self) -> Option<Time> {
        self.open.front().map(|it| it.began_at)
    }

    /// When the newest poll began that a view has settled since the last call.
    pub fn take_served(&mut self, now: Time, kernel: &dyn Host, slack: Duration) -> Option<Time> {
        let settled = std::iter::from_fn(|| self.open.pop_front_if(|it| !kernel.is_open(it.nonce)));
        let poll = settled.last()?;
        (poll.is_answered && now > poll.answered_at + slack)
            .then(|| self.to_settle.add(now - poll.answered_at));
        Some(poll.began_at)
    }

    pub fn handle_tags(
        &mut self,
        cx: &mut Context,
        gateways: &mut Gateways,
        link: LinkId,
        nonce: Nonce,
        parts: &[Tags],
    ) {
        let is_open = |it: &&mut Poll| it.nonce == nonce && cx.kernel.is_open(nonce);
        let Some(poll) = self.open.iter_mut().find(is_open) else { return };
        let (mut left, mut is_spoilt) =
            (cx.kernel.roster().voters().len() * TAGS_PER_VOTER_MAX, false);
        for Tags { voted, voters, tags } in parts {
            let voters = Vec::from_iter(voters.iter().take(left));
            left -= voters.len();
            is_spoilt |= cx.kernel.take_tags_on(nonce, *voted, &voters, tags).len() < voters.len();
        }
        poll.out_at.remove(&link);
        if is_spoilt {
            self.singly_until = cx.now + SUSPECT_FOR;
            if !std::mem::replace(&mut poll.singly, true) {
                poll.ask(cx, link, 1);
            }
        }
        if !poll.is_answered && cx.kernel.fresh_from(nonce).is_some() {
            // A rival's win times only the rival, or a gateway could teach the follower to wait.
            let asked_at = match link == poll.link {
                true => poll.asked_at,
                false if poll.is_doubled => poll.began_at,
                false => poll.since,
            };
            crate::trace::event(
                crate::trace::Work::None,
                "polled",
                &[
                    (cx.now - poll.began_at).as_micros() as u64,
                    cx.links.voter(link).unwrap_or(0) as u64,
                ],
            );
            let took = cx.now - asked_at;
            let was_late = cx.now > poll.asked_at + self.to_answer.usual();
            self.to_answer.add(took);
            (poll.is_answered, poll.answered_at, poll.since, poll.repeats) =
                (true, cx.now, cx.now, 0);
            if link == poll.link || poll.is_doubled {
                gateways.note_served(cx.now, link, took);
            } else {
                // The fleet is not slow, so hedges need no sparing.
                self.hedges = Budget::default();
                gateways.note_answered();
                gateways.strike(poll.link, (STRIKES_MAX - 1) * u32::from(was_late));
            }
        }
    }

    /// `is_wanted`: there is use for a poll, though no scan may wait. `is_arriving`: a view is on its way.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        gateways: &mut Gateways,
        gateway: LinkId,
        (is_wanted, is_arriving): (bool, bool),
    ) {
        let kernel = &*cx.kernel;
        let is_needed = kernel.awaits_poll();
        // An open poll will do for those, or will end.
        self.is_wanted = self.open.is_empty() && (self.is_wanted || is_wanted || is_needed);
        let unanswered = self.open.iter().rev().take_while(|it| !it.is_answered).count();
        // R17: while a view is slow to come, new polls date the next one's certificate.
        let needs_poll = self.is_wanted || kernel.needs_poll();
        let needs_date = is_arriving
            && self.open.back().is_some_and(|it| cx.is_due(it.began_at + DATE_HOLDS_FOR / 2));
        if (needs_poll || needs_date)
            && unanswered < UNANSWERED_MAX
            && self.open.len() < OPEN_MAX
            && cx.is_due(self.budget.ready_at(POLL_COSTS * POLLS_SAVED))
        {
            self.budget.spend(cx.now, POLL_COSTS.max(self.to_answer.usual() / 4));
            let (nonce, singly) = (cx.kernel.add_poll(cx.now), cx.now < self.singly_until);
            let mut poll = Poll {
                nonce,
                began_at: cx.now,
                link: gateway,
                asked_at: cx.now,
                is_doubled: gateways.is_far() && cx.kernel.link_delay().is_zero(),
                singly,
                out_at: BTreeMap::new(),
                since: cx.now,
                repeats: 0,
                earlier_repeats: 0,
                is_answered: false,
                answered_at: Time::ZERO,
            };
            let is_doubled = poll.is_doubled;
            let links = gateways.links().iter().filter(|link| is_doubled || **link == gateway);
            links.for_each(|link| poll.ask(cx, *link, 0));
            self.open.push_back(poll);
            self.is_wanted = false;
        }
        self.ask_successor(cx, gateways, gateway);
        self.hedge(cx, gateways);
        self.call_round(cx, gateways, gateway);
    }

    /// A new gateway takes over the polls that are late or lost, and gets the newest.
    fn ask_successor(&mut self, cx: &mut Context, gateways: &Gateways, gateway: LinkId) {
        let newest = gateways.links().last().copied().unwrap_or(gateway);
        let is_new = std::mem::replace(&mut self.newest_link, newest) != newest;
        let gateway = if is_new { newest } else { gateway };
        let unanswered =
            Vec::from_iter(self.open.iter_mut().rev().take_while(|it| !it.is_answered));
        let is_lost = |it: &&mut Poll| !cx.links.is_open(it.link) || is_new && it.repeats > 0;
        let mut lost = if unanswered.iter().any(is_lost) { unanswered } else { Vec::new() };
        for poll in &mut lost {
            (poll.link, poll.asked_at, poll.since) = (gateway, cx.now, cx.now);
            poll.earlier_repeats += std::mem::take(&mut poll.repeats);
        }
        if let Some(effort) = lost.last().map(|oldest| oldest.earlier_repeats) {
            lost[0].ask(cx, gateway, effort);
            self.hedges = Budget::default();
        }
    }

    /// If the oldest poll with no answer is late, the other voter gets the newest too, which serves the same scans.
    fn hedge(&mut self, cx: &mut Context, gateways: &mut Gateways) {
        let usual = if self.to_answer.is_empty() { FIRST_GUESS } else { self.to_answer.usual() };
        let is_spent = self.hedges.ready_at(HEDGE_COSTS * HEDGES_SAVED) > cx.now;
        let wait = (usual * 3 / 2 + gateways.slack()) * if is_spent { 4 } else { 1 };
        let oldest = self.open.iter_mut().rev().take_while(|it| !it.is_answered).last();
        let Some(poll) = oldest else { return };
        let Some(repeats) = poll.repeat_if_late(cx, wait) else { return };
        let repeats = repeats + poll.earlier_repeats;
        (poll.is_doubled || repeats > 1).then(|| gateways.note_unanswered(cx.now - poll.asked_at));
        (!is_spent).then(|| self.hedges.spend(cx.now, HEDGE_COSTS));
        let newest = self.open.back_mut().expect("it has an oldest");
        newest.since = cx.now;
        gateways.links().iter().for_each(|link| newest.ask(cx, *link, repeats - 1));
    }

    /// A poll that has its answer and no view needs the round to end. It is asked again too, since liars among its
    /// first answers may have stated heights that never come.
    fn call_round(&mut self, cx: &mut Context, gateways: &mut Gateways, gateway: LinkId) {
        let Some(poll) = self.open.iter_mut().find(|it| it.is_answered) else { return };
        let wait = VIEW_SLACK + self.to_answer.usual() + self.to_settle.usual() * 3;
        let wait = wait.max(cx.kernel.link_delay().min(WAIT_MAX * 4));
        if let Some(repeats) = poll.repeat_if_late(cx, wait) {
            poll.ask(cx, gateway, repeats - 1);
            cx.send(gateway, Up::CallRound);
            gateways.strike(gateway, if repeats >= BLAMED_FROM { STRIKES_MAX } else { 0 });
        }
    }
}

impl Poll {
    /// Sends it to `link`, unless that is still at work on it.
    fn ask(&mut self, cx: &mut Context, link: LinkId, effort: u32) {
        let held_for = CALL_TIMEOUT * u32::from(cx.kernel.has_reliable_links());
        self.out_at.retain(|_, at| cx.now < *at + held_for);
        if let Entry::Vacant(place) = self.out_at.entry(link) {
            place.insert(cx.now);
            let effort = effort.try_into().unwrap_or(u8::MAX);
            cx.send(link, Up::Poll { nonce: self.nonce, effort, singly: self.singly });
        }
    }

    /// If it is time to ask again, how often that makes. Each time takes twice as long.
    fn repeat_if_late(&mut self, cx: &mut Context, wait: Duration) -> Option<u32> {
        cx.is_due(self.since + doubled(wait, self.repeats, WAIT_MAX)).then_some(())?;
        (self.since, self.repeats) = (cx.now, self.repeats + 1);
        cx.go_on_soon();
        Some(self.repeats)
    }
}
