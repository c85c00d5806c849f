//! A fleet's host list: a table of hosts, with their regions, nodes and labels, as a spreadsheet saves it.

pub mod particulars;
mod ratings;
mod roles;
mod skipped;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use stillframe_core::NodeId;
use stillframe_core::crypto::PublicKeys;
use stillframe_core::ids::NARROW_SLOTS;
use stillframe_core::roster::labels::Labels;
use stillframe_core::roster::{Edit, Member, SLOTS_MAX};

pub use self::ratings::Ratings;
use self::skipped::{Reading, Skipped};
use crate::{Address, labels, text};

const REGION_DEFAULT: &str = "default";
const SEPARATORS: [u8; 5] = *b"\t;,| ";
const NO_HOSTS: [&str; 14] = [
    "total", "totals", "subtotal", "sum", "summe", "gesamt", "totaal", "totale", "totalt", "tbd",
    "tba", "todo", "none", "unknown",
];

/// One row of the list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    /// The peer port of its first node, if the row gives one.
    pub port: Option<u16>,
    pub region: String,
    /// Whether the row gives that, so that a site which has another is to move.
    pub names_region: bool,
    pub nodes: usize,
    pub labels: Labels,
    pub ratings: Ratings,
    /// Whether its sites are voters or followers, if the row says.
    pub votes: Option<bool>,
}

