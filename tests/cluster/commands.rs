//! The ways to make and run a cluster.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use rustix::process::Signal;

use crate::common::{Cluster, PROGRAM, Process, stillframe, succeed, until};

fn up(cluster: &Cluster) -> Process {
    Process::spawn(stillframe("up", cluster.dir.path()).arg("--nodes=4").args(cluster.ports.args()))
}

async fn all_gone(cluster: &Cluster, nodes: std::ops::Range<usize>) {
    let is_gone = |node| TcpStream::connect(("127.0.0.1", cluster.ports.api(node))).is_err();
    until("the nodes are gone", async || nodes.clone().all(is_gone)).await;
}

#[tokio::test]
async fn nodes_end_with_up_however_it_ends() {
    let cluster = Cluster::empty(4);
    let mut expected = String::new();
    for signal in [Signal::TERM, Signal::KILL, Signal::INT] {
        let mut up = up(&cluster);
        up.logs("The cluster is up").await;
        assert_eq!(cluster.scan(0).await[2], expected);
        expected = format!("before {signal:?}");
        cluster.update(2, &expected).await;
        up.signal(signal);
        assert_eq!(up.exit().await.success(), signal != Signal::KILL);
        all_gone(&cluster, 0..4).await;
    }
}

#[tokio::test]
async fn up_gives_up_on_a_port_in_use() {
    let cluster = Cluster::empty(4);
    let _holder = TcpListener::bind(("127.0.0.1", cluster.ports.api(3))).unwrap();
    up(&cluster).fails_with("the port is in use").await;
    all_gone(&cluster, 0..3).await;
}

#[tokio::test]
async fn a_host_list_makes_folders_that_work_wherever_they_are_put() {
    let (mut cluster, made) = (Cluster::empty(4), tempfile::tempdir().unwrap());
    let hosts = made.path().join("hosts.csv");
    fs::write(&hosts, "\u{feff}Host;Region;Nodes\r\n\r\nLocalhost;North;4\r\n").unwrap();
    succeed(stillframe("init", made.path()).arg("--hosts").arg(hosts).args(cluster.ports.args()));
    for node in 0..4 {
        fs::rename(made.path().join(format!("node-{node}")), cluster.folder(node)).unwrap();
    }
    drop(made);

    cluster.start_all().await;
    cluster.update(1, "by name").await;
    assert_eq!(cluster.scan(2).await[1], "by name");
}

#[tokio::test]
async fn sites_make_their_own_keys() {
    let (mut cluster, office) = (Cluster::empty(4), tempfile::tempdir().unwrap());
    fs::write(office.path().join("hosts"), "127.0.0.1 north 4").unwrap();
    let mut assemble = Command::new(PROGRAM);
    assemble.current_dir(&office).args(["roster", "--hosts=hosts", "--keys=."]);
    assemble.arg(format!("--peer-port={}", cluster.ports.peer(0)));
    for node in 0..4 {
        let name = format!("127.0.0.1-{}.key", cluster.ports.peer(node));
        Process::spawn(&mut assemble).fails_with(&format!("lacks these public keys: {name}")).await;
        let api_port = format!("--api-port={}", cluster.ports.api(node));
        succeed(stillframe("keygen", &cluster.folder(node)).arg(api_port));
        fs::copy(cluster.folder(node).join("public.key"), office.path().join(name)).unwrap();
    }
    Process::spawn(&mut assemble).logs("a cluster of 4").await;
    for node in 0..4 {
        fs::copy(office.path().join("roster.toml"), cluster.folder(node).join("roster.toml"))
            .unwrap();
    }

    cluster.start_all().await;
    cluster.update(1, "own key").await;
    assert_eq!(cluster.scan(2).await[1], "own key");
}

#[tokio::test]
async fn a_node_counts_its_work_and_stops_cleanly() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "counted").await;
    for name in [
        "stillframe_peer_messages_sent_total",
        "stillframe_peer_bytes_sent_total",
        "stillframe_peer_bytes_received_total",
        "stillframe_disk_bytes_written_total",
        "stillframe_disk_bytes_used",
        "process_cpu_seconds_total",
        "process_resident_memory_bytes",
    ] {
        assert!(cluster.metric(0, name).await > 0.0, "{name}");
    }
    assert_eq!(cluster.metric(0, "stillframe_update_seconds_count").await, 1.0);

    let mut node = cluster.nodes[0].take().unwrap();
    node.signal(Signal::TERM);
    assert!(node.exit().await.success());
}

#[tokio::test]
async fn a_command_whose_output_is_full_still_does_its_work_and_says_so_by_its_status() {
    let cluster = Cluster::running(4).await;
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
    let status = |args: &str| {
        let full = || std::fs::File::create("/dev/full").unwrap();
        let mut command = crate::common::program(cluster.dir.path());
        command.args(args.split(' ')).stdout(full()).stderr(full());
        command.status().unwrap().code()
    };
    for args in [
        "keygen --dir=site",
        "init --nodes=1 --dir=other",
        "roster restart --empty --roster=other/roster.toml",
        "roster move 1 --region=west",
        &format!("roster withdraw {node}"),
        "roster move 1 --region=north",
    ] {
        assert_eq!(status(args), Some(0), "{args}");
    }
    cluster.submit_once_all_are_heard(0).await;
    assert_eq!(status(&format!("roster submit {node}")), Some(0));
    assert_eq!(status("init --nodes=1 --dir=other"), Some(1));
    // To print is all that these do.
    assert_eq!(status("roster show"), Some(1));
    assert_eq!(status("roster move 1 --region=east --dry-run"), Some(1));
}
