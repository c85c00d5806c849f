//! `roster.toml`.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stillframe_core::Roster;
use stillframe_core::roster::{Listing, Member};

use crate::{Address, keys, text};

pub const ROSTER_FILE: &str = "roster.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(with = "hex")]
    cluster: [u8; 16],
    number: u32,
    faults: u16,
    member: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    slot: usize,
    address: String,
    region: String,
    key: String,
}

/// Reads a roster and makes every check on it, at about a millisecond a member.
pub fn read_roster(path: &Path) -> Result<Roster> {
    let roster = read_unproven(path)?;
    check_proofs(&roster, path)?;
    Ok(roster)
}

pub(crate) fn check_proofs(roster: &Roster, path: &Path) -> Result<()> {
    roster.check_proofs().with_context(|| format!("{} is unusable", path.display()))
}

/// Makes every check but [`check_proofs`].
pub(crate) fn read_unproven(path: &Path) -> Result<Roster> {
    parse(text::read_toml(path)?).with_context(|| format!("{} is unusable", path.display()))
}

fn parse(File { cluster, number, faults, member: rows }: File) -> Result<Roster> {
    let mut holders = HashMap::new();
    let mut members = Vec::new();
    for (place, Row { slot, address, region, key }) in rows.into_iter().enumerate() {
        ensure!(slot == place, "slots must be listed in order: found {slot} in place of {place}");
        let context = || format!("slot {slot}");
        let address: Address = address.parse().with_context(context)?;
        if let Some(first) = holders.insert(address.clone(), slot) {
            bail!("slots {first} and {slot} share the address {address}");
        }
        let keys = keys::parse_public(&key).with_context(context)?;
        members.push(Member { keys, address: address.to_string(), region });
    }
    Ok(Roster::new(Listing { cluster, number, faults, members })?)
}

/// Refuses to overwrite a file.
pub fn write_roster(path: &Path, roster: &Roster) -> Result<()> {
    let Listing { cluster, number, faults, members } = roster.listing().clone();
    let row = |(slot, Member { keys, address, region })| Row {
        slot,
        address,
        region,
        key: keys::format_public(&keys),
    };
    let member = members.into_iter().enumerate().map(row).collect();
    let body = toml::to_string(&File { cluster, number, faults, member })?;
    let heading = "# A Stillframe roster. It holds no secret. Every member needs the same one.\n";
    text::create(path, &format!("{heading}{body}"), text::PUBLIC)
}
