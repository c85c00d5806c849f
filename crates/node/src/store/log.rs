//! The log's files. Every call blocks.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use stillframe_config::keys::random;

use super::format::{Header, Identity, Recovered, Unreadable, VERSION, recover};
use super::receipt::Receipt;
use super::tail::Tail;

const LOG: &str = "log";
/// The log before the last checkpoint, which the next one is written over.
const NEXT: &str = "log.next";
const DAMAGED: &str = "log.damaged";

/// A `data/` folder that no other process can use while this lives.
pub struct Locked {
    path: PathBuf,
    handle: File,
    receipt: Receipt,
}

impl Locked {
    pub fn take(path: &Path) -> Result<Self> {
        let shown = path.display();
        let open = || {
            fs::create_dir_all(path)?;
            match rustix::fs::fsync(File::open(path.join(".."))?) {
                // It is on a read-only file system, which has nothing to lose.
                Err(Errno::INVAL | Errno::ROFS) => {}
                outcome => outcome?,
            }
            io::Result::Ok((File::open(path)?, Receipt::open(path)?))
        };
        let (handle, receipt) = open().with_context(|| format!("cannot open {shown}"))?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), handle, receipt }),
            Err(TryLockError::WouldBlock) => {
                bail!("another process is using {shown}: stop it, or give this node its own folder")
            }
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {shown}")),
        }
    }

    fn recover(&self, bytes: &[u8]) -> Result<Recovered, Unreadable> {
        let found = recover(bytes)?;
        if (found.end as u64) < self.receipt.read(&found.header) {
            return Err(Unreadable::Damaged { identity: found.header.identity, offset: found.end });
        }
        Ok(found)
    }

    /// Makes a log of `records` and puts it in the old one's place, atomically.
    fn replace(&self, identity: Identity, records: &[&[u8]]) -> io::Result<Tail> {
        let (next, log) = (self.path.join(NEXT), self.path.join(LOG));
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&next)?;
        let mut tail = Tail::new(file, Header { identity, salt: random() })?;
        tail.put(&tail.header.encode(), 0)?;
        tail.commit(records)?;
        // There may be no log yet, and some file systems cannot exchange names.
        renameat_with(CWD, &next, CWD, &log, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(&next, &log))?;
        self.handle.sync_all()?;
        Ok(tail)
    }
}

/// After any error, the log must not be used again.
pub struct Log {
    folder: Locked,
    tail: Tail,
}

/// What [`Log::open`] found.
#[derive(Debug, PartialEq, Eq)]
pub enum Found {
    Records(Vec<Vec<u8>>),
    /// The log was set aside, and a new one begun.
    Damage,
}

impl Log {
    pub fn create(folder: Locked, identity: Identity, records: &[&[u8]]) -> Result<Self> {
        let tail = folder.replace(identity, records).with_context(|| failure(&folder))?;
        Ok(Self { folder, tail })
    }

