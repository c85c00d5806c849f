//! `stillframe total`.

use std::time::Duration;

use anyhow::Result;
use stillframe_client::totals::{Decimal, Sum};
use stillframe_client::wire::TIMEOUT_MS_MAX;
use stillframe_client::{Choice, TotalQuery, Totals};

use crate::connection::Connection;
use crate::read::CLEAR;
use crate::{display, note, print, print_json};

// What to add up. Clap would show a doc comment as the help of each command that has this.
#[derive(Debug, clap::Args)]
pub struct Formula {
    /// A JSON pointer to the number in each value, such as /free_kw
    field: String,
    /// Also give a total for each value of this label of the roster, such as region
    #[arg(long, value_name = "LABEL")]
    by: Option<String>,
    /// Only these slots, such as 0-19,40
    #[arg(long, value_name = "LIST")]
    pub slots: Option<Choice>,
    /// Leave out a lower number
    #[arg(long, value_name = "NUMBER", allow_negative_numbers = true)]
    min: Option<Decimal>,
    /// Leave out a higher number
    #[arg(long, value_name = "NUMBER", allow_negative_numbers = true)]
    max: Option<Decimal>,
    /// Leave out a number that is farther from zero than its site's label says
    #[arg(long, value_name = "LABEL")]
    bound_by: Option<String>,
}

impl Formula {
    pub fn query(&self) -> TotalQuery {
        let mut query = TotalQuery::new(&self.field);
        query = self.by.as_deref().into_iter().fold(query, TotalQuery::by);
        query = self.min.into_iter().fold(query, TotalQuery::min);
        query = self.max.into_iter().fold(query, TotalQuery::max);
        self.bound_by.as_deref().into_iter().fold(query, TotalQuery::bound_by)
    }
}

#[derive(Debug, clap::Args)]
pub struct Total {
    #[command(flatten)]
    formula: Formula,
    /// Leave out a value unless the node knows that it is no older than this
    #[arg(long, value_name = "MS")]
    max_age_ms: Option<u64>,
    /// Print a fresh total after each change, and every few seconds without one
    #[arg(long)]
    watch: bool,
    /// The least gap between two totals
    #[arg(long, value_name = "MS", default_value_t = 200, requires = "watch")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=TIMEOUT_MS_MAX))]
    interval_ms: u64,
    /// Stop after this many totals
    #[arg(long, value_name = "N", requires = "watch")]
    count: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Total {
    pub async fn run(self) -> Result<()> {
        let query = self.formula.query();
        let query =
            self.max_age_ms.map(Duration::from_millis).into_iter().fold(query, TotalQuery::max_age);
        let client = self.connection.reader(self.formula.slots.clone())?;
        if !self.watch {
            return self.show(&client.total(&query).await?, "", "");
        }
        let mut watch = client.watch_total(&query, Duration::from_millis(self.interval_ms));
        let (before, after) = if display::screen().is_some() { (CLEAR, "") } else { ("", "\n") };
        let (mut shown, mut has_failed) = (0, false);
        while shown < self.count.unwrap_or(u64::MAX) {
            match watch.next().await {
                Ok(totals) => {
                    self.show(&totals, before, after)?;
                    (shown, has_failed) = (shown + 1, false);
                }
                // As with `watch`, it waits for a quorum, and fails if the node is gone.
                Err(stillframe_client::Error::Refused { status: 504, message, .. }) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        note!("There is no fresh total. {message} Waiting.");
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn show(&self, totals: &Totals, before: &str, after: &str) -> Result<()> {
        match self.connection.json {
            true => print_json(totals),
            false => print(format!("{before}{}{after}", table(totals))),
        }
    }
}

fn table(totals: &Totals) -> String {
    let row = |group: String, sum: &Sum| {
        let extreme = |number: Option<Decimal>, slot: Option<u32>| {
            number.zip(slot).map_or("-".into(), |(number, slot)| format!("{number} (slot {slot})"))
        };
        let excluded = sum.excluded().into_iter().filter(|(_, count)| *count > 0);
        [
            group,
            sum.total.to_string(),
            sum.counted.to_string(),
            extreme(sum.least, sum.least_slot),
            extreme(sum.greatest, sum.greatest_slot),
            Vec::from_iter(excluded.map(|(why, count)| format!("{count} {why}"))).join(", "),
        ]
    };
    let groups = totals.groups.iter().flatten().map(|(name, sum)| row(display::escape(name), sum));
    let rows = [["GROUP", "TOTAL", "COUNTED", "LEAST", "GREATEST", "LEFT OUT"].map(String::from)];
    let rows = Vec::from_iter(
        (rows.into_iter().chain(groups))
            .chain(totals.ungrouped.iter().map(|sum| row("(no label)".into(), sum)))
            .chain([row("(all)".into(), &totals.all)]),
    );
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|column| width(column).unwrap_or(0));
    let mut text = format!("Round {}\n", totals.round);
    for [group, total, counted, least, greatest, left_out] in &rows {
        let line = format!(
            "{group:a$}  {total:>b$}  {counted:>c$}  {least:d$}  {greatest:e$}  {left_out}"
        );
        text += line.trim_end();
        text.push('\n');
    }
    if totals.all.undated > 0 {
        text += "The node cannot date some values yet. It can once their sites write again.\n";
    }
    text
}
