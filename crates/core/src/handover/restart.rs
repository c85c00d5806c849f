//! Puts a stopped site under a roster that begins from the operator's choice of view (H8).

use std::sync::Arc;

use stillframe_kernel::{Contents, Held, Kernel};

use super::Note;
use super::header::Header;
use crate::lattice::{Certificate, Entry, Published, Version};
use crate::roster::Edit;
use crate::{Roster, Snapshot};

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

/// The edit that restarts `roster` from a verified snapshot, or else with every slot empty.
pub fn restart_edit(roster: &Roster, from: Option<&Snapshot>) -> Edit {
    let contents = contents(roster, from);
    Edit::Restart { view: contents.hash(), weight: contents.view().weight() }
}

/// Slots that have been added since the snapshot are empty.
fn contents(roster: &Roster, from: Option<&Snapshot>) -> Arc<Contents> {
    let empty = Snapshot::genesis(roster);
    let Snapshot { view, values, .. } = from.unwrap_or(&empty);
    let mut view = view.clone();
    view.0.resize(roster.slots(), Version::default());
    let held = |&Entry { slot, seq, .. }: &Entry| {
        let value = values[usize::from(slot)].clone();
        Held::new(Published { slot, seq, signature: [0; 64], value })
    };
    Contents::gather(view, held).expect("a snapshot has its view's values")
}

/// The checkpoint that replaces a site's `records`. `proof` is the one in its folder.
pub fn restart_record(
    listed: &Roster,
    from: Option<&Snapshot>,
    mut records: Vec<Vec<u8>>,
    proof: Option<Note>,
) -> Result<Vec<u8>, RestartError> {
    let restart = Certificate::restart(listed).ok_or(RestartError::NoRestart)?;
    let stored = Header::take_from(&mut records).unwrap_or_default();
    let mut entered = vec![stored.changes];
    if let Some(Note::InForce { changes, .. }) = proof {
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
        Kernel::restart_record(listed, &contents(listed, from)).ok_or(RestartError::OtherView)?;
    Header { proof: Some(restart), ..Header::under(listed) }.put_before(&mut record);
    Ok(record)
}
