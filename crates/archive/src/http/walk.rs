//! Goes through the kept views of a span for a series, and adds a row for each gap.

use anyhow::Result;
use serde::Deserialize;
use stillframe_api::service::{Failure, Millis};
use stillframe_client::history::{Gap, RowFormat, Time};
use utoipa::IntoParams;

use super::description::GapRow;
use super::export::Rows;
use super::{App, default_timeout};
use crate::coverage::not_kept;
use crate::cursor::{Cursor, Kept};
use crate::index::{Place, Reading};
use crate::segment::Cause;
use crate::store::{Damage, Store};

/// A run of views that are of no use gets a row after so many, so that an export is never silent for long.
const UNUSABLE_MAX: u64 = 500;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SpanQuery {
    /// It begins with the last view that was kept by then.
    from: Option<Time>,
    /// By default, as far as the archive knows.
    until: Option<Time>,
    /// Gives only the view that was in force at each multiple of this after `from`, or after the first view.
    #[serde(default)]
    #[param(format = "uint64")]
    step_ms: u64,
    #[serde(default)]
    pub format: RowFormat,
    /// How long to wait for a span that reaches into the last second to be on disk.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

impl SpanQuery {
    pub const KEYS: [&str; 5] = ["from", "until", "step_ms", "format", "timeout_ms"];
}

pub struct Walk {
    /// `None` until the first view, if none was asked for.
    from: Option<u64>,
    until: u64,
    step_ms: u64,
    cursor: Cursor,
    /// The time of the last view that it came to.
    last: Option<u64>,
    /// A gap that is open, because the last views were of no use.
    unusable: Option<Gap>,
    /// How many views it has come to.
    views: u64,
    /// How many columns a row has between `seen_at` and those for gaps.
    columns: usize,
}

pub enum Step<T> {
    View { seen_at: Time, made: T, follows_gap: bool },
    Unusable,
    End,
}

impl Walk {
    /// Also gives the headings, of which `columns` are those that differ between series.
    pub async fn new(
        app: &App,
        query: &SpanQuery,
        cursor: Cursor,
        columns: &[&'static str],
    ) -> Result<(Self, Vec<&'static str>), Failure> {
        if query.until.zip(query.from).is_some_and(|(until, from)| until < from) {
            return Err(Failure::bad_request("`until` is before `from`"));
        }
        if let Some(last) = query.until.or(query.from) {
            app.settle(query.timeout_ms, last).await?;
        }
        let progress = app.store.progress.borrow().clone();
        if progress.has_never_opened() {
            return Err(app.not_yet("the series"));
        }
        // An open gap gets its row from its first moment on.
        let end = progress.settled_until().max(progress.open_gap().map_or(0, |it| it.from.0 + 1));
        let walk = Self {
            from: query.from.map(|it| it.0),
            until: query.until.map_or(end, |it| it.0.min(end)),
            step_ms: query.step_ms.max(1),
            cursor,
            last: None,
            unusable: None,
            views: 0,
            columns: columns.len(),
        };
        Ok((walk, [&["seen_at"], columns, &["gap_until", "gap_cause"]].concat()))
    }

    /// The view that was in force at the first step at which that was no longer the last one.
    fn next_place(&self, index: &Reading) -> Result<Option<Place>> {
        let next = match self.last {
            Some(last) => index.first_in(last.saturating_add(1)..)?,
            None => index.first_in(..)?,
        };
        let Some(next) = next else { return Ok(None) };
        let from = self.from.unwrap_or(next.time);
        let steps = next.time.saturating_sub(from).div_ceil(self.step_ms);
        let step = from.saturating_add(steps.saturating_mul(self.step_ms));
        // A span that lacks its start still gets a view, if it has any.
        let step = if self.last.is_none() { step.min(self.until.max(from)) } else { step };
        if step > self.until { Ok(None) } else { index.last_in(..=step) }
    }

    /// Gives the next view to `make`. If that has no use for it, its inner error is the cause of a gap.
    pub fn step<T>(
        &mut self,
        store: &Store,
        rows: &mut Rows,
        make: impl FnOnce(Kept) -> Result<Result<T, String>>,
    ) -> Result<Step<T>> {
        let open_gap = store.progress.borrow().open_gap();
        let (place, mut gaps) = store.index.read(|index| {
            let place = self.next_place(index)?;
            let (end, reached) =
                (Time(place.map_or(self.until, |it| it.time)), self.last.max(self.from));
            let later = index.gaps_after(reached.unwrap_or(0))?;
            let later = later.take_while(|it| !it.as_ref().is_ok_and(|it| it.from >= end));
            // Views may have expired ahead of it since the last step.
            let has_more = self.last.is_none() || reached < Some(self.until);
            let unkept = reached.filter(|_| has_more).map(|time| not_kept(index, time).transpose());
            let mut gaps = unkept.flatten().into_iter().chain(later).collect::<Result<Vec<_>>>()?;
            // It may have ended since it was read.
            let is_new = |open: &Gap| open.from < end && gaps.iter().all(|it| it.from < open.from);
            gaps.extend(open_gap.filter(|open| place.is_none() && is_new(open)));
            Ok((place, gaps))
        })?;
        self.last = place.map(|it| it.time);
        self.from = self.from.or(self.last);
        let seen_at = Time(self.last.unwrap_or(self.until));
        let made = place.map(|place| match self.cursor.read(store, place) {
            Err(error) if error.is::<Damage>() => Ok(Err(Cause::Damaged.code().into())),
            kept => make(kept?),
        });
        let made = made.transpose()?;
        self.views += 1;
        let is_due = self.views.is_multiple_of(UNUSABLE_MAX);
        let has_ended = |_: &mut Gap| is_due || !gaps.is_empty() || !matches!(made, Some(Err(_)));
        if let Some(gap) = self.unusable.take_if(has_ended) {
            gaps.insert(0, Gap { until: Some(gaps.first().map_or(seen_at, |it| it.from)), ..gap });
        }
        gaps.iter().try_for_each(|gap| self.add_gap(gap, rows))?;
        Ok(match made {
            Some(Ok(made)) => Step::View { seen_at, made, follows_gap: !gaps.is_empty() },
            Some(Err(cause)) => {
                self.unusable.get_or_insert(Gap { from: seen_at, until: None, cause });
                Step::Unusable
            }
            None => Step::End,
        })
    }

    fn add_gap(&self, gap: &Gap, rows: &mut Rows) -> Result<()> {
        if rows.format == RowFormat::Jsonl {
            return rows.json(&GapRow { gap: gap.clone() });
        }
        let end = [gap.until.map(String::from).unwrap_or_default(), gap.cause.clone()];
        rows.csv([gap.from.into()].into_iter().chain(vec![String::new(); self.columns]).chain(end))
    }
}

/// Adds a row that is no gap.
pub fn add_csv(rows: &mut Rows, time: Time, cells: impl IntoIterator<Item = String>) -> Result<()> {
    rows.csv([time.into()].into_iter().chain(cells).chain([String::new(), String::new()]))
}
