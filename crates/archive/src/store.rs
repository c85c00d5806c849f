//! An archive's folder, and the state that its threads share.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, bail, ensure};
use stillframe_api::cells::RosterHistory;
use stillframe_client::history::{Gap, Time};
use stillframe_config::{ROSTER_FILE, create_folder, read_roster, replace_roster, replace_text};
use stillframe_core::Roster;
use stillframe_core::lattice::{Height, Round};
use stillframe_core::roster::number_at;
use stillframe_reserve::Seen;
use tokio::sync::{Notify, watch};

use crate::clock;
use crate::index::{EXPIRING, Index, KEPT_FROM, Reading};
use crate::notes::ANSWERED;
use crate::segment::{Cause, Segment};

/// The text of the file `format`.
const FORMAT: &str = "stillframe archive 1\n";
/// A longer time with no view, and no word that nothing has changed, is a gap.
pub const SILENCE_MS_MAX: u64 = 3000;
/// Recording stops while less than this is free, or less than a twentieth of a small disk. So the index
/// seldom meets a full disk, on which it cannot be opened again.
const FREE_BYTES_MIN: u64 = 64 << 20;
const FOREIGN: &str = "the node is of another cluster, or its roster does not follow from the \
                       archive's: give it an archive with another --dir";

/// How far the recorder has come.
#[derive(Clone, Default)]
pub struct Progress {
    /// That of the last view that was kept.
    pub height: Height,
    /// All that will be kept of the time until then is on disk. It is 0 before the first view.
    pub known_until: u64,
    /// When the node last gave a view, or said that there is no newer one, by the steady clock.
    pub heard: u64,
    /// Why it is not recording, and the same in words.
    pub outage: Option<(Cause, String)>,
    /// It cannot write, and may not be able to read its index either.
    pub has_failed: bool,
    /// Some if a gap surely begins at `known_until`. No view from before this time will end it.
    pub gap_reaches: Option<u64>,
    /// The claims in the last view that was kept.
    pub claims: Option<Arc<Seen>>,
    /// The size of the segments.
    pub bytes: u64,
}

impl Progress {
    /// Why it is not recording, also if the recorder is too stuck to say.
    pub fn trouble(&self) -> Option<String> {
        let is_stuck = clock::steady() > self.heard + SILENCE_MS_MAX;
        let stuck = || "no view has been saved or confirmed for seconds".into();
        self.outage.clone().map(|(_, why)| why).or(is_stuck.then(stuck))
    }

    /// No writer has said how far the history reaches.
    pub fn has_never_opened(&self) -> bool {
        self.has_failed && self.known_until == 0
    }

    /// No view that is yet to be shown will have this time or an earlier one.
    pub fn settled_until(&self) -> u64 {
        self.known_until.max(self.gap_reaches.unwrap_or(0).saturating_sub(1))
    }

    /// A recorder that only lags has no gap, since it may yet store what it has seen.
    pub fn open_gap(&self) -> Option<Gap> {
        let (cause, _) =
            self.gap_reaches.and(self.outage.as_ref()).filter(|_| self.known_until > 0)?;
        Some(Gap { from: Time(self.known_until), until: None, cause: cause.code().into() })
    }
}

/// A segment cannot give a view that the index has.
#[derive(Debug, thiserror::Error)]
#[error("{} is damaged ({cause}): put a copy from a backup in its place", path.display())]
pub struct Damage {
    path: PathBuf,
    cause: io::Error,
}

pub struct Store {
    pub dir: PathBuf,
    pub index: Index,
    pub progress: watch::Sender<Progress>,
    /// A question waits for more progress, which in a quiet fleet takes a scan.
    pub asked: Notify,
    /// What the note [`ANSWERED`] has.
    answered: Mutex<u64>,
    /// The newest roster, and the last earlier one that was needed.
    rosters: Mutex<[Option<Arc<Roster>>; 2]>,
    /// The segments that have failed a check, each with words for an operator.
    damaged: Mutex<BTreeMap<u64, String>>,
    _lock: File,
}

impl Store {
    pub fn open(dir: &Path) -> Result<Self> {
        let (name, format) = (dir.display(), dir.join("format"));
        create_folder(dir)?;
        let lock = File::open(dir)?;
        lock.try_lock().with_context(|| format!("another archive is using {name}"))?;
        if !format.exists() {
            ensure!(
                !dir.join(ROSTER_FILE).exists(),
                "{name} holds a cluster or a node, and no archive: give the archive a folder of its own"
            );
            replace_text(&format, FORMAT)?;
        }
        let found = fs::read_to_string(&format)?;
        ensure!(found == FORMAT, "{name} has the format {found:?}, which needs a later release");
        create_folder(&dir.join("segments"))?;
        let roster = Some(dir.join(ROSTER_FILE)).filter(|it| it.exists());
        let roster = roster.map(|path| read_roster(&path).map(Arc::new)).transpose()?;
        Ok(Self {
            dir: dir.into(),
            index: Index::at(dir.join("index.redb")),
            progress: watch::Sender::default(),
            asked: Notify::new(),
            answered: ANSWERED.read(dir).unwrap_or(0).into(),
            rosters: Mutex::new([roster, None]),
            damaged: Mutex::default(),
            _lock: lock,
        })
    }

