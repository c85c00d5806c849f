//! Lets a log that a command made count as sound only once (R12).
//!
//! `keygen`, `init` and `roster begin` make a log which says that the key has signed nothing. A copy
//! of it would say so for ever, as in an image or beneath a volume that fails to mount, and any file
//! beside it may be as old. So such a log names the boot of the machine in which it may be started.
//! And a node notes that its key is in use, both in its folder and in memory that lasts for that boot:
//! once it has replaced the log, so that a crash leaves it a sound one, and before anything rests on
//! the new one. A container may have memory of its own, so the lack of a note counts only in the
//! memory that the command saw.

mod key_date;

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Access, access};
use stillframe_config::{Folder, replace_text};
use stillframe_core::crypto::{Digest, SecretKeys, hash_of};
use stillframe_core::handover::unused_restart;
use stillframe_core::{Node, Roster};
use stillframe_kernel::Kernel;
use stillframe_store::format::{ANCHORLESS_VERSION, GAPLESS_VERSION, Identity, Recovered};
use stillframe_store::{Found, Locked, Log};

use crate::refuge::Refuges;

/// Has a line for each key and roster under which a node has begun to write.
const FILE: &str = "secret.used";
/// Ends a line whose node has added to a log with an anchor, so that any log of release 0.3.0 lacks something.
const ANCHORED: &str = " anchored";
/// Names the key and the number of a roster that it may vote under, until the folder's roster files do (H15).
const AHEAD_FILE: &str = "roster.ahead";
/// It is in no image and on no volume, and any user may write to it.
const MEMORY: &str = "/dev/shm";
/// Begins a log's last record, which the core never sees. The id of a boot follows, or nothing
/// once a node has been started on the log.
const PERMIT: &[u8] = b"\xfdfirst start in boot ";

/// Names the file in memory that a command leaves with a permit. No roster's digest is so short.
const WITNESS: &[u8] = b"permit";

pub struct Usage {
    folder: Folder,
    keys: SecretKeys,
    refuges: Refuges,
}

/// The record of a log that says that its key has signed nothing under the restart with that
/// digest. The core never sees it.
pub fn unused_under(roster: Digest) -> Vec<u8> {
    [&Node::first_record()[..], &roster.0].concat()
}

/// Adds that record to a log that `roster begin` of release 0.2.0 may have made, which wrote none.
/// Release 0.3.0 may have converted it, and its own checkpoints look the same until its first vote.
pub fn mark_if_unused(found: &mut Recovered) {
    let is_old = [GAPLESS_VERSION, ANCHORLESS_VERSION].contains(&found.version);
    if is_old && Unused::of(&found.records).is_none() {
        found.records.extend(unused_restart(found.records.clone()).map(unused_under));
    }
}

fn is_writable(path: &Path) -> bool {
    access(path, Access::WRITE_OK).is_ok()
}

fn permit_of_this_boot() -> Vec<u8> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or("unknown".into());
    [PERMIT, &boot].concat()
}

/// A log that no node has written to.
pub struct Unused {
    /// Those before its permit.
    records: Vec<Vec<u8>>,
    /// The digest of the restart that it begins, or empty for a new key.
    roster: Vec<u8>,
    /// Release 0.2.0 gave none.
    permit: Option<Vec<u8>>,
}

impl Unused {
    pub fn of(records: &[Vec<u8>]) -> Option<Self> {
        let permit = records.last().filter(|last| last.starts_with(PERMIT)).cloned();
        let records = &records[..records.len() - usize::from(permit.is_some())];
        let roster = records.last()?.strip_prefix(&Node::first_record()[..])?.to_vec();
        Some(Self { records: records.to_vec(), roster, permit })
    }

    pub fn with<'a>(&'a self, permit: &'a [u8]) -> Vec<&'a [u8]> {
        self.records.iter().map(Vec::as_slice).chain([permit]).collect()
    }
}

impl Usage {
    pub fn of(folder: &Folder, keys: &SecretKeys) -> Self {
        Self { folder: folder.clone(), keys: keys.clone(), refuges: Refuges::of(keys) }
    }

    fn dated_roster(&self) -> std::io::Result<Option<u32>> {
        key_date::read(&self.folder, &self.refuges)
    }

    /// The highest number of a roster that the key is noted to have been under, by its date or by [`Usage::note_ahead`].
    fn last_roster(&self) -> std::io::Result<Option<u32>> {
        Ok(self.dated_roster()?.max(self.ahead()))
    }

    fn ahead(&self) -> Option<u32> {
        let text = fs::read_to_string(self.folder.0.join(AHEAD_FILE)).ok()?;
        text.strip_prefix(&self.line(&[]))?.trim().parse().ok()
    }

