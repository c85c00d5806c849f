//! `stillframe bid`, `bids` and `pools`.

use anyhow::{Context, Result};
use stillframe_client::bids::{Holding, Short};
use stillframe_client::history::Time;
use stillframe_client::pools::{Doubt, Outlook, PoolTerms, Span, Use};
use stillframe_client::{Client, Leg};

use crate::connection::Connection;
use crate::display::escape;
use crate::reserve::NotGranted;
use crate::update::Effect;
use crate::when::{Calendars, When, start_of};
use crate::{print, print_json};

/// A bid has no more periods than this, so a slip in a count takes no more memory.
const REPEATS_MAX: usize = stillframe_reserve::BID_PERIODS_MAX;
/// A refusal in words names no more periods than this.
const SHORT_NAMED_MAX: usize = 12;

/// A leg whose first period may be a time.
#[derive(Clone, Debug)]
pub(crate) struct TypedLeg(Leg, When);

/// With the calendars that were needed for them.
pub(crate) async fn resolve(legs: Vec<TypedLeg>, client: &Client) -> Result<(Vec<Leg>, Calendars)> {
    let calendars = Calendars::for_reading(client, legs.iter().map(|it| it.1)).await?;
    let leg = |TypedLeg(leg, when)| Ok(Leg { from: calendars.start(&leg.pool, when)?, ..leg });
    Ok((legs.into_iter().map(leg).collect::<Result<_>>()?, calendars))
}

/// Reads `POOL@FROM=AMOUNTS`, where an amount such as `400x96` stands for so many periods.
pub(crate) fn leg(text: &str) -> Result<TypedLeg, String> {
    let run = |run: &str| {
        let (amount, count) = run.split_once(['x', 'X', '*']).unwrap_or((run, "1"));
        let count = count.trim().parse().ok().filter(|it| (1..=REPEATS_MAX).contains(it))?;
        Some(vec![amount.trim().parse().ok()?; count])
    };
    let leg = text.split_once('=').and_then(|(place, amounts)| {
        let (pool, from) = place.split_once('@')?;
        let amounts: Option<Vec<Vec<u64>>> = amounts.split(',').map(run).collect();
        Some(TypedLeg(Leg::new(pool.trim(), 0, amounts?.concat()), from.parse().ok()?))
    });
    leg.ok_or(
        "give a pool, its first period and whole amounts, such as line@1999488=400x95,250 or line@2027-01-12T00:00Z=400x96".into(),
    )
}

/// As [`leg`] reads them.
pub(crate) fn legs_text(legs: &[Leg], calendars: &Calendars) -> String {
    let run = |run: &[u64]| match run.len() {
        1 => run[0].to_string(),
        count => format!("{}x{count}", run[0]),
    };
    let leg = |Leg { pool, from, amounts }: &Leg| {
        let runs = Vec::from_iter(amounts.chunk_by(|a, b| a == b).map(run));
        format!("{}@{}={}", escape(pool), calendars.start_of(pool, *from), runs.join(","))
    };
    Vec::from_iter(legs.iter().map(leg)).join(" ")
}

#[derive(Debug, clap::Args)]
pub struct Bid {
    /// Each is POOL@FROM=AMOUNTS, with a period or the time at which it begins, and an amount for each period. 400x96 stands for 96 of them
    #[arg(value_name = "LEG", required = true, value_parser = leg)]
    legs: Vec<TypedLeg>,
    /// Names the bid, so that the command is safe to repeat
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Bid {
    pub async fn run(self) -> Result<()> {
        let Self { legs, id, connection } = self;
        let client = connection.client()?;
        let (legs, calendars) = resolve(legs, &client).await?;
        let bid = stillframe_client::Bid { id, legs, receipt: connection.json };
        let answer = client.bid(&bid).await?;
        let line = |Short { pool, period, asked, free, reason }: &Short| {
            format!(
                "  {pool}@{} has {free} of {asked} ({reason})\n",
                calendars.start_of(pool, *period)
            )
        };
        let printed = match (connection.json, answer.granted) {
            (true, _) => print_json(&answer),
            // The count shows that `1,200` is two amounts.
            (false, true) => print(format!(
                "Granted {} amount(s), with the id {:?}: {}\n",
                answer.legs.iter().map(|leg| leg.amounts.len()).sum::<usize>(),
                answer.id,
                legs_text(&answer.legs, &calendars)
            )),
            (false, false) => {
                print(String::from_iter(answer.short.iter().take(SHORT_NAMED_MAX).map(line)))
            }
        };
        anyhow::ensure!(answer.granted, NotGranted(answer.message.unwrap_or_default()));
        printed.context(Effect::Unreported)
    }
}

#[derive(Debug, clap::Args)]
pub struct Bids {
    #[command(flatten)]
    connection: Connection,
}

impl Bids {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let holdings = client.bids().await?;
        if self.connection.json {
            return print_json(&holdings);
        }
        let calendars = Calendars::of(&client).await?;
        let line = |Holding { id, legs, state, .. }: &Holding| {
            let id = id.as_ref().map_or("(id not kept)".into(), |id| format!("{id:?}"));
            format!("  {id} {state}: {}\n", legs_text(legs, &calendars))
        };
        let lines = String::from_iter(holdings.bids.iter().map(line));
        print(format!("Site {} holds {} bid(s).\n{lines}", holdings.slot, holdings.bids.len()))
    }
}

