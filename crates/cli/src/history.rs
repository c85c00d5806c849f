//! `stillframe history`, which reads from an archive.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use stillframe_client::history::{
    Amounts, Entry, Gap, Ledger, LedgerRow, Moment, Past, RowFormat, Span, Time,
};
use stillframe_client::wire::{Answer, TIMEOUT_MS_MAX};
use stillframe_client::{Archive, Choice, Client, Download, Error, View};
use stillframe_core::NodeId;

use crate::display::escape;
use crate::total::Formula;
use crate::when::{When, start_of};
use crate::{connect, json, note, output, print, print_json, print_table, receipt};

/// So many proofs are fetched at once.
const FETCHES_MAX: usize = 4;
/// How often a ledger that keeps changing is read.
const TRIES_MAX: usize = 5;

#[derive(Debug, clap::Args)]
pub struct History {
    #[command(subcommand)]
    command: Command,
    /// The archive's address
    #[arg(long, global = true, value_name = "URL", env = "STILLFRAME_ARCHIVE")]
    #[arg(default_value = "http://127.0.0.1:7399")]
    archive: String,
    /// Print JSON, one object a line
    #[arg(long, global = true)]
    json: bool,
    /// How long to wait for an answer, or for the next rows
    #[arg(long, global = true, value_name = "MS", default_value_t = 10_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=TIMEOUT_MS_MAX))]
    timeout_ms: u64,
    /// A file that holds the archive's token
    #[arg(long, global = true, value_name = "FILE", env = "STILLFRAME_ARCHIVE_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Trust only these PEM certificates, instead of the system's
    #[arg(long, global = true, value_name = "FILE", env = "STILLFRAME_ARCHIVE_CA_FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Read every slot as it was at a time, or in a round
    #[command(group = clap::ArgGroup::new("moment").required(true))]
    Scan {
        /// The first view that was kept of this round or a later one
        #[arg(long, group = "moment")]
        round: Option<u64>,
        /// The last view that was kept by then, such as 2027-01-08T14:03:07Z
        #[arg(long, group = "moment", value_name = "TIME")]
        at: Option<Time>,
        /// Only these slots, such as 0-19,40
        #[arg(long, value_name = "LIST")]
        slots: Option<Choice>,
        /// Print JSON with the quorum's signatures, for `stillframe verify`
        #[arg(long)]
        proof: bool,
    },
    /// Find the view on which a grant was made, or the kept views on both sides of it
    Sale {
        /// What `stillframe reserve --json` printed
        grant: PathBuf,
        /// Save the views in this folder, for `stillframe verify`
        #[arg(long, value_name = "FOLDER")]
        proofs: Option<PathBuf>,
    },
    /// Export one slot's values, as CSV unless --json is given
    Values {
        slot: NodeId,
        #[command(flatten)]
        span: SpanArgs,
    },
    /// Export the totals of a field of the slots' JSON values, as CSV unless --json is given
    Totals {
        #[command(flatten)]
        formula: Formula,
        #[command(flatten)]
        span: SpanArgs,
    },
    /// Say what each site claimed, gave back and kept of a pool
    Ledger {
        #[command(flatten)]
        periods: PeriodsArgs,
        /// Export a row for each site and period, as CSV unless --json is given
        #[arg(long)]
        rows: bool,
        /// Save the totals and the views that show them in this folder, for `stillframe verify`
        #[arg(long, value_name = "FOLDER", conflicts_with = "rows")]
        proofs: Option<PathBuf>,
    },
    /// Say what the archive holds, and where its gaps are. It fails unless that is recording
    Status,
}

#[derive(Debug, clap::Args)]
struct SpanArgs {
    /// Begin with the last view that was kept by then [default: the first]
    #[arg(long, value_name = "TIME")]
    from: Option<Time>,
    /// [default: as far as the archive knows]
    #[arg(long, value_name = "TIME")]
    until: Option<Time>,
    /// Give only what was in force at each step of this length, such as 15min
    #[arg(long, value_name = "TIME", value_parser = crate::duration)]
    step: Option<Duration>,
}

impl SpanArgs {
    fn span(&self) -> Span {
        let step_ms = self.step.map_or(0, |it| it.as_millis().try_into().unwrap_or(u64::MAX));
        Span { from: self.from, until: self.until, step_ms }
    }
}

