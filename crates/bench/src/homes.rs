//! Light sites that run inside the load generator: their keys, and their load.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use stillframe_config::{create_folder, keys};
use stillframe_core::crypto::{SecretKeys, hash_of};
use stillframe_core::{NodeId, Roster};

use crate::args::{Nodes, seconds};

const SEED_FILE: &str = "secret.key";

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Homes {
    /// Drive no nodes, but run the light sites whose keys `bench keys` made in this folder. Each has its own
    /// connection and makes its own checks
    #[arg(long, value_name = "DIR", requires_all = ["numbers", "roster"], conflicts_with_all = ["node", "drive"])]
    pub homes: Option<PathBuf>,
    /// Which of those to run, such as 0-4999 or 0-99999/20. Each takes up to three open files
    #[arg(long, value_name = "LIST", requires = "homes")]
    pub numbers: Option<Nodes>,
    /// A roster.toml that has admitted them
    #[arg(long, value_name = "FILE", requires = "homes")]
    pub roster: Option<PathBuf>,
    /// Seconds between a home's updates, or 0 for none
    #[arg(long, value_name = "SECONDS", default_value_t = 60.0, value_parser = seconds)]
    pub write_every: f64,
    /// Seconds between a home's scans, or 0 for none
    #[arg(long, value_name = "SECONDS", default_value_t = 60.0, value_parser = seconds)]
    pub scan_every: f64,
    /// Start them one after another over this long
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0, value_parser = seconds)]
    pub ramp: f64,
    /// Check each certificate's signature once for all of them, which saves most of their processor time
    #[arg(long, requires = "homes")]
    pub share_pairings: bool,
}

/// Make keys for `stillframe bench --homes`. One secret gives them all, so they are for benchmarks only.
#[derive(Debug, clap::Args)]
pub(crate) struct KeysArgs {
    /// How many to make
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    count: u32,
    /// A new folder. It gets the secret, and public/home-NUMBER.key for `stillframe roster admit`
    #[arg(long)]
    dir: PathBuf,
}

fn keys_of(secret: &SecretKeys, number: u32) -> SecretKeys {
    SecretKeys::from_seed(&hash_of("home", &(secret.signing_secret(), number)).0)
}

impl KeysArgs {
    pub fn run(&self) -> Result<()> {
        let public = self.dir.join("public");
        create_folder(&self.dir)?;
        let secret = keys::create_secret(&self.dir.join(SEED_FILE))?;
        create_folder(&public)?;
        (0..self.count).into_par_iter().try_for_each(|number| {
            let path = public.join(format!("home-{number}.key"));
            fs::write(&path, keys::format_public(&keys_of(&secret, number).public()) + "\n")
                .with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

impl Homes {
    /// Each home's slot and keys, in the order of the slots.
    pub fn find(&self, dir: &Path, roster: &Roster) -> Result<Vec<(NodeId, SecretKeys)>> {
        let secret = keys::read_secret(&dir.join(SEED_FILE))?;
        let find = |number: &u32| {
            let keys = keys_of(&secret, *number);
            let is_light = |slot: &NodeId| roster.light_gap(*slot).is_some();
            let slot = roster.guest_id(&keys.signing_public()).filter(is_light);
            Ok((
                slot.with_context(|| format!("the roster has no light site for home {number}"))?,
                keys,
            ))
        };
        let mut homes: Vec<_> =
            self.numbers.iter().flat_map(|it| &it.0).map(find).collect::<Result<_>>()?;
        ensure!(!homes.is_empty(), "--numbers names no home");
        homes.sort_by_key(|(slot, _)| *slot);
        Ok(homes)
    }

    /// A home's updates a second, and its scans.
    pub fn rates(&self) -> (f64, f64) {
        let rate = |gap: f64| if gap > 0.0 { gap.recip() } else { 0.0 };
        (rate(self.write_every), rate(self.scan_every))
    }
}
