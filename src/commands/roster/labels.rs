//! The edits that give sites their names, regions, labels and ratings.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use stillframe_cli::note;
use stillframe_config::hosts::particulars::{self, Listed, Particulars};
use stillframe_config::hosts::{Ratings, plain_region};
use stillframe_core::crypto::encode;
use stillframe_core::roster::SMALL_CHANGE_BYTES_MAX;
use stillframe_core::roster::labels::{NAME, REGION};
use stillframe_core::roster::{Edit, GuestEdit, Location, Member, RosterError};
use stillframe_core::{NodeId, Roster};

use super::plan::{CHANGE_HEAD_BYTES, spelling_of};
use super::{guests, names};

/// What the edits of one change may take.
pub const EDIT_BYTES_MAX: usize = SMALL_CHANGE_BYTES_MAX - CHANGE_HEAD_BYTES;

#[derive(clap::Args)]
#[group(skip)]
pub struct Label {
    /// A slot, a site's name, or a range such as 600-999
    #[arg(required_unless_present = "hosts", requires = "labels")]
    slot: Option<String>,
    /// Such as name=Quay, region=north, feeder=7 or rating:POOL=400. Nothing after = removes a label
    #[arg(value_name = "HEADING=VALUE")]
    labels: Vec<String>,
    /// A table with a column slot or name, and one for each thing to change
    #[arg(long, value_name = "FILE", conflicts_with = "slot")]
    hosts: Option<PathBuf>,
}

impl Label {
    pub fn edits(&self, roster: &Roster) -> Result<Vec<Edit>> {
        let sites = match (&self.hosts, &self.slot) {
            (Some(list), _) => listed_sites(roster, list)?,
            (None, slots) => {
                let mut given = Particulars::default();
                for text in &self.labels {
                    let (heading, label) = text
                        .split_once('=')
                        .with_context(|| format!("{text:?} is not HEADING=VALUE"))?;
                    given.set(heading, label, roster.pools())?;
                }
                let slots = names::slots(roster, slots.as_deref().unwrap_or_default())?;
                // A range may span sites that have been retired.
                let mut sites = Vec::new();
                for slot in slots.clone().filter(|slot| roster.owners().contains(*slot)) {
                    sites.push((slot, given.clone()));
                }
                ensure!(!sites.is_empty(), RosterError::NoMember(*slots.start()));
                ensure!(
                    (*slots.end() as usize) < roster.slots(),
                    RosterError::NoMember(*slots.end())
                );
                sites
            }
        };
        check_names(roster, &sites)?;
        let labels = sites.iter().flat_map(|(slot, given)| relabelling(roster, *slot, given));
        Ok(ratings(roster, sites.iter().map(|(slot, it)| (*slot, &it.ratings)))?
            .into_iter()
            .chain(labels)
            .collect())
    }
}

/// Reads a list, and says what becomes of its columns.
pub fn read_list(roster: &Roster, list: &Path) -> Result<Vec<Listed>> {
    let (sites, private) = particulars::read(list, roster.pools())?;
    for heading in private {
        note!("note: the column {heading:?} is ignored: it looks private");
    }
    let headings = BTreeSet::from_iter(sites.iter().flat_map(|it| it.particulars.labels.keys()));
    for heading in headings.into_iter().filter(|it| ![NAME, REGION].contains(&it.as_str())) {
        note!("note: the column {heading:?} is a label, which every site can read");
    }
    Ok(sites)
}

/// The slot of each row, by its number or else its name.
fn listed_sites(roster: &Roster, list: &Path) -> Result<Vec<(NodeId, Particulars)>> {
    let mut named = HashMap::<_, Vec<_>>::new();
    for (slot, name) in roster.owners().iter().flat_map(|slot| Some((slot, roster.name(slot)?))) {
        named.entry(plain_region(name)).or_default().push(slot);
    }
    let mut lines = HashMap::new();
    let mut slot_of = |site: &Listed| {
        let slot = match (site.slot, site.particulars.name()) {
            (Some(slot), _) => slot,
            (None, None) => bail!("it needs a slot or a name"),
            (None, Some(name)) => match named.get(&plain_region(name)).map(Vec::as_slice) {
                Some([slot]) => *slot,
                Some(slots) => bail!("slots {slots:?} are all named {name:?}: add a column slot"),
                None => {
                    bail!("no site is named {name:?}: to name or rename sites, add a column slot")
                }
            },
        };
        ensure!(roster.owners().contains(slot), RosterError::NoMember(slot));
        match lines.insert(slot, site.line) {
            Some(other) => bail!("line {other} is the row of slot {slot} too"),
            None => Ok(slot),
        }
    };
    let site = |site: Listed| {
        let slot =
            slot_of(&site).with_context(|| format!("{}, line {}", list.display(), site.line))?;
        Ok((slot, site.particulars))
    };
    read_list(roster, list)?.into_iter().map(site).collect()
}

