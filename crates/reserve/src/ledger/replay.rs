//! Works accounts out again from the views that prove them, each of which may have only some slots.

use std::collections::BTreeMap;

use stillframe_kernel::NodeId;

use super::{Account, Key, changed_in};
use crate::Seen;

/// The accounts that `is_wanted`, from `views` in the order of their heights.
pub fn replay<'a>(
    views: impl IntoIterator<Item = &'a Seen>,
    is_wanted: impl Fn(&Key) -> bool,
) -> BTreeMap<Key, Account> {
    let (mut accounts, mut last) =
        (BTreeMap::<_, Account>::new(), BTreeMap::<NodeId, &Seen>::new());
    let restart = |it: &Seen| it.roster.restarted_by(it.roster.number());
    for seen in views {
        for slot in seen.listers() {
            let earlier = last.insert(slot, seen);
            // A set-back shows in the site's count of turns, which lists of wire version 8 lack.
            let turns = |it: &Seen| it.listed(slot).map(|claims| claims.forgotten.turns);
            let is_set_back = |it| seen.roster.has_takes() && turns(seen) < turns(it);
            let follows = earlier.is_none_or(|it| restart(it) == restart(seen) && !is_set_back(it));
            for key in changed_in(slot, earlier, seen).filter(&is_wanted) {
                accounts.entry(key).or_default().observe(key, seen, 0, follows);
            }
        }
    }
    accounts
}
