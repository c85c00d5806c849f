//! Reads `roster.toml` one edit at a time. The TOML library needs about 40 times a text's
//! size in memory, and a long history has megabytes.

use std::path::Path;

use anyhow::Result;
use serde::Deserialize;

use super::{ChangeTable, EditTable, File};
use crate::text;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Piece {
    change: Vec<ChangeTable>,
}

/// A later edit of the last piece's change.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sequel {
    change: Edits,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edits {
    edit: Vec<EditTable>,
}

/// A file with a mistake, or with its tables in another order, is read whole, so that an error names the true line.
pub fn read(path: &Path) -> Result<File> {
    let text = text::read(path)?;
    parse_each(&text).map_or_else(|| text::parse_toml(&text, path), Ok)
}

/// The number that the file gives for its last roster, from the lines before its first table.
pub fn read_number(path: &Path) -> Option<u32> {
    let top: toml::Table = text::read(path).ok()?.split("\n[").next()?.parse().ok()?;
    top.get("number")?.as_integer()?.try_into().ok()
}

/// `text`, cut before each line that begins with `heading`.
fn cut<'a>(text: &'a str, heading: &str) -> Vec<&'a str> {
    let starts =
        text.match_indices(heading).map(|it| it.0).filter(|at| text[..*at].ends_with('\n'));
    let cuts = Vec::from_iter([0].into_iter().chain(starts).chain([text.len()]));
    cuts.windows(2).map(|cut| &text[cut[0]..cut[1]]).collect()
}

fn parse_each(text: &str) -> Option<File> {
    let changes = cut(text, "[[change]]");
    let mut file: File = toml::from_str(changes[0]).ok()?;
    for text in &changes[1..] {
        let parts = cut(text, "[[change.edit]]");
        // A change's head goes with its first edit.
        let (head, later) = parts.split_at(parts.len().min(2));
        file.change.extend(toml::from_str::<Piece>(&head.concat()).ok()?.change);
        for edit in later {
            file.change.last_mut()?.edit.extend(toml::from_str::<Sequel>(edit).ok()?.change.edit);
        }
    }
    Some(file)
}
