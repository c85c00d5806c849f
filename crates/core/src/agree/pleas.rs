//! Keeps an owner from being left out for ever, whoever cuts and however the rounds are timed.
//!
//! An owner that is passed over **pleads**: it sends its entry to every voter, so that any correct cutter
//! takes it. Liars that outrun every correct cutter could still leave it out. So each slot in turn has a
//! run of rounds in which voters that hold its plea vouch for no cut without it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_kernel::{Filled, Held};

use super::Stock;
use crate::base::{Base, Chore};
use crate::lattice::{Cut, LIVE_ROUNDS, Published, Round, may_cut};
use crate::members::Members;
use crate::spread::may_spread;
use crate::{Message, NodeId};

/// A plea counts only once it is this old, so a liar that pleads with only some voters seldom costs a cut.
const PLEA_ROUNDS_MIN: Round = 16;
const PASSED_ON_BY: usize = 4;
/// Beyond this, the pleas whose runs are furthest off are dropped. Their owners go on pleading.
const BYTES_MAX: usize = 8 << 20;

struct Plea {
    /// What this node insists on, and since which round.
    first: Arc<Held>,
    since: Round,
    /// What it cuts. A liar may have pleaded with another entry at each voter.
    highest: Arc<Held>,
    /// Those who have raised that in this round. Each may once, since each time can cost a new cut.
    raised_by: Members,
}

#[derive(Default)]
pub(crate) struct Pleas {
    /// Those that the snapshot does not cover.
    pleaded: BTreeMap<NodeId, Plea>,
}

pub(super) fn is_left_out(plea: &Held, filled: &Filled) -> bool {
    filled.batch().entry(plea.entry().slot).is_none_or(|it| it.seq < plea.entry().seq)
}

/// The slot whose run `round` is in. A run's last ballot can rest on no seal from before the run.
fn slot_of_run(base: &Base, round: Round) -> Option<NodeId> {
    let voters = base.cx.roster.voters();
    voters.iter().nth((round / LIVE_ROUNDS % voters.len() as u64) as usize)
}

/// Whether a batch of `round` has nothing but what voters may insist on.
pub(super) fn is_bare(base: &Base, round: Round, filled: &Filled) -> bool {
    filled.batch().entries().iter().all(|it| Some(it.slot) == slot_of_run(base, round))
}

impl Pleas {
    /// Says whether it is a signed entry that would raise the snapshot.
    pub fn handle_plea(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        from: NodeId,
        entry: Published,
    ) -> bool {
        let (slot, seq, round) = (entry.slot, entry.seq, base.round());
        let is_news = base.cx.roster.voters().contains(slot)
            && seq > base.kernel.snapshot().view.seq(slot)
            && (may_cut(seq, round) || may_cut(seq, round + 1))
            && base.cx.roster.allows(slot, seq, &entry.value)
            && base.allows(from, Chore::Plea);
        let Some(held) = is_news.then(|| Held::new(entry)).flatten() else { return false };
        let known =
            stock.pool.find(slot, seq, None).filter(|known| known.signed() == held.signed());
        let held = known.cloned().unwrap_or(held);
        if !held.is_signed(&base.cx.roster) {
            base.ban(from);
            return false;
        }
        let new = Plea {
            first: held.clone(),
            since: round,
            highest: held.clone(),
            raised_by: Members::default(),
        };
        let plea = self.pleaded.entry(slot).or_insert(new);
        let highest = plea.highest.entry().seq;
        if may_cut(seq, round)
            && (seq > highest || !may_cut(highest, round))
            && !plea.raised_by.contains(from)
        {
            plea.raised_by.insert(from);
            plea.highest = held.clone();
        }
        self.shed(base);
        if may_spread(base, &stock.wave, slot, seq, held.value().len()) {
            stock.pool.insert(base, held, None);
        }
        true
    }

    fn shed(&mut self, base: &Base) {
        let bytes_of = |it: &Plea| it.first.value().len() + it.highest.value().len();
        let mut bytes: usize = self.pleaded.values().map(bytes_of).sum();
        while bytes > BYTES_MAX {
            let running = slot_of_run(base, base.round()).unwrap_or_default();
            let passed = self.pleaded.range(..running).next_back();
            let Some((&slot, _)) = passed.or(self.pleaded.last_key_value()) else { return };
            bytes -= self.pleaded.remove(&slot).as_ref().map_or(0, bytes_of);
        }
    }

    /// The snapshot has risen.
    pub fn note_snapshot(&mut self, base: &mut Base) {
        let (view, round) = (&base.kernel.snapshot().view, base.round());
        self.pleaded.retain(|slot, Plea { first, .. }| {
            first.entry().seq > view.seq(*slot) && may_cut(first.entry().seq, round)
        });
        self.pleaded.values_mut().for_each(|plea| plea.raised_by = Members::default());
        self.pass_on(base);
    }

    /// An owner may be cut off from a cutter that the rest can reach. So in each round a few voters
    /// send it one of the pleas that are still left out.
    fn pass_on(&self, base: &mut Base) {
        let old = self.pleaded.values().filter(|it| it.since < base.round());
        let (old, voters) = (Vec::from_iter(old), base.cx.roster.voters().len());
        if !old.is_empty() && base.cx.below(voters) < PASSED_ON_BY {
            let plea = old[base.cx.below(old.len())].highest.published();
            let cutter = base.cutter_at(0);
            base.cx.send_all(Vec::from_iter(cutter), Message::Plea(Box::new(plea)));
        }
    }

    /// The plea of the slot whose run `round` is in.
    fn due(&self, base: &Base, round: Round) -> Option<&Plea> {
        let slot = slot_of_run(base, round)?;
        self.pleaded.get(&slot).filter(|_| !base.peers.is_equivocator(slot))
    }

    /// The entry that a cut of this round must have, or a newer one.
    pub fn required(&self, base: &Base) -> Option<&Arc<Held>> {
        let highest = self.due(base, base.round()).map(|plea| &plea.highest);
        highest.filter(|held| may_cut(held.entry().seq, base.round()))
    }

    /// If so, the cutter is sent the plea.
    pub fn objects_to(&self, base: &mut Base, cutter: NodeId, cut: &Cut, filled: &Filled) -> bool {
        let due = self
            .due(base, cut.round)
            .filter(|plea| plea.since + PLEA_ROUNDS_MIN <= cut.round)
            .map(|plea| &plea.first)
            .filter(|held| may_cut(held.entry().seq, cut.round));
        let plea = due.filter(|held| is_left_out(held, filled)).map(|held| held.published());
        plea.map(|plea| base.cx.send(cutter, Message::Plea(Box::new(plea)))).is_some()
    }
}
