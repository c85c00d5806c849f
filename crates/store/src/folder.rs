//! The log's files in `data/`. Every call blocks.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use stillframe_config::keys::random;

use crate::anchor::{Anchor, label};
use crate::format::{
    BLOCK_BYTES, Header, Identity, Recovered, Unreadable, WIRE_8_VERSION, recover_beside, remains,
};
use crate::milestone::Milestones;
use crate::receipt::{self, Receipt};
use crate::tail::Tail;
use crate::tally::Tally;
use crate::watermark::Watermarks;

const LOG: &str = "log";
/// The log before the last checkpoint, which the next one is written over.
const NEXT: &str = "log.next";
pub(crate) const DAMAGED: &str = "log.damaged";
/// A copy that is not whole yet.
const PARTIAL: &str = "log.partial";
/// An empty file. The log comes from an old backup, and the node has not caught up since.
const OUTDATED: &str = "outdated";

/// A `data/` folder that no other process can use while this lives.
pub struct Locked {
    pub(crate) path: PathBuf,
    /// The format of the next log.
    pub(crate) version: u32,
    handle: File,
    receipt: Receipt,
    watermarks: Watermarks,
    tally: Tally,
}

impl Drop for Locked {
    /// Closing is not enough. A child that another thread has just forked shares the lock until it runs its program.
    fn drop(&mut self) {
        self.handle.unlock().ok();
    }
}

/// What a folder has for a log.
pub enum Held {
    Nothing,
    /// With the cause, and the intact records before the damage.
    Damaged(String, Vec<Vec<u8>>),
    Whole(Recovered),
}

