//! Cuts the round's batch, or stands in for those who should have finished the round.

use std::sync::Arc;

use stillframe_kernel::{Filled, Held};

use super::pleas::is_left_out;
use super::probe::Probe;
use super::ripening::news;
use super::{Cuts, Pleas, Ripening, Stock, Voter};
use crate::base::{Base, stagger};
use crate::lattice::{Cut, Round};
use crate::members::Members;
use crate::message::Proposal;
use crate::{Message, NodeId, Time};

/// Voters that are full of shards vouch only for cuts with no coding (R15), so cuts have none once a
/// round has been open for this many steps.
const CODED_FOR_STEPS: u32 = 8;

#[derive(Default)]
pub(crate) struct Cutter {
    round: Round,
    rank: u32,
    /// When it last acted in this round, and how often it has.
    acted_at: Option<Time>,
    acts: u32,
    /// A probe, whether its entries' signatures have been checked, and whether there was a cut when it began.
    probe: Option<(Probe, bool, bool)>,
    /// Its own last cut, whose values it supplies for as long as that is live.
    own: Option<(Proposal, Arc<Filled>)>,
    /// When the voters' objections to that cut will be in, until it has looked at them.
    objected_at: Option<Time>,
    /// Whether it has asked the voters for their shares in this round.
    pub stands_in: bool,
}

/// What the cutter reads of the other steps.
pub(crate) struct RoundState<'a> {
    pub cuts: &'a Cuts,
    pub voter: &'a Voter,
    pub pleas: &'a Pleas,
    /// Someone needs this round to end, even with nothing new.
    pub is_wanted: bool,
}

impl Cutter {
    pub fn handle_lacking(&mut self, from: NodeId, salt: u64, slots: &Members) {
        self.probe.iter_mut().for_each(|(probe, ..)| probe.handle_lacking(from, salt, slots));
    }

    /// Says whether it is time to ask every voter for its shares.
    pub fn advance(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        ripening: &mut Ripening,
        state: RoundState,
    ) -> bool {
        let round = base.round();
        if std::mem::replace(&mut self.round, round) != round {
            self.rank = if base.cx.tuning.leaderless { 0 } else { base.rank(round, base.cx.me) };
            (self.acted_at, self.acts, self.probe, self.stands_in) = Default::default();
            self.own.take_if(|(proposal, _)| !proposal.cut.is_live_in(round));
        }
        self.own.iter().for_each(|(_, filled)| stock.batches.hold(filled));
        self.advance_probe(base, stock, ripening, &state);
        self.meet_objections(base, stock, &state);

        let RoundState { cuts, voter, is_wanted, .. } = state;
        let step = base.pace.step();
        // A cut that has no seal, and whose entries cannot be had in all that time, has some that did
        // not spread.
        if voter.first_vote_at.is_none()
            && base.round() > 8
            && stock.batches.is_gathering()
            && cuts.first.is_some_and(|(at, _)| base.cx.is_due(at + step))
        {
            base.pace.note_trouble(base.cx.now);
        }
        let due_at = match (voter.first_vote_at, cuts.first) {
            (Some(at), _) => at + stagger(self.rank.max(1), step),
            (None, Some((at, rank))) => at + stagger(self.rank.saturating_sub(rank).max(1), step),
            (None, None) => {
                let is_wanted = is_wanted || voter.is_waiting(base);
                let Some(at) = ripening.here_at(base, stock, is_wanted, self.rank == 0) else {
                    return false;
                };
                at + stagger(self.rank, base.pace.cut_step())
            }
        };
        let cycle = stagger(base.cx.roster.voters().len() as u32 + 1, step);
        if self.probe.is_some()
            || !base.cx.is_due(due_at.max(self.acted_at.map_or(Time::ZERO, |at| at + cycle)))
        {
            return false;
        }
        (self.acted_at, self.acts) = (Some(base.cx.now), self.acts + 1);
        base.cx.after(cycle);
        if voter.first_vote_at.is_none() {
            match &self.own {
                // Slow voters must in the end have time to finish one cut.
                Some((proposal, _))
                    if proposal.cut.round == round && !self.acts.is_power_of_two() =>
                {
                    base.cx.broadcast(Message::Cut(Box::new(proposal.clone())));
                }
                _ => self.begin_cut(base, stock, &state),
            }
        }
        let is_under_way = voter.is_waiting(base) || cuts.first.is_some();
        self.stands_in |= is_under_way;
        is_under_way
    }

    /// Cuts once more if voters have sent a plea that its cut lacks. The next stand-in would lack it too.
    fn meet_objections(&mut self, base: &mut Base, stock: &mut Stock, state: &RoundState) {
        let Some((proposal, filled)) = &self.own else { return };
        let is_refused = proposal.cut.round == self.round
            && state.voter.first_vote_at.is_none()
            && state.pleas.required(base).is_some_and(|plea| is_left_out(plea, filled));
        if is_refused && self.objected_at.is_some_and(|at| base.cx.is_due(at)) {
            self.cut(base, stock, state, filled.items().to_vec());
            self.objected_at = None;
        }
    }

