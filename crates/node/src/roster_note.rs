//! Keeps a voter from voting under a roster until something that outlasts `data/` names it (H15).
//!
//! An old `data/` can come back, as from beneath a volume that fails to mount. Only such a note then tells
//! the node that the roster of that log has ended. The note is `roster.toml` or `roster.proof`. Those grow with the
//! roster, so until they are written it is a number or a date that [`Usage`] sets. Without one, the core is not told that
//! its writes are synced, so it releases no vote.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use parking_lot::Mutex;
use stillframe_config::{Config, Folder, submitted_in};
use stillframe_core::Roster;
use stillframe_core::crypto::Digest;
use stillframe_core::io::Write;

use crate::usage::Usage;

/// What the thread of the [`RosterFile`](crate::roster_file::RosterFile) has found.
#[derive(Clone, Copy, Default)]
struct Findings {
    /// The last roster that it was asked to note, and whether it has.
    outcome: Option<(Digest, bool)>,
    /// Only if the node has nowhere lasting to write: the last roster that its file lists as submitted.
    confined_to: Option<u32>,
}

/// The driver's end.
pub struct NoteGate {
    findings: Arc<Mutex<Findings>>,
    /// The last roster that is known to be noted, with all before it.
    noted: Option<Arc<Roster>>,
    /// The core's roster, unless that is one of those.
    unnoted: Option<Arc<Roster>>,
    /// The first write that lets the core vote under that roster, and whether its note has been asked for.
    sound_from: Option<u64>,
    has_asked: bool,
    /// The newest durable write that the core has yet to hear of.
    held: Option<u64>,
}

/// The thread's end.
pub struct NoteTaker {
    findings: Arc<Mutex<Findings>>,
    folder: Folder,
    usage: Usage,
    /// The number of the first roster that listed this key. No log of the key can be under an earlier one.
    arrival: u32,
    /// The last roster that the node has written to its folder.
    written: Option<Arc<Roster>>,
    /// The roster that waits for its note.
    wanted: Option<Arc<Roster>>,
    is_confined: bool,
    /// The file's submitted rosters, and its identity and date when they were read.
    submitted: (Vec<Digest>, Option<[i64; 4]>),
}

pub fn ends(config: &Config) -> (NoteGate, NoteTaker) {
    let (findings, usage) =
        (Arc::<Mutex<Findings>>::default(), Usage::of(&config.folder, &config.keys));
    let mut gate = NoteGate {
        findings: findings.clone(),
        noted: (!usage.needs_date()).then(|| config.roster.clone()),
        unnoted: None,
        sound_from: None,
        has_asked: false,
        held: None,
    };
    let mut taker = NoteTaker {
        findings,
        folder: config.folder.clone(),
        is_confined: !usage.can_note_roster(),
        usage,
        arrival: config.roster.arrival_of(&config.keys.public()).unwrap_or(0),
        written: None,
        wanted: None,
        submitted: Default::default(),
    };
    gate.set_roster(&config.roster);
    taker.look();
    (gate, taker)
}

impl NoteGate {
    /// Later writes are under `roster`.
    pub fn set_roster(&mut self, roster: &Arc<Roster>) {
        if self.unnoted.as_ref().is_none_or(|it| it.digest() != roster.digest()) {
            let is_noted = self.noted.as_ref().is_some_and(|it| it.descends_from(roster));
            self.unnoted = (!is_noted).then(|| roster.clone());
            (self.sound_from, self.has_asked) = (None, false);
        }
    }

    pub fn handle_write(&mut self, write: &Write) {
        if self.unnoted.is_some() && self.sound_from.is_none() && write.is_sound {
            self.sound_from = Some(write.number);
        }
    }

    /// Takes any news of the newest `durable` write, and gives the write that the core may hear of.
    ///
    /// It calls `ask` only once the sound write is durable. Any other store may be under a roster that never
    /// comes into force, and an earlier note would make a copy of an intact disk whose power then failed.
    pub fn pass(&mut self, durable: Option<u64>, ask: impl FnOnce(Arc<Roster>)) -> Option<u64> {
        self.held = durable.or(self.held);
        let is_due = self.sound_from.is_some() && self.held >= self.sound_from;
        if let Some(roster) = self.unnoted.as_ref().filter(|_| is_due) {
            if self.findings.lock().outcome != Some((roster.digest(), true)) {
                if !std::mem::replace(&mut self.has_asked, true) {
                    ask(roster.clone());
                }
                return None;
            }
            self.noted = self.unnoted.take();
        }
        self.held.take()
    }

    /// What to tell an operator, if the node waits for one.
    pub fn hindrance(&self) -> Option<String> {
        let roster = self.unnoted.as_ref()?;
        (self.findings.lock().outcome == Some((roster.digest(), false))).then(|| advice(roster))
    }

    /// If the node has nowhere lasting to write: the number of the last roster that it can vote under.
    pub fn confined_to(&self) -> Option<u32> {
        self.findings.lock().confined_to
    }
}

fn advice(roster: &Roster) -> String {
    format!(
        "This node cannot save roster {} in its folder, so it does not vote under it: copy the operator's \
         roster.toml there, or let the node write to the folder. It needs no restart.",
        roster.number()
    )
}

impl NoteTaker {
    /// The node has durably written a file that says that `roster` may be in force.
    pub fn handle_written(&mut self, roster: &Arc<Roster>) {
        self.written = Some(roster.clone());
        self.usage.settle_ahead(roster.number());
    }

    pub fn want(&mut self, roster: Arc<Roster>) {
        self.wanted = Some(roster);
    }

    /// Whether to call [`NoteTaker::look`] now and then.
    pub fn is_watching(&self) -> bool {
        self.wanted.is_some() || self.is_confined
    }

    /// Tries to note the roster that waits, and says whether one did.
    pub fn look(&mut self) -> bool {
        let wanted = self.wanted.take();
        if let Some(roster) = &wanted {
            let outcome = Some((roster.digest(), self.note(roster)));
            let is_news = std::mem::replace(&mut self.findings.lock().outcome, outcome) != outcome;
            if outcome.is_some_and(|(_, is_noted)| !is_noted) {
                is_news.then(|| tracing::error!("{}", advice(roster)));
                self.wanted = Some(roster.clone());
            }
        }
        self.is_confined =
            self.wanted.is_some() || self.is_confined && !self.usage.can_note_roster();
        let last = self.is_confined.then(|| self.submitted().len().saturating_sub(1) as u32);
        self.findings.lock().confined_to = last;
        wanted.is_some()
    }

    fn note(&mut self, roster: &Arc<Roster>) -> bool {
        let is_listed = roster.number() <= self.arrival
            || self.written.as_ref().is_some_and(|it| it.descends_from(roster))
            || self.usage.note_ahead(roster.number()).is_ok()
            || self.submitted().contains(&roster.digest());
        let is_dated = (!is_listed || self.usage.needs_date()) && self.usage.date(roster.number());
        is_listed || is_dated
    }

    /// A long history takes long to read, so the file is read again only if it has changed.
    fn submitted(&mut self) -> &[Digest] {
        let path = self.folder.roster();
        let stamp = path.metadata().ok();
        let stamp =
            stamp.map(|it| [it.ino() as i64, it.size() as i64, it.ctime(), it.ctime_nsec()]);
        if stamp != self.submitted.1 {
            self.submitted = (submitted_in(&path), stamp);
        }
        &self.submitted.0
    }
}
