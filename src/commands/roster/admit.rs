//! The edits that admit light sites and observers.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use stillframe_config::hosts::particulars::Particulars;
use stillframe_config::hosts::plain_region;
use stillframe_config::keys;
use stillframe_core::crypto::encode;
use stillframe_core::roster::{Edit, GuestEdit, GuestKeys, Limits, SITES_PER_EDIT};
use stillframe_core::{NodeId, Roster};

use super::guests::{Limiting, key_files, outline_key};
use super::labels;

/// What an admission takes besides its keys, at most.
const ADMISSION_HEAD_BYTES: usize = 16;

#[derive(clap::Args)]
#[group(skip)]
pub struct Admit {
    /// Give each a slot
    #[arg(long, required_unless_present = "observer", conflicts_with = "observer")]
    light: bool,
    /// Let each only read
    #[arg(long, conflicts_with_all = ["value_bytes", "gap_ms", "hosts"])]
    observer: bool,
    /// A public.key, or a folder of files named NAME.key, which are taken in the order of their names
    #[arg(required_unless_present = "folder", value_name = "KEYS")]
    keys: Vec<PathBuf>,
    /// A table with a row for each key file, by its name or host, and columns for the site's region,
    /// labels and rating. Slots then follow its order, and sites that are in the roster are relabelled
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// The same as KEYS
    #[arg(long = "keys", id = "folder", value_name = "DIR")]
    folder: Option<PathBuf>,
    #[command(flatten)]
    limits: Limiting,
}

impl Admit {
    /// `remarks` gets a line for each new key, with the slot or id that it is given.
    pub fn edits(&self, roster: &Roster, remarks: &mut String) -> Result<Vec<Edit>> {
        let files = self.keys.iter().chain(&self.folder).map(|path| key_files(path));
        let files = files.collect::<Result<Vec<_>>>()?.concat();
        let rows = match &self.hosts {
            Some(list) => pair_up(roster, list, files)?,
            None => files.into_iter().map(|file| (file, Particulars::default())).collect(),
        };
        let (name, first) = match self.light {
            true => ("slot", roster.slots()),
            false => ("observer", roster.number_of(roster.next_observer()) as usize),
        };
        let (mut sites, mut holders, mut edits, mut new) =
            (vec![], BTreeMap::new(), vec![], vec![]);
        let all_keys: Vec<_> = rows.par_iter().map(|(file, _)| keys::read_guests(file)).collect();
        for ((file, given), keys) in rows.into_iter().zip(all_keys) {
            let (keys, shown) = (keys?, file.display());
            if let Some(other) = holders.insert(keys.signing, file.clone()) {
                bail!("{} and {shown} hold the same key", other.display());
            }
            let is_its =
                |slot: &NodeId| roster.is_light(*slot) && roster.contact(*slot) == Some(keys);
            if let Some(slot) =
                self.hosts.as_ref().and(roster.guest_id(&keys.signing)).filter(is_its)
            {
                edits.extend(labels::relabelling(roster, slot, &given));
                sites.push((slot, given));
                continue;
            }
            ensure!(
                !is_spent(roster, &keys),
                "the key in {shown} has been in the roster before: make a new one"
            );
            let id =
                NodeId::try_from(first + new.len()).context("a roster has no room for so many")?;
            let labelled = given.labels.iter().filter(|(_, label)| !label.is_empty());
            let labelled =
                String::from_iter(labelled.map(|(key, label)| format!(", {key} {label:?}")));
            *remarks += &format!(
                "  {name} {id} is admitted: {shown}, {}{labelled}\n",
                outline_key(&keys.signing)
            );
            new.push((keys, labels::relabelling(roster, id, &given)));
            sites.push((id, given));
        }
        labels::check_names(roster, &sites)?;
        let limits = self.light.then(|| self.limits.applied_to(Limits::default()));
        let ratings = labels::ratings(roster, sites.iter().map(|(slot, it)| (*slot, &it.ratings)))?;
        Ok([ratings, edits, admissions(&new, limits)].concat())
    }
}

fn is_spent(roster: &Roster, keys: &GuestKeys) -> bool {
    roster.guest_id(&keys.signing).is_some() || roster.has_ever_listed(&keys.signing)
}

/// Admissions that each fit in a change, together with their sites' labels, which follow them.
fn admissions(mut sites: &[(GuestKeys, Vec<Edit>)], limits: Option<Limits>) -> Vec<Edit> {
    let mut edits = Vec::new();
    while !sites.is_empty() {
        let mut bytes = ADMISSION_HEAD_BYTES;
        let fitting = sites.iter().take(SITES_PER_EDIT).take_while(|site| {
            bytes += encode(site).len();
            bytes <= labels::EDIT_BYTES_MAX
        });
        let (some, rest) = sites.split_at(fitting.count().max(1));
        edits.push(Edit::Guests(GuestEdit::Admit(some.iter().map(|it| it.0).collect(), limits)));
        edits.extend(some.iter().flat_map(|it| it.1.clone()));
        sites = rest;
    }
    edits
}

/// The key file of each row. Every new key must have a row, so no line of the list is lost unnoticed.
fn pair_up(
    roster: &Roster,
    list: &Path,
    files: Vec<PathBuf>,
) -> Result<Vec<(PathBuf, Particulars)>> {
    let mut free = HashMap::new();
    for file in &files {
        let stem = plain_region(&file.file_stem().unwrap_or_default().to_string_lossy());
        if let Some(other) = free.insert(stem, file) {
            bail!("no row could tell {} from {}: rename one", other.display(), file.display());
        }
    }
    let mut rows = Vec::new();
    for site in labels::read_list(roster, list)? {
        let stems = Vec::from_iter(site.particulars.name().into_iter().chain(site.host.as_deref()));
        let place = format!("{}, line {}", list.display(), site.line);
        ensure!(!stems.is_empty(), "{place}: it needs a name or a host");
        let file = stems.iter().find_map(|stem| free.remove(&plain_region(stem)));
        let file = file.with_context(|| {
            format!(
                "{place}: there is no file {}.key, or an earlier row has it",
                stems.join(".key or ")
            )
        })?;
        rows.push((file.clone(), site.particulars));
    }
    let mut left = Vec::from_iter(free.into_values());
    left.sort();
    for file in left {
        ensure!(
            is_spent(roster, &keys::read_guests(file)?),
            "{} has no row for {}: add one, or remove that file",
            list.display(),
            file.display()
        );
    }
    Ok(rows)
}
