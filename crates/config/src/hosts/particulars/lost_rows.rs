//! Refuses a list in which a site's row would pass for a comment, a title or part of a cell.
//!
//! That site would keep its rating and its labels, with no word.

use anyhow::{Result, ensure};

use super::names_a_site;
use crate::hosts::{Row, rows};

/// `is_row` says whether some cells could stand below the headings.
pub(super) fn check(
    text: &str,
    separator: u8,
    heading_line: usize,
    body: &[Row],
    is_row: impl Fn(&[String]) -> bool,
) -> Result<()> {
    let cells = |line: &str| anyhow::Ok(rows(line, separator)?.pop().unwrap_or_default().1);
    for (line, text) in (1..).zip(text.lines()) {
        match text.trim_start().strip_prefix('#') {
            Some(rest) if rest.starts_with(char::is_whitespace) => {}
            Some(rest) => {
                // Its first cell may be a formula that has failed, so it gets one that fits any column.
                let others = rest.trim_start_matches(|it| it != char::from(separator));
                ensure!(
                    !is_row(&cells(&format!("1{others}"))?),
                    "line {line} could be a comment or a site: put a space after its # to leave it out, \
                     or else mend its first cell or put that in quotation marks"
                );
            }
            None if line < heading_line => {
                // A spreadsheet saves a title with an empty cell for each further column.
                let cells = cells(text)?;
                ensure!(
                    cells.iter().filter(|it| !it.is_empty()).count() < 2
                        || !is_row(&cells) && !cells.iter().any(|it| names_a_site(it)),
                    "line {line} is above the headings: move it below them, or begin it with \"# \" if \
                     it is no site"
                );
            }
            None if line == heading_line || body.binary_search_by_key(&line, |it| it.0).is_ok() => {
            }
            // Its own quotation marks may be what closes the cell.
            None => ensure!(
                !is_row(&cells(&text.replace('"', ""))?) && !is_row(&cells(text)?),
                "line {line} is inside a cell that a quotation mark on an earlier line opens: close \
                 that, or write the cell on one line"
            ),
        }
    }
    Ok(())
}
