//! A member that had to stand in for a failed cutter keeps the first turn, for as long as it does well.
//!
//! With a new order in every round, liars would cut first in a third of them, and cost a step each time.
//! Nodes learn the **incumbent** from whose cuts are sealed, so one that has missed it knows a round later.
//!
//! The cutter's machine decides much of a round's length, so one that is slower than the others **resigns**. It judges
//! that itself, since all must agree. A liar gains nothing by that, as no word gives anyone the turn.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Stock;
use crate::base::Base;
use crate::lattice::{Cut, Round};
use crate::spread::Wave;
use crate::timing::SAMPLE_MAX;
use crate::{Message, NodeId, Time};

/// Each multiple of this begins with no incumbent, so that one which only just does well enough is rid of.
const TERM_ROUNDS: Round = 128;
/// A member that has offered the sealed cut first in so many rounds on end is its author, whoever had the turn.
const FIRST_FOR_ROUNDS: u32 = 4;

#[derive(Default)]
pub(crate) struct Incumbency {
    /// Each cutter's last cut, and when it came. A liar can offer another's cut, but hardly sooner.
    cuts: BTreeMap<NodeId, (Cut, Time)>,
    /// Each cutter's last cut that this node has vouched for in its turn.
    vouched: BTreeMap<NodeId, Cut>,
    /// Who has offered the last rounds' sealed cuts first, and in how many. Two cutters that each have the turn at some
    /// nodes can make the same cut, and those nodes would never come to agree.
    first: Option<(NodeId, u32)>,
    /// Whether the last round ended without its wave.
    was_stifled: bool,
    /// Whether its advocate had to cut.
    was_censored: bool,
    /// How long after its wave's first entry another member's cut has come, on average. Those that failed count too.
    others_take: Option<Duration>,
    /// Whether the last round's cut was this node's, and took hardly longer.
    was_quick: bool,
    /// The last round in which each member has resigned.
    resigned: BTreeMap<NodeId, Round>,
}

impl Incumbency {
    pub fn note_cut(&mut self, base: &Base, cutter: NodeId, cut: Cut) {
        if self.cuts.get(&cutter).is_none_or(|(last, _)| *last != cut) {
            self.cuts.insert(cutter, (cut, base.cx.now));
        }
    }

    /// The cutter that had its turn counts as the cut's author, before any whose copy came sooner.
    pub fn note_vouch(&mut self, base: &Base, cutter: NodeId, cut: Cut) {
        self.note_cut(base, cutter, cut);
        self.vouched.insert(cutter, cut);
    }

    /// The round's first cut has come `at`, from a cutter of that rank.
    pub fn time_cut(
        &mut self,
        base: &mut Base,
        wave: &Wave,
        (cutter, rank): (NodeId, u32),
        at: Time,
    ) {
        let (me, round) = (base.cx.me, base.round());
        let took = at.saturating_sub(wave.first_entry_at.unwrap_or(at)).min(SAMPLE_MAX);
        let usual = self.others_take.unwrap_or(took);
        let is_quick = took <= usual + base.pace.linger() / 2;
        let was_quick = std::mem::replace(&mut self.was_quick, cutter == me && is_quick);
        if cutter != me || rank > 0 {
            return self.others_take = Some((usual * 3 + took) / 4);
        }
        let would_stay = base.incumbent() == Some(me) || base.order(round).drawn() != me;
        // Among liars, the next cutter may well be one.
        let may_resign = base.cx.roster.has_takes() && !base.pace.is_troubled(base.cx.now);
        if !is_quick && !was_quick && would_stay && may_resign && !base.cx.grid.is_flat() {
            base.cx.send_all(base.cx.roster.voters().iter().collect(), Message::Resign(round));
        }
    }

    pub fn handle_resign(&mut self, from: NodeId, round: Round) {
        self.resigned.insert(from, round);
    }

    /// How many members have offered a cut of `round`.
    pub fn cutters_of(&self, round: Round) -> usize {
        self.cuts.values().filter(|(cut, _)| cut.round == round).count()
    }

    /// Call this when a round has begun, before the wave hears of it. Gives that round's incumbent.
    pub fn choose(&mut self, base: &mut Base, stock: &Stock) -> Option<NodeId> {
        let (ended, mut incumbent) = (base.round() - 1, base.incumbent());
        let first = base.order(ended).members()[0];
        base.peers.note_turn(first, self.cuts.get(&first).is_some_and(|it| it.0.round == ended));
        let offers = |cut: Cut| self.cuts.iter().filter(move |(_, (offered, _))| *offered == cut);
        let cuts = base.kernel.seals().iter().flat_map(|it| it.warrant().cut());
        let soonest = cuts.filter(|it| it.round == ended).flat_map(|it| offers(*it));
        self.first = soonest.min_by_key(|(_, (_, at))| *at).map(|(&id, _)| {
            (id, self.first.filter(|it| it.0 == id).map_or(1, |it| it.1.saturating_add(1)))
        });
        let steady = self.first.filter(|it| it.1 >= FIRST_FOR_ROUNDS).map(|it| it.0);
        let author = |cut: &Cut| {
            let order = |&(id, (_, at)): &(&NodeId, &(Cut, Time))| {
                (Some(*id) != steady, self.vouched.get(id) != Some(cut), *at)
            };
            offers(*cut).min_by_key(order).map(|(cutter, _)| *cutter)
        };
        let sealed = Vec::from_iter(base.kernel.seals().iter().flat_map(|sealed| {
            let cut = sealed.warrant().cut()?;
            Some((*cut, author(cut)?, sealed.filled().items().len()))
        }));
        self.cuts.retain(|_, (cut, _)| {
            (cut.round > ended || cut.is_live_in(ended)) && sealed.iter().all(|it| it.0 != *cut)
        });
        self.vouched.retain(|id, _| self.cuts.contains_key(id));
        let was_stifled = std::mem::take(&mut self.was_stifled);
        let (mut served, mut has_censored) = (Vec::new(), std::mem::take(&mut self.was_censored));
        for (cut, cutter, size) in sealed {
            let is_first = base.rank(cut.round, cutter) == 0;
            let place = base.order(ended).members().iter().position(|id| *id == cutter);
            if cut.round == ended && !stock.is_slight(size) {
                served.push((place, cutter));
            } else if cut.round == ended && is_first {
                self.was_stifled = stock.has_twice(base, size);
            } else {
                // Such a seal comes about when its round ends, so only some nodes have it by then.
                let is_late = !is_first && base.order(cut.round).advocate() == cutter;
                has_censored |= is_late && cut.round < ended;
                self.was_censored |= is_late && cut.round == ended;
            }
        }
        if let Some((_, cutter)) = served.into_iter().min() {
            let stays = match incumbent == Some(cutter) {
                true => !has_censored,
                // Nodes differ over who is absent or late, and must still agree on this.
                false => was_stifled || base.order(ended).drawn() != cutter,
            };
            incumbent = (stays && self.resigned.get(&cutter) != Some(&ended)).then_some(cutter);
        } else if self.was_stifled {
            incumbent = None;
        }
        // A hidden member's cuts would pass through relays.
        incumbent.take_if(|id| base.hidden().contains(*id));
        // Among a few, a failed cutter costs little.
        incumbent.filter(|_| !base.round().is_multiple_of(TERM_ROUNDS) && !base.cx.grid.is_flat())
    }
}
