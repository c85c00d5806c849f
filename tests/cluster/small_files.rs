//! A node shows nothing that rests on a file beside its log until that is on disk.

use std::fs;
use std::path::PathBuf;

use crate::common::{Cluster, Process, until};
use crate::evidence::{marked, two_values};
use crate::files::watched;
use crate::rosters::assert_says;

/// Four nodes. While the first returned file exists, node 1's saves wait, and make the second.
async fn with_slow_saves() -> (Cluster, [PathBuf; 2]) {
    let mut cluster = Cluster::init(4);
    let [hold, held] = ["hold", "held"].map(|name| cluster.dir.path().join(name));
    let mut node = watched(cluster.dir.path())(cluster.dir.path(), "node --dir=node-1");
    cluster.nodes[1] = Some(Process::spawn(node.env("HOLD", &hold).env("HELD", &held)));
    cluster.start_all().await;
    cluster.update(1, "one").await;
    fs::write(&hold, "").unwrap();
    (cluster, [hold, held])
}

fn let_node_0_catch_a_liar(cluster: &mut Cluster) {
    cluster.kill(0);
    let proof = hex::encode(two_values(cluster, 3, ["a", "b"]));
    fs::write(cluster.folder(0).join("data/evidence"), proof).unwrap();
    cluster.start(0);
}

#[tokio::test]
async fn a_liar_is_marked_only_once_the_evidence_is_saved() {
    let (mut cluster, [hold, held]) = with_slow_saves().await;
    let_node_0_catch_a_liar(&mut cluster);
    until("node 1 is saving the evidence", async || held.exists()).await;
    cluster.ready(0).await;
    let client = cluster.client(1);
    assert!(marked(&client.scan().await.unwrap()).is_empty());
    assert!(client.status().await.unwrap().equivocators.is_empty());
    fs::remove_file(hold).unwrap();
    until("it is marked", async || marked(&client.scan().await.unwrap()) == [3]).await;
}

#[tokio::test]
async fn a_node_that_cannot_save_evidence_stops() {
    let mut cluster = Cluster::running(4).await;
    fs::create_dir(cluster.folder(1).join("data/evidence")).unwrap();
    let_node_0_catch_a_liar(&mut cluster);
    cluster.nodes[1].take().unwrap().fails_with("cannot save the proof that a member lied").await;
}

#[tokio::test]
async fn submit_succeeds_only_once_the_node_has_saved_the_roster() {
    let (cluster, [hold, held]) = with_slow_saves().await;
    cluster.operate("roster move 2 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    until("node 1 is saving the roster", async || held.exists()).await;
    cluster.update(1, "it has a certificate of the new roster").await;
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(1));
    let refusal = cluster.operate(&format!("roster submit {node} --timeout-ms=500")).unwrap_err();
    assert_says(refusal, "in force");
    fs::remove_file(hold).unwrap();
    cluster.submit(1, "roster.toml").unwrap();
    assert!(cluster.folder(1).join("roster.proof").exists());
}

#[tokio::test]
async fn a_proof_that_the_folder_refuses_is_saved_when_it_can_be() {
    let cluster = Cluster::running(4).await;
    let proof = cluster.folder(0).join("roster.proof");
    fs::create_dir(&proof).unwrap();
    cluster.operate("roster move 2 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.process(0).logs("cannot note that the roster is in force").await;
    fs::remove_dir(&proof).unwrap();
    until("the proof is saved", async || proof.is_file()).await;
}
