//! A host list's column that says which sites vote.

use anyhow::{Result, bail};
use stillframe_core::roster::labels::Labels;

const HEADING: &str = "role";

/// Whether a cell says that its site votes, if it names a role at all.
fn votes(cell: &str) -> Option<bool> {
    match cell.to_lowercase().as_str() {
        "voter" | "voters" => Some(true),
        "follower" | "followers" => Some(false),
        _ => None,
    }
}

/// Takes the column out of each row's labels, and says whether that row votes. An empty cell does not say.
/// A column that names no role at all stays a label, since a list may use its heading for something else.
pub(super) fn take(
    rows: &mut [Labels],
    line_of: impl Fn(usize) -> usize,
) -> Result<Vec<Option<bool>>> {
    if !rows.iter().flat_map(|row| row.get(HEADING)).any(|cell| votes(cell).is_some()) {
        return Ok(vec![None; rows.len()]);
    }
    let role = |(at, row): (usize, &mut Labels)| match row.remove(HEADING) {
        Some(cell) if votes(&cell).is_none() => {
            bail!("line {}: the role {cell:?} is neither voter nor follower", line_of(at))
        }
        cell => Ok(cell.as_deref().and_then(votes)),
    };
    rows.iter_mut().enumerate().map(role).collect()
}
