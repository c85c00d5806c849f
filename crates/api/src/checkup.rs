//! Trouble that takes work to find: followers that no voter hears, and pools that are oversold or blocked.
//!
//! A node looks for it only when an operator asks, and all who ask within a second share one look.

use std::sync::Arc;
use std::time::Duration;

use stillframe_client::Status;
use stillframe_core::NodeId;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::app::App;
use crate::failure::Failure;
use crate::fleet;
use crate::status::nodes;

const FRESH_FOR: Duration = Duration::from_secs(1);
/// A look that takes longer goes on, and serves the next request.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Longer than the gap between two scrapes.
const KEPT_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Checkups {
    followers: Checkup<Vec<NodeId>>,
    pools: Checkup<Vec<String>>,
}

/// The node's status, with what the checkups have found.
pub(crate) async fn status(app: &Arc<App>) -> Result<Status, Failure> {
    let (mut unheard, pools) = tokio::join!(unheard_followers(app), pool_warnings(app));
    let mut report = app.status().await?;
    // A voter that is out of touch cannot tell whom the others hear.
    unheard.retain(|_| report.ready);
    if app.handle.retirement().is_none() {
        report.warnings.extend(nodes(&app.handle.roster(), &unheard).map(|nodes| {
            format!(
                "Followers that no voter hears: {nodes}. Check power, processes and links there."
            )
        }));
        report.warnings.extend(pools);
        report.unheard_followers = unheard;
    }
    Ok(report)
}

/// Prometheus text. It is empty unless a voter has followers to tell of.
pub(crate) async fn metrics(app: &Arc<App>) -> String {
    if !calls_roll(app) {
        return String::new();
    }
    let unheard = unheard_followers(app).await;
    let (all, each) = ("stillframe_followers_unheard", "stillframe_follower_unheard");
    // Slot 0 is always there, so that the series exists and a rule that names it can be tried.
    let first = (!unheard.contains(&0)).then_some((0, 0));
    let series = first.into_iter().chain(unheard.iter().map(|slot| (*slot, 1)));
    format!(
        "# HELP {all} Followers that no voter hears.\n# TYPE {all} gauge\n{all} {}\n\
         # HELP {each} 1 for each of those followers, and 0 for slot 0 otherwise.\n\
         # TYPE {each} gauge\n{}",
        unheard.len(),
        String::from_iter(series.map(|(slot, it)| format!("{each}{{slot=\"{slot}\"}} {it}\n")))
    )
}

fn calls_roll(app: &App) -> bool {
    app.handle.roster().followers() > 0 && app.handle.check_votes().is_ok()
}

async fn unheard_followers(app: &Arc<App>) -> Vec<NodeId> {
    if !calls_roll(app) {
        return Vec::new();
    }
    let mut unheard = app.checkups.followers.get(fleet::call_roll(app.clone())).await;
    unheard.retain(|slot| app.handle.roster().is_follower(*slot));
    unheard
}

async fn pool_warnings(app: &Arc<App>) -> Vec<String> {
    if app.handle.roster().pools().all().is_empty() {
        return Vec::new();
    }
    let shared = app.clone();
    let look = async move { shared.reservations.gauges.warnings(&shared.handle).await };
    app.checkups.pools.get(look).await
}

#[derive(Default)]
struct Checkup<T>(watch::Sender<Looks<T>>);

#[derive(Default)]
struct Looks<T> {
    /// When the one began that is under way.
    began_at: Option<Instant>,
    /// When the last one ended, and what it found.
    last: Option<(Instant, T)>,
}

impl<T: Clone + Default + Send + Sync + 'static> Checkup<T> {
    /// Runs `look` unless one is under way or has just ended.
    async fn get(&self, look: impl Future<Output = T> + Send + 'static) -> T {
        let (mut looks, now) = (self.0.subscribe(), Instant::now());
        let is_due = self.0.send_if_modified(|Looks { began_at, last }| {
            let is_fresh = last.as_ref().is_some_and(|(at, _)| now < *at + FRESH_FOR);
            let is_due = began_at.is_none() && !is_fresh;
            *began_at = began_at.or(is_due.then_some(now));
            is_due
        });
        if is_due {
            let looks = self.0.clone();
            tokio::spawn(async move {
                let found = look.await;
                looks.send_replace(Looks { began_at: None, last: Some((Instant::now(), found)) });
            });
        }
        let deadline = looks.borrow().began_at.map_or(now, |at| at + WAIT_MAX);
        drop(timeout_at(deadline, looks.wait_for(|it| it.began_at.is_none())).await);
        let last = looks.borrow().last.clone();
        last.filter(|(at, _)| now < *at + KEPT_FOR).map(|it| it.1).unwrap_or_default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_look_holds_up_one_request_for_a_second_and_serves_later_ones() {
    let (checkup, began_at) = (Checkup::<u8>::default(), Instant::now());
    let slow = async |found| {
        tokio::time::sleep(WAIT_MAX * 3).await;
        found
    };
    assert_eq!([checkup.get(slow(1)).await, checkup.get(slow(2)).await], [0, 0]);
    assert_eq!(began_at.elapsed(), WAIT_MAX);
    tokio::time::sleep(WAIT_MAX * 10).await;
    assert_eq!(checkup.get(slow(3)).await, 1);
    tokio::time::sleep(WAIT_MAX * 10).await;
    assert_eq!([checkup.get(async { 4 }).await, checkup.get(async { 5 }).await], [4, 4]);
    tokio::time::sleep(KEPT_FOR).await;
    assert_eq!(checkup.get(slow(6)).await, 0);
}
