//! The pools as metrics, from the node's newest view.

use std::fmt::Write;
use std::sync::Arc;

use stillframe_core::roster::pools::Pool;
use stillframe_reserve::{Period, Seen, Usage};
use tokio::sync::Mutex;

use super::clerk::Sight;
use super::visit::now_seconds;
use crate::Handle;

/// The last text. Scrapes take turns, and most find that nothing has changed.
#[derive(Default)]
pub(crate) struct Gauges(Mutex<Option<Made>>);

#[derive(Clone)]
struct Made {
    text: Arc<str>,
    seen: Seen,
    /// The present period of each calendar.
    present: Vec<Period>,
}

impl Gauges {
    /// Prometheus text. It is empty at a node that holds no whole view, such as a light site.
    pub async fn text(&self, handle: &Handle) -> Arc<str> {
        if handle.roster().pools().all().is_empty() {
            return Arc::default();
        }
        let mut last = self.0.lock().await;
        let whole = Some(handle.newest().borrow())
            .filter(|it| it.is_known() && it.snapshot.has(None))
            .map(|it| it.snapshot.clone());
        let (handle, earlier) = (handle.clone(), last.clone());
        let made = tokio::task::spawn_blocking(move || {
            let seen = Sight::of(&handle, whole?, earlier.as_ref().map(|it| &it.seen))?.seen;
            let (now, pools) = (now_seconds(), seen.roster.pools().all().iter());
            let present =
                Vec::from_iter(pools.filter_map(|it| Some(*it.calendar?.on_sale(now).start())));
            let same = earlier.filter(|it| it.seen.has_same_claims(&seen) && it.present == present);
            same.or_else(|| Some(Made { text: encode(&seen, now).into(), seen, present }))
        });
        *last = made.await.ok().flatten();
        last.as_ref().map(|it| it.text.clone()).unwrap_or_default()
    }
}

type Gauge = (&'static str, &'static str, fn(&Pool, &Usage) -> f64);

const GAUGES: [Gauge; 7] = [
    ("limit", "The pool's usual limit", |pool, _| pool.terms.limit as f64),
    ("sold", "What sites hold, in all open periods together", |_, it| it.sold as f64),
    ("peak_use_ratio", "The highest share of an open period's limit that sites hold", |_, it| {
        it.peak
    }),
    ("blocked_periods", "Open periods in which a site counts at its full rating", |_, it| {
        it.blocked as f64
    }),
    ("oversold_periods", "Open periods in which sites hold more than a lowered limit", |_, it| {
        it.oversold as f64
    }),
    (
        "open_doubts",
        "Doubts that are on every period until the operator settles them",
        |pool, _| pool.doubts.iter().filter(|it| it.free_from.is_none()).count() as f64,
    ),
    (
        "horizon_seconds",
        "How long until the calendar reaches past the pool's --open-until",
        |pool, it| {
            let last = pool
                .calendar
                .zip(it.periods.as_ref())
                .map(|(calendar, on_sale)| (calendar, on_sale.start() + u64::from(calendar.ahead)));
            let left = last.zip(pool.open_until).map(|((calendar, last), until)| {
                (until as f64 - last as f64) * f64::from(calendar.seconds)
            });
            left.unwrap_or(f64::NAN)
        },
    ),
];

fn encode(seen: &Seen, now: u64) -> String {
    let pools =
        Vec::from_iter(seen.roster.pools().all().iter().map(|it| (it, Usage::of(seen, it, now))));
    let mut text = String::new();
    for (name, help, value) in GAUGES {
        let metric = format!("stillframe_pool_{name}");
        writeln!(text, "# HELP {metric} {help}.\n# TYPE {metric} gauge").ok();
        for (pool, usage) in &pools {
            // A pool's name has no character that needs an escape.
            writeln!(text, "{metric}{{pool=\"{}\"}} {}", pool.terms.name, value(pool, usage)).ok();
        }
    }
    text
}
