//! Cuts for the owners that have been passed over, when yet another round is settled without them.
//!
//! Liars that cut first, or end rounds before the first cutter has cut, can leave an owner out of round
//! after round. So each round has an **advocate**, whose cut voters serve even after the round has ended.
//! No one is refused for it, and it is one cut a round however many owners wait.

use std::sync::Arc;

use stillframe_kernel::Held;

use super::Voter;
use super::probe::Probe;
use super::ripening::news;
use crate::NodeId;
use crate::base::Base;
use crate::lattice::{LIVE_ROUNDS, Round, View};
use crate::members::Members;
use crate::message::Proposal;
use crate::spread::Pool;

/// An entry that misses its own round's cut is usually in the next.
const USUAL_ROUNDS_MAX: Round = 2;

/// Whether `view` lacks an entry of `slot` that should have been certified before `round`.
fn is_passed_over(pool: &Pool, view: &View, slot: NodeId, round: Round) -> bool {
    round.checked_sub(USUAL_ROUNDS_MAX).is_some_and(|due| pool.has_overdue(slot, view, due))
}

/// The entries of owners that have been passed over, or all if those are a quarter. The seal of so many ends the
/// next round before its wave, so the rest would be passed over in their turn, and so on for ever.
fn worth_cutting(all: Vec<Arc<Held>>, is_passed_over: impl Fn(NodeId) -> bool) -> Vec<Arc<Held>> {
    let waiting = all.iter().filter(|it| is_passed_over(it.entry().slot));
    let waiting = Vec::from_iter(waiting.cloned());
    if waiting.len() * 4 >= all.len() { all } else { waiting }
}

/// Whether the cut names an owner that this node has seen passed over.
pub(super) fn has_passed_over(base: &Base, pool: &Pool, proposal: &Proposal) -> bool {
    let (view, round) = (&base.kernel.snapshot().view, proposal.cut.round);
    let places = proposal.places.list(base.cx.roster.slots()).unwrap_or_default();
    places.into_iter().any(|(slot, _)| is_passed_over(pool, view, slot, round))
}

#[derive(Default)]
pub(super) struct Advocate {
    /// The round that it speaks for, and who holds the entries. A liar may have given them to it alone.
    case: Option<(Round, Probe)>,
}

impl Advocate {
    pub fn begin_round(&mut self, base: &mut Base, pool: &Pool) {
        let round = base.round();
        self.case.take_if(|(of, _)| *of + LIVE_ROUNDS <= round);
        if self.case.is_some() || base.order(round).advocate() != base.cx.me {
            return;
        }
        let view = base.kernel.joined_view();
        // Cutters hold a slow owner's entry back until it has spread, so it gets a round more.
        // So do all on full processors, where one advocate's seal ends a round early and so makes the next one's case.
        let is_pressed = base.pace.is_pressed();
        let by = |slot| round - Round::from(is_pressed || base.peers.slow.contains(slot));
        let all = Vec::from_iter(news(base, pool, &view).cloned());
        let entries = worth_cutting(all, |slot| is_passed_over(pool, &view, slot, by(slot)));
        self.case = (!entries.is_empty()).then(|| (round, Probe::begin(base, entries)));
    }

    pub fn handle_lacking(&mut self, from: NodeId, salt: u64, slots: &Members) {
        self.case.iter_mut().for_each(|(_, probe)| probe.handle_lacking(from, salt, slots));
    }

    /// This node has made an ordinary cut of `round`, which serves as well.
    pub fn note_cut(&mut self, round: Round) {
        self.case.take_if(|(of, _)| *of == round);
    }

    /// The round and the entries to cut, once it is plain that the round leaves them out.
    pub fn advance(
        &mut self,
        base: &mut Base,
        pool: &Pool,
        voter: &Voter,
    ) -> Option<(Round, Vec<Arc<Held>>)> {
        let is_settled = |of: Round| of < base.round() || voter.first_vote_at.is_some();
        let (round, probe) = self.case.as_ref().filter(|(of, _)| is_settled(*of))?;
        let (round, [mut entries, _]) = (*round, probe.outcome(base)?);
        self.case = None;
        let view = base.kernel.joined_view();
        entries.retain(|held| {
            view.is_raised_by(held.entry()) && !base.peers.is_equivocator(held.entry().slot)
        });
        let mut entries = worth_cutting(entries, |slot| is_passed_over(pool, &view, slot, round));
        Held::check_all(&base.cx.roster, &entries, &mut base.cx.rng);
        entries.retain(|held| held.verdict() == Some(true));
        (!entries.is_empty() && base.kernel.closed_for().is_none()).then_some((round, entries))
    }
}
