//! Scans between totals that are far apart, so that the node can date the values written meanwhile.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use stillframe_client::Choice;
use tokio::time::{Instant, sleep, timeout};

use super::adder::Scan;
use crate::app::App;
use crate::chosen::Chosen;
use crate::clock::since_boot;

/// Callers choose these. Further ones have only their own scans to date values by.
const SERIES_MAX: usize = 32;
const GAP_MIN: Duration = Duration::from_millis(250);
/// The scans go on for this long after the last total, or for twice the age if that is longer.
const LINGER_MIN: Duration = Duration::from_secs(600);
const SCAN_WAIT: Duration = Duration::from_secs(5);

/// The slots, and the greatest age.
type Key = (Option<String>, Duration);

/// When a total was last asked for, of each series of scans that is running.
#[derive(Default)]
pub(super) struct Upkeep(Mutex<HashMap<Key, Instant>>);

/// How far apart scans may be, for a value to count for three quarters of `max_age`.
pub(super) fn gap(max_age: Duration) -> Duration {
    (max_age / 4).max(GAP_MIN)
}

impl Upkeep {
    fn asked(&self) -> MutexGuard<'_, HashMap<Key, Instant>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn ask(&self, app: &Arc<App>, chosen: &Chosen, max_age: Duration) {
        let key = (chosen.as_ref().map(|it| Choice::from_iter(it.iter()).to_string()), max_age);
        let mut asked = self.asked();
        let has_room = asked.len() < SERIES_MAX || asked.contains_key(&key);
        if has_room && asked.insert(key.clone(), Instant::now()).is_none() {
            tokio::spawn(keep_scanning(Arc::downgrade(app), key, chosen.clone()));
        }
    }
}

async fn keep_scanning(app: Weak<App>, key: Key, chosen: Chosen) -> Option<()> {
    let (gap, linger) = (gap(key.1), LINGER_MIN.max(key.1 * 2));
    let mut wait = gap;
    loop {
        sleep(std::mem::replace(&mut wait, gap)).await;
        let app = app.upgrade()?;
        {
            let mut asked = app.totaling.upkeep.asked();
            let idle = asked.get(&key)?.elapsed();
            if idle > linger {
                return asked.remove(&key).map(drop);
            }
            // A total has made this scan.
            if idle < gap {
                wait = gap - idle;
                continue;
            }
        }
        let began = since_boot();
        if let Ok(Ok(snapshot)) = timeout(SCAN_WAIT, app.handle.scan_of(&chosen)).await
            && let Ok(scan) = Scan::new(&app.handle, snapshot, &chosen, began)
        {
            let note = move |adder: &mut super::Adder| adder.dates.note(&scan);
            app.totaling.run(Instant::now() + SCAN_WAIT, note).await.ok();
        }
    }
}
