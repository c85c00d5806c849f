//! Two processes under one key: one of them stops, and says why.

use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::common::{Cluster, Process, succeed, until};

const CAUSE: &str = "another process is signing for slot 3 with this node's key";
const COPY: usize = 4;

/// Starts a copy of node 3. It has ports of its own, so only the protocol can find it out.
fn start_copy(cluster: &Cluster) -> Process {
    Process::spawn(&mut copy(cluster))
}

fn copy(cluster: &Cluster) -> Command {
    succeed(Command::new("cp").arg("-r").args([cluster.folder(3), cluster.folder(COPY)]));
    let mut command = cluster.command(COPY);
    command.arg(format!("--set=api.listen=127.0.0.1:{}", cluster.ports.api(COPY)));
    command.arg(format!("--set=peers.listen=127.0.0.1:{}", cluster.ports.peer(COPY)));
    command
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

#[tokio::test]
async fn a_copy_that_starts_just_after_the_original_gives_way() {
    let mut cluster = Cluster::init(4);
    let mut command = copy(&cluster);
    (0..4).for_each(|node| cluster.start(node));
    cluster.ready_to_listen(3).await;
    let mut copy = Process::spawn(&mut command);
    assert_eq!(copy.exit().await.code(), Some(4));
    assert!(copy.log().contains(CAUSE));
    cluster.update(3, "original").await;
}

#[tokio::test]
async fn a_copy_gives_way_although_peers_meet_the_two_by_different_transports() {
    const NO_UDP: &str = "--set=peers.datagrams=false";
    for copy_has_udp in [false, true] {
        let mut cluster = Cluster::init(4);
        (0..3).for_each(|node| cluster.start(node));
        let original = Process::spawn(cluster.command(3).args(copy_has_udp.then_some(NO_UDP)));
        cluster.nodes[3] = Some(original);
        cluster.ready(3).await;
        let mut copy = Process::spawn(copy(&cluster).args((!copy_has_udp).then_some(NO_UDP)));
        assert_eq!(copy.exit().await.code(), Some(4));
        cluster.update(3, "original").await;
    }
}

/// The two never run at once, so only the copy's entry can give it away (R2).
#[tokio::test]
async fn a_node_halts_once_a_copy_of_it_has_signed() {
    halts_once_a_copy_has_signed(Cluster::running(4).await, Duration::ZERO).await;
}

/// With no takes, a copy must first give its original the time to show itself.
#[tokio::test]
async fn under_wire_version_8_a_copy_waits_before_it_signs() {
    let cluster = Cluster::running(4).await;
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
    cluster.operate(&format!("roster version 8 {node}")).unwrap();
    halts_once_a_copy_has_signed(cluster, Duration::from_secs(3)).await;
}

async fn halts_once_a_copy_has_signed(mut cluster: Cluster, probation: Duration) {
    cluster.update(3, "original").await;
    let mut original = cluster.nodes[3].take().unwrap();
    original.signal(Signal::STOP);
    let (began, process) = (Instant::now(), start_copy(&cluster));
    // It serves before it is ready, and that wait alone would take longer than the probation.
    cluster.ready_to_listen(COPY).await;
    cluster.client(COPY).update("copy").await.unwrap();
    assert!(began.elapsed() >= probation, "it signed before it could be found out");
    cluster.ready(COPY).await;
    drop(process);

    original.signal(Signal::CONT);
    assert_eq!(original.exit().await.code(), Some(4));
    assert!(original.log().contains(CAUSE));
    cluster.update(0, "unharmed").await;
    assert_eq!(cluster.scan(1).await, ["unharmed", "", "", "copy"]);
}

#[tokio::test]
async fn one_goes_on_although_a_displaced_original_writes_before_it_meets_its_standby() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "first").await;
    let mut original = cluster.nodes[3].take().unwrap();
    original.signal(Signal::STOP);
    cluster.operate("roster set cutter_rounds=7").unwrap();
    cluster.submit(0, "roster.toml").unwrap();
    let mut standby = start_copy(&cluster);
    cluster.ready(COPY).await;
    cluster.client(COPY).update("standby").await.unwrap();

    standby.signal(Signal::STOP);
    original.signal(Signal::CONT);
    until("the original writes, or has met its standby's card first", async || {
        cluster.client(3).update("again").await.is_ok() || has_exited(&mut original)
    })
    .await;
    standby.signal(Signal::CONT);
    until("one of the two halts", async || has_exited(&mut original) || has_exited(&mut standby))
        .await;
    let survivor = if has_exited(&mut original) { COPY } else { 3 };
    cluster.client(survivor).update("last").await.unwrap();
}

fn has_exited(process: &mut Process) -> bool {
    process.child.try_wait().unwrap().is_some()
}
