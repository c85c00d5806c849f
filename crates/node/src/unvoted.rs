//! H18: what lets a promoted site begin on a sound log, and the note that keeps it from one process to the next.
//!
//! The note is as good as a log that holds no vote, and has the same guards (R21). A copy of it counts for nothing, nor
//! does the note itself once anything outside `data/` shows that the key has been a voter's since.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use stillframe_config::{Config, Folder, create_folder};
use stillframe_core::Roster;
use stillframe_core::crypto::{Digest, SecretKeys, encode, hash_of};

use crate::provision;
use crate::usage::Usage;

/// A roster under which this site has had a scan as a guest. It has cast no vote under any later one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Unvoted(Digest);

fn path(folder: &Folder) -> PathBuf {
    folder.data().join("unvoted")
}

/// Fits no other file, key or roster. `None` if the file system could not tell a copy.
fn seal(file: &File, keys: &SecretKeys, roster: Digest) -> Option<Digest> {
    Some(hash_of("unvoted", &(stillframe_store::birthmark(file)?, keys.public().signing, roster)))
}

impl Unvoted {
    pub fn after(roster: &Roster) -> Self {
        Self(roster.digest())
    }

    /// What an earlier process has noted on this very disk.
    pub fn read(folder: &Folder, keys: &SecretKeys) -> Option<Self> {
        let (roster, noted) = borsh::from_slice(&fs::read(path(folder)).ok()?).ok()?;
        (seal(&File::open(path(folder)).ok()?, keys, roster)? == noted).then_some(Self(roster))
    }

    /// A site that could note its first vote nowhere but in `data/` keeps no note, since an old `data/` would bring it back.
    pub fn write(self, folder: &Folder, keys: &SecretKeys) -> Result<()> {
        if Self::read(folder, keys) == Some(self) || !Usage::of(folder, keys).can_note_roster() {
            return Ok(());
        }
        create_folder(&folder.data())?;
        let partial = path(folder).with_extension("new");
        let mut file = File::create(&partial)?;
        file.write_all(&encode(&(self.0, seal(&file, keys, self.0).unwrap_or_default())))?;
        file.sync_all()?;
        fs::rename(partial, path(folder))?;
        Ok(File::open(folder.data())?.sync_all()?)
    }

    /// Writes the log, if `later` has begun and has made this site a voter since.
    pub fn begin_log(self, folder: &Folder, keys: &SecretKeys, later: &Roster) -> Result<()> {
        let known = later.digests().position(|it| it == self.0).map(|it| it as u32);
        let slot = later.guest_id(&keys.public().signing);
        let first = slot.filter(|it| later.keys(*it) == Some(&keys.public()));
        let first = first.and_then(|it| later.votes_since(it));
        // A restart can begin while the last roster still answers scans.
        let is_true =
            known.is_some() && first > known && later.restarted_by(later.number()) <= known;
        match first.filter(|_| is_true).and_then(|it| later.earlier(it)) {
            Some(first) => provision::begin_promotion(folder, keys, &first, later),
            None => Ok(()),
        }
    }
}

/// Trades any note for a log, at a site that is about to run as a voter.
pub(crate) fn redeem(Config { folder, keys, roster, .. }: &Config) -> Result<()> {
    Unvoted::read(folder, keys).map_or(Ok(()), |it| it.begin_log(folder, keys, roster))?;
    match fs::remove_file(path(folder)) {
        Err(_) if !path(folder).exists() => Ok(()),
        removed => removed
            .and_then(|()| File::open(folder.data())?.sync_all())
            .with_context(|| format!("cannot remove {}", path(folder).display())),
    }
}
