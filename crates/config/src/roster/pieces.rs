//! Reads and writes `roster.toml` one edit at a time. The TOML library needs about 40 times a text's
//! size in memory, and a long history has megabytes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stillframe_core::crypto::Digest;
use stillframe_core::roster::{Change, SignedChange};

use super::{ChangeTable, EditTable, File, format_edits};
use crate::text;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Piece {
    change: Vec<ChangeTable>,
}

/// A later edit of the last piece's change.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Sequel {
    change: Edits,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Edits {
    edit: Vec<EditTable>,
}

/// The lines before a file's first table.
#[derive(Deserialize)]
pub struct Top {
    pub number: u32,
    pub unsubmitted: Option<u32>,
    pub refused: Option<bool>,
    pub certificate: Option<String>,
}

type Reader = BufReader<std::fs::File>;

fn open(path: &Path) -> Option<Reader> {
    std::fs::File::open(path).ok().map(BufReader::new)
}

/// A file with a mistake, in another encoding, or with its tables in another order, is read whole, so that an error
/// names the true line.
pub fn read(path: &Path) -> Result<File> {
    open(path).and_then(parse_each).map_or_else(|| text::read_toml(path), Ok)
}

pub fn read_top(path: &Path) -> Option<Top> {
    toml::from_str(&read_until(&mut open(path)?, &mut String::new(), |line| line.starts_with('['))?)
        .ok()
}

/// `next` and the lines after it, up to one that `ends`. That one is left in `next`, which is empty at the file's end.
fn read_until(
    file: &mut Reader,
    next: &mut String,
    mut ends: impl FnMut(&str) -> bool,
) -> Option<String> {
    let mut text = String::new();
    loop {
        text.push_str(next);
        next.clear();
        if file.read_line(next).ok()? == 0 || ends(next) {
            return Some(text);
        }
    }
}

fn parse_each(mut reader: Reader) -> Option<File> {
    let (is_change, mut next) = (|line: &str| line.starts_with("[[change]]"), String::new());
    let mut file: File = toml::from_str(&read_until(&mut reader, &mut next, is_change)?).ok()?;
    while !next.is_empty() {
        let has_head = is_change(&next);
        // A change's head goes with its first edit.
        let mut has_edit = !has_head;
        let ends = |line: &str| {
            is_change(line)
                || line.starts_with("[[change.edit]]") && std::mem::replace(&mut has_edit, true)
        };
        let text = read_until(&mut reader, &mut next, ends)?;
        if has_head {
            file.change.extend(toml::from_str::<Piece>(&text).ok()?.change);
        } else {
            file.change.last_mut()?.edit.extend(toml::from_str::<Sequel>(&text).ok()?.change.edit);
        }
    }
    Some(file)
}

pub fn write_change(out: &mut dyn Write, signed: &SignedChange) -> io::Result<()> {
    let SignedChange {
        change: Change { number, previous: Digest(previous), faults, ref edits },
        signature,
    } = *signed;
    let mut tables = edits.iter().map(|edit| format_edits(vec![edit.clone()]));
    let edit = tables.next().unwrap_or_default();
    let head = toml::to_string_pretty(&Piece {
        change: vec![ChangeTable { number, previous, faults, signature, edit }],
    });
    let sequels = tables.map(|edit| toml::to_string_pretty(&Sequel { change: Edits { edit } }));
    [head]
        .into_iter()
        .chain(sequels)
        .try_for_each(|text| write!(out, "\n{}", text.map_err(io::Error::other)?))
}

/// Fails unless it is given what the file has next.
struct Comparison(Reader);

impl Write for Comparison {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut found = vec![0; bytes.len()];
        self.0.read_exact(&mut found)?;
        (found == bytes).then_some(bytes.len()).ok_or(io::ErrorKind::InvalidData.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether the file has exactly what `fill` writes.
pub fn holds(path: &Path, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> bool {
    let Some(mut rest) = open(path).map(Comparison) else { return false };
    fill(&mut rest).is_ok() && rest.0.fill_buf().is_ok_and(<[u8]>::is_empty)
}

#[cfg(test)]
mod tests {
    use stillframe_core::Roster;
    use stillframe_core::crypto::SecretKeys;
    use stillframe_core::handover::Fate;
    use stillframe_core::roster::{Edit, GuestEdit, Limits, Listing, Member};

    use super::super::{HEADING, lists_roster, write};
    use super::*;
    use crate::write_roster;

    #[test]
    fn pieces_make_the_same_text_as_the_whole_and_any_other_text_is_parsed() {
        let keys = |seed| SecretKeys::from_seed(&[seed; 32]);
        let member = Member { keys: keys(0).public(), address: "a:1".into(), region: "r".into() };
        let members = vec![member].into();
        let listing = Listing { cluster: [0; 16], number: 0, faults: 0, members, guests: vec![] };
        let mut roster = Roster::new(listing, Some(keys(1).public().signing)).unwrap();
        let admit = GuestEdit::Admit(vec![(&keys(2).public()).into()], Some(Limits::default()));
        let label = Edit::Label(1, [("name".into(), "[[change]]".into())].into());
        for edits in
            [vec![], vec![Edit::Version(9), Edit::Guests(admit), label], vec![Edit::Version(9)]]
        {
            roster = roster.follow(&[roster.propose(edits).sign(&keys(1))]).unwrap();
        }
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("roster.toml");
        write_roster(&path, &roster).unwrap();
        let (text, file) = (text::read(&path).unwrap(), parse_each(open(&path).unwrap()).unwrap());
        assert_eq!(format!("{HEADING}{}", toml::to_string_pretty(&file).unwrap()), text);
        for (other, is_same, is_listed) in [
            (text.clone(), true, true),
            (format!("{text}# A remark\n"), false, true),
            (text.replace("wire = 9", "wire = 8"), false, false),
            (text[..text.len() - 9].into(), false, false),
        ] {
            std::fs::write(&path, other).unwrap();
            assert_eq!(holds(&path, |out| write(out, &roster, &Fate::default(), &path)), is_same);
            assert_eq!(lists_roster(&path, &roster), is_listed);
        }
    }
}
