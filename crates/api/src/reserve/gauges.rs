//! The pools as metrics and warnings, from the node's newest view.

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
    warnings: Vec<String>,
    seen: Seen,
    /// The present period of each calendar.
    present: Vec<Period>,
}

impl Gauges {
    /// Prometheus text. It is empty at a node that holds no whole view, such as a light site.
    pub async fn text(&self, handle: &Handle) -> Arc<str> {
        self.made(handle).await.map(|it| it.text).unwrap_or_default()
    }

    /// A sentence for each pool that is oversold, and for each that is blocked.
    pub async fn warnings(&self, handle: &Handle) -> Vec<String> {
        self.made(handle).await.map(|it| it.warnings).unwrap_or_default()
    }

    async fn made(&self, handle: &Handle) -> Option<Made> {
        if handle.roster().pools().all().is_empty() {
            return None;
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
            same.or_else(|| {
                let pools = seen.roster.pools().all().iter();
                let pools = Vec::from_iter(pools.map(|it| (it, Usage::of(&seen, it, now))));
                let warnings = pools.iter().flat_map(|(pool, it)| warnings(pool, it)).collect();
                Some(Made { text: encode(&pools).into(), warnings, seen, present })
            })
        });
        *last = made.await.ok().flatten();
        last.clone()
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

fn warnings(pool: &Pool, usage: &Usage) -> impl Iterator<Item = String> {
    let troubles = [
        (usage.oversold, "oversold", "sites hold more than its lowered limit"),
        (usage.blocked, "blocked", "a doubt, a liar or a full list keeps power unsold"),
    ];
    troubles.into_iter().filter(|it| it.0 > 0).map(|(count, state, why)| {
        let (name, plural) = (&pool.terms.name, if count == 1 { "" } else { "s" });
        format!(
            "Pool {name} is {state} in {count} open period{plural}: {why}. See `stillframe pools`."
        )
    })
}

fn encode(pools: &[(&Pool, Usage)]) -> String {
    let mut text = String::new();
    for (name, help, value) in GAUGES {
        let metric = format!("stillframe_pool_{name}");
        writeln!(text, "# HELP {metric} {help}.\n# TYPE {metric} gauge").ok();
        for (pool, usage) in pools {
            // A pool's name has no character that needs an escape.
            writeln!(text, "{metric}{{pool=\"{}\"}} {}", pool.terms.name, value(pool, usage)).ok();
        }
    }
    text
}
