//! The edits that add followers, and that give a site another role.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use stillframe_config::{Address, keys};
use stillframe_core::crypto::PublicKeys;
use stillframe_core::roster::labels::REGION;
use stillframe_core::roster::{Edit, Follower, GuestEdit, Limits, Location, Member, RosterError};
use stillframe_core::{NodeId, Roster};

use super::guests::Limiting;
use super::names;

#[derive(clap::Args)]
#[group(skip)]
pub struct Demote {
    /// A slot, a site's name, or a range such as 121-599
    #[arg(required = true, value_name = "SLOT")]
    slots: Vec<String>,
    /// Make each a follower. A light site can become one too
    #[arg(long, conflicts_with = "Limiting")]
    follower: bool,
    #[command(flatten)]
    limits: Limiting,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Promote {
    /// A slot, or its site's name
    slot: String,
    /// The site's public.key, which has its voting key [needless if it has voted before]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where peers reach it [default: where it feeds followers]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
}

impl Demote {
    pub fn edits(&self, roster: &Roster) -> Result<Vec<Edit>> {
        let ranges = self.slots.iter().map(|text| names::slots(roster, text));
        let edit = |slot| {
            ensure!(!roster.is_follower(slot), "slot {} is a follower already", roster.title(slot));
            Ok(Edit::Guests(match self.follower {
                true => GuestEdit::Locate(slot, location(roster, slot)),
                false => GuestEdit::Demote(slot, self.limits.applied_to(Limits::default())),
            }))
        };
        let (slots, mut named) = (ranges.collect::<Result<Vec<_>>>()?, BTreeSet::new());
        slots.into_iter().flatten().filter(|slot| named.insert(*slot)).map(edit).collect()
    }
}

impl Promote {
    pub fn edit(&self, roster: &Roster) -> Result<Edit> {
        let slot = names::slot(roster, &self.slot)?;
        let Location { address, region } =
            roster.location(slot).ok_or(RosterError::NoFollower(slot))?.clone();
        let address = self.address.as_ref().map_or(address, Address::to_string);
        ensure!(!address.is_empty(), "slot {slot} has no address: give --address");
        let keys = self.key.as_deref().map(keys::read_public).transpose()?;
        let keys = keys.or_else(|| voting_keys(roster, slot));
        let keys =
            keys.context("the roster lacks its voting key: give the site's public.key with --key")?;
        Ok(Edit::Promote(slot, Member { keys, address, region }))
    }
}

/// Where the slot's owner is. A light site has no address.
pub fn location(roster: &Roster, slot: NodeId) -> Location {
    let voter = roster.keys(slot).map(|_| &roster.listing().members[slot as usize]);
    let region = voter.map(|it| it.region.as_str()).or(roster.label(slot, REGION));
    roster.location(slot).cloned().unwrap_or_else(|| Location {
        address: roster.address(slot).unwrap_or_default().into(),
        region: region.unwrap_or_default().into(),
    })
}

/// All the keys of the slot's owner, if it votes or has voted with them.
pub fn voting_keys(roster: &Roster, slot: NodeId) -> Option<PublicKeys> {
    let keys = &roster.listing().members.get(slot as usize)?.keys;
    (roster.contact(slot) == Some(keys.into())).then(|| keys.clone())
}

/// Gives a new site the next slot.
pub fn addition(site: Member, votes: bool) -> Edit {
    match votes {
        true => Edit::Add(site),
        false => Edit::Guests(GuestEdit::Follow(vec![follower(site)])),
    }
}

pub fn follower(Member { keys, address, region }: Member) -> Follower {
    Follower { keys: (&keys).into(), location: Location { address, region } }
}

/// The slot whose vote the edit takes away, if any.
pub fn unseated_by(roster: &Roster, edit: &Edit) -> Option<NodeId> {
    let (Edit::Retire(slot) | Edit::Guests(GuestEdit::Locate(slot, _))) = edit else { return None };
    Some(*slot).filter(|it| roster.voters().contains(*it))
}
