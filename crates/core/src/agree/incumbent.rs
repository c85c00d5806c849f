//! A member that had to stand in for a failed cutter keeps the first turn, for as long as it does well.
//!
//! With a new order in every round, liars would cut first in a third of them, and cost a step each time.
//! Nodes learn the **incumbent** from whose cuts are sealed, so one that has missed it knows a round later.

use std::collections::BTreeMap;

use super::Stock;
use crate::base::Base;
use crate::lattice::{Cut, Round};
use crate::{NodeId, Time};

/// Each multiple of this begins with no incumbent, so that one which only just does well enough is rid of.
const TERM_ROUNDS: Round = 128;

#[derive(Default)]
pub(crate) struct Incumbency {
    /// Each cutter's last cut, and when it came. A liar can offer another's cut, but hardly sooner.
    cuts: BTreeMap<NodeId, (Cut, Time)>,
    /// Whether the last round ended without its wave.
    was_stifled: bool,
    /// Whether its advocate had to cut.
    was_censored: bool,
}

impl Incumbency {
    pub fn note_cut(&mut self, base: &Base, cutter: NodeId, cut: Cut) {
        if self.cuts.get(&cutter).is_none_or(|(last, _)| *last != cut) {
            self.cuts.insert(cutter, (cut, base.cx.now));
        }
    }

    /// The cutter that had its turn counts as the cut's author, before any whose copy came sooner.
    pub fn note_vouch(&mut self, cutter: NodeId, cut: Cut) {
        self.cuts.insert(cutter, (cut, Time::ZERO));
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
        let author = |cut: &Cut| {
            let offers = self.cuts.iter().filter(|(_, (offered, _))| offered == cut);
            offers.min_by_key(|(_, (_, at))| *at).map(|(cutter, _)| *cutter)
        };
        let sealed = Vec::from_iter(base.kernel.seals().iter().flat_map(|sealed| {
            let cut = sealed.warrant().cut()?;
            Some((*cut, author(cut)?, sealed.filled().items().len()))
        }));
        self.cuts.retain(|_, (cut, _)| {
            (cut.round > ended || cut.is_live_in(ended)) && sealed.iter().all(|it| it.0 != *cut)
        });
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
            incumbent = stays.then_some(cutter);
        } else if self.was_stifled {
            incumbent = None;
        }
        // A hidden member's cuts would pass through relays.
        incumbent.take_if(|id| base.hidden().contains(*id));
        // Among a few, a failed cutter costs little.
        incumbent.filter(|_| !base.round().is_multiple_of(TERM_ROUNDS) && !base.cx.grid.is_flat())
    }
}
