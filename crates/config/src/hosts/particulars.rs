//! A host list that is read only for its sites' names, regions, labels and ratings.
//!
//! A light site has no address, so a name or a slot can stand in place of the host. Each row must
//! then match a key file or a site, which is what catches totals and placeholders.

mod lost_rows;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use stillframe_core::NodeId;
use stillframe_core::roster::labels::{LABEL_CHARACTERS_MAX, NAME, REGION, is_label};
use stillframe_core::roster::pools::Pools;

use super::ratings::{self, Ratings};
use super::{Column, Row, SEPARATORS, composed, plain_region, roles, rows, whole_number};
use crate::{Address, labels, text};

const SLOT: &str = "slot";

/// What is to change of one site. All else stays.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Particulars {
    /// An empty one is removed.
    pub labels: BTreeMap<String, String>,
    pub ratings: Ratings,
}

/// One row, or one of its nodes.
#[derive(Debug, PartialEq, Eq)]
pub struct Listed {
    pub line: usize,
    pub host: Option<String>,
    pub slot: Option<NodeId>,
    pub particulars: Particulars,
}

impl Particulars {
    pub fn name(&self) -> Option<&str> {
        self.labels.get(NAME).map(String::as_str).filter(|it| !it.is_empty())
    }

    /// Takes one cell: a rating, the region or another label.
    pub fn set(&mut self, heading: &str, cell: &str, pools: &Pools) -> Result<()> {
        if let Some(pool) = ratings::pool_under(heading, &pools.names())? {
            return ratings::add(&mut self.ratings, pool, cell);
        }
        let (heading, label) = match Column::named(heading) {
            Some(Column::Region) => (REGION.into(), plain_region(cell)),
            _ => (labels::tidy(heading).to_lowercase(), composed(&labels::tidy(cell))),
        };
        ensure!(is_label(&heading) && labels::is_text(&label), "{}", unfit(&heading));
        self.labels.insert(heading, label);
        Ok(())
    }
}

fn unfit(heading: &str) -> String {
    format!(
        "the label {heading:?} must be plain text of up to {LABEL_CHARACTERS_MAX} characters: shorten \
         it, or save the list as UTF-8"
    )
}

/// The sites of a list, and the headings of the columns that were left out as private.
pub fn read(path: &Path, pools: &Pools) -> Result<(Vec<Listed>, Vec<String>)> {
    parse(&text::read(path)?, pools).with_context(|| format!("{} is unusable", path.display()))
}

fn names_a_site(heading: &str) -> bool {
    labels::is_name(heading)
        || heading.eq_ignore_ascii_case(SLOT)
        || Column::named(heading) == Some(Column::Host)
}

/// The headings, the rows below them, and their separator. Spaces separate columns only if nothing else does, since
/// they would make headings of a title such as `Site list`.
fn table(text: &str) -> Result<(Row, Vec<Row>, u8)> {
    let mut tables = SEPARATORS.iter().map(|by| rows(text, *by)).collect::<Result<Vec<_>>>()?;
    let is_known = |cell: &&String| names_a_site(cell) || Column::named(cell).is_some();
    let candidates = tables.iter().enumerate().flat_map(|(table, rows)| {
        let headings =
            rows.iter().enumerate().filter(|(_, row)| row.1.iter().any(|it| names_a_site(it)));
        headings.map(move |(at, (line, cells))| {
            let known = Reverse(cells.iter().filter(is_known).count());
            ((SEPARATORS[table] == b' ', known, cells.len() == 1, *line), table, at)
        })
    });
    let (_, table, at) =
        candidates.min().context("it needs headings, of which one is name, host or slot")?;
    let mut body = tables.swap_remove(table).split_off(at);
    let headings = body.remove(0);
    body.retain(|(_, cells)| *cells != headings.1);
    Ok((headings, body, SEPARATORS[table]))
}

