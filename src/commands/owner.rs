//! Keeps root from leaving files in a node's folder that the node's own user cannot open.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};
use rustix::process::geteuid;
use stillframe_config::Folder;

fn owner(path: &Path) -> Option<u32> {
    path.metadata().ok().map(|it| it.uid())
}

/// The node's user is the key's owner, since no other but root can read that.
pub fn check(folder: &Folder) -> Result<()> {
    let shown = folder.0.display();
    match owner(&folder.secret_key()).or_else(|| owner(&folder.0)) {
        Some(user) if user != 0 && geteuid().is_root() => bail!(
            "{shown} was not changed, for it belongs to user {user}, who could not open what root \
             writes there: run this after `sudo -u '#{user}'`. If the node is to run as root, run \
             `chown -R root {shown}` first"
        ),
        _ => Ok(()),
    }
}

/// A node that runs as root already goes on doing so.
pub fn check_for_node(folder: &Folder) -> Result<()> {
    let is_roots = |name: &&str| owner(&folder.data().join(name)) == Some(0);
    if ["log", "log.next"].iter().any(is_roots) { Ok(()) } else { check(folder) }
}
