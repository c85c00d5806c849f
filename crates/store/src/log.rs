//! The log of a running node. Every call blocks.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::folder::{DAMAGED, Held, Locked};
use crate::format::{Identity, Recovered, WIRE_8_VERSION};
use crate::milestone::Milestones;
use crate::tail::Tail;

/// After any error, the log must not be used again.
pub struct Log {
    folder: Locked,
    tail: Tail,
    /// Where the last group that was synced ends, while the tail is surely the log that a start would find.
    confirmed: Option<u64>,
    was_copy: bool,
    is_outdated: bool,
    /// How long the second sync of the last commit took.
    pub receipt_took: Duration,
}

/// What [`Log::open`] found.
#[derive(Debug, PartialEq, Eq)]
pub enum Found {
    Records(Vec<Vec<u8>>),
    /// The log was set aside, and a new one begun. These are its records before the damage.
    Damage(Vec<Vec<u8>>),
}

impl Log {
    pub fn create(mut folder: Locked, identity: Identity, records: &[&[u8]]) -> Result<Self> {
        let tail = folder.replace(identity, records, false).with_context(|| folder.failure())?;
        // A command leaves nothing unsynced.
        Milestones::sync(&folder.path).with_context(|| folder.failure())?;
        Self::begin(folder, tail, false)
    }

    fn begin(folder: Locked, tail: Tail, was_copy: bool) -> Result<Self> {
        let mut log = Self {
            folder,
            tail,
            confirmed: None,
            was_copy,
            is_outdated: false,
            receipt_took: Duration::ZERO,
        };
        log.confirm().with_context(|| log.folder.failure())?;
        Ok(log)
    }

    fn confirm(&mut self) -> io::Result<()> {
        let start = Instant::now();
        self.tail.written += self.folder.confirm(&self.tail)?;
        self.receipt_took = start.elapsed();
        self.confirmed = Some(self.tail.end);
        Ok(())
    }

    pub fn open(folder: Locked, identity: Identity) -> Result<(Self, Found)> {
        Self::open_with(folder, identity, |_| {})
    }

    /// [`Log::open`], where `amend` may change the records of a log in a released format. The one
    /// write that converts the log saves that change too.
    pub fn open_with(
        folder: Locked,
        identity: Identity,
        amend: impl FnOnce(&mut Recovered),
    ) -> Result<(Self, Found)> {
        let (log, found) = Self::open_or_begin(folder, identity, amend)?;
        if found != Found::Records(Vec::new()) {
            return Ok((log, found));
        }
        // An earlier start may have set a log aside, and ended before it had saved what that holds.
        let remains = log.folder.remains();
        Ok((log, if remains.is_empty() { found } else { Found::Damage(remains) }))
    }

    fn open_or_begin(
        mut folder: Locked,
        identity: Identity,
        amend: impl FnOnce(&mut Recovered),
    ) -> Result<(Self, Found)> {
        let mut found = match folder.read(identity)? {
            Held::Whole(found) => found,
            Held::Nothing => {
                return Ok((Self::create(folder, identity, &[])?, Found::Records(Vec::new())));
            }
            Held::Damaged(cause, remains) => {
                let damage = format!("{} is damaged: {cause}", folder.log().display());
                let name = folder.set_aside().with_context(|| damage.clone())?;
                tracing::error!(
                    "{damage}. It is set aside as {name}, and this node will repair itself from \
                     its peers. Check the disk"
                );
                return Ok((Self::create(folder, identity, &[])?, Found::Damage(remains)));
            }
        };
        if found.has_torn_tail {
            tracing::info!("dropped the end of the log, which a crash left unsynced");
        }
        folder.version = found.version.max(WIRE_8_VERSION);
        if found.version < folder.version {
            // The release that wrote it cannot read the converted log, whose records may prove unusable.
            folder.keep_copy("log.before-upgrade")?;
            amend(&mut found);
        }
        let (is_copy, is_outdated) = (folder.is_copy(&found), folder.is_outdated(&found));
        if is_outdated {
            folder.set_outdated(true)?;
        }
        let tail = if let Some(confirmed) = found.confirmed
            && found.version == folder.version
            && found.header.identity == identity
            // The next sync removes the signs of that, so the log must lose its anchor first.
            && !folder.may_be_set_back(&found)
        {
            Tail::resume(&folder.log(), &found, confirmed)
        } else {
            let records = Vec::from_iter(found.records.iter().map(Vec::as_slice));
            folder.replace(identity, &records, is_copy)
        };
        let tail = tail.with_context(|| folder.failure())?;
        Ok((
            Self { is_outdated, ..Self::begin(folder, tail, is_copy)? },
            Found::Records(found.records),
        ))
    }

