//! A **refuge** is a private folder in `/var/tmp`, for what a node must remember and its own folder
//! does not take. Unlike `/tmp`, that outlasts a boot.

use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use stillframe_core::crypto::{SecretKeys, hash_of};

const PARENT: &str = "/var/tmp";

/// The refuge of one key. No other user can guess its name before it exists.
pub struct Refuge(PathBuf);

impl Refuge {
    pub fn of(keys: &SecretKeys) -> Self {
        let name = hash_of("refuge", &keys.signing_secret());
        Self(Path::new(PARENT).join(format!("stillframe-{}", hex::encode(&name.0[..16]))))
    }

    /// The folder, if this user has made it. Anyone may write to its parent, so no other's counts.
    pub fn find(&self) -> Option<&Path> {
        let found = self.0.symlink_metadata().ok()?;
        (found.is_dir() && found.uid() == rustix::process::geteuid().as_raw()).then_some(&self.0)
    }

    /// Makes the folder durably, unless it is there.
    pub fn make(&self) -> Option<&Path> {
        DirBuilder::new().mode(0o700).create(&self.0).ok();
        std::fs::File::open(PARENT).and_then(|parent| parent.sync_all()).ok()?;
        self.find()
    }
}