    pub fn open(folder: Locked, identity: Identity) -> Result<(Self, Found)> {
        let path = folder.path.join(LOG);
        let shown = path.display();
        // A crash may have come between a checkpoint's renaming and the sync of its folder.
        folder.handle.sync_all().with_context(|| failure(&folder))?;
        let mut bytes = Vec::new();
        let read_error = match File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes)) {
            Ok(_) => None,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok((Self::create(folder, identity, &[])?, Found::Records(Vec::new())));
            }
            Err(error) if is_damage(&error) => Some(error),
            Err(error) => return Err(error).context(format!("cannot read {shown}")),
        };
        let found = match folder.recover(&bytes) {
            Ok(found) => found,
            Err(cause @ Unreadable::Version(_)) => {
                bail!("cannot use {shown}: {cause}: run the version that wrote it, or a newer one")
            }
            Err(cause) => {
                if let Unreadable::Damaged { identity: found, .. } = cause {
                    check_identity(found, identity, &folder.path)?;
                }
                let cause = read_error.map_or(cause.to_string(), |error| error.to_string());
                return Self::set_aside(folder, identity, &cause);
            }
        };
        check_identity(found.header.identity, identity, &folder.path)?;
        if let Some(error) = read_error {
            return Self::set_aside(folder, identity, &error.to_string());
        }
        if found.has_torn_tail {
            tracing::info!("dropped the end of the log, which a crash left unsynced");
        }
        let tail = if found.header.identity == identity && found.version == VERSION {
            Tail::resume(&path, &bytes, &found)
        } else {
            folder.replace(identity, &found.records.iter().map(Vec::as_slice).collect::<Vec<_>>())
        };
        let tail = tail.with_context(|| failure(&folder))?;
        Ok((Self { folder, tail }, Found::Records(found.records)))
    }

    fn set_aside(folder: Locked, identity: Identity, cause: &str) -> Result<(Self, Found)> {
        let path = folder.path.join(LOG);
        tracing::error!(
            "{} is damaged: {cause}. It is set aside as {DAMAGED}, and this node will repair itself \
             from its peers. Check the disk",
            path.display()
        );
        fs::rename(&path, folder.path.join(DAMAGED)).with_context(|| failure(&folder))?;
        Ok((Self::create(folder, identity, &[])?, Found::Damage))
    }

    /// Reports a log whose records the core cannot use, and copies it. The log itself stays until
    /// the next checkpoint, in case it is the roster that is wrong.
    pub fn keep_unusable(&self) -> Result<()> {
        tracing::error!(
            "{} holds records that this node cannot use: they do not add up to a state under its \
             roster. It is copied to {DAMAGED}, and this node will repair itself from its peers. \
             Compare roster.toml with another member's",
            self.folder.path.join(LOG).display()
        );
        self.copy_to(DAMAGED)
    }

    /// Keeps a copy of the log beside it.
    pub fn copy_to(&self, name: &str) -> Result<()> {
        let copy = self.folder.path.join(name);
        let keep = || {
            fs::copy(self.folder.path.join(LOG), &copy)?;
            File::open(&copy)?.sync_all()?;
            self.folder.handle.sync_all()
        };
        keep().with_context(|| failure(&self.folder))
    }

    /// Makes `records` durable with one sync: after all earlier ones or, as a checkpoint, in their
    /// place. Returns the number of bytes written.
    pub fn commit(&mut self, checkpoint: bool, records: &[&[u8]]) -> Result<u64> {
        let outcome = if checkpoint {
            let tail = self.folder.replace(self.tail.header.identity, records);
            tail.and_then(|tail| std::mem::replace(&mut self.tail, tail).retire())
        } else {
            self.tail.commit(records)
        };
        let note = |()| self.folder.receipt.write(&self.tail.header, self.tail.end());
        outcome.and_then(note).with_context(|| failure(&self.folder))?;
        Ok(std::mem::take(&mut self.tail.written))
    }

    /// The size of the log's file, and of the one that the next checkpoint will use.
    pub fn bytes(&self) -> u64 {
        self.tail.size + fs::metadata(self.folder.path.join(NEXT)).map_or(0, |next| next.len())
    }
}

/// Whether a read failed for a bad block, a bad checksum or a corrupt file system. A lack of
/// permission or of memory must not cost a good log.
fn is_damage(error: &io::Error) -> bool {
    let causes = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|cause| causes.contains(&cause))
}

fn failure(folder: &Locked) -> String {
    format!("cannot save to {}, so this node stops: check the disk", folder.path.display())
}

fn check_identity(found: Identity, expected: Identity, folder: &Path) -> Result<()> {
    let advice = "put back this node's own data, or move the folder away to catch up from peers";
    ensure!(
        [expected.cluster, Identity::NO_CLUSTER].contains(&found.cluster),
        "{} holds the data of another cluster: {}, not the roster's {}. Nothing was changed. \
         First compare roster.toml with another member's. Only if they agree, {advice}",
        folder.display(),
        hex::encode(found.cluster),
        hex::encode(expected.cluster)
    );
    ensure!(
        found.member == expected.member,
        "{} holds the data of another member, whose key begins {}. Nothing was changed. If \
         secret.key is this node's, {advice}",
        folder.display(),
        hex::encode(&found.member[..8])
    );
    Ok(())
}
