//! Durations and periods on the command line. In a pool with a calendar, periods can be given and shown as times.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stillframe_client::Client;
use stillframe_client::history::Time;
use stillframe_client::pools::PoolTerms;

/// Reads such as `15min`. A slip between minutes and months would delete history, or give a pool the wrong periods for good.
pub fn duration(text: &str) -> Result<Duration> {
    let mut units = text.split(|it: char| !it.is_alphabetic());
    ensure!(
        units.all(|unit| !unit.eq_ignore_ascii_case("m")),
        "write `min` or `months`, since `m` could be either"
    );
    Ok(humantime::parse_duration(text.trim())?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    Period(u64),
    Time(Time),
}

impl FromStr for When {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let period = text.trim().parse().map(Self::Period);
        period.or_else(|_| text.parse().map(Self::Time)).map_err(|_| {
            "a period is a whole number below 2^64, or a time with its zone such as 2027-01-12T08:00Z".into()
        })
    }
}

impl When {
    /// The period that has this time, in a `pool` whose periods last so many `seconds`.
    pub fn period(self, pool: &str, seconds: Option<u32>) -> Result<u64> {
        self.resolve(pool, seconds, |ms, length| ms / length)
    }

    /// The period that begins at this time. Rounding would claim, or give back, another span than was meant.
    pub fn start(self, pool: &str, seconds: Option<u32>) -> Result<u64> {
        let (before, after) = (self.period(pool, seconds)?, self.first(pool, seconds)?);
        ensure!(
            before == after,
            "no period of pool {pool} begins at that time: the nearest begin at {} and {}",
            start_of(before, seconds),
            start_of(after, seconds)
        );
        Ok(before)
    }

    /// The first period that begins at this time or later.
    pub fn first(self, pool: &str, seconds: Option<u32>) -> Result<u64> {
        self.resolve(pool, seconds, u64::div_ceil)
    }

    /// The last period that begins before this time.
    pub fn last(self, pool: &str, seconds: Option<u32>) -> Result<u64> {
        self.resolve(pool, seconds, |ms, length| ms.saturating_sub(1) / length)
    }

    fn resolve(self, pool: &str, seconds: Option<u32>, of: fn(u64, u64) -> u64) -> Result<u64> {
        match self {
            Self::Period(period) => Ok(period),
            Self::Time(time) => seconds
                .filter(|it| *it > 0)
                .map(|it| of(time.0, 1000 * u64::from(it)))
                .with_context(|| {
                    format!("pool {pool} has no calendar, so give its periods as numbers")
                }),
        }
    }
}

/// When the period begins, if its pool's periods last so many `seconds`. Otherwise its number.
pub fn start_of(period: u64, seconds: Option<u32>) -> String {
    let ms = seconds.and_then(|it| period.checked_mul(1000 * u64::from(it)));
    match ms.filter(|it| *it < YEAR_9999_MS) {
        Some(ms) => Time(ms).to_string().replace(".000Z", "Z").replace(":00Z", "Z"),
        None => period.to_string(),
    }
}

const YEAR_9999_MS: u64 = 253_370_764_800_000;

/// The calendars that a node knows.
#[derive(Default)]
pub(crate) struct Calendars(Vec<PoolTerms>);

impl Calendars {
    pub async fn of(client: &Client) -> Result<Self> {
        Ok(Self(client.pools().await?.pools))
    }

    /// It asks the node only if one of `whens` is a time.
    pub async fn for_reading(
        client: &Client,
        mut whens: impl Iterator<Item = When>,
    ) -> Result<Self> {
        match whens.any(|it| matches!(it, When::Time(_))) {
            true => Self::of(client).await,
            false => Ok(Self::default()),
        }
    }

    pub fn seconds(&self, pool: &str) -> Option<u32> {
        self.0.iter().find(|it| it.name == pool)?.period_seconds
    }

    pub fn period(&self, pool: &str, when: When) -> Result<u64> {
        when.period(pool, self.seconds(pool))
    }

    pub fn start(&self, pool: &str, when: When) -> Result<u64> {
        when.start(pool, self.seconds(pool))
    }

    pub fn start_of(&self, pool: &str, period: u64) -> String {
        start_of(period, self.seconds(pool))
    }
}

#[test]
fn a_time_names_its_period_and_a_range_ends_before_its_last_time() {
    let read = |text: &str| {
        let when: When = text.parse().unwrap();
        [When::period, When::first, When::last].map(|it| it(when, "line", Some(900)).unwrap())
    };
    assert_eq!(read("2027-01-12T08:00Z"), [1_999_712, 1_999_712, 1_999_711]);
    assert_eq!(read("2027-01-12T09:01+01:00"), [1_999_712, 1_999_713, 1_999_712]);
    assert_eq!(read(" 17"), [17; 3]);
    assert_eq!(
        [1_999_712, u64::MAX].map(|it| start_of(it, Some(900))),
        ["2027-01-12T08:00Z".into(), u64::MAX.to_string()]
    );
    assert!("2027-01-12T08:00".parse::<When>().is_err());
    assert!(When::Time(Time(0)).period("line", None).is_err());
}