#[derive(Debug, clap::Args)]
struct PeriodsArgs {
    /// The pool's name
    #[arg(long)]
    pool: String,
    /// The first period: its number or, in a pool with a calendar, a time in it
    #[arg(long, value_name = "PERIOD")]
    from: When,
    /// How many periods
    #[arg(long, default_value_t = 1)]
    count: u64,
}

struct Periods {
    pool: String,
    from: u64,
    count: u64,
}

impl PeriodsArgs {
    async fn resolve(self, archive: &Archive) -> Result<Periods> {
        let Self { pool, from, count } = self;
        let seconds = match from {
            When::Period(_) => None,
            When::Time(_) => archive.ledger(&pool, 0, 1).await?.period_seconds,
        };
        Ok(Periods { from: from.period(&pool, seconds)?, pool, count })
    }
}

impl History {
    pub async fn run(self) -> Result<()> {
        let client = connect(&self.archive, self.token_file.as_deref(), self.ca_file.as_deref())?;
        let client = client.with_timeout(Duration::from_millis(self.timeout_ms));
        let (archive, json) = (Archive::new(client.clone()), self.json);
        let format = if json { RowFormat::Jsonl } else { RowFormat::Csv };
        match self.command {
            Command::Scan { round, at, slots, proof } => {
                let moment = at.map_or(Moment::Round(round.unwrap_or_default()), Moment::At);
                let client = slots.into_iter().fold(client.with_proofs(proof), Client::with_slots);
                let Past { view, seen_at, gap } = Archive::new(client).scan(moment).await?;
                note!("The archive saw this view at {seen_at}, by its own clock.");
                gap.iter().for_each(warn_of);
                if json || proof { write_view(output()?, view) } else { print_table(&view) }
            }
            Command::Sale { grant, proofs } => sale(client, &grant, proofs.as_deref(), json).await,
            Command::Values { slot, span } => {
                let rows = archive.values(slot, span.span(), format).await?;
                relay(rows, span_bar(&archive, span.span()).await?).await
            }
            Command::Totals { formula, span } => {
                let chosen = formula.slots.clone().into_iter().fold(client, Client::with_slots);
                let rows =
                    Archive::new(chosen).totals(&formula.query(), span.span(), format).await?;
                relay(rows, span_bar(&archive, span.span()).await?).await
            }
            Command::Ledger { periods, rows: true, .. } => {
                let Periods { pool, from, count } = periods.resolve(&archive).await?;
                let rows = archive.ledger_rows(&pool, from, count, format).await?;
                relay(rows, (bar(0, "{spinner} {msg}"), None)).await
            }
            Command::Ledger { periods, proofs, .. } => {
                let periods = periods.resolve(&archive).await?;
                let ledger = match proofs {
                    Some(folder) => save_ledger(client, &periods, &folder).await?,
                    None => archive.ledger(&periods.pool, periods.from, periods.count).await?,
                };
                if json { print_json(&ledger) } else { print(describe_ledger(&ledger)) }
            }
            Command::Status => status(&archive, json).await,
        }
    }
}

fn warn_of(gap: &Gap) {
    note!("warning: the archive has a gap {gap}, in which the fleet may have looked different");
}

fn write_view(mut output: impl Write, view: View) -> Result<()> {
    json::write_answer(&mut output, Answer { view, since: None, update: None })?;
    Ok(output.flush()?)
}

/// Saves the view that was seen at `time`, with its proof.
async fn save_view(client: Client, time: Time, folder: &Path) -> Result<()> {
    let past = Archive::new(client.with_proofs(true)).scan(Moment::At(time)).await?;
    ensure!(past.seen_at == time, "the archive no longer has its view of {time}");
    let mut text = Vec::new();
    write_view(&mut text, past.view)?;
    save(folder, &view_name(time), &text)
}

pub(crate) const VIEW_PREFIX: &str = "view-";

/// Such names sort by their times.
pub(crate) fn view_name(time: Time) -> String {
    format!("{VIEW_PREFIX}{time}").replace(':', "")
}

