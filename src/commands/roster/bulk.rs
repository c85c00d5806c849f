//! Makes few large changes of many small ones, under wire version 9.

use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::roster::{CHANGE_BYTES_MAX, Edit};

use super::labels::EDIT_BYTES_MAX;
use super::plan::CHANGE_HEAD_BYTES;

/// A large change ends the way back to version 8, which is not worth it to save so few.
const SMALL_CHANGES_MAX: usize = 4;
/// Each voter and follower must fetch a change before it can go on. Among more than this, some have thin links, and the
/// change takes two hops.
const FEW_SITES: usize = 32;
/// There, a change takes under a second on a link of 3 Mbit/s.
const SPREAD_BYTES_MAX: usize = 256 << 10;

/// Every node keeps every change, so one that would repeat this much of a pool's ratings names only those that it alters.
const REPEATED_BYTES_MAX: usize = 1 << 10;
/// That ends the way back to version 8 too, so it waits for so many changes after the switch from there.
const CHANGES_ON_TRIAL: usize = 16;
const NO_WAY_BACK: &str = "Once this is in force, the fleet cannot go back to wire version 8.\n";

/// Whether large changes must be kept short, and far enough apart for sites on thin links to catch up.
pub fn is_spread_widely(roster: &Roster) -> bool {
    roster.voters().len() + roster.followers() > FEW_SITES
}

/// `steps` as they are, unless they are many or one is too long. Then neighbours share a change.
pub fn merged(roster: &Roster, steps: Vec<Vec<Edit>>, remarks: &mut String) -> Vec<Vec<Edit>> {
    let are_small = steps.len() <= SMALL_CHANGES_MAX
        && steps.iter().all(|edits| encode(edits).len() <= EDIT_BYTES_MAX);
    let adds_voters = steps.iter().flatten().any(|edit| matches!(edit, Edit::Add(_)));
    if are_small || adds_voters || !roster.has_takes() {
        return steps;
    }
    *remarks += NO_WAY_BACK;
    let most = if is_spread_widely(roster) { SPREAD_BYTES_MAX } else { CHANGE_BYTES_MAX };
    let (mut changes, mut room) = (Vec::<Vec<Edit>>::new(), 0);
    for edits in steps.into_iter().map(|edits| roster.condensed(edits)) {
        let bytes = encode(&edits).len();
        match changes.last_mut() {
            Some(last) if bytes <= room => last.extend(edits),
            _ => {
                changes.push(edits);
                room = most - CHANGE_HEAD_BYTES;
            }
        }
        room = room.saturating_sub(bytes);
    }
    changes
}

/// The edits of the change after `roster`, without the ratings that stay as they are, if those are many.
pub fn unrepeated(roster: &Roster, edits: Vec<Edit>, remarks: &mut String) -> Vec<Edit> {
    let recent = roster.changes().iter().rev().take(CHANGES_ON_TRIAL);
    let is_on_trial = recent
        .flat_map(|it| &it.change.edits)
        .chain(&edits)
        .any(|it| matches!(it, Edit::Version(_)));
    if is_on_trial || !roster.has_takes() || !edits.iter().any(|it| matches!(it, Edit::Pool(_))) {
        return edits;
    }
    let condensed = roster.condensed(edits.clone());
    let amends = condensed.iter().any(|it| matches!(it, Edit::Amend(_)));
    if !amends || encode(&condensed).len() + REPEATED_BYTES_MAX > encode(&edits).len() {
        return edits;
    }
    if !remarks.contains(NO_WAY_BACK) {
        *remarks += NO_WAY_BACK;
    }
    condensed
}
