//! Which of a bundle's entries a node takes in.

use super::{Pool, Unpacking, Wave, may_spread};
use crate::NodeId;
use crate::base::Base;
use crate::message::Pushed;

/// Any further entries in a bundle of `from`'s are ignored.
pub(super) fn entries_max(base: &Base, from: NodeId) -> usize {
    let row = base.cx.grid.row_of(from);
    let voters = if row == base.cx.row() { 1 } else { base.cx.grid.row_members(row).len() };
    voters + base.cx.roster.followers() + base.cx.away.len() + base.peers.silent.len()
}

/// A row mate may push its own entry, and a source those of its row. Either may push any that [`is_carried`].
pub(super) fn may_push(base: &Base, wave: &Wave, from: NodeId, pushed: &Pushed) -> bool {
    let slot = pushed.slot;
    (is_carried(base, from, slot)
        || base.cx.roster.voters().contains(slot) && is_its(base, from, slot))
        && may_spread(base, wave, slot, pushed.seq, pushed.bytes.len())
}

/// Whether an entry of `slot` in `from`'s bundle has come through a gateway.
///
/// A voter that is away answers no polls. So that shows it to every peer, even one that has missed its word.
pub(super) fn is_carried(base: &Base, from: NodeId, slot: NodeId) -> bool {
    base.is_following(slot) || base.peers.silent.contains(slot) && !is_its(base, from, slot)
}

fn is_its(base: &Base, from: NodeId, voter: NodeId) -> bool {
    let (grid, row) = (&base.cx.grid, base.cx.grid.row_of(from));
    if row == base.cx.row() { voter == from } else { grid.row_of(voter) == row }
}

/// Whether the carried entries in `from`'s bundles have their signatures checked as they come.
///
/// G6: every voter checks a guest's signature, and the cut should not have to wait for that.
/// The cutter takes a relay's word for a sample, as for voters' entries, and checks the rest while its cut travels.
pub(super) fn checks_at_once(base: &mut Base, from: NodeId) -> bool {
    base.cutter_at(0).is_some()
        || base.cx.grid.row_of(from) == base.cx.row()
        || base.pace.is_troubled(base.cx.now)
}

/// The work that taking in `bundle` would cost now. So no liar can cause more by having it done ahead.
///
/// Of the signatures, only followers' are checked ahead. See `journal/a-voters-computing.md`.
pub(crate) fn plan_unpacking(
    base: &mut Base,
    (pool, wave): (&Pool, &Wave),
    from: NodeId,
    bundle: &[Pushed],
) -> Option<Unpacking> {
    let checks = checks_at_once(base, from);
    let entries = bundle.iter().take(entries_max(base, from));
    let entries = entries.filter(|it| may_push(base, wave, from, it));
    pool.plan_unpacking(base, from, entries, |slot| checks && base.cx.roster.is_follower(slot))
}
