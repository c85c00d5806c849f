//! Looks for hosts in the lines of a list that give no site, since `roster apply --retire` retires a
//! site whose row it does not see.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use stillframe_core::roster::labels::{Labels, NAME};

use super::{Column, Row, host, is_full, rows};
use crate::Address;

/// A list, and what was read from it.
pub(super) struct Reading<'a> {
    pub text: &'a str,
    pub separator: u8,
    pub columns: &'a [Option<Column>],
    pub host_column: usize,
    pub heading_line: Option<usize>,
    pub body: &'a [&'a Row],
}

/// See [`super::HostList::skipped`] and [`super::HostList::unread`].
#[derive(Default)]
pub(super) struct Skipped {
    pub hosts: Vec<(usize, String)>,
    pub unread: Vec<usize>,
}

impl Reading<'_> {
    /// Refuses a skipped line that looks like a site's, and returns the others that could be.
    pub fn skipped(&self) -> Result<Skipped> {
        self.check_last_quote()?;
        let read: HashSet<_> = self.body.iter().map(|row| row.0).chain(self.heading_line).collect();
        let filled_min = self.body.iter().map(|row| filled(&row.1)).min().unwrap_or(0);
        let cells_min = self.body.iter().map(|row| row.1.len()).min().unwrap_or(0);
        // A row of several lines has its own host on one of them.
        let (mut skipped, mut has_row_a_site) = (Skipped::default(), true);
        for (line, text) in (1..).zip(self.text.lines()) {
            has_row_a_site &= !read.contains(&line) || Some(line) == self.heading_line;
            let comment = text.trim_start().strip_prefix('#');
            let cells = self.cells(&text.replacen('#', "", comment.iter().len()))?;
            if filled(&cells) == 0 {
                continue;
            }
            let name = cells.get(self.host_column).map_or("", String::as_str);
            let is_host = Address::split(name).is_ok() && Column::named(name).is_none();
            let is_like_rows = filled(&cells) >= filled_min
                && host(self.columns, &[], &cells, Labels::new(), None).is_ok();
            let is_site = is_host && (is_full(name) || is_like_rows);
            let is_whole_row = cells.len() >= cells_min;
            let is_own =
                comment.is_none() && is_site && !std::mem::replace(&mut has_row_a_site, true);
            if is_own || read.contains(&line) {
                continue;
            }
            let is_heading = Column::named(name) == Some(Column::Host);
            let is_misplaced = |(cell, column): (&String, &Option<Column>)| {
                cell.eq_ignore_ascii_case(NAME)
                    || Column::named(cell).is_some_and(|it| Some(it) != *column)
            };
            let is_only_heading =
                is_heading && self.heading_line.is_none() && self.separator != b' ';
            ensure!(
                !(is_only_heading && cells.iter().zip(self.columns).any(is_misplaced)),
                "line {line} has the headings in a comment: remove its #"
            );
            let is_below_headings = self.heading_line.is_some_and(|it| it < line);
            let is_in_table = is_whole_row
                && !is_heading
                && (cells.len() > 1 || is_below_headings)
                && self.separator != b' ';
            let is_error = is_failed_formula(&cells[0]) || is_in_table && may_be_error(&cells[0]);
            // No host begins with `#`, but a name can, and so does a formula that has failed.
            let may_be_named = self.host_column > 0 && (is_site || is_in_table);
            let is_remark = comment.is_some_and(|it| it.starts_with(char::is_whitespace));
            match comment {
                Some(_) => ensure!(
                    is_remark || !(is_error || may_be_named),
                    "line {line} could be a comment or a site: put a space after its # to leave it \
                     out, or else mend its first cell or put that in quotation marks"
                ),
                None if is_site && Some(line) < self.heading_line => bail!(
                    "line {line}: {name:?} is above the headings: move it below them, or begin \
                     the line with \"# \" if it is no site"
                ),
                None => ensure!(
                    !(is_site && is_whole_row),
                    "line {line}: {name:?} is inside a cell that a quotation mark on an earlier \
                     line opens: close that, or write the cell on one line"
                ),
            }
            if is_site || is_host && comment.is_none() {
                skipped.hosts.push((line, name.to_owned()));
            }
            if !is_heading && (!is_remark || may_be_named) {
                skipped.unread.push(line);
            }
        }
        Ok(skipped)
    }

    /// A line's cells, as if it stood alone. Its quotation marks count only if they leave it a host.
    fn cells(&self, line: &str) -> Result<Vec<String>> {
        // A cell that is too narrow for its number is saved as `####`.
        let line =
            line.replacen('#', "_", line.trim_start().bytes().take_while(|it| *it == b'#').count());
        let split = |line: &str| Ok(rows(line, self.separator)?.pop().unwrap_or_default().1);
        // A mark that is a whole cell stands for "ditto", and opens nothing.
        let separator = char::from(self.separator).to_string();
        let parts = line.split(&separator).map(|it| if it.trim() == "\"" { "" } else { it });
        let cells = split(&Vec::from_iter(parts).join(&separator))?;
        match cells.get(self.host_column).is_some_and(|it| Address::split(it).is_ok()) {
            true => Ok(cells),
            false => split(&line.replace('"', "")),
        }
    }

    /// A cell whose quotation mark is never closed would swallow any further row too.
    fn check_last_quote(&self) -> Result<()> {
        let Some((line, _)) = self.body.last() else { return Ok(()) };
        let longer = rows(&format!("{}\nfurther", self.text), self.separator)?;
        ensure!(
            longer.last().is_some_and(|last| last.0 > *line),
            "line {line} opens a quotation mark and never closes it"
        );
        Ok(())
    }
}

fn filled(cells: &[String]) -> usize {
    cells.iter().filter(|cell| !cell.is_empty()).count()
}

/// What follows the `#` of `#N/A`, `#REF!`, `#NAME?` and their translations.
fn is_failed_formula(cell: &str) -> bool {
    let is_not_available = ["NV", "ND", "NB", "SAKNAS"].contains(&cell) || cell.contains('/');
    let is_one_word = !cell.contains(char::is_whitespace);
    let is_capitals = !cell.contains(char::is_lowercase);
    is_capitals && is_not_available || (is_capitals || is_one_word) && cell.ends_with(['!', '?'])
}

/// No list of errors is complete. So in a whole row, only a sentence, a heading or a host is surely a comment.
fn may_be_error(cell: &str) -> bool {
    let is_host =
        Address::split(cell).is_ok() && (is_full(cell) || cell.starts_with(char::is_lowercase));
    !(is_host || cell.contains(char::is_whitespace) || Column::named(cell).is_some())
}