    /// Whether the log was a copy when it was opened. The next checkpoint is none, so its records
    /// must carry any doubt that is left.
    pub fn was_copy(&self) -> bool {
        self.was_copy
    }

    /// See [`Locked::is_outdated`]. It lasts through checkpoints and starts, until [`Log::note_caught_up`].
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub fn note_caught_up(&mut self) -> Result<()> {
        self.is_outdated = false;
        self.folder.set_outdated(false)
    }

    /// Notes how far the log has come, so that no backup of this run passes for its end. It may follow an error.
    pub fn close(self) {
        if let Some(end) = self.confirmed {
            Milestones::leave(&self.folder.path, &self.tail.header, end);
        }
    }

    /// Reports a log whose records the core cannot use, and copies it. The log itself stays until
    /// the next checkpoint, in case it is the roster that is wrong.
    pub fn keep_unusable(&self) -> Result<()> {
        let name = self.folder.keep_copy(DAMAGED)?;
        tracing::error!(
            "{} holds records that this node cannot use: they do not add up to a state under its \
             roster. It is copied to {name}, and this node will repair itself from its peers. \
             Compare roster.toml with another member's",
            self.folder.log().display()
        );
        Ok(())
    }

    pub fn keep_before_restart(&self) -> Result<()> {
        self.folder.keep_before_restart()
    }

    /// The format from the next checkpoint on. It must be 5 or later.
    pub fn set_version(&mut self, version: u32) {
        self.folder.version = version;
    }

    /// Makes `records` durable as one group: after all earlier ones or, as a checkpoint, in their
    /// place. Returns the number of bytes written.
    pub fn commit(&mut self, checkpoint: bool, records: &[&[u8]]) -> Result<u64> {
        let earlier_end = (!checkpoint).then_some(self.tail.end);
        let outcome = if checkpoint { self.replace(records) } else { self.tail.commit(records) };
        outcome.and_then(|()| self.confirm()).with_context(|| self.folder.failure())?;
        // A backup that was written over the file in place has left a hole before this group.
        earlier_end.into_iter().try_for_each(|end| self.check_group(end))?;
        self.check()?;
        Ok(std::mem::take(&mut self.tail.written))
    }

    fn replace(&mut self, records: &[&[u8]]) -> io::Result<()> {
        let tail = self.folder.prepare(self.tail.header.identity, records, false)?;
        self.confirmed = None;
        std::mem::replace(&mut self.tail, self.folder.install(tail)?).retire()
    }

    /// Fails if the log has been deleted, replaced or written over, so that a start would not find
    /// what was last committed.
    pub fn check(&self) -> Result<()> {
        self.check_group(self.tail.end)
    }

    fn check_group(&self, end: u64) -> Result<()> {
        let path = self.folder.log();
        ensure!(
            !self.tail.is_gone_from(&path, end),
            "{} was deleted or replaced while this node ran, so it stops. Start it again, and it \
             will catch up from its peers. Always stop a node before you restore its folder",
            path.display()
        );
        Ok(())
    }

    /// The size of the log's file, and of the one that the next checkpoint will use.
    pub fn bytes(&self) -> u64 {
        self.tail.size + self.folder.spare_bytes()
    }
}
