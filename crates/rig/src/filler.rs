//! Makes a large roster quickly. To make and check real keys would take two milliseconds for each.

use std::path::Path;

use anyhow::Result;
use stillframe_config::keys::read_secret;
use stillframe_config::{read_roster, replace_roster};
use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::handover::Fate;
use stillframe_core::roster::{Edit, GuestEdit, GuestKeys, Limits, SITES_PER_EDIT};

/// Signs the admission of light sites that never run, until the roster in `dir` has so many `slots`.
pub fn fill_roster(dir: &Path, slots: NodeId) -> Result<()> {
    let (path, operator) = (dir.join("roster.toml"), read_secret(&dir.join("operator.key"))?);
    let mut roster = read_roster(&path)?;
    let keys = (roster.slots() as NodeId..slots).map(|it| Digest::plain(&it.to_le_bytes()).0);
    let keys = Vec::from_iter(keys.map(|key| GuestKeys { signing: key, exchange: key }));
    let limits = Some(Limits { value_bytes: 0, gap_ms: u32::MAX });
    let admit = |keys: &[_]| Edit::Guests(GuestEdit::Admit(keys.into(), limits));
    for keys in keys.chunks(16 * SITES_PER_EDIT) {
        let change = roster.propose(keys.chunks(SITES_PER_EDIT).map(admit).collect());
        roster = roster.follow(&[change.sign(&operator)])?;
    }
    replace_roster(&path, &roster, &Fate::default())
}
