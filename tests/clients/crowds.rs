//! Clients that hog a node.
#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::task::JoinSet;

use crate::common::{Cluster, PATIENCE, PROGRAM, Process, until};

const GROWTH_MIB_MAX: u64 = 48;

/// Node 0 may open only 1,024 files.
async fn cramped_cluster() -> Cluster {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut cluster = Cluster::init(4);
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -n 1024 && exec "$0" node --dir "$1""#, PROGRAM]);
    cluster.nodes[0] = Some(Process::spawn(shell.arg(cluster.folder(0))));
    cluster.start_all().await;
    for node in 0..4 {
        cluster.update(node, &"x".repeat(65_536)).await;
    }
    cluster
}

pub fn peak_mib(cluster: &Cluster) -> u64 {
    let path = format!("/proc/{}/status", cluster.process(0).child.id());
    let status = std::fs::read_to_string(path).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
}

/// The fields of each row of the kernel's table of TCP sockets.
fn sockets() -> Vec<Vec<String>> {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    table.lines().skip(1).map(|row| row.split_whitespace().map(String::from).collect()).collect()
}

/// What the kernel holds, both ways, for the connections at `port`, closed ones included.
pub fn queued_mib(port: u16) -> u64 {
    let is_there = |row: &&Vec<String>| row[1].ends_with(&format!(":{port:04X}"));
    let sockets = sockets();
    // The table can repeat a row while it changes.
    let queues = BTreeMap::from_iter(sockets.iter().filter(is_there).map(|row| (&row[2], &row[4])));
    let sizes = queues.values().flat_map(|both| both.split(':'));
    sizes.map(|size| u64::from_str_radix(size, 16).unwrap()).sum::<u64>() >> 20
}

/// Opens `count` connections that send `request` and read nothing, while one client keeps working.
/// Then a new client and a restarted peer must get in.
async fn withstands(count: usize, request: &str) {
    let mut cluster = cramped_cluster().await;
    let (before, regular) = (peak_mib(&cluster), cluster.client(0));
    let mut crowd = Vec::new();
    for batch in 0..20 {
        regular.update_then_scan(format!("{batch:>65535}")).await.unwrap();
        for _ in 0..count / 20 {
            let mut connection = TcpStream::connect(("127.0.0.1", cluster.ports.api(0))).unwrap();
            connection.write_all(request.as_bytes()).unwrap();
            crowd.push(connection);
        }
    }
    cluster.kill(1);
    cluster.start_all().await;
    cluster.kill(2);
    cluster.update(0, "still serving").await;
    assert_eq!(regular.scan().await.unwrap().slots[0].value, Some("still serving".into()));
    let growth = peak_mib(&cluster) - before;
    println!("grew by {growth} MiB");
    assert!(growth <= GROWTH_MIB_MAX, "the node grew by {growth} MiB");
}

#[tokio::test]
async fn two_thousand_idle_connections() {
    withstands(2000, "").await;
}

#[tokio::test]
async fn two_thousand_connections_idle_after_one_request() {
    withstands(2000, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
}

#[tokio::test]
async fn two_hundred_scanners_that_never_read() {
    withstands(200, &"GET /v1/scan HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(50)).await;
}

#[tokio::test]
async fn two_hundred_watchers_that_never_read() {
    withstands(200, "GET /v1/watch HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
}

#[tokio::test]
async fn a_hundred_connections_of_a_thousand_idle_watches() {
    let cluster = Cluster::running(1).await;
    let (before, mut watches) = (peak_mib(&cluster), Vec::new());
    for _ in 0..100 {
        let client = cluster.client(0);
        let mut opening = JoinSet::new();
        for client in vec![client; 1000] {
            opening.spawn(async move { client.watch(Duration::ZERO).await });
        }
        watches.push(opening.join_all().await);
    }
    cluster.update(0, "still serving").await;
    let growth = peak_mib(&cluster) - before;
    println!("grew by {growth} MiB");
    assert!(growth <= 2 * GROWTH_MIB_MAX, "the node grew by {growth} MiB");
}

#[tokio::test]
async fn a_client_that_meets_a_full_queue_dials_again_and_does_not_wait_for_tcp() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let address = listener.local_addr().unwrap();
    let _queued = [(); 2].map(|()| TcpStream::connect(address).unwrap());

    let client = stillframe_client::Client::new(&format!("http://{address}")).unwrap();
    tokio::spawn(async move { client.with_timeout(PATIENCE).status().await });
    let (port, syn_sent) = (format!(":{:04X}", address.port()), "02");
    until("several attempts are open", async || {
        sockets().iter().filter(|row| row[2].ends_with(&port) && row[3] == syn_sent).count() > 4
    })
    .await;
}
