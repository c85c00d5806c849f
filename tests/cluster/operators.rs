//! The operator's key is replaced, or its word corrected, while the cluster runs.

use std::fs;

use stillframe_client::Error;
use stillframe_config::{keys, read_roster};
use stillframe_core::crypto::encode;
use stillframe_core::roster::Edit;

use crate::common::{Cluster, Process};
use crate::rosters::assert_says;

#[tokio::test]
async fn only_the_new_operator_key_changes_the_roster() {
    let mut cluster = Cluster::running(4).await;
    let path = |name: &str| cluster.dir.path().join(name);
    let (old, new, file) = (path("operator.key"), path("new.key"), path("roster.toml"));
    cluster.update(3, "before").await;
    cluster.kill(3);
    cluster.operate("roster operator --new-key=new.key --dry-run").unwrap();
    assert!(!new.exists());
    assert_says(cluster.operate("roster operator --new-key=operator.key").unwrap_err(), "before");
    cluster.operate("roster operator --new-key=new.key").unwrap();
    cluster.submit_once_all_are_heard(0).await;

    let refusal = cluster.operate("roster move 1 --region=north").unwrap_err();
    assert_says(refusal, "is not the operator key");
    let change = read_roster(&file).unwrap().propose(vec![Edit::Retire(3)]);
    let stale = encode(&change.sign(&keys::read_secret(&old).unwrap()));
    let refusal = cluster.client(1).submit_roster(stale).await;
    assert!(matches!(refusal, Err(Error::Refused { status: 403, .. })), "{refusal:?}");

    fs::rename(new, old).unwrap();
    cluster.operate("roster move 1 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    // It was off for both changes, and knows only the first key.
    cluster.start_all().await;
    cluster.update(3, "after").await;
    assert_eq!(cluster.client(3).status().await.unwrap().roster, 2);
    (0..4).for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await[3], "after");
}

#[tokio::test]
async fn the_operators_key_stands_in_for_a_token_until_it_is_replaced() {
    let mut cluster = Cluster::init(1);
    for name in ["main", "read"] {
        fs::write(cluster.folder(0).join(name), name.repeat(8)).unwrap();
    }
    let tokens = "--set=api.token_file=main,api.read_token_file=read";
    cluster.nodes[0] = Some(Process::spawn(cluster.command(0).arg(tokens)));
    cluster.ready(0).await;
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit(0, "roster.toml --token-file=node-0/read").unwrap();

    cluster.operate("roster operator --new-key=new.key").unwrap();
    cluster.submit(0, "roster.toml").unwrap();
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "use the new key");
    cluster.submit(0, "roster.toml --token-file=node-0/main").unwrap();
    cluster.submit(0, "roster.toml --operator-key=new.key").unwrap();
}

#[tokio::test]
async fn withdraw_names_a_change_that_it_was_too_late_for() {
    let cluster = Cluster::running(1).await;
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.copy("roster.toml", "unaware.toml");
    cluster.submit_once_all_are_heard(0).await;
    cluster.operate("roster move 0 --region=south --roster=unaware.toml").unwrap();
    let node = format!("--node=http://127.0.0.1:{} --timeout-ms=30000", cluster.ports.api(0));
    let withdraw = || cluster.operate(&format!("roster withdraw {node} --roster=unaware.toml"));
    let said = withdraw().unwrap();
    assert_says(said.clone(), "Roster 1 had come into force already");
    assert_says(said, "ends at roster 2");

    cluster.operate("roster move 0 --region=east --roster=unaware.toml").unwrap();
    assert!(!withdraw().unwrap().contains("NOT withdrawn"));
}

#[tokio::test]
async fn a_second_settle_does_not_carry_out_the_earlier_period_of_the_first() {
    let cluster = Cluster::running(4).await;
    cluster.operate("roster pool line --limit=1000 --rating=600").unwrap();
    cluster.operate("roster retire 3").unwrap();
    cluster.submit(0, "roster.toml").unwrap();
    cluster.operate("roster settle --free-from=100").unwrap();
    assert_says(cluster.operate("roster settle --free-from=321").unwrap_err(), "line=100");
}
