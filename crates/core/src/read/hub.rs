//! Puts many scanners' nonces to a block at once, and hands each its answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand_chacha::rand_core::Rng;
use stillframe_kernel::LastVote;

use super::rota::Rota;
use super::{RoundTrips, gap};
use crate::context::Context;
use crate::lattice::Height;
use crate::members::Members;
use crate::message::{Read, Report, Request, Tags};
use crate::{NodeId, Time};

const OPEN_FOR: Duration = Duration::from_secs(4);
const OPEN_MAX: usize = 256;
/// A hub with more polls a second than this tells its scanners to hold back.
pub(super) const POLLS_PER_SECOND_MAX: u32 = 6000;

/// The polls for one question.
#[derive(Default)]
pub(super) struct Gathered {
    pub polls: Vec<(NodeId, Request)>,
    pub relayed: Members,
}

struct Question {
    number: u64,
    asked_at: Time,
    /// A request is taken out once it has had enough.
    scanners: Vec<(NodeId, Option<Request>)>,
    /// The scanners with a poll that another member passed on.
    relayed: Members,
    /// The voters' tags, by what they stated and their place in the block.
    stated: BTreeMap<LastVote, BTreeMap<NodeId, Vec<u64>>>,
    answered: Members,
    /// The answers after which only thorough requests get further reports.
    enough: usize,
    abstaining: Members,
    /// How many had answered at the last look, and at the last report to other nodes.
    seen: usize,
    reported: usize,
    /// The wait after which there is a report in any case. It doubles each time.
    wait: Duration,
    /// When half of those that usually answer had.
    half_at: Option<Time>,
    is_timed: bool,
    is_crowded: bool,
}

/// This node as a hub of one block. For any but its own, it is its only scanner.
pub(super) struct Hub {
    block: usize,
    open: VecDeque<Question>,
    /// How many answered the last few questions promptly, and at all.
    prompt: [usize; 4],
    total: [usize; 4],
}

impl Hub {
    pub fn new(cx: &Context, block: usize) -> Self {
        let size = [cx.grid.block_members(block).len(); 4];
        Self { block, open: VecDeque::new(), prompt: size, total: size }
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

    /// `held` is the height of this node's snapshot, and `beat` its block's.
    pub fn advance(&mut self, cx: &mut Context, held: Height, beat: u64) {
        let mut open = std::mem::take(&mut self.open);
        open.retain_mut(|question| self.look_at(cx, question, held, beat));
        self.open = open;
    }

    pub fn ask(
        &mut self,
        cx: &mut Context,
        trips: RoundTrips,
        rota: &Rota,
        Gathered { polls, relayed }: Gathered,
    ) {
        let usual = (gap(cx, trips, false) * POLLS_PER_SECOND_MAX).as_secs_f64();
        let is_crowded = polls.iter().filter(|(_, it)| !it.idle && it.guest.is_none()).count()
            as f64
            > (usual * 0.9).max(16.0);
        let (number, scanners) =
            (cx.rng.next_u64(), polls.iter().map(|(id, it)| (it.guest.unwrap_or(*id), it.nonce)));
        let (voters, beat) = (cx.grid.block_members(self.block).to_vec(), rota.beat(cx));
        // With nine tenths of each block, a scanner can do without a quarter of the hubs.
        let mut enough = voters.len() - voters.len() / 10;
        if rota.excused.len() + cx.roster.quorum() <= cx.roster.voters().len() {
            enough =
                enough.min(voters.iter().filter(|id| !rota.excused.contains(**id)).count()).max(1);
        }
        cx.send_all(voters, Read::Question { number, beat, scanners: scanners.collect() });
        if self.open.len() >= cx.cap(OPEN_MAX, 2) {
            // The older ones have had the most time, if the voters are only slow.
            self.open.remove(self.open.len() / 2);
        }
        self.open.push_back(Question {
            number,
            asked_at: cx.now,
            scanners: polls.into_iter().map(|(id, request)| (id, Some(request))).collect(),
            stated: BTreeMap::new(),
            relayed,
            answered: Members::default(),
            enough,
            abstaining: Members::default(),
            seen: 0,
            reported: 0,
            wait: trips.near * 2 + Duration::from_millis(4),
            half_at: None,
            is_timed: false,
            is_crowded,
        });
    }

    /// Reports if that is due, and says whether the question stays open.
    fn look_at(
        &mut self,
        cx: &mut Context,
        question: &mut Question,
        held: Height,
        beat: u64,
    ) -> bool {
        let (count, size) = (question.answered.len(), cx.grid.block_members(self.block).len());
        let is_news = std::mem::replace(&mut question.seen, count) < count;
        if !is_news && !cx.is_due(question.asked_at + question.wait) {
            return true;
        }
        let enough = question.enough;
        let most = |counts: [usize; 4]| counts.into_iter().fold(0, usize::max);
        let marks = [enough, most(self.total), most(self.prompt)];
        // The rest are worth waiting for about as long again as the first half took.
        if question.half_at.is_none() && count * 2 >= marks[1] {
            question.half_at = Some(cx.now);
            question.wait = question.wait.max(cx.now.saturating_sub(question.asked_at) * 2);
        }
        let is_late = cx.is_due(question.asked_at + question.wait);
        let is_overdue = is_late && (question.half_at.is_some() || question.wait > OPEN_FOR / 32);
        let is_at_mark = marks.iter().any(|mark| (question.reported + 1..=count).contains(mark));
        let is_due = count > question.reported && (is_overdue || is_at_mark);
        // Votes for the next round are no reason to report again: its certificate is about to come.
        let near = question.stated.iter().filter(|(voted, _)| voted.height.round <= held.round + 2);
        let usable: usize = near.map(|(_, voters)| voters.len()).sum();
        for index in 0..question.scanners.len() {
            let (scanner, Some(request)) = question.scanners[index] else { continue };
            let is_own = scanner == cx.me;
            if if is_own { is_news } else { is_due } {
                cx.send(
                    scanner,
                    Read::Report(Box::new(question.report(self.block, index, request, beat))),
                );
                question.scanners[index]
                    .1
                    .take_if(|it| !is_own && !it.thorough && usable >= enough);
            }
        }
        if is_due {
            question.reported = count;
        }
        if (is_overdue || count == size) && !std::mem::replace(&mut question.is_timed, true) {
            self.prompt.rotate_right(1);
            self.prompt[0] = count;
        }
        if is_late {
            question.wait = cx.now.saturating_sub(question.asked_at) * 2;
        }
        let is_served = question.scanners.iter().all(|(_, request)| request.is_none());
        let is_over = (count == size && question.reported == size)
            || (is_served && is_late)
            || cx.now >= question.asked_at + OPEN_FOR;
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
    fn report(&self, block: usize, index: usize, request: Request, beat: u64) -> Report {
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
            beat,
            is_for_guest: request.guest.is_some(),
            is_relayed: self.relayed.contains(self.scanners[index].0),
        }
    }
}