/// Writes `NAME.json`. If that holds something else, it stays, and the new file's name gets a number.
fn save(folder: &Path, name: &str, text: &[u8]) -> Result<()> {
    let write = || {
        std::fs::create_dir_all(folder)?;
        for path in numbered(name).map(|name| folder.join(name + ".json")) {
            match File::create_new(&path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                Err(_) if std::fs::read(&path)? != text => {}
                Err(_) => break,
                Ok(mut file) => {
                    return file.write_all(text).inspect_err(|_| _ = std::fs::remove_file(&path));
                }
            }
        }
        Ok(())
    };
    write().with_context(|| format!("cannot write {name}.json in {}", folder.display()))
}

/// `NAME`, `NAME-2` and so on.
fn numbered(name: &str) -> impl Iterator<Item = String> {
    [name.to_owned()].into_iter().chain((2u64..).map(move |count| format!("{name}-{count}")))
}

/// `folder`, unless it has another ledger. Then it is one inside it, since each ledger needs its own views.
fn home_for(ledger: &[u8], folder: &Path) -> PathBuf {
    let homes =
        [folder.to_owned()].into_iter().chain(numbered("ledger").skip(1).map(|it| folder.join(it)));
    let is_free =
        |home: &PathBuf| std::fs::read(home.join("ledger.json")).map_or(true, |it| it == ledger);
    homes.into_iter().find(is_free).expect("the names never end")
}

async fn sale(client: Client, grant: &Path, proofs: Option<&Path>, json: bool) -> Result<()> {
    let ballot = receipt::ballot_in(grant)?;
    let height = ballot.height();
    let sale = Archive::new(client.clone()).sale(height.round, height.weight).await?;
    ensure!(
        sale.view.as_ref().is_none_or(|it| it.id == hex::encode(ballot.view.0)),
        "the archive has another view in that grant's place: the grant is of another cluster, or the \
         fleet was set back"
    );
    let views = [("At", &sale.view), ("Before", &sale.before), ("After", &sale.after)];
    let mut words = match sale.view {
        Some(_) => "The archive has the very view on which that grant was made.\n".to_owned(),
        None => format!("The archive missed that grant's view, of round {}.\n", height.round),
    };
    for (side, Entry { round, seen_at, .. }) in
        views.iter().flat_map(|it| Some((it.0, it.1.as_ref()?)))
    {
        words += &format!("{side} the sale: round {round}, seen at {seen_at}.\n");
        if let Some(folder) = proofs {
            save_view(client.clone(), *seen_at, folder).await?;
        }
    }
    sale.gap.iter().for_each(warn_of);
    if json { print_json(&sale) } else { print(words) }
}

/// It shows only on a terminal.
fn bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// A bar for a series, and the time at its start.
async fn span_bar(archive: &Archive, span: Span) -> Result<(ProgressBar, Option<Time>)> {
    let status = archive.status().await?;
    let [first, last] = [status.first, status.last].map(|it| it.map_or(Time(0), |it| it.seen_at));
    let (from, until) =
        (first.max(span.from.unwrap_or(first)), last.min(span.until.unwrap_or(last)));
    Ok((bar(until.0.saturating_sub(from.0), "{bar:30} {percent}%  {msg}  {eta} left"), Some(from)))
}

async fn relay(mut rows: Download, (bar, from): (ProgressBar, Option<Time>)) -> Result<()> {
    let (mut output, mut count) = (output()?, 0);
    while let Some(part) = rows.next().await.context("the export is incomplete")? {
        bar.suspend(|| output.write_all(&part).and_then(|()| output.flush()))?;
        count += part.iter().filter(|byte| **byte == b'\n').count();
        bar.set_message(format!("{count} rows"));
        if let Some((from, time)) = from.zip(last_time_in(&part)) {
            bar.set_position(time.0.saturating_sub(from.0));
        }
    }
    Ok(())
}