pub fn parse(text: &str, pools: &Pools) -> Result<(Vec<Listed>, Vec<String>)> {
    // Totals group sites by their labels' bytes.
    let text = composed(text).replace("\r\n", "\n").replace('\r', "\n");
    let ((heading_line, headings), body, separator) = table(&text)?;
    ensure!(!body.is_empty(), "it lists no site");
    let (mut own, mut others, mut meanings) = (Vec::new(), Vec::new(), Vec::new());
    for (at, heading) in headings.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
        let pool = ratings::pool_under(heading, &pools.names())
            .with_context(|| format!("line {heading_line}"))?;
        let column = Column::named(heading);
        let is_own = pool.is_some() || column.is_some() || heading.eq_ignore_ascii_case(SLOT);
        if is_own { &mut own } else { &mut others }.push((at, heading.as_str()));
        let meaning =
            (pool, column, (pool.is_none() && column.is_none()).then(|| heading.to_lowercase()));
        ensure!(
            !meanings.contains(&meaning),
            "line {heading_line}: {heading:?} repeats a column: rename it"
        );
        meanings.push(meaning);
    }
    let cells_min = body.iter().map(|(_, cells)| cells.len()).fold(headings.len(), usize::min);
    let is_row = |cells: &[String]| {
        let site = Listed { line: 0, host: None, slot: None, particulars: Particulars::default() };
        let has_number = |it: &Listed| it.slot.is_some() || !it.particulars.ratings.is_empty();
        let read = nodes(site, &own, cells, pools)
            .ok()
            .filter(|_| cells.len() > 1 && cells[1..] != headings[1..]);
        read.is_some_and(|sites| {
            sites.iter().any(has_number)
                || cells.len() >= cells_min
                    && cells.iter().skip(headings.len()).all(String::is_empty)
        })
    };
    lost_rows::check(&text, separator, heading_line, &body, is_row)?;
    let mut read = labels::read(&others, &Vec::from_iter(body.iter().map(|it| &it.1[..])));
    if let Some((key, row)) = read.unfit.iter().find(|(key, _)| !labels::is_private(key)) {
        let line = row.map_or(heading_line, |row| body[row].0);
        bail!("line {line}: {}. A site has 16 labels at most", unfit(key));
    }
    // Only `roster apply` changes roles.
    roles::take(&mut read.rows, |at| body[at].0)?;
    let mut sites = Vec::new();
    for ((line, cells), given) in body.iter().zip(read.rows) {
        let mut labels =
            BTreeMap::from_iter(read.keys.iter().map(|key| (key.clone(), String::new())));
        labels.extend(given);
        let particulars = Particulars { labels, ..Particulars::default() };
        let site = Listed { line: *line, host: None, slot: None, particulars };
        let is_stray = |(at, cell): &(usize, &String)| !cell.is_empty() && *at >= headings.len();
        if let Some((_, cell)) = cells.iter().enumerate().find(is_stray) {
            bail!(
                "line {line}: {cell:?} is in no column: put quotation marks around a cell that has a separator"
            );
        }
        sites.extend(nodes(site, &own, cells, pools).with_context(|| format!("line {line}"))?);
        ensure!(
            sites.len() <= stillframe_core::roster::SLOTS_MAX,
            "it has more sites than a roster can"
        );
    }
    Ok((sites, read.ignored))
}

/// Reads the `columns` that give no plain label. Several nodes get their numbers after the name and the host.
fn nodes(
    mut site: Listed,
    columns: &[(usize, &str)],
    cells: &[String],
    pools: &Pools,
) -> Result<Vec<Listed>> {
    let mut count = 1;
    for &(at, heading) in columns {
        let cell = cells.get(at).map_or("", String::as_str);
        let number = || {
            whole_number::<NodeId>(cell)
                .filter(|it| *it as usize <= stillframe_core::roster::SLOTS_MAX)
                .with_context(|| format!("{heading} is {cell:?}, not a whole number"))
        };
        let is_slot = heading.eq_ignore_ascii_case(SLOT);
        match Column::named(heading) {
            None | Some(Column::Region) if !is_slot => {
                site.particulars.set(heading, cell, pools)?
            }
            _ if cell.is_empty() => {}
            Some(Column::Host) => site.host = Some(Address::split(cell)?.0),
            Some(Column::Nodes) => count = number()? as usize,
            None => site.slot = Some(number()?),
            Some(Column::Port | Column::Region) => {}
        }
    }
    ensure!(
        count == 1 || count > 1 && site.slot.is_none(),
        "a row has 1 node, or several and no slot"
    );
    let node = |index| Listed {
        host: site
            .host
            .as_ref()
            .map(|it| if count > 1 { format!("{it}-{}", index + 1) } else { it.clone() }),
        particulars: Particulars {
            labels: labels::of_node(&site.particulars.labels, index, count),
            ratings: site.particulars.ratings.clone(),
        },
        ..site
    };
    Ok((0..count).map(node).collect())
}
