//! Writes a roster's changes, and copies those that the last file has. To format a long history takes twenty times as long.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use stillframe_core::Roster;
use stillframe_core::crypto::Digest;

use super::pieces::write_change;

/// The length and the hash of the text of a roster's changes, with which its file ends.
#[derive(Clone, Copy)]
struct KnownText {
    roster: Digest,
    bytes: u64,
    hash: blake3::Hash,
}

/// Of the last roster that this process has written.
static LAST: Mutex<Option<KnownText>> = Mutex::new(None);

struct Hashing<W>(W, blake3::Hasher);

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|count| _ = self.1.update(&bytes[..*count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl KnownText {
    /// Copies the end of `file`, and fails unless that was this text.
    fn copy(&self, mut file: &File, out: &mut Hashing<impl Write>) -> io::Result<()> {
        file.seek(SeekFrom::End(-(self.bytes as i64)))?;
        io::copy(&mut io::BufReader::with_capacity(64 << 10, file.take(self.bytes)), out)?;
        (out.1.finalize() == self.hash).then_some(()).ok_or(io::Error::other("it has just changed"))
    }

    /// The file, if it ends in this text and that begins `roster`'s. And the number of changes in it.
    fn find(&self, path: &Path, roster: &Roster) -> Option<(File, usize)> {
        let count = roster.digests().position(|it| it == self.roster).filter(|it| *it > 0)?;
        let file = File::open(path).ok()?;
        self.copy(&file, &mut Hashing(io::sink(), blake3::Hasher::new())).ok()?;
        Some((file, count))
    }
}

/// Returns how many changes it had to format.
fn write_after(
    known: &mut Option<KnownText>,
    out: &mut dyn Write,
    roster: &Roster,
    old: &Path,
) -> io::Result<usize> {
    let (mut out, mut new) = (Hashing(out, blake3::Hasher::new()), roster.changes());
    if let Some(known) = known
        && let Some((file, count)) = known.find(old, roster)
    {
        known.copy(&file, &mut out)?;
        new = &new[count..];
    }
    new.iter().try_for_each(|change| write_change(&mut out, change))?;
    *known =
        Some(KnownText { roster: roster.digest(), bytes: out.1.count(), hash: out.1.finalize() });
    Ok(new.len())
}

/// `old` is a file that may have some of them, and may have anything else.
pub fn write_changes(out: &mut dyn Write, roster: &Roster, old: &Path) -> io::Result<()> {
    let last = || LAST.lock().unwrap_or_else(PoisonError::into_inner);
    let mut known = *last();
    write_after(&mut known, out, roster, old)?;
    *last() = known;
    Ok(())
}

#[test]
fn only_new_changes_are_formatted_unless_the_file_is_another() {
    use stillframe_core::crypto::SecretKeys;
    use stillframe_core::roster::{Edit, Listing, Member};

    let keys = SecretKeys::from_seed(&[0; 32]);
    let member = Member { keys: keys.public(), address: "a:1".into(), region: "r".into() };
    let members = vec![member].into();
    let listing = Listing { cluster: [0; 16], number: 0, faults: 0, members, guests: vec![] };
    let mut roster = Roster::new(listing, Some(keys.public().signing)).unwrap();
    let (dir, mut known) = (tempfile::tempdir().unwrap(), None);
    let (path, mut counts) = (dir.path().join("roster.toml"), Vec::new());
    for ending in ["", "", "", "# A remark\n", "", ""] {
        roster = roster.follow(&[roster.propose(vec![Edit::Version(9)]).sign(&keys)]).unwrap();
        let (mut text, mut afresh) = (Vec::new(), Vec::new());
        counts.push(write_after(&mut known, &mut text, &roster, &path).unwrap());
        write_after(&mut None, &mut afresh, &roster, &path).unwrap();
        assert_eq!(text, afresh);
        std::fs::write(&path, [b"number = 1\n", &text[..], ending.as_bytes()].concat()).unwrap();
    }
    assert_eq!(counts, [1, 1, 1, 1, 5, 1]);
}