    /// Notes in the folder that the key is in use under that roster, in a time that does not grow with the roster.
    pub fn note_ahead(&self, roster: u32) -> Result<()> {
        let text = format!("{}{}\n", self.line(&[]), self.ahead().unwrap_or(0).max(roster));
        replace_text(&self.folder.0.join(AHEAD_FILE), &text)
    }

    /// Drops that note, if a roster file in the folder now says as much.
    pub fn settle_ahead(&self, listed: u32) {
        if self.ahead().is_some_and(|it| it <= listed) {
            fs::remove_file(self.folder.0.join(AHEAD_FILE)).ok();
        }
    }

    /// Opens the log. One in a released format has no anchor, so it is known for a copy only if the
    /// folder notes that a node has converted its log, and added to it.
    pub fn open_log(&self, data: Locked, identity: Identity) -> Result<(Log, Found)> {
        let key = self.line(&[]);
        let is_converted =
            self.read()?.lines().any(|it| it.starts_with(&key) && it.ends_with(ANCHORED));
        Log::open_with(data, identity, |found| {
            mark_if_unused(found);
            if is_converted && !found.records.is_empty() && Unused::of(&found.records).is_none() {
                found.records.push(Kernel::copied_record());
            }
        })
    }

    /// Leaves in `records`, which are those of `log`, what the core may believe. Returns whether a
    /// node wrote them.
    pub fn vet(&self, log: &mut Log, records: &mut Vec<Vec<u8>>, roster: &Roster) -> Result<bool> {
        let Some(mut unused) = Unused::of(records) else {
            let has_written = !records.is_empty();
            let is_copy = has_written && (log.was_copy() || self.has_left_roster_of(records)?);
            records.extend(is_copy.then(Kernel::copied_record));
            return Ok(has_written);
        };
        let (dir, data) = (self.folder.0.display(), self.folder.data());
        let data = data.display();
        records.clear();
        // H4: a promoted site has used its key as a guest, so the log that came with the key is not true.
        if unused.roster.is_empty() && roster.guest_id(&self.keys.public().signing).is_some() {
            return Ok(false);
        }
        if self.has_outlived(&unused)? {
            tracing::error!(
                "{data} holds a log that no node has used, but this key has been in use since it \
                 was made, so it counts as empty. If a volume belongs there, stop the node and mount it"
            );
            return Ok(false);
        }
        if unused.permit.as_deref() != Some(PERMIT) || log.was_copy() {
            if let Some(how) = self.doubt(&unused) {
                tracing::error!(
                    "{data} holds a log that no node has used, but it was made {how}, so it counts \
                     as empty. If a volume belongs there, stop the node and mount it. Only if no \
                     node has ever run on this log or a copy of it, stop the node and run \
                     `stillframe first-start --dir {dir}` as its user (under systemd, after \
                     `sudo -u stillframe`)"
                );
                return Ok(false);
            }
            ensure!(
                is_writable(&self.folder.0) || is_writable(MEMORY.as_ref()),
                "a first start must be noted outside data/: let this node write to {dir} or {MEMORY}"
            );
            // It may wait for its peers through many boots.
            log.commit(true, &unused.with(PERMIT))?;
        }
        if !unused.roster.is_empty() {
            unused.records.pop();
        }
        *records = unused.records;
        Ok(false)
    }

