//! Changes that are signed but not shown to be in force, and that a later command carries out too.

use anyhow::{Result, ensure};
use stillframe_core::Roster;
use stillframe_core::handover::Fate;
use stillframe_core::roster::Edit;
use stillframe_core::roster::pools::{Cause, PoolEdit};

use crate::commands::pools::FreeFrom;

pub fn is_on_a_site(cause: &Cause) -> bool {
    matches!(cause, Cause::Key(_) | Cause::Ratings(_))
}

/// Refuses if one of them frees a period that `word` does not. A key goes on selling until the change
/// that ends it is in force, so the period that was signed with that change may be too early by now.
/// `concerns` chooses the doubts, by their cause and by whether `word` has a period for their pool.
pub fn check_word(
    roster: &Roster,
    fate: &Fate,
    word: &FreeFrom,
    concerns: impl Fn(&Cause, bool) -> bool,
) -> Result<()> {
    let (words, in_force) = (word.edits(roster, 0)?, roster.earlier(fate.in_force()));
    for pool in roster.pools().all().iter().filter(|it| it.open_until.is_none()) {
        let name = &pool.terms.name;
        let given = words.iter().find_map(|edit| match edit {
            Edit::Pool(PoolEdit::FreeFrom { pool, period, .. }) if pool == name => Some(*period),
            _ => None,
        });
        // A pending change may cast a doubt, or give a period to one that is in force.
        let settled = in_force.as_ref().and_then(|it| it.pools().named(name));
        for doubt in
            pool.doubts.iter().filter(|it| settled.is_none_or(|old| !old.doubts.contains(it)))
        {
            let is_concerned = concerns(&doubt.cause, given.is_some());
            let Some(signed) = doubt.free_from.filter(|_| is_concerned) else { continue };
            ensure!(
                given.is_some_and(|given| given <= signed),
                "nothing was changed: a change was signed with --free-from {name}={signed}, and \
                 would be carried out too. If that period may have gone on sale since, run \
                 `stillframe roster withdraw` and then this command. If not, give that period again"
            );
        }
    }
    Ok(())
}

/// A line for the summary of a change that follows `roster`.
pub fn remark(roster: &Roster, fate: &Fate) -> Option<String> {
    let last = roster.earlier(roster.number().checked_sub(fate.unsubmitted)?)?;
    let version = (last.wire_version() != roster.wire_version())
        .then(|| format!(", with wire version {}", roster.wire_version()));
    (fate.unsubmitted > 0).then(|| {
        format!(
            "  PENDING: {} earlier change(s) will come into force first{}.\n",
            fate.unsubmitted,
            version.unwrap_or_default()
        )
    })
}