#[derive(Debug, clap::Args)]
pub struct Pools {
    /// Show this pool's limit and what is free, in a range of periods
    name: Option<String>,
    /// The first period, or a time [default: now, in a pool with a calendar]
    #[arg(long, value_name = "PERIOD", requires = "name")]
    from: Option<When>,
    /// How many periods
    #[arg(long, default_value_t = 96, requires = "name")]
    count: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Pools {
    pub async fn run(self) -> Result<()> {
        let (client, json) = (self.connection.client()?, self.connection.json);
        let Some(name) = self.name else { return list(&client, json).await };
        let from = self.from.unwrap_or(When::Time(Time::now()));
        let calendars = match json {
            true => Calendars::for_reading(&client, [from].into_iter()).await?,
            false => Calendars::of(&client).await?,
        };
        let first = calendars.period(&name, from).context("--from needs a period")?;
        let outlook = client.pool(&name, first, self.count).await?;
        if json { print_json(&outlook) } else { print(table(&outlook, calendars.seconds(&name))) }
    }
}

async fn list(client: &Client, json: bool) -> Result<()> {
    let answer = client.pools().await?;
    if json {
        return print_json(&answer);
    }
    let mut text = String::new();
    for pool in &answer.pools {
        let PoolTerms { name, limit, other_limits, rating, sites, doubts, usage, .. } = pool;
        let at = |period: &u64| start_of(*period, pool.period_seconds);
        text += &format!(
            "Pool {name}: limit {limit}, {sites} site(s). This site's rating is {rating}.\n"
        );
        if let Some(Use { peak_percent, blocked, oversold, .. }) = usage {
            text += &format!(
                "  The fullest open period is {peak_percent}% sold. {blocked} are blocked, and {oversold} oversold\n"
            );
        }
        if let Some((seconds, ahead)) = pool.period_seconds.zip(pool.ahead) {
            text += &format!(
                "  A period lasts {seconds} s, and {ahead} are on sale after the present one\n"
            );
        }
        text.extend(
            pool.open_until.map(|until| format!("  It is open up to period {}\n", at(&until))),
        );
        for Span { from, until, limit } in other_limits {
            text += &format!("  The limit is {limit} in periods {} to {}\n", at(from), at(until));
        }
        for Doubt { cause, slot, roster, free_from } in doubts {
            let site = slot.map(|it| format!(" of site {it}")).unwrap_or_default();
            let when = free_from
                .map_or("in EVERY period".into(), |it| format!("before period {}", at(&it)));
            text += &format!("  Roster {roster} cast a doubt ({cause}{site}) {when}\n");
        }
    }
    print(if text.is_empty() {
        "There is no pool. `stillframe roster pool` makes one.\n"
    } else {
        &text
    })
}

/// Periods that follow each other with the same figures share a row.
fn table(outlook: &Outlook, seconds: Option<u32>) -> String {
    let Outlook { limit, taken, free, available, state, .. } = outlook;
    let figure = |it: &Option<u64>| it.map_or("-".into(), |it| it.to_string());
    let figures = limit.iter().zip(taken).zip(free).zip(available).zip(state);
    let rows = figures.map(|((((limit, taken), free), available), state)| {
        format!("{limit:>10} {:>10} {:>10} {available:>10}  {state}", figure(taken), figure(free))
    });
    let (width, dash) = if seconds.is_some() { (38, " to ") } else { (19, "-") };
    let rows = Vec::from_iter((outlook.from..=u64::MAX).zip(rows));
    let mut text = format!(
        "{:<width$} {:>10} {:>10} {:>10} {:>10}  STATE\n",
        "PERIODS", "LIMIT", "TAKEN", "FREE", "AVAILABLE"
    );
    for run in rows.chunk_by(|a, b| a.1 == b.1) {
        let [first, last] = [&run[0], &run[run.len() - 1]].map(|it| start_of(it.0, seconds));
        let periods = if first == last { first } else { format!("{first}{dash}{last}") };
        text += &format!("{periods:<width$} {}\n", run[0].1);
    }
    text
}

#[test]
fn a_leg_reads_as_it_is_written_and_a_slip_is_refused() {
    let TypedLeg(read, from) = leg(" line @ 7 = 400x3, 0,250 ").unwrap();
    let read = Leg { from: from.period("line", None).unwrap(), ..read };
    assert_eq!(read, Leg::new("line", 7, [400, 400, 400, 0, 250]));
    assert_eq!(legs_text(&[read], &Calendars::default()), "line@7=400x3,0,250");
    for slip in ["line=4", "line@7", "line@7=", "line@7=1.5", "line@7=4x0", "line@7=4x99999999999"]
    {
        assert!(leg(slip).is_err(), "{slip}");
    }
}
