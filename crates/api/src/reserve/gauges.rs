//! The pools as metrics, from the node's newest view.

use std::fmt::Write;
use std::sync::Arc;

use stillframe_core::roster::pools::Pool;
use stillframe_reserve::{Seen, Usage};
use tokio::sync::Mutex;

use super::clerk::Sight;
use crate::Handle;

/// The last text, and the claims that it rests on. Scrapes take turns, and most find those unchanged.
#[derive(Default)]
pub(crate) struct Gauges(Mutex<Option<(Seen, Arc<str>)>>);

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
            let seen = Sight::of(&handle, whole?, earlier.as_ref().map(|it| &it.0))?.seen;
            let same = earlier.filter(|it| it.0.has_same_claims(&seen));
            same.or_else(|| Some((seen.clone(), encode(&seen).into())))
        });
        *last = made.await.ok().flatten();
        last.as_ref().map(|it| it.1.clone()).unwrap_or_default()
    }
}

type Gauge = (&'static str, &'static str, fn(&Pool, &Usage) -> f64);

const GAUGES: [Gauge; 6] = [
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
];

fn encode(seen: &Seen) -> String {
    let pools =
        Vec::from_iter(seen.roster.pools().all().iter().map(|it| (it, Usage::of(seen, it))));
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
