//! Changes of the roster, disasters, and nodes that must not be believed.

use std::fs;

use stillframe_client::history::Time;

use super::ledger::claim;
use super::{Fleet, OBSERVER};
use crate::common::{Cluster, Process, until};

#[tokio::test]
async fn it_follows_a_change_of_the_roster_and_a_restart_that_loses_a_sale() {
    let mut fleet = Fleet::recording().await;
    let mut shown = vec![fleet.keep("under the first").await];
    fleet.cluster.operate("roster pool feeder --limit=5 --rating=5").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    shown.push(fleet.keep("under the second").await);
    fleet.cluster.salvage(0, "old.json").unwrap();
    assert!(fleet.cluster.client(2).reserve(&claim(7, 400, "a")).await.unwrap().granted);
    let kept = async || fleet.archive().ledger("line", 7, 1).await.unwrap().amounts.kept;
    until("the ledger has the sale", async || kept().await == 400).await;
    shown.push(fleet.keep("lost in the disaster").await);

    (0..4).for_each(|node| fleet.cluster.lose_data(node));
    fleet.cluster.kill(OBSERVER);
    fleet.cluster.operate("roster restart old.json").unwrap();
    (0..4).for_each(|node| drop(fleet.cluster.begin(node, " old.json").unwrap()));
    fleet.cluster.start_all().await;
    fleet.cluster.update(1, "after the restart").await;
    let after = fleet.catch_up().await;
    assert_eq!(after.view.restarted, Some(2));
    assert_eq!(after.view.slots[0].value.as_deref(), Some(&b"under the second"[..]));
    assert!(fleet.gap("disaster").await.from >= shown[2].seen_at);
    shown.push(after);

    fleet.record(&[]).await;
    for past in &shown {
        fleet.assert_has(past).await;
        fleet.assert_verifies(past);
    }
    assert_eq!(fleet.archive().ledger("line", 7, 1).await.unwrap().amounts.kept, 400);
    // The archive's copy of the roster is enough to check them.
    fs::copy(fleet.path("archive/roster.toml"), fleet.path("roster.toml")).unwrap();
    shown.iter().for_each(|past| fleet.assert_verifies(past));
}

#[tokio::test]
async fn it_keeps_nothing_from_another_cluster() {
    let (mut fleet, other) = (Fleet::recording().await, Cluster::running(4).await);
    let own = fleet.keep("own").await;
    for _ in 0..own.view.round {
        other.update(0, "foreign").await;
    }
    fleet.process = None;
    let since = Time::now();
    let mut command = fleet.command(OBSERVER);
    fleet.process = Some(Process::spawn(command.arg(format!("--node={}", other.url(0)))));
    let warns = |it: &String| it.contains("another cluster");
    let status = fleet.await_status("it says why", |it| it.warnings.iter().any(warns)).await;
    assert!(!status.recording && status.last.unwrap().seen_at < since);
    fleet.assert_has(&own).await;
}
