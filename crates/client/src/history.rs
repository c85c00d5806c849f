//! What an archive sends. [`Archive`](crate::Archive) asks for it.

use std::fmt;
use std::str::FromStr;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::View;
use crate::pools::period;

/// When the archive first saw the view that it returns.
pub const SEEN_AT_HEADER: &str = "stillframe-seen-at";
/// The [`Gap`] that the request's time or round may lie in, as JSON.
pub const GAP_HEADER: &str = "stillframe-gap";

/// Milliseconds since 1970 by an archive's clock, written as in RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema), schema(value_type = String, format = DateTime))]
pub struct Time(pub u64);

impl Time {
    pub fn now() -> Self {
        SystemTime::now().into()
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // In a query string, an offset's `+` reads as a space.
        let with_plus = text.trim().rsplit_once(' ').map(|(time, hours)| format!("{time}+{hours}"));
        let mut readings = [text.trim()].into_iter().chain(with_plus.as_deref());
        let time = readings.find_map(|it| it.parse::<jiff::Timestamp>().ok()).ok_or_else(|| {
            let text = String::from_iter(text.chars().take(40));
            format!("{text:?} is no time with a zone, such as 2027-01-08T14:03:07Z")
        })?;
        Ok(Self(time.as_millisecond().max(0) as u64))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.0.try_into().ok().and_then(|it| jiff::Timestamp::from_millisecond(it).ok());
        write!(f, "{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
    }
}

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Time> for String {
    fn from(time: Time) -> Self {
        time.to_string()
    }
}

/// Which view to ask an archive for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The first that was kept of this round or a later one.
    Round(u64),
    /// The last that was kept by then.
    At(Time),
}

/// A span of which the archive knows nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Gap {
    pub from: Time,
    /// `None` while it lasts.
    pub until: Option<Time>,
    /// A code that `docs/archive.md` lists.
    pub cause: String,
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let until = self.until.map_or("now".into(), String::from);
        write!(f, "from {} until {until} ({})", self.from, self.cause.escape_debug())
    }
}

/// A view from an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Past {
    pub view: View,
    pub seen_at: Time,
    /// What was asked for may lie in this gap, so the fleet may have looked quite different.
    pub gap: Option<Gap>,
}

/// Names a view that an archive has kept. Ask for it [at](Moment::At) its time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Entry {
    pub round: u64,
    pub id: String,
    pub seen_at: Time,
}

/// The kept views that are closest to the one in a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Sale {
    /// The very view. If that was missed, the next two are given instead, or `after` alone if it is the first.
    pub view: Option<Entry>,
    pub before: Option<Entry>,
    pub after: Option<Entry>,
    pub gap: Option<Gap>,
}

/// What sites say that they have claimed. `claimed` is `given_back` plus `kept`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Amounts {
    pub claimed: u64,
    pub given_back: u64,
    pub kept: u64,
    /// Claims that were not marked as granted, though any may have been. They are not in `claimed`.
    pub undecided: u64,
    /// The amounts may be wrong: the archive has missed something, it has expired, or a gap is open.
    pub partial: bool,
    /// A site has listed more than its rating, or its key was caught lying.
    pub doubtful: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct SiteAmounts {
    pub slot: u32,
    #[serde(flatten)]
    pub amounts: Amounts,
}

/// The totals of a range of a pool's periods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Ledger {
    pub pool: String,
    #[serde(with = "period")]
    #[cfg_attr(feature = "utoipa", schema(schema_with = period::schema))]
    pub from: u64,
    pub count: u64,
    /// The length of a period, if the pool has a calendar.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period_seconds: Option<u32>,
    #[serde(flatten)]
    pub amounts: Amounts,
    pub sites: Vec<SiteAmounts>,
    /// The archive knows no claim that had left its site's list by then.
    pub kept_from: Time,
    /// The newest thousand. Claims that came and went within one of them are missing.
    pub gaps: Vec<Gap>,
}

/// One site's part of one period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct LedgerRow {
    #[serde(with = "period")]
    #[cfg_attr(feature = "utoipa", schema(schema_with = period::schema))]
    pub period: u64,
    #[serde(flatten)]
    pub site: SiteAmounts,
    /// The times of the views that show it.
    pub proofs: Vec<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Status {
    /// It is in touch with its node, and can write.
    pub recording: bool,
    /// Sentences for an operator.
    pub warnings: Vec<String>,
    pub first: Option<Entry>,
    pub last: Option<Entry>,
    pub views: u64,
    /// The size of its segments.
    pub bytes: u64,
    /// The newest thousand.
    pub gaps: Vec<Gap>,
    /// The files that have failed a check since it started.
    pub damaged: Vec<String>,
}

/// How rows are exported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub enum RowFormat {
    /// One JSON object a line.
    #[default]
    Jsonl,
    Csv,
}

/// The kept views that a series covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    /// It begins with the last view that was kept by then.
    pub from: Option<Time>,
    pub until: Option<Time>,
    /// Only the view that was in force at each step of this length.
    pub step_ms: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_reads_alike_however_it_was_typed_and_needs_its_zone() {
        let typed = [
            "2027-01-08T14:03:07.12Z",
            " 2027-01-08t14:03:07.1209z\n",
            "2027-01-08 16:03:07,12+02:00",
            "2027-01-08T16:03:07.120 02:00",
        ];
        for text in typed {
            assert_eq!(text.parse::<Time>().unwrap().to_string(), "2027-01-08T14:03:07.120Z");
        }
        for text in ["2027-01-08", "2027-01-08T14:03:07", "2027-01-08 14:03", "1799416987", ""] {
            assert!(text.parse::<Time>().is_err(), "{text}");
        }
    }
}