impl Host {
    pub fn loopback(nodes: usize) -> Self {
        let name = Ipv4Addr::LOCALHOST.to_string();
        let (region, labels) = (REGION_DEFAULT.into(), Labels::new());
        Self {
            name,
            port: None,
            region,
            names_region: false,
            nodes,
            labels,
            ratings: Ratings::new(),
            votes: None,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct HostList {
    pub hosts: Vec<Host>,
    /// Headings of the columns that were not read.
    pub ignored: Vec<String>,
    /// The label that such a column would have given, and the line of a cell that does not fit in one.
    pub unfit: Vec<(String, usize)>,
    /// The line and name of each host that could be a total or a placeholder. It may be real.
    pub odd: Vec<(usize, String)>,
    /// The line and name of what could be a host, in a comment, a title or a note.
    pub skipped: Vec<(usize, String)>,
    /// Each line that gives no site, and is not surely a blank, the headings or a comment.
    pub unread: Vec<usize>,
}

impl HostList {
    /// The headings of the columns that became labels.
    pub fn labelled(&self) -> BTreeSet<&str> {
        self.hosts.iter().flat_map(|host| host.labels.keys()).map(String::as_str).collect()
    }
}

/// Where one node lives.
#[derive(Clone, Debug)]
pub struct Place {
    pub address: Address,
    pub region: String,
    pub names_region: bool,
    /// How many nodes come before it on its host.
    pub rank: u16,
    pub labels: Labels,
    pub ratings: Ratings,
    pub votes: Option<bool>,
}

impl Place {
    pub fn member(&self, keys: PublicKeys) -> Member {
        Member { keys, address: self.address.to_string(), region: self.region.clone() }
    }

    /// A new site votes unless its row says otherwise.
    pub fn follows(&self) -> bool {
        self.votes == Some(false)
    }

    /// What gives `slot` its labels, if it has any.
    pub fn label(&self, slot: NodeId) -> Option<Edit> {
        (!self.labels.is_empty()).then(|| Edit::Label(slot, self.labels.clone()))
    }

    /// Its client address, which is always on loopback.
    pub fn api(&self, first_port: u16) -> Result<SocketAddr> {
        let ip = self.address.loopback().unwrap_or(Ipv4Addr::LOCALHOST.into());
        Ok(SocketAddr::new(ip, port_after(first_port, self.rank)?))
    }
}

fn port_after(first: u16, rank: u16) -> Result<u16> {
    first.checked_add(rank).with_context(|| format!("ports from {first} on run past 65535"))
}

/// The most voters, and the most nodes on one host, whose ports follow each other.
const NODES_MAX: usize = NARROW_SLOTS;

/// Gives each node its place, in slot order. A host's nodes take consecutive ports.
pub fn places(hosts: &[Host], first_port: u16) -> Result<Vec<Place>> {
    let total = hosts.iter().fold(0, |total, host| host.nodes.saturating_add(total));
    ensure!((1..=NODES_MAX).contains(&total), "a cluster has 1 to {NODES_MAX} nodes, not {total}");
    let (mut ranks, mut taken, mut places) = (HashMap::new(), HashSet::new(), Vec::new());
    for host in hosts {
        let rank = ranks.entry(&host.name).or_insert(0);
        for offset in 0..host.nodes as u16 {
            let port = port_after(host.port.unwrap_or(first_port), offset)?;
            let address = Address { host: host.name.clone(), port };
            ensure!(
                taken.insert(address.clone()),
                "{address} is listed twice: for several nodes on a host, use the nodes column \
                 or give each row a port"
            );
            let labels = labels::of_node(&host.labels, offset.into(), host.nodes);
            places.push(Place {
                address,
                region: host.region.clone(),
                names_region: host.names_region,
                rank: *rank,
                labels,
                ratings: host.ratings.clone(),
                votes: host.votes,
            });
            *rank += 1;
        }
    }
    Ok(places)
}

/// Adds places for followers, and says how many. Each takes its host's next free peer port.
pub fn add_followers(places: &mut Vec<Place>, hosts: &[Host], first_port: u16) -> Result<usize> {
    let (start, count) = (places.len(), add_guests(places, hosts)?);
    let mut taken = HashSet::<_>::from_iter(places[..start].iter().map(|it| it.address.clone()));
    let ports =
        hosts.iter().flat_map(|it| std::iter::repeat_n(it.port.unwrap_or(first_port), it.nodes));
    for (Place { address, .. }, port) in places[start..].iter_mut().zip(ports) {
        address.port = port;
        while !taken.insert(address.clone()) {
            address.port = port_after(address.port, 1)?;
        }
    }
    Ok(count)
}

/// Adds places for members that do not vote, and says how many. They have no peer port.
pub fn add_guests(places: &mut Vec<Place>, hosts: &[Host]) -> Result<usize> {
    let total = hosts.iter().fold(0, |total, host| host.nodes.saturating_add(total));
    ensure!(total < SLOTS_MAX, "a cluster has under {SLOTS_MAX} nodes of one kind, not {total}");
    let mut ranks = HashMap::<_, u16>::new();
    places.iter().for_each(|it| *ranks.entry(it.address.host.clone()).or_default() += 1);
    for (index, host) in
        hosts.iter().flat_map(|host| std::iter::repeat_n(host, host.nodes).enumerate())
    {
        let rank = ranks.entry(host.name.clone()).or_default();
        ensure!(usize::from(*rank) < NODES_MAX, "{} can have at most {NODES_MAX} nodes", host.name);
        let address = Address { host: host.name.clone(), port: 0 };
        let labels = labels::of_node(&host.labels, index, host.nodes);
        places.push(Place {
            address,
            region: host.region.clone(),
            names_region: host.names_region,
            rank: *rank,
            labels,
            ratings: host.ratings.clone(),
            votes: Some(false),
        });
        *rank += 1;
    }
    Ok(total)
}

/// `pools` are the names of those that the list may have ratings for.
pub fn read(path: &Path, pools: &[&str]) -> Result<HostList> {
    parse(&text::read(path)?, pools).with_context(|| format!("{} is unusable", path.display()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Column {
    Host,
    Region,
    Nodes,
    Port,
}

impl Column {
    fn named(heading: &str) -> Option<Self> {
        // Such a column is private.
        if heading.starts_with('_') {
            return None;
        }
        // Digits are kept, since `host1` and `ip-10-0-0-1` are hosts.
        let word = heading.chars().filter(char::is_ascii_alphanumeric).collect::<String>();
        match word.to_ascii_lowercase().as_str() {
            "host" | "hosts" | "hostname" | "address" | "ip" | "ipaddress" => Some(Self::Host),
            "region" | "zone" => Some(Self::Region),
            "nodes" | "nodesperhost" | "count" => Some(Self::Nodes),
            "port" | "peerport" => Some(Self::Port),
            _ => None,
        }
    }
}

/// A line's number, and its cells.
type Row = (usize, Vec<String>);

fn rows(text: &str, separator: u8) -> Result<Vec<Row>> {
    let tidy = |line: &str| match (line.trim_start().starts_with('#'), separator) {
        (true, _) => "\n".to_owned(),
        (_, b' ') => line.split('#').next().unwrap_or_default().replace('\t', " ") + "\n",
        _ => line.to_owned() + "\n",
    };
    let text: String = text.lines().map(tidy).collect();
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(separator);
    let mut rows = Vec::new();
    for record in reader.from_reader(text.as_bytes()).records() {
        let record = record?;
        let start = record.position().map_or(0, |position| position.byte() as usize);
        let blanks = text[start..].bytes().take_while(|byte| *byte == b'\n').count();
        let line = record.position().map_or(0, |position| position.line() as usize) + blanks;
        let cells: Vec<_> = (record.iter())
            .map(|cell| cell.trim().trim_matches('"').to_owned())
            .filter(|cell| separator != b' ' || !cell.is_empty())
            .collect();
        if cells.iter().any(|cell| !cell.is_empty()) {
            rows.push((line, cells));
        }
    }
    Ok(rows)
}

fn is_heading((_, cells): &Row) -> bool {
    cells.iter().any(|cell| Column::named(cell) == Some(Column::Host))
}

/// The table, which of its rows holds the headings, and its separator. That is the one that reveals the
/// most headings or, with none, the first that splits a row.
fn table(text: &str) -> Result<(Vec<Row>, Option<usize>, u8)> {
    let mut tables = SEPARATORS.iter().map(|by| rows(text, *by)).collect::<Result<Vec<_>>>()?;
    let known = |row: &Row| row.1.iter().filter_map(|cell| Column::named(cell)).count();
    let headings = tables.iter().enumerate().flat_map(|(table, rows)| {
        let headings = rows.iter().enumerate().filter(|(_, row)| is_heading(row));
        headings.map(move |(at, row)| (std::cmp::Reverse(known(row)), at, row.1.len() == 1, table))
    });
    if let Some((_, at, _, table)) = headings.min() {
        return Ok((tables.swap_remove(table), Some(at), SEPARATORS[table]));
    }
    let splits = |rows: &Vec<Row>| rows.iter().any(|(_, cells)| cells.len() > 1);
    let table = tables.iter().position(splits).unwrap_or(0);
    Ok((tables.swap_remove(table), None, SEPARATORS[table]))
}

pub fn parse(text: &str, pools: &[&str]) -> Result<HostList> {
    let text = &text.replace("\r\n", "\n").replace('\r', "\n");
    let (rows, heading, separator) = table(text)?;
    let mut columns = vec![Some(Column::Host), Some(Column::Region), Some(Column::Nodes)];
    let (mut others, mut rated) = (Vec::new(), Vec::new());
    if let Some((line, cells)) = heading.map(|at| &rows[at]) {
        columns.clear();
        for cell in cells {
            let column = Column::named(cell);
            ensure!(
                column.is_some() || !cell.contains(char::REPLACEMENT_CHARACTER),
                "line {line}: the heading {cell:?} is not UTF-8: save the list as \"CSV UTF-8\""
            );
            let pool = ratings::pool_under(cell, pools).with_context(|| format!("line {line}"))?;
            match column {
                None if let Some(pool) = pool => {
                    let is_new = rated.iter().all(|(_, other)| *other != pool);
                    ensure!(is_new, "line {line}: {cell:?} repeats a column: rename it");
                    rated.push((columns.len(), pool));
                }
                Some(kind) if columns.contains(&column) => {
                    bail!("line {line}: two columns could be the {kind:?} column: rename {cell:?}")
                }
                None if !cell.is_empty() => others.push((columns.len(), cell.as_str())),
                _ => {}
            }
            columns.push(column);
        }
    }
    if heading.is_none() {
        check_first_row(&rows)?;
    }
    let body = rows[heading.map_or(0, |at| at + 1)..].iter();
    let body =
        Vec::from_iter(body.filter(|(_, cells)| heading.is_none_or(|at| *cells != rows[at].1)));
    let labels::Read { rows: mut labels, ignored, unfit, .. } =
        labels::read(&others, &Vec::from_iter(body.iter().map(|it| &it.1[..])));
    let roles = roles::take(&mut labels, |at| body[at].0)?;
    let hosts = (body.iter().zip(labels).zip(roles))
        .map(|(((line, cells), labels), votes)| {
            host(&columns, &rated, cells, labels, votes).with_context(|| format!("line {line}"))
        })
        .collect::<Result<Vec<_>>>()?;
    let host_column = columns.iter().position(|it| *it == Some(Column::Host)).unwrap_or(0);
    let heading_line = heading.map(|at| rows[at].0);
    let reading =
        Reading { text, separator, columns: &columns, host_column, heading_line, body: &body };
    let Skipped { hosts: skipped, unread } = reading.skipped()?;
    ensure!(!hosts.is_empty(), "it lists no host");
    // A column of ports may be filled down over any row, so only the host's own cell vouches for it.
    let is_short = |at: &usize| !is_full(&body[*at].1[host_column]);
    let names_no_host = |at: &usize| {
        let name = hosts[*at].name.trim_end_matches('.');
        NO_HOSTS.contains(&name) || is_dotted_filler(name)
    };
    if let Some(at) = (0..hosts.len()).filter(is_short).find(names_no_host) {
        bail!(
            "line {}: {:?} looks like a row of totals or a placeholder: remove it, or give the \
             host's full name, or write it as HOST:PORT",
            body[at].0,
            hosts[at].name
        );
    }
    let odd = odd_ones(&hosts).filter(is_short).map(|at| (body[at].0, hosts[at].name.clone()));
    let line_of = |row: Option<usize>| row.map(|it| body[it].0).or(heading_line);
    let unfit = unfit.into_iter().flat_map(|(key, row)| Some((key, line_of(row)?))).collect();
    Ok(HostList { odd: odd.collect(), hosts, ignored, unfit, skipped, unread })
}

/// The form that all spellings of a region share, whatever their spaces, case and encoding of accents.
pub fn plain_region(region: &str) -> String {
    composed(&labels::tidy(region).to_lowercase())
}

/// The same text, with one encoding of its accents.
fn composed(text: &str) -> String {
    icu_normalizer::ComposingNormalizer::new_nfc().normalize(text).into_owned()
}

fn is_full(name: &str) -> bool {
    let name = name.trim_end_matches('.');
    (name.contains(['.', ':']) && !is_dotted_filler(name)) || name.eq_ignore_ascii_case("localhost")
}

/// As `t.b.d`, `xxx.xxx.xxx.xxx` and `0.0.0.0`, none of which can be dialled.
fn is_dotted_filler(name: &str) -> bool {
    let is_letter = |label: &str| label.len() == 1 && label.chars().all(char::is_alphabetic);
    let is_crossed_out = |label: &str| label.chars().all(|c| "xX".contains(c));
    let is_nowhere = |ip: IpAddr| ip.is_unspecified() || ip == Ipv4Addr::BROADCAST;
    let last = name.rsplit_once('.').map(|(_, last)| last).filter(|it| !it.contains(':'));
    last.is_some_and(|last| {
        name.split('.').all(is_letter) || last.len() == 1 && is_crossed_out(last)
    }) || (last.is_some() && name.split('.').all(is_crossed_out))
        || name.parse().is_ok_and(is_nowhere)
}

/// The rows that may name no host, if their names are short. No list of words is complete, so any plain
/// word may be a placeholder, and so may a numbered one among full names.
fn odd_ones(hosts: &[Host]) -> impl Iterator<Item = usize> {
    let full = hosts.iter().filter(|host| is_full(&host.name)).count();
    let are_full = full >= 2 && 2 * full >= hosts.len();
    (0..hosts.len()).filter(move |at| {
        let name = &hosts[*at].name;
        let says_total = name.split(['-', '_']).any(|word| NO_HOSTS.contains(&word));
        are_full || says_total || !name.contains(|c: char| c.is_ascii_digit())
    })
}

/// In a list with no heading for its hosts, the first row must be unmistakably a host's: its name is more
/// than words, and is no plainer than all the others, as `Column1` is above `quay.example`.
fn check_first_row(rows: &[Row]) -> Result<()> {
    let Some(((line, cells), rest)) = rows.split_first() else { return Ok(()) };
    let (name, others) = (&cells[0], || rest.iter().map(|(_, cells)| &cells[0]));
    let has_capital = |name: &String| name.contains(char::is_uppercase);
    let stands_out =
        others().all(|name| is_full(name)) || (has_capital(name) && !others().any(has_capital));
    let is_words = !name.contains(|c: char| c.is_ascii_digit());
    let is_plain = !is_full(name) && (is_words || (stands_out && !rest.is_empty()));
    ensure!(
        !is_plain && cells.iter().all(|cell| Column::named(cell).is_none()),
        "line {line}: {name:?} could be a heading or a host: begin the list with the headings \
         host, region, nodes"
    );
    let may_be_port = |cell: &String| cell.parse::<u16>().is_ok_and(|it| it >= 1024);
    if let Some((line, cells)) =
        rows.iter().find(|(_, cells)| cells.get(1).is_some_and(may_be_port))
    {
        bail!(
            "line {line}: {:?} could be a region or a port: begin the list with headings",
            cells[1]
        );
    }
    Ok(())
}

/// Spreadsheets may show 4 as 4.0.
fn whole_number<T: std::str::FromStr>(cell: &str) -> Option<T> {
    cell.strip_suffix(".0").or(cell.strip_suffix(".00")).unwrap_or(cell).parse().ok()
}

/// `rated` are the places of the columns of ratings, with their pools.
fn host(
    columns: &[Option<Column>],
    rated: &[(usize, &str)],
    cells: &[String],
    labels: Labels,
    votes: Option<bool>,
) -> Result<Host> {
    if let Some(extra) = cells.iter().skip(columns.len()).find(|cell| !cell.is_empty()) {
        bail!("{extra:?} is in no column: begin the list with the headings host, region, nodes");
    }
    let cell = |wanted| {
        let at = columns.iter().position(|column| *column == Some(wanted))?;
        cells.get(at).filter(|cell| !cell.is_empty())
    };
    let number = |column| {
        let parse = |cell: &String| {
            let number = whole_number::<u16>(cell).filter(|number| *number > 0);
            number.with_context(|| format!("{column:?} is {cell:?}, not a whole number above 0"))
        };
        cell(column).map(parse).transpose()
    };
    let name = cell(Column::Host).context("the host is missing")?;
    // LibreOffice's errors would pass for HOST:PORT.
    ensure!(!name.starts_with("Err:"), "{name:?} is a formula that has failed");
    let (name, port) = Address::split(name)?;
    let region = cell(Column::Region).map_or(REGION_DEFAULT, String::as_str);
    ensure!(
        !region.contains(char::REPLACEMENT_CHARACTER),
        "the region {region:?} is not UTF-8: save the list as \"CSV UTF-8\""
    );
    let (region, names_region) = (plain_region(region), cell(Column::Region).is_some());
    let nodes = number(Column::Nodes)?.map_or(1, usize::from);
    let mut ratings = Ratings::new();
    for (at, pool) in rated {
        ratings::add(&mut ratings, pool, cells.get(*at).map_or("", String::as_str))?;
    }
    Ok(Host {
        name,
        port: port.or(number(Column::Port)?),
        region,
        names_region,
        nodes,
        labels,
        ratings,
        votes,
    })
}
