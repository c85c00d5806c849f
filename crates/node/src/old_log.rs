//! The log that a site has kept from its time as a voter. No process writes it, but a restart may need it (H8).

use anyhow::Result;
use stillframe_config::Folder;
use stillframe_core::crypto::PublicKeys;
use stillframe_core::handover::held_in;
use stillframe_core::{Roster, Salvage};
use stillframe_store::format::Identity;
use stillframe_store::{Held, Locked};

/// The records of a whole log, and the intact ones of a damaged log.
pub type Records = (Vec<Vec<u8>>, Vec<Vec<u8>>);

pub fn take_records(held: &mut Held) -> Records {
    match held {
        Held::Whole(found) => (std::mem::take(&mut found.records), Vec::new()),
        Held::Damaged(_, remains) => (Vec::new(), std::mem::take(remains)),
        Held::Nothing => Records::default(),
    }
}

/// It leaves a folder with no log as it is.
pub fn read(folder: &Folder, roster: &Roster, keys: &PublicKeys) -> Result<Records> {
    if !Locked::has_log(&folder.data()) {
        return Ok(Records::default());
    }
    let identity = Identity { cluster: roster.listing().cluster, member: keys.signing };
    Ok(take_records(&mut Locked::take(&folder.data())?.read(identity)?))
}

pub fn salvage(folder: &Folder, keys: &PublicKeys) -> Result<Salvage> {
    let listed = folder.read_listed()?.roster;
    let (records, remains) = read(folder, &listed, keys)?;
    Ok(held_in(&listed, keys, [records, remains].concat()))
}