/// Refuses to give a site the name that another will have, since later lists go by names.
pub fn check_names(roster: &Roster, sites: &[(NodeId, Particulars)]) -> Result<()> {
    let is_renamed = |(slot, given): &&(NodeId, Particulars)| {
        given.labels.contains_key(NAME) && given.name() != roster.name(*slot)
    };
    let renamed =
        BTreeMap::from_iter(sites.iter().filter(is_renamed).map(|(slot, it)| (*slot, it.name())));
    let kept = roster.owners().iter().filter(|slot| !renamed.contains_key(slot));
    let mut holders =
        HashMap::<_, _>::from_iter(kept.flat_map(|it| Some((plain_region(roster.name(it)?), it))));
    for (slot, name) in renamed.into_iter().flat_map(|(slot, name)| Some((slot, name?))) {
        if let Some(other) = holders.insert(plain_region(name), slot) {
            bail!("nothing was changed: slots {other} and {slot} would both be named {name:?}");
        }
    }
    Ok(())
}

/// The edits that give the slot those labels. It may be one that is about to be admitted.
pub fn relabelling(roster: &Roster, slot: NodeId, given: &Particulars) -> Vec<Edit> {
    let mut labels = roster.labels(slot);
    // That is from its time as a light site, and it may have moved since.
    labels.retain(|heading, _| heading != REGION || !roster.keeps_beat(slot));
    labels.extend(given.labels.clone());
    labels.retain(|_, label| !label.is_empty());
    if let Some(region) = labels.get_mut(REGION) {
        *region = spelling_of(region, roster);
    }
    let mut edits = Vec::new();
    // A voter's or a follower's region is no label, and it always has one.
    if roster.voters().contains(slot)
        && let Some(region) = labels.remove(REGION)
    {
        let old = &roster.listing().members[slot as usize];
        let is_other = plain_region(&region) != plain_region(&old.region);
        edits.extend(is_other.then(|| Edit::Replace(slot, Member { region, ..old.clone() })));
    }
    if let Some(old) = roster.location(slot)
        && let Some(region) = labels.remove(REGION)
        && plain_region(&region) != plain_region(&old.region)
    {
        edits.extend(guests::relocation(roster, slot, Location { region, ..old.clone() }));
    }
    edits.extend((labels != roster.labels(slot)).then_some(Edit::Label(slot, labels)));
    edits
}

/// An edit for each pool in which any of the sites gets another rating. Whatever gives out slots signs these first.
pub fn ratings<'a>(
    roster: &Roster,
    sites: impl Iterator<Item = (NodeId, &'a Ratings)> + Clone,
) -> Result<Vec<Edit>> {
    let mut edits = Vec::new();
    for pool in roster.pools().all() {
        let mut terms = pool.terms.clone();
        // An admission that was withdrawn may have left ratings on slots that are still free.
        Arc::make_mut(&mut terms.ratings).split_off(&(roster.slots() as NodeId));
        terms.rate(sites.clone());
        edits.extend((terms != pool.terms).then(|| Edit::from(terms)));
    }
    ensure!(
        roster.has_takes() || encode(&edits).len() <= EDIT_BYTES_MAX,
        "nothing was changed: under wire version 8, one change holds about 6,500 ratings, and repeats \
         all those of each pool that it alters. Put version 9 in force, make the commonest a pool's own, with `stillframe roster pool --rating`, and leave its cells empty, or \
         use smaller pools"
    );
    Ok(edits)
}

/// Shares `edits` out among changes. Those of pools go first, so that no site is admitted before
/// it has its rating. Each admission begins a change, which has room for its labels.
pub fn in_changes(edits: Vec<Edit>) -> Vec<Vec<Edit>> {
    let (pools, others): (Vec<_>, Vec<_>) =
        edits.into_iter().partition(|it| matches!(it, Edit::Pool(_)));
    let (mut bytes, mut changes) = (encode(&pools).len(), vec![pools]);
    for edit in others {
        let size = encode(&edit).len();
        if bytes + size > EDIT_BYTES_MAX || matches!(edit, Edit::Guests(GuestEdit::Admit(..))) {
            changes.push(Vec::new());
            bytes = 0;
        }
        bytes += size;
        changes.last_mut().expect("there is a first").push(edit);
    }
    changes.retain(|edits| !edits.is_empty());
    changes
}
