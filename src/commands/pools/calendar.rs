//! The flags that say when a pool sells: its calendar, and its horizon.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stillframe_cli::{When, duration, start_of};
use stillframe_client::history::Time;
use stillframe_core::roster::pools::{Calendar, Pool, PoolEdit};

/// Today and tomorrow, also when the clocks go back.
const AHEAD_DEFAULT: Duration = Duration::from_secs(50 * 3600);
/// A horizon can never be lowered, and one this far off is a slip, such as a date written as a number.
const HORIZON_YEARS_MAX: u64 = 5;
/// The seconds that `1month` and `1year` are read as.
const MEAN_LENGTHS: [u32; 2] = [2_630_016, 31_557_600];

#[derive(clap::Args)]
pub struct Times {
    /// How long a period lasts, such as 15min. Periods then count from 1970, and commands take times
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    calendar: Option<Duration>,
    /// How far ahead a pool with a calendar sells [default: 50h]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    ahead: Option<Duration>,
    /// Grant nothing later than this. A pool that has it needs no --free-from, and it can only be raised
    #[arg(long, value_name = "PERIOD")]
    open_until: Option<When>,
}

impl Times {
    pub fn is_given(&self) -> bool {
        self.calendar.is_some() || self.ahead.is_some() || self.open_until.is_some()
    }

    pub fn has_horizon(&self) -> bool {
        self.open_until.is_some()
    }

    /// For the pool of that name, which has `old` for a calendar.
    pub fn edits(&self, pool: &str, old: Option<Calendar>) -> Result<Vec<PoolEdit>> {
        let calendar = self.calendar(old)?;
        let until =
            self.open_until.map(|it| it.last(pool, calendar.map(|it| it.seconds))).transpose()?;
        if let Some((until, Calendar { seconds, .. })) = until.zip(calendar) {
            let latest = Time(Time::now().0 + HORIZON_YEARS_MAX * 366 * 86_400_000);
            ensure!(
                until <= When::Time(latest).period(pool, Some(seconds))?,
                "--open-until names {}, which is over {HORIZON_YEARS_MAX} years away, and it could never be \
                 lowered: give a time with its zone, such as 2027-01-24T00:00Z",
                start_of(until, Some(seconds))
            );
        }
        let calendar = calendar.filter(|it| Some(*it) != old);
        let calendar = calendar.map(|calendar| PoolEdit::Calendar { pool: pool.into(), calendar });
        Ok(calendar
            .into_iter()
            .chain(until.map(|until| PoolEdit::Open { pool: pool.into(), until }))
            .collect())
    }

    fn calendar(&self, old: Option<Calendar>) -> Result<Option<Calendar>> {
        let old_length = old.map(|it| Duration::from_secs(it.seconds.into()));
        let Some(length) = self.calendar.or(old_length) else {
            ensure!(self.ahead.is_none(), "--ahead is for a pool with a --calendar");
            return Ok(None);
        };
        let seconds =
            u32::try_from(length.as_secs()).ok().filter(|it| *it > 0 && length.subsec_nanos() == 0);
        let seconds = seconds.context("a period lasts a whole number of seconds, such as 15min")?;
        ensure!(
            old.is_some() || !MEAN_LENGTHS.iter().any(|mean| seconds.is_multiple_of(*mean)),
            "all periods are equally long, and months and years are not: number those yourself, in a \
             pool with no --calendar"
        );
        let old_ahead = old_length.zip(old).map(|(length, it)| length * it.ahead);
        let ahead = self.ahead.or(old_ahead).unwrap_or(AHEAD_DEFAULT);
        let ahead =
            ahead.as_secs().div_ceil(seconds.into()).try_into().context("--ahead is too long")?;
        Ok(Some(Calendar { seconds, ahead }))
    }
}

pub fn seconds_of(pool: &Pool) -> Option<u32> {
    pool.calendar.map(|it| it.seconds)
}

/// A period's number, with its start if the pool has a calendar.
pub fn period_text(pool: &Pool, period: u64) -> String {
    let start = start_of(period, seconds_of(pool));
    if start == period.to_string() { start } else { format!("{period} ({start})") }
}

pub fn describe(pool: &Pool) -> String {
    let span = |periods: u32, it: Calendar| {
        humantime::format_duration(Duration::from_secs(u64::from(periods) * u64::from(it.seconds)))
    };
    let calendar = pool.calendar.map(|it| {
        format!(
            "  A period lasts {}, and the pool sells {} ahead\n",
            span(1, it),
            span(it.ahead, it)
        )
    });
    let horizon = pool.open_until.map(|until| {
        format!(
            "  It is open up to period {}: raise --open-until in time\n",
            period_text(pool, until)
        )
    });
    calendar.into_iter().chain(horizon).collect()
}