/// That of the last whole row of a series, in either format.
fn last_time_in(part: &[u8]) -> Option<Time> {
    let row = str::from_utf8(part.rsplit(|byte| *byte == b'\n').nth(1)?).ok()?;
    let time = row.split_once(r#""seen_at":""#).map_or(row, |(_, rest)| rest);
    time.split([',', '"']).next()?.parse().ok()
}

/// The ledger, and its rows as JSON Lines, from a time in which it did not change.
async fn steady_ledger(archive: &Archive, periods: &Periods) -> Result<(Ledger, Vec<u8>)> {
    let Periods { pool, from, count } = periods;
    for _ in 0..TRIES_MAX {
        let (ledger, mut text) = (archive.ledger(pool, *from, *count).await?, Vec::new());
        let mut rows = archive.ledger_rows(pool, *from, *count, RowFormat::Jsonl).await?;
        while let Some(part) = rows.next().await? {
            text.extend(part);
        }
        if archive.ledger(pool, *from, *count).await?.sites == ledger.sites {
            return Ok((ledger, text));
        }
    }
    bail!("those periods are still being traded: ask for their proofs once they are over")
}

async fn save_ledger(client: Client, periods: &Periods, folder: &Path) -> Result<Ledger> {
    let (ledger, text) = steady_ledger(&Archive::new(client.clone()), periods).await?;
    let stated = serde_json::to_vec(&ledger)?;
    let home = &home_for(&stated, folder);
    if home != folder {
        note!("{} has another ledger, so this one goes into {}.", folder.display(), home.display());
    }
    let mut views = BTreeMap::<Time, BTreeSet<NodeId>>::new();
    let is_row = |line: &&[u8]| !line.is_empty() && !line.starts_with(br#"{"gap":"#);
    for row in text.split(|byte| *byte == b'\n').filter(is_row) {
        let LedgerRow { site, proofs, .. } = serde_json::from_slice(row)?;
        proofs.into_iter().for_each(|time| _ = views.entry(time).or_default().insert(site.slot));
    }
    let bar = &bar(views.len() as u64, "{bar:30} {pos}/{len} proofs  {eta} left");
    let fetch = async |(time, slots): (Time, BTreeSet<NodeId>)| {
        let saved = save_view(client.clone().with_slots(slots.into_iter().collect()), time, home);
        saved.await.map(|()| bar.inc(1)).map_err(|error| match error.downcast_ref() {
            Some(Error::Refused { status: 404, .. }) => error.context("a proof has expired"),
            _ => error,
        })
    };
    stream::iter(views).map(fetch).buffer_unordered(FETCHES_MAX).try_collect::<()>().await?;
    save(home, "ledger", &stated).map(|()| ledger)
}

fn describe_ledger(ledger: &Ledger) -> String {
    let row = |name: &str, amounts: &Amounts| {
        let Amounts { claimed, given_back, kept, undecided, partial, doubtful } = *amounts;
        let marks = [(partial, "  partial"), (doubtful, "  doubtful")];
        let marks = String::from_iter(marks.iter().filter(|it| it.0).map(|it| it.1));
        format!("{name:>5} {claimed:>12} {given_back:>12} {kept:>12} {undecided:>12}{marks}\n")
    };
    let (pool, from) = (escape(&ledger.pool), ledger.from);
    let last = from.saturating_add(ledger.count.saturating_sub(1));
    let times = ledger.period_seconds.map(|seconds| {
        let [from, until] = [from, last.saturating_add(1)].map(|it| start_of(it, Some(seconds)));
        format!(" (from {from} until {until})")
    });
    let times = times.unwrap_or_default();
    let mut words =
        format!("Pool {pool}, periods {from} to {last}{times}, by the sites' own marks:\n");
    words += " SLOT      CLAIMED   GIVEN BACK         KEPT    UNDECIDED\n";
    words.extend(ledger.sites.iter().map(|site| row(&site.slot.to_string(), &site.amounts)));
    words += &row("all", &ledger.amounts);
    words += &format!("The archive's history begins at {}", ledger.kept_from);
    words + &format!(", and has {} gap(s).\n", ledger.gaps.len())
}

async fn status(archive: &Archive, json: bool) -> Result<()> {
    let status = archive.status().await?;
    let mut words = match status.first.as_ref().zip(status.last.as_ref()) {
        Some((first, last)) => format!(
            "It has {} views in {}, from round {} at {} to round {} at {}.\n",
            status.views,
            indicatif::DecimalBytes(status.bytes),
            first.round,
            first.seen_at,
            last.round,
            last.seen_at
        ),
        None => "It has no view yet.\n".into(),
    };
    words.extend(status.gaps.iter().map(|gap| format!("There is a gap {gap}.\n")));
    words.extend(status.warnings.iter().map(|warning| escape(warning) + "\n"));
    if json { print_json(&status) } else { print(words) }?;
    ensure!(status.recording, "the archive is not recording");
    Ok(())
}
