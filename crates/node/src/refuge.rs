//! A **refuge** is a private folder, for what a node must remember and its own folder does not take.
//!
//! A key has two. The one in `/var/tmp` may outlast a boot. The one in `/dev/shm` outlasts a container,
//! which shares that with its host, and is there even if all disks but that of `data/` are read-only.

use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use stillframe_config::Folder;
use stillframe_core::crypto::{SecretKeys, hash_of};

/// `deploy/tmpfiles.conf` makes this file, and keeps the cleaner from the refuges. So a `/var/tmp` that is
/// cleaned, or is private to a service or a container, lacks it.
const KEPT_SIGN: &str = "stillframe-notes-last";

/// No other user can guess its name before it exists.
pub struct Refuge(PathBuf);

pub struct Refuges {
    pub lasting: Refuge,
    pub in_memory: Refuge,
}

impl Refuges {
    pub fn of(keys: &SecretKeys) -> Self {
        let under = |parent, purpose| {
            let name = hash_of(purpose, &keys.signing_secret());
            Refuge(Path::new(parent).join(format!("stillframe-{}", hex::encode(&name.0[..16]))))
        };
        Self { lasting: under("/var/tmp", "refuge"), in_memory: under("/dev/shm", "memory refuge") }
    }

    /// The folders to read. Anyone may write to their parents, so one counts only if this user has made
    /// it, or the owner of `data/`, as when root runs a command for a service.
    pub fn find(&self, folder: &Folder) -> impl Iterator<Item = &Path> {
        let users = [Some(this_user()), folder.data().metadata().ok().map(|it| it.uid())];
        let is_own = move |it: &&Refuge| it.owner().is_some_and(|it| users.contains(&Some(it)));
        [&self.lasting, &self.in_memory].into_iter().filter(is_own).map(|it| it.0.as_path())
    }
}

fn this_user() -> u32 {
    rustix::process::geteuid().as_raw()
}

impl Refuge {
    fn owner(&self) -> Option<u32> {
        self.0.symlink_metadata().ok().filter(|it| it.is_dir()).map(|it| it.uid())
    }

    /// [`Refuge::make`], if what is written there is sure to outlast a boot.
    pub fn make_lasting(&self) -> Option<&Path> {
        let sign = self.0.with_file_name(KEPT_SIGN).symlink_metadata().ok()?;
        (sign.uid() == 0).then(|| self.make())?.filter(|it| crate::volatile::lasts(it))
    }

    /// Makes the folder durably, unless this user has done so.
    pub fn make(&self) -> Option<&Path> {
        DirBuilder::new().mode(0o700).create(&self.0).ok();
        std::fs::File::open(self.0.parent()?).and_then(|parent| parent.sync_all()).ok()?;
        (self.owner()? == this_user()).then_some(&self.0)
    }
}

#[test]
fn root_reads_the_refuges_of_the_owner_of_data_and_of_no_other_user() {
    let top = tempfile::tempdir().unwrap();
    let (folder, refuge) = (Folder(top.path().into()), |name| Refuge(top.path().join(name)));
    let refuges = Refuges { lasting: refuge("lasting"), in_memory: refuge("in-memory") };
    let [lasting, in_memory] = [&refuges.lasting, &refuges.in_memory].map(|it| it.make().unwrap());
    std::fs::create_dir(folder.data()).unwrap();
    assert_eq!(Vec::from_iter(refuges.find(&folder)), [lasting, in_memory]);
    // Only root can give a folder away.
    if this_user() == 0 {
        for (path, user) in [(&*folder.data(), 1), (lasting, 1), (in_memory, 2)] {
            std::os::unix::fs::chown(path, Some(user), None).unwrap();
        }
        assert_eq!(Vec::from_iter(refuges.find(&folder)), [lasting]);
    }
}
