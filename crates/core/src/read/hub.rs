//! Puts many scanners' nonces to a block at once, and hands each its answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use super::{RoundTrips, gap};
use crate::context::Context;
use crate::lattice::Height;
use crate::members::Members;
use crate::message::{LastVote, Nonce, Read, Report, Tags};
use crate::{NodeId, Time};

/// Polls that no client waits for are gathered for this long.
pub(super) const IDLE_GAP: Duration = Duration::from_millis(100);
const OPEN_FOR: Duration = Duration::from_secs(4);
/// A nonce is put to the block again at most this often, while the block is in the midst of voting.
const REPEATS_MAX: u8 = 2;
const OPEN_MAX: usize = 256;
/// A hub with more polls a second than this tells its scanners to hold back.
pub(super) const POLLS_PER_SECOND_MAX: u32 = 6000;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub nonce: Nonce,
    pub singly: bool,
    pub thorough: bool,
    pub idle: bool,
    pub repeats: u8,
}

struct Question {
    number: u64,
    asked_at: Time,
    /// A request is taken out once it has had enough.
    scanners: Vec<(NodeId, Option<Request>)>,
    /// The voters' tags, by what they stated and their place in the block.
    stated: BTreeMap<LastVote, BTreeMap<NodeId, Vec<u64>>>,
    answered: Members,
    abstaining: Members,
    /// How many had answered at the last look, and at the last report to other nodes.
    seen: usize,
    reported: usize,
    /// The wait after which there is a report in any case. It doubles each time.
    wait: Duration,
    /// How many answered within the first wait, once that is over.
    prompt: Option<usize>,
    is_crowded: bool,
}

/// This node as a hub of one block. For any but its own, it is its only scanner.
pub(super) struct Hub {
    block: usize,
    /// Its place in the order in which scanners try hubs.
    rank: usize,
    waiting: BTreeMap<NodeId, Request>,
    asked_at: Time,
    /// The scanners of the last question.
    crowd: usize,
    open: VecDeque<Question>,
    /// How many answered the last few questions promptly, and at all.
    prompt: [usize; 4],
    total: [usize; 4],
}

impl Hub {
    pub fn new(cx: &Context, block: usize) -> Self {
        let rank = cx.grid.hubs(block).position(|id| id == cx.me).unwrap_or_default();
        let size = [cx.grid.block_members(block).len(); 4];
        let (waiting, open) = Default::default();
        let rank = if cx.grid.is_flat() { 0 } else { rank };
        Self {
            block,
            rank,
            waiting,
            asked_at: Time::ZERO,
            crowd: 0,
            open,
            prompt: size,
            total: size,
        }
    }

    /// A scanner's newer nonce serves its older scans too.
    pub fn handle_poll(&mut self, from: NodeId, request: Request) {
        let idle = request.idle && self.waiting.get(&from).is_none_or(|older| older.idle);
        self.waiting.insert(from, Request { idle, ..request });
    }

    pub fn handle_stated(
        &mut self,
        place: NodeId,
        number: u64,
        (voted, tags): (LastVote, Vec<u64>),
        abstains: bool,
    ) {
        let Some(question) = self.open.iter_mut().rfind(|it| it.number == number) else { return };
        if question.answered.contains(place) {
            return;
        }
        question.answered.insert(place);
        question.abstaining.extend(abstains.then_some(place));
        if tags.len() == question.scanners.len() {
            question.stated.entry(voted).or_default().insert(place, tags);
        }
    }

