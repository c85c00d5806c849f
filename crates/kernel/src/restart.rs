//! Puts a stopped site under a roster that begins from the operator's choice of view (H8).

use crate::crypto::Digest;
use crate::lattice::Certificate;
use crate::log::Header;
use crate::roster::Edit;
use crate::{Kernel, Roster, RosterProof, Salvage};

#[derive(Debug, PartialEq, Eq)]
pub enum RestartError {
    /// The roster's last change is no restart.
    NoRestart,
    OtherView,
    /// The site may have signed under that roster, and would forget it.
    Begun,
    /// The site has been under a roster that does not lead to that one.
    Rival,
}

/// The edit that restarts `roster` from a verified salvage.
pub fn restart_edit(roster: &Roster, from: &Salvage) -> Edit {
    let contents = from.contents(roster);
    Edit::Restart { view: contents.hash(), weight: contents.view().weight() }
}

/// The checkpoint that replaces a site's `records`. `proof` is the one in its folder.
pub fn restart_record(
    listed: &Roster,
    from: &Salvage,
    mut records: Vec<Vec<u8>>,
    proof: Option<RosterProof>,
) -> Result<Vec<u8>, RestartError> {
    let restart = Certificate::restart(listed).ok_or(RestartError::NoRestart)?;
    let stored = Header::take_from(&mut records).unwrap_or_default();
    let mut entered = vec![stored.changes];
    if let Some(RosterProof { changes, .. }) = proof {
        entered.push(changes);
    }
    for changes in entered {
        if changes.starts_with(listed.changes()) {
            return Err(RestartError::Begun);
        }
        if !listed.changes().starts_with(&changes) {
            return Err(RestartError::Rival);
        }
    }
    let mut record =
        Kernel::restart_record(listed, &from.contents(listed)).ok_or(RestartError::OtherView)?;
    Header { proof: Some(restart), ..Header::under(listed) }.put_before(&mut record);
    Ok(record)
}

/// The digest of the restart that `records` begin, if they hold no vote or view above its own.
pub fn unused_restart(mut records: Vec<Vec<u8>>) -> Option<Digest> {
    let Header { changes, proof, .. } = Header::take_from(&mut records)?;
    // Any other roster is entered on a quorum's signatures.
    let begun_at = proof.filter(|it| it.votes.signers.is_empty())?.height();
    let mut stated = records.iter().filter_map(|record| Kernel::stated_in(record));
    let is_unused = stated.all(|(voted, snapshot)| voted.max(snapshot) <= begun_at);
    changes.last().filter(|_| is_unused).map(|last| last.change.digest())
}
