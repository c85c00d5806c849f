//! Two processes under one key: one of them stops, and says why.

use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use crate::common::{Cluster, Process, succeed, until};

const CAUSE: &str = "another process is signing for slot 3 with this node's key";
const COPY: usize = 4;

/// Starts a copy of node 3. It has ports of its own, so only the protocol can find it out.
fn start_copy(cluster: &Cluster) -> Process {
    succeed(Command::new("cp").arg("-r").args([cluster.folder(3), cluster.folder(COPY)]));
    let mut command = cluster.command(COPY);
    command.arg(format!("--set=api.listen=127.0.0.1:{}", cluster.ports.api(COPY)));
    command.arg(format!("--set=peers.listen=127.0.0.1:{}", cluster.ports.peer(COPY)));
    Process::spawn(&mut command)
}

#[tokio::test]
async fn a_copy_of_a_node_beside_the_original() {
    let mut cluster = Cluster::running(4).await;
    let mut twins = [cluster.nodes[3].take().unwrap(), start_copy(&cluster)];

    let client = |node| cluster.client(node).with_timeout(Duration::from_millis(500));
    let (clients, mut halted) = ([client(3), client(COPY)], None);
    until("one of the two halts", async || {
        _ = tokio::join!(clients[0].update("original"), clients[1].update("copy"));
        halted = twins.iter_mut().position(|twin| twin.child.try_wait().unwrap().is_some());
        halted.is_some()
    })
    .await;
    let halted = &mut twins[halted.unwrap()];
    assert_eq!(halted.exit().await.code(), Some(4));
    assert!(halted.log().contains(CAUSE));

    cluster.update(0, "unharmed").await;
    assert_eq!(cluster.scan(1).await[0], "unharmed");
}

#[tokio::test]
async fn a_copy_that_writes_nothing_gives_way_to_the_original() {
    let cluster = Cluster::running(4).await;
    let mut copy = start_copy(&cluster);
    assert_eq!(copy.exit().await.code(), Some(4));
    assert!(copy.log().contains(CAUSE));
    cluster.update(3, "original").await;
    assert_eq!(cluster.scan(3).await[3], "original");
}

/// The two never run at once, so only the copy's entry can give it away (R2).
#[tokio::test]
async fn a_node_halts_once_a_copy_of_it_has_signed() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "original").await;
    let mut original = cluster.nodes[3].take().unwrap();
    original.signal(Signal::STOP);
    let process = start_copy(&cluster);
    cluster.ready(COPY).await;
    cluster.client(COPY).update("copy").await.unwrap();
    drop(process);

    original.signal(Signal::CONT);
    assert_eq!(original.exit().await.code(), Some(4));
    assert!(original.log().contains(CAUSE));
    cluster.update(0, "unharmed").await;
    assert_eq!(cluster.scan(1).await, ["unharmed", "", "", "copy"]);
}
