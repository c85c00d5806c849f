//! Which of a bundle's entries a node takes in.

use super::{Pool, Unpacking, Wave, may_spread};
use crate::NodeId;
use crate::base::Base;
use crate::message::Pushed;

/// Any further entries in a bundle of `from`'s are ignored.
pub(super) fn entries_max(base: &Base, from: NodeId) -> usize {
    let row = base.cx.grid.row_of(from);
    let voters = if row == base.cx.row() { 1 } else { base.cx.grid.row_members(row).len() };
    voters + base.cx.roster.followers() + base.cx.away.len()
}

/// A row mate may push only its own entry, and a source only those of its row. Either may push any follower's.
pub(super) fn may_push(base: &Base, wave: &Wave, from: NodeId, pushed: &Pushed) -> bool {
    let (slot, grid) = (pushed.slot, &base.cx.grid);
    let row = grid.row_of(from);
    let is_its = || if row == base.cx.row() { slot == from } else { grid.row_of(slot) == row };
    (base.is_following(slot) || base.cx.roster.voters().contains(slot) && is_its())
        && may_spread(base, wave, slot, pushed.seq, pushed.bytes.len())
}

/// The work that taking in `bundle` would cost now. So no liar can cause more by having it done ahead.
pub(crate) fn plan_unpacking(
    base: &Base,
    (pool, wave): (&Pool, &Wave),
    from: NodeId,
    bundle: &[Pushed],
) -> Option<Unpacking> {
    let entries = bundle.iter().take(entries_max(base, from));
    pool.plan_unpacking(base, from, entries.filter(|it| may_push(base, wave, from, it)))
}
