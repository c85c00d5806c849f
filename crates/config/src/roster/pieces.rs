//! Reads `roster.toml` one change at a time. The TOML library needs about 40 times a text's
//! size in memory, and a long history has megabytes.

use std::path::Path;

use anyhow::Result;
use serde::Deserialize;

use super::{ChangeTable, File};
use crate::text;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Piece {
    change: Vec<ChangeTable>,
}

/// A file with a mistake, or with its tables in another order, is read whole, so that an error names the true line.
pub fn read(path: &Path) -> Result<File> {
    let text = text::read(path)?;
    parse_each(&text).map_or_else(|| text::parse_toml(&text, path), Ok)
}

fn parse_each(text: &str) -> Option<File> {
    let starts = text.match_indices("\n[[change]]").map(|(newline, _)| newline + 1);
    let cuts = Vec::from_iter(starts.chain([text.len()]));
    let mut file: File = toml::from_str(&text[..cuts[0]]).ok()?;
    for cut in cuts.windows(2) {
        file.change.extend(toml::from_str::<Piece>(&text[cut[0]..cut[1]]).ok()?.change);
    }
    Some(file)
}
