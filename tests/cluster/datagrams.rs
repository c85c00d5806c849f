//! Small messages go by UDP where it passes, and by TCP where it does not.

use std::fs;
use std::net::UdpSocket;

use crate::common::{Cluster, Process, until};

const SILENT: &str = "stillframe_members_without_datagrams";
const DETOURED: &str = "stillframe_peer_messages_detoured_total";

fn start_without_datagrams(cluster: &mut Cluster, node: usize) {
    let process = Process::spawn(cluster.command(node).arg("--set=peers.datagrams=false"));
    cluster.nodes[node] = Some(process);
}

#[tokio::test]
async fn a_site_without_udp_votes_and_scans_and_is_reached_by_udp_once_it_has_it() {
    // There is no quorum without node 2.
    let mut cluster = Cluster::init(4);
    (0..2).for_each(|node| cluster.start(node));
    start_without_datagrams(&mut cluster, 2);
    for node in 0..3 {
        cluster.ready(node).await;
    }
    cluster.update(2, "by TCP").await;
    cluster.update(0, "both ways").await;
    for node in 0..3 {
        assert_eq!(cluster.scan(node).await, ["both ways", "", "by TCP", ""]);
    }
    assert!(cluster.metric(0, DETOURED).await > 0.0);
    assert_eq!(cluster.metric(2, "stillframe_peer_datagrams_sent_total").await, 0.0);

    cluster.kill(2);
    cluster.start(2);
    cluster.ready(2).await;
    until("only node 3 is silent", async || cluster.metric(0, SILENT).await == 1.0).await;
    assert_eq!(cluster.scan(2).await[0], "both ways");
    assert!(cluster.metric(2, "stillframe_peer_datagrams_received_total").await > 0.0);
}

#[tokio::test]
async fn a_cluster_runs_on_tcp_alone() {
    let mut cluster = Cluster::init(4);
    (0..4).for_each(|node| start_without_datagrams(&mut cluster, node));
    for node in 0..4 {
        cluster.ready(node).await;
    }
    cluster.update(1, "streamed").await;
    assert_eq!(cluster.scan(3).await[1], "streamed");
}

#[tokio::test]
async fn a_udp_port_in_use_is_named() {
    let cluster = Cluster::init(1);
    let _holder = UdpSocket::bind(("127.0.0.1", cluster.ports.peer(0))).unwrap();
    Process::spawn(&mut cluster.command(0)).fails_with("peers' datagrams").await;
}

#[tokio::test]
async fn scans_are_timed_on_threads_that_stand_ahead_of_the_rest() {
    let cluster = Cluster::running(4).await;
    cluster.update(0, "timed").await;
    cluster.scan(0).await;
    for stage in ["queued", "poll", "view", "hand_over"] {
        let name = format!("stillframe_scan_{stage}_seconds_count");
        until(&name, async || cluster.metric(0, &name).await >= 1.0).await;
    }
    for stage in ["sign", "seal", "certificate", "view"] {
        let name = format!("stillframe_round_{stage}_seconds_count");
        let is_timed = async || {
            cluster.update(0, "timed").await;
            cluster.metric(0, &name).await >= 1.0
        };
        until(&name, is_timed).await;
    }

    let threads = fs::read_dir(format!("/proc/{}/task", cluster.process(0).child.id())).unwrap();
    let stats =
        Vec::from_iter(threads.map(|it| fs::read_to_string(it.unwrap().path().join("stat"))));
    let nice = |name: &str| -> i32 {
        let stat = stats.iter().flatten().find(|stat| stat.contains(name)).unwrap();
        stat.split(' ').nth(18).unwrap().parse().unwrap()
    };
    let (own, lower) = (nice("(reads)"), (nice("(reads)") + 5).min(19));
    assert_eq!(["(clients)", "(stillframe)", "(disk)"].map(nice), [own, lower, lower]);
}