    /// How the log was made, if its use could have left no note here.
    fn doubt(&self, unused: &Unused) -> Option<&'static str> {
        match &unused.permit {
            None => Some("by an earlier release"),
            Some(permit) if permit == PERMIT => {
                Some("by copying one that a node had been started on")
            }
            Some(permit) if *permit != permit_of_this_boot() => {
                Some("on another machine or before this one's boot")
            }
            Some(_) if !self.in_memory(WITNESS).exists() => Some(
                "with another /dev/shm (a container needs the host's) or by a user who has since \
                     logged out (logind's RemoveIPC then deletes that user's files there)",
            ),
            Some(_) => None,
        }
    }

    /// The record that lets a node be started on an unused log until this machine next boots.
    pub fn permit(&self) -> Vec<u8> {
        self.remember(WITNESS);
        permit_of_this_boot()
    }

    /// Whether a node here would accept that record.
    pub fn check_permit(&self) -> Result<()> {
        ensure!(self.remember(WITNESS), "a first start takes a {MEMORY} that can be written to");
        Ok(())
    }

    /// Whether any note shows that the key has been in use since that log was made.
    pub fn has_outlived(&self, unused: &Unused) -> Result<bool> {
        Ok(self.has_noted(&unused.roster)?
            || (unused.roster.is_empty() && self.dated_roster()?.is_some())
            || self.in_memory(&unused.roster).exists())
    }

    /// Whether a note shows that the key has been in use under a later roster than a log with these records.
    pub fn has_left_roster_of(&self, records: &[Vec<u8>]) -> Result<bool> {
        let both = self.last_roster()?.zip(records.first());
        Ok(both.is_some_and(|(dated, checkpoint)| dated > Kernel::roster_number_in(checkpoint)))
    }

    /// Drops the note in memory, as a boot would.
    pub fn forget(&self, unused: &Unused) -> Result<()> {
        let path = self.in_memory(&unused.roster);
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    pub fn has_begun(&self, roster: &Roster) -> Result<bool> {
        self.has_noted(&roster.digest().0)
    }

    /// Whether any note shows that the key has been in use under one of the rosters from the number `first` up to `last`.
    pub fn has_been_under(&self, first: u32, last: &Roster) -> Result<bool> {
        let mut has_been = self.last_roster()? >= Some(first);
        for Digest(roster) in last.digests().skip(first as usize) {
            has_been |= self.has_noted(&roster)? || self.in_memory(&roster).exists();
        }
        Ok(has_been)
    }

    /// Notes that the key is in use under `roster`, durably.
    pub fn note(&self, roster: &Roster) -> Result<()> {
        self.note_with(roster, "")
    }

    fn note_with(&self, roster: &Roster, ending: &str) -> Result<()> {
        let digest = roster.digest().0;
        if !(self.remember(&[]) && self.remember(&digest)) {
            tracing::warn!("cannot note in {MEMORY} that this key is in use");
        }
        let (noted, line) = (self.read()?, self.line(&digest) + ending);
        if noted.lines().any(|it| it.starts_with(&line)) {
            return Ok(());
        }
        let text = format!("{noted}{line}\n");
        let Err(error) = replace_text(&self.folder.0.join(FILE), &text) else { return Ok(()) };
        key_date::write(&self.folder, &self.refuges, self.dated_roster()?.unwrap_or(0))
            .map(drop)
            .map_err(|_| error)
    }

    /// What to call once each group of writes is durable, at a node that starts under `roster`.
    pub fn into_notes(self, roster: Arc<Roster>) -> impl FnMut() -> Result<()> {
        let mut first = Some(roster);
        move || first.take().map_or(Ok(()), |roster| self.note_with(&roster, ANCHORED))
    }

    /// Whether the key's date is to follow the roster, even if the folder's file lists that.
    pub fn needs_date(&self) -> bool {
        !is_writable(&self.folder.0) || self.dated_roster().is_ok_and(|it| it.is_some())
    }

    /// Whether the node can expect to note a later roster where that outlasts `data/` and a boot.
    pub fn can_note_roster(&self) -> bool {
        is_writable(&self.folder.0) || key_date::would_last(&self.folder, &self.refuges)
    }

    /// Notes in the key's date that it is in use under that roster, and says whether the note will last.
    pub fn date(&self, roster: u32) -> bool {
        key_date::write(&self.folder, &self.refuges, roster).unwrap_or(false)
    }

    /// Says whether that worked.
    fn remember(&self, roster: &[u8]) -> bool {
        let path = self.in_memory(roster);
        path.exists() || File::create_new(path).is_ok()
    }

    /// An empty file, whose name no other user can guess.
    fn in_memory(&self, roster: &[u8]) -> PathBuf {
        let name = hash_of("key in use", &(self.keys.signing_secret(), roster));
        Path::new(MEMORY).join(format!("stillframe-used-{}", hex::encode(&name.0[..16])))
    }

    /// `roster` is a digest, or empty for any.
    fn has_noted(&self, roster: &[u8]) -> Result<bool> {
        let line = self.line(roster);
        Ok(self.read()?.lines().any(|noted| noted.starts_with(&line)))
    }

    fn line(&self, roster: &[u8]) -> String {
        format!("{} {}", hex::encode(self.keys.public().signing), hex::encode(roster))
    }

    fn read(&self) -> Result<String> {
        let path = self.folder.0.join(FILE);
        match fs::read(&path) {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            Err(error) => Err(error).context(format!("cannot read {}", path.display())),
        }
    }
}

#[test]
fn a_log_that_begins_a_restart_is_unused_although_an_earlier_release_has_converted_it() {
    let is_unused = |fixture| {
        let path = format!("../../tests/fixtures/disk-3-{fixture}/node-0/data/log");
        let found = stillframe_store::format::recover(&fs::read(path).unwrap()).unwrap();
        let mut found = Recovered { version: ANCHORLESS_VERSION, ..found };
        mark_if_unused(&mut found);
        Unused::of(&found.records).is_some()
    };
    assert_eq!(["begun", "restarted"].map(is_unused), [true, false]);
}
