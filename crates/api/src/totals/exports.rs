//! The totals that a node's settings export as metrics.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Query;
use futures_util::future::join_all;
use stillframe_client::Choice;
use stillframe_totals::{Sum, Totals};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::adder::Adder;
use super::question::{Question, TotalQuery};
use crate::ServeError;
use crate::app::App;
use crate::failure::Failure;
use crate::floor::Demand;

const EXPORTS_MAX: usize = 16;
/// The other metrics matter most when there is no quorum, and must not miss Prometheus's timeout.
const SCRAPE_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Exports {
    questions: Vec<(String, Question)>,
    /// When the last text was begun, and the text.
    last: Mutex<Option<(Instant, Arc<str>)>>,
}

impl Exports {
    /// `queries` has each total's name, and its query string.
    pub fn new(queries: &BTreeMap<String, String>) -> Result<Self, ServeError> {
        let read = |(place, (name, query)): (usize, (&String, &String))| {
            let cause = |cause| ServeError::Total { name: name.clone(), cause };
            if place == EXPORTS_MAX {
                return Err(cause(format!("a node exports {EXPORTS_MAX} totals at most")));
            }
            Ok((name.clone(), question_in(query).map_err(cause)?))
        };
        let questions = queries.iter().enumerate().map(read).collect::<Result<_, _>>()?;
        Ok(Self { questions, last: Mutex::default() })
    }

    /// Prometheus text, from scans that began after this call did. Requests that come together share one.
    pub async fn text(&self, app: &Arc<App>) -> Arc<str> {
        if self.questions.is_empty() {
            return Arc::default();
        }
        let asked = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, text)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return text.clone();
        }
        let began = Instant::now();
        let totals = join_all(self.questions.iter().map(|(_, it)| total(app, it))).await;
        let named =
            self.questions.iter().zip(totals).map(|((name, _), it)| (name.clone(), it.ok()));
        let named = Vec::from_iter(named);
        let text = tokio::task::spawn_blocking(move || encode(&named)).await.unwrap_or_default();
        last.insert((began, text.into())).1.clone()
    }
}

pub(super) fn question_in(query: &str) -> Result<Question, String> {
    let query = query.trim().trim_start_matches("/v1/total").trim_start_matches('?');
    let uri = format!("/?{}", query.replace(' ', "%20")).parse().map_err(|why| format!("{why}"))?;
    let Query(query) = Query::<TotalQuery>::try_from_uri(&uri)
        .map_err(|fault| std::error::Error::source(&fault).unwrap_or(&fault).to_string())?;
    if query.after.is_some() || query.interval_ms.is_some() {
        return Err("after and interval_ms are for watches".into());
    }
    let question = query.question().map_err(|failure| failure.belated().message)?;
    question.slots.as_deref().map(str::parse::<Choice>).transpose()?;
    Ok(question)
}

async fn total(app: &Arc<App>, question: &Question) -> Result<Totals, Failure> {
    let (question, deadline) = (question.clone(), Instant::now() + SCRAPE_WAIT);
    let scan = super::scan(app, &question, SCRAPE_WAIT, &mut Demand::none(app)).await?;
    app.totaling.run(deadline, move |adder: &mut Adder| adder.add_up(&question, &scan)).await?
}

/// A total that failed has no series but `up`, so that no old figure passes for a fresh one.
fn encode(totals: &[(String, Option<Totals>)]) -> String {
    let name_of = |name| format!("name=\"{}\"", escape(name));
    // A total with groups has no series for all slots, which `sum()` would count a second time.
    let mut sums = Vec::<(String, &Sum)>::new();
    for (name, totals) in totals.iter().flat_map(|(name, it)| Some((name_of(name), it.as_ref()?))) {
        let Some(groups) = &totals.groups else {
            sums.push((name, &totals.all));
            continue;
        };
        let groups = groups.iter().map(|(group, sum)| (group.as_str(), sum));
        let groups = groups.chain(totals.ungrouped.iter().map(|sum| ("", sum)));
        sums.extend(
            groups.map(|(group, sum)| (format!("{name},group=\"{}\"", escape(group)), sum)),
        );
    }
    let mut text = String::new();
    let mut gauge = |metric, help, series: &mut dyn Iterator<Item = (String, String)>| {
        let metric = format!("stillframe_totals_{metric}");
        writeln!(text, "# HELP {metric} {help}.\n# TYPE {metric} gauge").ok();
        series.for_each(|(labels, value)| _ = writeln!(text, "{metric}{{{labels}}} {value}"));
    };
    let mut up =
        totals.iter().map(|(name, it)| (name_of(name), u8::from(it.is_some()).to_string()));
    gauge("up", "Whether the total could be taken from a fresh scan", &mut up);
    let numbers = [
        ("value", "The sum of the counted slots", (|sum| Some(sum.total)) as fn(&Sum) -> _),
        ("least", "The least number that was added", |sum| sum.least),
        ("greatest", "The greatest number that was added", |sum| sum.greatest),
    ];
    for (metric, help, of) in numbers {
        let mut series =
            sums.iter().flat_map(|(labels, sum)| Some((labels.clone(), of(sum)?.to_string())));
        gauge(metric, help, &mut series);
    }
    let mut counts = sums.iter().flat_map(|(labels, sum)| {
        let excluded = sum.excluded().into_iter().filter(|(_, count)| *count > 0);
        let counts = [("counted", sum.counted)].into_iter().chain(excluded);
        counts.map(move |(state, count)| (format!("{labels},state=\"{state}\""), count.to_string()))
    });
    gauge("slots", "Slots that were counted, or were not and why", &mut counts);
    text
}

fn escape(label: &str) -> String {
    label.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
