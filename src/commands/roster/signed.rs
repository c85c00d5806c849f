//! Remembers what the operator's key has signed, so that an old copy of the roster file cannot lead
//! it to sign a rival.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use stillframe_config::{create_folder, replace_text};
use stillframe_core::Roster;
use stillframe_core::crypto::Digest;

/// A note of the change that was made of one roster. Its first line is the digest of the result.
pub struct Signed(PathBuf);

impl Signed {
    pub fn after(roster: &Roster, key_path: &Path) -> Self {
        Self::after_digest(roster.digest(), key_path)
    }

    pub fn after_digest(digest: Digest, key_path: &Path) -> Self {
        Self(key_path.with_extension("signed").join(hex::encode(digest.0)))
    }

    /// Dates the note, if there is one, as the change is seen to be in force.
    pub fn touch(&self) {
        fs::File::open(&self.0).and_then(|it| it.set_modified(SystemTime::now())).ok();
    }

    /// A date in the future counts as young.
    pub fn is_younger_than(&self, age: Duration) -> bool {
        let date = fs::metadata(&self.0).and_then(|it| it.modified());
        date.is_ok_and(|it| it.elapsed().unwrap_or_default() < age)
    }

    /// Refuses `next` if a rival of it has been signed.
    pub fn check(&self, next: &Roster) -> Result<()> {
        let note = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read.with_context(|| format!("cannot read {}", self.0.display()))?,
        };
        let (digest, summary) = note.split_once('\n').unwrap_or_default();
        ensure!(
            digest == hex::encode(next.digest().0),
            "this key has already signed another roster {}, and either might come into force. \
             Nothing was changed. Add to the newest roster file, which any node's folder has once \
             it is in force, or take that change back with `stillframe roster withdraw`. A restart on the newest file \
             leaves out a change that `submit` refused. It was:\n{}",
            next.number(),
            summary.trim_end()
        );
        Ok(())
    }

    /// Whether the change was signed by the same command as the last of `roster`.
    pub fn leads_to(&self, roster: &Roster) -> bool {
        self.says(&hex::encode(roster.digest().0))
    }

    /// Whether a line of the change's summary begins with `words`.
    pub fn says(&self, words: &str) -> bool {
        let note = fs::read_to_string(&self.0).unwrap_or_default();
        note.lines().any(|line| line.trim_start().starts_with(words))
    }

    pub fn record(&self, next: &Roster, summary: &str) -> Result<()> {
        let note = format!("{}\n{}", hex::encode(next.digest().0), ends_of(summary));
        self.0.parent().map_or(Ok(()), create_folder)?;
        replace_text(&self.0, &note)
    }
}

/// An admission's summary has a line for each site, and each of its dozens of changes has a note.
fn ends_of(summary: &str) -> String {
    const KEPT: usize = 100;
    let mut lines = Vec::from_iter(summary.split_inclusive('\n'));
    if lines.len() > 2 * KEPT {
        lines.splice(KEPT..lines.len() - KEPT, ["  ...\n"]);
    }
    lines.concat()
}

#[test]
fn a_note_keeps_only_the_ends_of_a_long_summary() {
    let summary = |lines| String::from_iter((0..lines).map(|it| format!("line {it}\n")));
    assert_eq!(ends_of(&summary(200)), summary(200));
    let ends = ends_of(&summary(100_000));
    assert!(ends.starts_with("line 0\n") && ends.ends_with("line 99999\n") && ends.len() < 3000);
}
