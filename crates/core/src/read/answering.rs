//! Answers hubs' questions, as a voter.
//!
//! While between a third and two thirds of the voters have voted, their answers show neither the snapshot
//! fresh nor the ballot confirmed (R18). So a voter that votes soon after a question answers it again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::guest_line::GUESTS_PER_QUESTION_MAX;
use super::scanner::direct_ration;
use super::{Board, LOOK_EVERY, RoundTrips, follow_up_for, tick_length};
use crate::context::{Budget, Context};
use crate::message::{LastVote, Nonce, Read};
use crate::timing::RETRY_GAP_MAX;
use crate::{NodeId, Time};

const QUESTIONS_SAVED: u32 = 32;
const RECENT_MAX: usize = 16;
/// While its link or processor is full, a voter answers each hub only this often.
pub(super) const SPARED_GAP: Duration = LOOK_EVERY.saturating_mul(2);

struct Answered {
    hub: NodeId,
    number: u64,
    scanners: Vec<(NodeId, Nonce)>,
    voted: LastVote,
    until: Time,
}

#[derive(Default)]
pub(super) struct Answering {
    /// Each asker's own ration, and one more that the block's hubs share.
    askers: BTreeMap<NodeId, Budget>,
    shared: Budget,
    /// Each asker's far smaller rations while this node's link or processor is full: as a hub, and for itself alone.
    sparing: BTreeMap<(NodeId, bool), Budget>,
    /// The questions that a vote would now answer again, oldest first.
    recent: VecDeque<Answered>,
}

impl Answering {
    /// Says whether the question was within the hub's ration.
    pub fn handle_question(
        &mut self,
        cx: &mut Context,
        (board, trips): (&Board, RoundTrips),
        (hub, number): (NodeId, u64),
        scanners: Vec<(NodeId, Nonce)>,
    ) -> bool {
        let (block, tick) = (cx.grid.block_of(cx.me), tick_length(cx) * 3 / 4);
        let is_mate = cx.grid.block_of(hub) == block;
        // A hub may ask about three times as often as it has a turn. A member of another block asks only for itself.
        let mates = if cx.grid.is_flat() { 0 } else { cx.grid.block_members(block).len() as u32 };
        let (most, every) = match is_mate {
            true => {
                (cx.roster.voters().len() + GUESTS_PER_QUESTION_MAX, tick * (mates * 2 / 5).max(1))
            }
            false => (1, direct_ration(cx)),
        };
        let allows =
            |budget: &mut Budget, every| budget.try_spend(cx.now, every, every * QUESTIONS_SAVED);
        // Where few of a block are fit, one of them may have every turn.
        if scanners.len() > most
            || !(allows(self.askers.entry(hub).or_default(), every)
                || (is_mate && allows(&mut self.shared, tick)))
        {
            return false;
        }
        // Scanners repeat a late poll through several hubs, and answers to them all would keep this node full.
        let mut is_spared = || {
            let is_for_itself = matches!(scanners[..], [(id, _)] if id == hub);
            let ration = self.sparing.entry((hub, is_for_itself)).or_default();
            !ration.try_spend(cx.now, SPARED_GAP, SPARED_GAP)
        };
        let is_own = scanners.iter().any(|(id, _)| *id == cx.me);
        // A stall alone never holds this node's own polls back further than that. Only a full processor does.
        let is_full = cx.strain > RETRY_GAP_MAX || board.notices().is_needed_on_full_link;
        if !is_own && is_full && is_spared() {
            return false;
        }
        let voted = answer(cx, board, (hub, number), &scanners);
        let until = cx.now + follow_up_for(cx, trips);
        self.recent.push_back(Answered { hub, number, scanners, voted, until });
        while self.recent.len() > RECENT_MAX || self.recent[0].until < cx.now {
            self.recent.pop_front();
        }
        true
    }

    pub fn advance(&mut self, cx: &mut Context, board: &Board) {
        let Some(voted) = board.witness.stated().filter(|it| it.view.is_some()) else { return };
        while let Some(old) = self.recent.pop_front_if(|it| it.voted < voted) {
            if cx.now <= old.until {
                answer(cx, board, (old.hub, old.number), &old.scanners);
            }
        }
    }
}

fn answer(
    cx: &mut Context,
    board: &Board,
    (hub, number): (NodeId, u64),
    scanners: &[(NodeId, Nonce)],
) -> LastVote {
    let (voted, tags) = board.witness.answer(scanners).unwrap_or_default();
    let abstains = board.notices().abstains;
    cx.send(hub, Read::Stated { number, voted, tags, abstains });
    voted
}
