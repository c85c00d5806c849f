//! Works accounts out again from the views that prove them, each of which may have only some slots.

use std::collections::BTreeMap;

use stillframe_kernel::NodeId;

use super::{Account, Key, changed_in};
use crate::Seen;

/// The accounts that `is_wanted`, from `views` in the order of their heights. Each comes with the number of
/// set-backs before it, which a view of some slots does not show.
pub fn replay<'a>(
    views: impl IntoIterator<Item = (&'a Seen, usize)>,
    is_wanted: impl Fn(&Key) -> bool,
) -> BTreeMap<Key, Account> {
    let (mut accounts, mut last) =
        (BTreeMap::<_, Account>::new(), BTreeMap::<NodeId, (&Seen, usize)>::new());
    let restart = |it: &Seen| it.roster.restarted_by(it.roster.number());
    for (seen, set_backs) in views {
        for slot in seen.listers() {
            let earlier = last.insert(slot, (seen, set_backs));
            let follows =
                earlier.is_none_or(|it| (restart(it.0), it.1) == (restart(seen), set_backs));
            for key in changed_in(slot, earlier.map(|it| it.0), seen).filter(&is_wanted) {
                accounts.entry(key).or_default().observe(key, seen, [0; 2], follows);
            }
        }
    }
    accounts
}