impl Locked {
    pub fn take(path: &Path) -> Result<Self> {
        let shown = path.display();
        let shut = || format!("cannot open {shown}");
        let open = || {
            fs::create_dir_all(path)?;
            match File::open(path.join(".."))?.sync_all() {
                // It is on a read-only file system, which has nothing to lose.
                Err(error)
                    if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::ROFS)) => {
                }
                outcome => outcome?,
            }
            File::open(path)
        };
        let handle = open().with_context(shut)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self {
                path: path.into(),
                version: WIRE_8_VERSION,
                watermarks: Watermarks::read(&handle),
                tally: Tally::default(),
                handle,
                receipt: Receipt::open(path).with_context(shut)?,
            }),
            Err(TryLockError::WouldBlock) => {
                bail!("another process is using {shown}: stop it, or give this node its own folder")
            }
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {shown}")),
        }
    }

    /// The next log has that format, or format 5 in place of an earlier one.
    pub fn in_format(mut self, version: u32) -> Self {
        self.version = version.max(WIRE_8_VERSION);
        self
    }

    pub fn has_log(path: &Path) -> bool {
        path.join(LOG).exists()
    }

    /// Changes nothing, and refuses a log that is another's or in an unknown format.
    pub fn read(&self, identity: Identity) -> Result<Held> {
        let path = self.log();
        let shown = path.display();
        // A crash may have come between a checkpoint's renaming and the sync of its folder.
        self.handle.sync_all().with_context(|| self.failure())?;
        let mut bytes = Vec::new();
        let read_error = match File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes)) {
            Ok(_) => None,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Held::Nothing),
            Err(error) if is_damage(&error) => Some(error.to_string()),
            Err(error) => return Err(error).context(format!("cannot read {shown}")),
        };
        match recover_beside(&bytes, &self.receipt.found) {
            Ok(found) => {
                check_identity(found.header.identity, identity, &self.path)?;
                // A sector that was being written when the power went may be unreadable.
                let is_whole = found.confirmed.is_some();
                Ok(match read_error.filter(|_| !is_whole) {
                    Some(cause) => Held::Damaged(cause, found.records),
                    None => Held::Whole(found),
                })
            }
            Err(cause @ Unreadable::Version(_)) => {
                bail!("cannot use {shown}: {cause}: run the version that wrote it, or a newer one")
            }
            Err(cause) => {
                if let Unreadable::Damaged { identity: found, .. } = cause {
                    check_identity(found, identity, &self.path)?;
                }
                Ok(Held::Damaged(read_error.unwrap_or(cause.to_string()), remains(&bytes)))
            }
        }
    }

    /// Whether `found` was written elsewhere, or has been replaced since. A released format cannot say.
    pub(crate) fn is_copy(&self, found: &Recovered) -> bool {
        found.version >= WIRE_8_VERSION && (!self.is_anchored(found) || self.may_be_set_back(found))
    }

    fn is_anchored(&self, found: &Recovered) -> bool {
        found.anchor.is_some_and(|it| it.is_in(&self.path, &found.header))
    }

    /// Whether `found` may have been put back in a way that its anchor cannot show.
    pub(crate) fn may_be_set_back(&self, found: &Recovered) -> bool {
        self.receipt.is_missing()
            || self.is_past(found)
            || self.watermarks.name_another_file(&self.handle, &self.log(), found)
            || Milestones::read(&self.path).are_copied(found)
            || self.is_backdated(found)
            || Tally::is_past(found)
    }

    /// Whether the log and its receipt have been given earlier dates, and the anchor was passed over.
    /// `rsync --inplace` does just that. `chown -R` and its like change the anchor's inode too.
    fn is_backdated(&self, found: &Recovered) -> bool {
        // A write sets both times, though a file system may round them differently. A renaming
        // changes the inode too, but it also dates the folder.
        let renamed = self.handle.metadata().map_or(i64::MAX, |it| it.mtime());
        let is_backdated = |name| {
            fs::metadata(self.path.join(name))
                .is_ok_and(|it| it.ctime() - 1 > it.mtime().max(renamed))
        };
        [LOG, receipt::NAME].into_iter().all(is_backdated)
            && found.anchor.is_some_and(|it| it.is_untouched(&self.path, &found.header))
    }

    /// Whether a node has noted here that it had synced more than `found`.
    fn is_past(&self, found: &Recovered) -> bool {
        self.watermarks.are_past(found) || Milestones::read(&self.path).are_past(found)
    }

    /// Whether the folder shows that a node has run in it since `found` was copied.
    pub fn is_outdated(&self, found: &Recovered) -> bool {
        self.path.join(OUTDATED).exists()
            || self.is_past(found)
            || !self.is_anchored(found) && self.has_later_anchor(found)
    }

    /// This is all that release 0.4.0 left. A crash in a checkpoint leaves a second anchor too, whose log is the spare.
    fn has_later_anchor(&self, found: &Recovered) -> bool {
        let spare = self.header_of(NEXT).map(|header| label(&header));
        let (own, milestones) = (label(&found.header), Milestones::read(&self.path));
        Anchor::labels(&self.path)
            .any(|it| it != own && !milestones.is_before(&it, &own) && Some(it) != spare)
    }

    fn header_of(&self, name: &str) -> Option<Header> {
        let (file, mut bytes) = (File::open(self.path.join(name)).ok()?, Vec::new());
        file.take(BLOCK_BYTES as u64).read_to_end(&mut bytes).ok()?;
        Header::decode(&bytes).map(|(_, header)| header)
    }

    /// Makes [`Locked::is_outdated`] hold of every log here, or ends that.
    pub(crate) fn set_outdated(&self, is_outdated: bool) -> Result<()> {
        let path = self.path.join(OUTDATED);
        let changed = match is_outdated {
            true => File::create(path).map(drop),
            false if path.exists() => fs::remove_file(path),
            false => Ok(()),
        };
        changed.and_then(|()| self.handle.sync_all()).with_context(|| self.failure())
    }

    /// Notes how far `tail` is synced. Returns the number of bytes written.
    pub(crate) fn confirm(&mut self, tail: &Tail) -> io::Result<u64> {
        let written = self.receipt.write(&tail.header, tail.end)?;
        self.watermarks.raise(&self.handle, tail.file(), &tail.header, tail.end);
        self.tally.raise(&tail.header, tail.end);
        Ok(written)
    }

    /// Makes a log of `records` and puts it in the old one's place, atomically. A copy gets no
    /// anchor, and so stays one.
    pub(crate) fn replace(
        &mut self,
        identity: Identity,
        records: &[&[u8]],
        is_copy: bool,
    ) -> io::Result<Tail> {
        let tail = self.prepare(identity, records, is_copy)?;
        self.install(tail)
    }

    /// The first half of [`Locked::replace`], which leaves the old log in its place.
    pub(crate) fn prepare(
        &mut self,
        identity: Identity,
        records: &[&[u8]],
        is_copy: bool,
    ) -> io::Result<Tail> {
        let header = Header { identity, salt: random() };
        let anchor = Anchor::path(&self.path, &header);
        // A node on a full disk is started again and again, and must not leave a file each time.
        self.write_next(header, records, is_copy).inspect_err(|_| _ = fs::remove_file(anchor))
    }

    pub(crate) fn write_next(
        &mut self,
        header: Header,
        records: &[&[u8]],
        is_copy: bool,
    ) -> io::Result<Tail> {
        // A crash may have left the spare's anchor, which nothing names once the spare is written again.
        if let Some(left) = self.header_of(NEXT).filter(|it| Some(*it) != self.header_of(LOG))
            && fs::remove_file(Anchor::path(&self.path, &left)).is_ok()
        {
            self.handle.sync_all()?;
        }
        let (next, mut options) = (self.path.join(NEXT), OpenOptions::new());
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&next)?;
        // The spare names the anchor before that exists, or a crash would leave what looks like a later run.
        let mut tail = Tail::begin(file, header, self.version)?;
        let anchor = (!is_copy).then(|| Anchor::create(&self.path, &header)).transpose()?;
        if !is_copy {
            self.receipt.create()?;
        }
        // A power cut must not leave the new log without its anchor or a receipt.
        self.handle.sync_all()?;
        tail.commit(&[&[&borsh::to_vec(&anchor)?[..]], records].concat())?;
        tail.written += anchor.map_or(0, |_| Anchor::WEAR_BYTES) + Milestones::WEAR_BYTES;
        Ok(tail)
    }

    /// The second half. After an error, the next start may find either log.
    pub(crate) fn install(&self, tail: Tail) -> io::Result<Tail> {
        let (next, log) = (self.path.join(NEXT), self.log());
        let is_first = !log.exists();
        // There may be no log yet, and some file systems cannot exchange names.
        renameat_with(CWD, &next, CWD, &log, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(&next, &log))?;
        self.handle.sync_all()?;
        Milestones::replace(&self.path, &tail.header, tail.end, is_first);
        Anchor::remove_others(&self.path, &tail.header)?;
        Ok(tail)
    }

    /// Renames a damaged log, and returns its new name.
    pub fn set_aside(&self) -> Result<String> {
        self.keep(LOG, DAMAGED).with_context(|| self.failure())
    }

    /// The intact records of the log that was last set aside.
    pub(crate) fn remains(&self) -> Vec<Vec<u8>> {
        let kept = numbered(DAMAGED).map_while(|name| File::open(self.path.join(name)).ok());
        let mut bytes = Vec::new();
        // What comes before a bad block is of use.
        kept.last().and_then(|mut file| file.read_to_end(&mut bytes).ok());
        remains(&bytes)
    }

    pub fn keep_before_restart(&self) -> Result<()> {
        self.keep_copy("log.before-restart").map(drop)
    }

    /// Keeps a copy of the log beside it, unless there is one already, and returns its name.
    pub fn keep_copy(&self, name: &str) -> Result<String> {
        let copy = || {
            let bytes = fs::read(self.log())?;
            let mut kept =
                numbered(name).map_while(|it| Some((fs::read(self.path.join(&it)).ok()?, it)));
            if let Some((_, name)) = kept.find(|(kept, _)| *kept == bytes) {
                return Ok(name);
            }
            fs::copy(self.log(), self.path.join(PARTIAL))?;
            File::open(self.path.join(PARTIAL))?.sync_all()?;
            self.keep(PARTIAL, name)
        };
        let free_its_room = |_: &_| _ = fs::remove_file(self.path.join(PARTIAL));
        copy().inspect_err(free_its_room).with_context(|| self.failure())
    }

    /// Gives `file` the first free name of `name`, `name.2` and so on. A kept log may be the last
    /// copy of a view, so none is ever replaced.
    fn keep(&self, file: &str, name: &str) -> io::Result<String> {
        let is_free = |name: &String| self.path.join(name).symlink_metadata().is_err();
        let name = numbered(name).find(is_free).expect("the names never end");
        fs::rename(self.path.join(file), self.path.join(&name))?;
        self.handle.sync_all()?;
        Ok(name)
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    /// The size of the file that the next checkpoint will use.
    pub(crate) fn spare_bytes(&self) -> u64 {
        fs::metadata(self.path.join(NEXT)).map_or(0, |next| next.len())
    }

    pub(crate) fn failure(&self) -> String {
        format!("cannot save to {}, so this node stops: check the disk", self.path.display())
    }
}

/// The rest of each name in `folder` that begins with `prefix`.
pub(crate) fn names_after(folder: &Path, prefix: &str) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(folder).into_iter().flatten().map_while(Result::ok);
    entries.filter_map(move |it| Some(it.file_name().to_str()?.strip_prefix(prefix)?.into()))
}

fn numbered(name: &str) -> impl Iterator<Item = String> {
    std::iter::once(name.into()).chain((2u64..).map(move |number| format!("{name}.{number}")))
}

/// Whether a read failed for a bad block, a bad checksum or a corrupt file system. A lack of
/// permission or of memory must not cost a good log.
fn is_damage(error: &io::Error) -> bool {
    let causes = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|cause| causes.contains(&cause))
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

#[test]
fn a_lock_ends_although_a_copy_of_its_handle_is_open() {
    let folder = tempfile::tempdir().unwrap();
    let locked = Locked::take(folder.path()).unwrap();
    let _as_in_a_child = locked.handle.try_clone().unwrap();
    assert!(Locked::take(folder.path()).is_err());
    drop(locked);
    Locked::take(folder.path()).unwrap();
}