    fn begin_cut(&mut self, base: &mut Base, stock: &mut Stock, state: &RoundState) {
        let view = base.kernel.joined_view();
        let all = Vec::from_iter(news(base, &stock.pool, &view));
        // A slow owner's entry reaches the voters at very different times, and the rest should not wait.
        let spread_by = base.cx.now.saturating_sub(base.pace.quorum());
        let spread = all.iter().flat_map(|held| match held.entry().slot {
            slot if base.peers.slow.contains(slot) => {
                stock.pool.newest_by(slot, self.round, spread_by)
            }
            _ => Some(*held),
        });
        let mut entries =
            Vec::from_iter(spread.filter(|it| view.is_raised_by(it.entry())).cloned());
        if entries.is_empty() {
            entries.extend(all.into_iter().cloned());
        }
        // Among a few, each holds every entry from its owner, but that may have signed it falsely.
        if base.cx.grid.is_flat() && !base.pace.is_troubled(base.cx.now) {
            Held::check_all(&base.cx.roster, &entries, &mut base.cx.rng);
        }
        if base.pace.is_troubled(base.cx.now) {
            self.probe = Some((Probe::begin(base, entries), false, state.cuts.first.is_some()));
            base.cx.go_on_soon();
        } else {
            self.cut(base, stock, state, entries);
        }
    }

    fn advance_probe(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        ripening: &mut Ripening,
        state: &RoundState,
    ) {
        let Some((probe, is_checked, had_cut)) = &mut self.probe else { return };
        if state.voter.first_vote_at.is_some() || (state.cuts.first.is_some() && !*had_cut) {
            (self.probe, self.acted_at) = (None, None);
            return;
        }
        // The signatures are checked while the probe is out.
        if !base.cx.outputs.is_empty() && !*is_checked {
            return base.cx.go_on_soon();
        }
        if !std::mem::replace(is_checked, true) {
            Held::check_all(&base.cx.roster, probe.entries(), &mut base.cx.rng);
            return base.cx.go_on_soon();
        }
        let Some([ripe, unripe]) = probe.outcome(base) else { return };
        self.probe = None;
        ripening.note_unripe(&unripe);
        if ripe.is_empty()
            && !state.is_wanted
            && state.cuts.first.is_none()
            && !state.voter.is_waiting(base)
        {
            return self.acted_at = None;
        }
        self.cut(base, stock, state, ripe);
    }

    fn cut(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        state: &RoundState,
        mut entries: Vec<Arc<Held>>,
    ) {
        for forged in entries.extract_if(.., |held| held.verdict() == Some(false)) {
            stock.pool.drop_forged(base, forged.entry().slot);
        }
        if let Some(plea) = state.pleas.required(base) {
            match entries.binary_search_by_key(&plea.entry().slot, |held| held.entry().slot) {
                Ok(at) if entries[at].entry().seq >= plea.entry().seq => {}
                Ok(at) => entries[at] = plea.clone(),
                Err(at) => entries.insert(at, plea.clone()),
            }
        }
        let filled = Arc::new(Filled::new(entries).expect("they are in slot order"));
        let bytes = filled.value_bytes();
        crate::tr!(base, "cut {} {:?}", self.rank, Vec::from_iter(base.cx.roster.voters().iter().filter(|s| filled.batch().entry(*s).is_none_or(|e| e.seq != crate::lattice::seq_of(self.round))).map(|s| (s, stock.wave.awaited().contains(s) as u8))));
        let is_stuck = (state.cuts.first)
            .is_some_and(|(at, _)| base.cx.now > at + base.pace.step() * CODED_FOR_STEPS);
        let is_coded = bytes >= base.cx.tuning.code_from_bytes && !is_stuck;
        let root = is_coded.then(|| base.kernel.code(&filled)).flatten();
        let wave_in = stock.wave.next_in(base, filled.items().len(), bytes);
        let proposal = Proposal {
            cut: Cut { round: self.round, batch: filled.batch().id(), root, renewed: false },
            places: filled.batch().places(),
            wave_in_micros: wave_in.as_micros().try_into().unwrap_or(u32::MAX),
        };
        // Other regions are further away.
        let mut to: Vec<_> =
            [base.cx.me].into_iter().chain(base.cx.grid.outward_from(base.cx.me)).collect();
        to.reverse();
        base.cx.send_all(to, Message::Cut(Box::new(proposal.clone())));
        stock.batches.hold(&filled);
        self.own = Some((proposal, filled));
        self.objected_at = Some(base.cx.now + base.pace.quorum());
    }
}