    /// `held` is the height of this node's snapshot, and `ballot` that of its vote, if that is higher.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        trips: RoundTrips,
        held: Height,
        ballot: Option<Height>,
    ) {
        if !self.waiting.is_empty() && cx.is_due(self.asked_at + self.gap(cx, trips)) {
            self.ask(cx, trips);
        }
        let mut open = std::mem::take(&mut self.open);
        open.retain_mut(|question| self.look_at(cx, question, held, ballot));
        self.open = open;
    }

    /// A hub that few have turned to asks less often, so that scanners who disagree about their hubs
    /// cost the voters little more than those who agree.
    fn gap(&self, cx: &Context, trips: RoundTrips) -> Duration {
        let gap = gap(cx, trips);
        let is_popular = self.crowd * 40 >= cx.roster.voters().len();
        // While its block is slow to answer, more questions would only make that slower.
        let is_owed = |it: &Question| it.answered.len() * 2 < self.prompt[0].max(self.total[0]);
        let is_backed_up = self.open.iter().rev().take(2).filter(|it| is_owed(it)).count() == 2;
        match self.rank {
            _ if !cx.grid.is_flat() && self.waiting.values().all(|request| request.idle) => {
                IDLE_GAP
            }
            0..8 if is_backed_up => gap * 4,
            0 => gap,
            1..8 if is_popular => gap,
            1..4 => gap * 3,
            4..8 => gap * 5,
            _ => gap * 16,
        }
    }

    fn ask(&mut self, cx: &mut Context, trips: RoundTrips) {
        let waiting = std::mem::take(&mut self.waiting);
        let since = cx.now.saturating_sub(std::mem::replace(&mut self.asked_at, cx.now));
        let is_crowded = waiting.len() > 16
            && (since * POLLS_PER_SECOND_MAX).as_secs_f64() * 0.9 < waiting.len() as f64;
        self.crowd = waiting.len();
        let (number, scanners) =
            (cx.rng.next_u64(), waiting.iter().map(|(id, it)| (*id, it.nonce)));
        let voters = cx.grid.block_members(self.block).to_vec();
        cx.send_all(voters, Read::Question { number, scanners: scanners.collect() });
        if self.open.len() >= cx.cap(OPEN_MAX, 2) {
            // The older ones have had the most time, if the voters are only slow.
            self.open.remove(self.open.len() / 2);
        }
        self.open.push_back(Question {
            number,
            asked_at: cx.now,
            scanners: waiting.into_iter().map(|(id, request)| (id, Some(request))).collect(),
            stated: BTreeMap::new(),
            answered: Members::default(),
            abstaining: Members::default(),
            seen: 0,
            reported: 0,
            wait: trips.near * 2 + Duration::from_millis(4),
            prompt: None,
            is_crowded,
        });
    }

    /// R16: those who had not voted yet may have by the next question. A newer nonce does as well.
    fn repeat(&mut self, question: &Question) {
        for (scanner, request) in &question.scanners {
            if let Some(it) = request.filter(|it| !it.idle && it.repeats < REPEATS_MAX) {
                self.waiting.entry(*scanner).or_insert(Request { repeats: it.repeats + 1, ..it });
            }
        }
    }

    /// Reports if that is due, and says whether the question stays open.
    fn look_at(
        &mut self,
        cx: &mut Context,
        question: &mut Question,
        held: Height,
        ballot: Option<Height>,
    ) -> bool {
        let (count, size) = (question.answered.len(), cx.grid.block_members(self.block).len());
        let is_late = cx.is_due(question.asked_at + question.wait);
        let is_news = std::mem::replace(&mut question.seen, count) < count;
        if !is_late && !is_news {
            return true;
        }
        // With nine tenths of each block, a scanner can do without a quarter of the hubs.
        let enough = size - size / 10;
        let marks = [
            enough,
            self.prompt.into_iter().fold(0, usize::max),
            self.total.into_iter().fold(0, usize::max),
        ];
        let is_due = count > question.reported
            && (is_late || marks.iter().any(|mark| (question.reported + 1..=count).contains(mark)));
        let usable = question.count(|voted| voted <= held);
        let is_mixed = |ballot| question.count(|voted| voted < ballot) > size / 10;
        if is_due && question.reported == 0 && ballot.is_some_and(is_mixed) {
            self.repeat(question);
        }
        for index in 0..question.scanners.len() {
            let (scanner, Some(request)) = question.scanners[index] else { continue };
            let is_own = scanner == cx.me;
            if if is_own { is_news } else { is_due } {
                cx.send(
                    scanner,
                    Read::Report(Box::new(question.report(self.block, index, request))),
                );
                question.scanners[index]
                    .1
                    .take_if(|it| !is_own && !it.thorough && usable >= enough);
            }
        }
        if is_due {
            question.reported = count;
        }
        if (is_late || count == size) && question.prompt.replace(count).is_none() {
            self.prompt.rotate_right(1);
            self.prompt[0] = count;
        }
        if is_late {
            question.wait = cx.now.saturating_sub(question.asked_at) * 2;
        }
        let is_served = question.scanners.iter().all(|(_, request)| request.is_none());
        let is_over = (count == size && question.reported == size)
            || (is_served && question.prompt.is_some())
            || !cx.now.checked_sub(question.asked_at).is_none_or(|age| age < OPEN_FOR);
        if is_over {
            self.total.rotate_right(1);
            self.total[0] = count;
        } else {
            cx.is_due(question.asked_at + question.wait);
        }
        !is_over
    }
}

impl Question {
    fn count(&self, is_counted: impl Fn(Height) -> bool) -> usize {
        self.stated
            .iter()
            .filter(|(voted, _)| is_counted(voted.height))
            .map(|(_, it)| it.len())
            .sum()
    }

    fn report(&self, block: usize, index: usize, request: Request) -> Report {
        let part = |(voted, voters): (&LastVote, &BTreeMap<NodeId, Vec<u64>>)| {
            let own = voters.values().map(|tags| tags[index]);
            let tags = if request.singly { own.collect() } else { vec![own.fold(0, |a, b| a ^ b)] };
            Tags { voted: *voted, voters: voters.keys().copied().collect(), tags }
        };
        Report {
            nonce: request.nonce,
            block: block as u16,
            parts: self.stated.iter().map(part).collect(),
            abstaining: self.abstaining.clone(),
            crowded: self.is_crowded,
        }
    }
}