    /// What `read` gives, unless the index lacked a part of the history meanwhile.
    pub fn if_indexed<T>(&self, read: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let check = || {
            let why = || self.progress.borrow().outage.clone().map(|(_, why)| format!(": {why}"));
            let is_whole = !self.index.is_filling();
            ensure!(is_whole, "the index has yet to be made again{}", why().unwrap_or_default());
            Ok(())
        };
        let outcome = check().and_then(|()| read(self));
        check().and(outcome)
    }

    pub fn answered(&self) -> MutexGuard<'_, u64> {
        self.answered.lock().expect("nothing panics under this lock")
    }

    /// Whether `time` is settled. If so it stays that, whatever becomes of the clock or the process.
    pub fn make_final(&self, time: u64) -> Result<bool> {
        let (mut answered, progress) = (self.answered(), self.progress.borrow().clone());
        if time > progress.settled_until() {
            return Ok(false);
        }
        if time > progress.known_until.max(*answered) {
            ANSWERED.write_and_sync(&self.dir, time)?;
            *answered = time;
        }
        Ok(true)
    }

    /// The roster of a node's `history`, if [`Store::check_roster`] takes it.
    pub fn build_roster(&self, history: RosterHistory) -> Result<Roster> {
        // A liar can sign with an operator's key of its own, and signed edits take 90 times their length.
        ensure!(self.roster().is_none_or(|own| history.begins_like(&own)), FOREIGN);
        let roster = history.into_roster()?;
        self.check_roster(&roster).map(|()| roster)
    }

    /// Refuses a roster that is not this fleet's. It believes the first.
    pub fn check_roster(&self, roster: &Roster) -> Result<()> {
        match self.roster() {
            None => roster.check_proofs()?,
            Some(own) if own.descends_from(roster) => {}
            Some(own) if roster.descends_from(&own) => {
                own.follow(&roster.changes()[own.changes().len()..])?;
            }
            Some(_) => bail!(FOREIGN),
        }
        Ok(())
    }

    fn rosters(&self) -> MutexGuard<'_, [Option<Arc<Roster>>; 2]> {
        self.rosters.lock().expect("nothing panics under this lock")
    }

    /// That of the newest view.
    pub fn roster(&self) -> Option<Arc<Roster>> {
        self.rosters()[0].clone()
    }

    /// The roster of a view that has been kept.
    pub fn roster_of(&self, round: Round) -> Result<Arc<Roster>> {
        let ([newest, other], number) = (self.rosters().clone(), number_at(round));
        if let Some(known) =
            [&newest, &other].into_iter().flatten().find(|it| it.number() == number)
        {
            return Ok(known.clone());
        }
        let earlier = newest.and_then(|it| it.earlier(number)).with_context(|| {
            format!("the archive's {ROSTER_FILE} lacks roster {number}: put a node's in its place")
        })?;
        Ok(self.rosters()[1].insert(earlier.into()).clone())
    }

    /// `roster` must descend from the one that it replaces.
    pub fn save_roster(&self, roster: Arc<Roster>) -> Result<()> {
        replace_roster(&self.dir.join(ROSTER_FILE), &roster, &Default::default())?;
        self.rosters()[0] = Some(roster);
        Ok(())
    }

    pub fn check_space(&self) -> Result<()> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let (free, size) = (disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize);
        ensure!(free >= FREE_BYTES_MIN.min(size / 20), "the disk is full, with {free} bytes left");
        Ok(())
    }

    pub fn segment_path(&self, name: u64) -> PathBuf {
        self.dir.join(format!("segments/{name:015}.segment"))
    }

    pub fn segment(&self, name: u64) -> io::Result<Segment> {
        Segment::new(File::open(self.segment_path(name))?)
    }

    /// The names of the segments' files, in order, whether they are indexed or not.
    pub fn segment_files(&self) -> Result<BTreeSet<u64>> {
        let name = |file: fs::DirEntry| {
            file.file_name().to_str()?.strip_suffix(".segment")?.parse::<u64>().ok()
        };
        let files = fs::read_dir(self.dir.join("segments"))?;
        Ok(files.filter_map(|file| file.map(name).transpose()).collect::<Result<_, _>>()?)
    }

    /// Words for an operator, if segments that had expired have been put back.
    pub fn unread_segments(&self) -> Result<Option<String>> {
        let times = |index: &Reading| Ok((index.time(KEPT_FROM)?, index.time(EXPIRING)?));
        let (kept_from, expiring) = self.index.read(times)?;
        let count = self.segment_files()?.range(..kept_from).filter(|it| **it != expiring).count();
        Ok((count > 0).then(|| {
            format!(
                "{count} segment(s) from before {} had expired, and are neither read nor deleted. To have \
                 them read, stop the archive, delete index.redb, and start it with a retention that keeps them",
                Time(kept_from)
            )
        }))
    }

    pub fn damaged(&self) -> MutexGuard<'_, BTreeMap<u64, String>> {
        self.damaged.lock().expect("nothing panics under this lock")
    }

    /// Notes that reading a segment has failed, unless it has expired meanwhile.
    pub fn report(&self, name: u64, cause: io::Error) -> anyhow::Error {
        if self.index.read(|index| index.time(KEPT_FROM)).is_ok_and(|it| it > name) {
            return anyhow::anyhow!("the view has just expired");
        }
        let damage = Damage { path: self.segment_path(name), cause };
        if self.damaged().insert(name, damage.to_string()).is_none() {
            tracing::error!("{damage}");
        }
        damage.into()
    }
}
