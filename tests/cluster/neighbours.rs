//! Strangers, idlers and a stuck log reader do not stop a node.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::common::{Cluster, PROGRAM, Process, stillframe, succeed};

#[tokio::test]
async fn a_peer_without_a_roster_key_gets_nothing() {
    let mut cluster = Cluster::init(4);
    (0..3).for_each(|node| cluster.start(node));
    cluster.ready(0).await;
    cluster.update(0, "confidential").await;

    // An impostor has the roster, which is public, and writes its own key into slot 3.
    let key =
        || fs::read_to_string(cluster.folder(3).join("public.key")).unwrap().trim().to_owned();
    let (roster, rightful) = (cluster.folder(3).join("roster.toml"), key());
    let listed = fs::read_to_string(&roster).unwrap();
    fs::remove_dir_all(cluster.folder(3)).unwrap();
    let api_port = format!("--api-port={}", cluster.ports.api(3));
    succeed(stillframe("keygen", &cluster.folder(3)).arg(api_port));
    fs::write(roster, listed.replace(&rightful, &key())).unwrap();
    cluster.start(3);

    cluster.process(3).logs("this node's key is not in its roster").await;
    let impostor = cluster.client(3).with_timeout(Duration::from_secs(1));
    let (update, scan) = tokio::join!(impostor.update("forged"), impostor.scan());
    assert!(update.is_err() && scan.is_err());
    assert_eq!(cluster.metric(3, "stillframe_peer_messages_received_total").await, 0.0);
    assert_eq!(cluster.scan(1).await, ["confidential", "", "", ""]);
}

#[tokio::test]
async fn thousands_of_idle_connections_under_a_low_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut cluster = Cluster::init(4);
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh", PROGRAM, "node", "--dir"]);
    // Each checkpoint needs a descriptor of its own.
    command.arg(cluster.folder(0)).arg("--set=tuning.checkpoint_after_bytes=1");
    cluster.nodes[0] = Some(Process::spawn(&mut command));
    cluster.ready_to_listen(0).await;

    let mut idlers = Vec::new();
    for port in [cluster.ports.peer(0), cluster.ports.api(0)] {
        idlers.extend((0..2000).map(|_| TcpStream::connect(("127.0.0.1", port)).unwrap()));
    }
    // Node 0 must now connect, vote, save and serve, since there is no quorum without it.
    (1..3).for_each(|node| cluster.start(node));
    cluster.ready(0).await;
    cluster.update(0, "in a crowd").await;
    cluster.ready(1).await;
    assert_eq!(cluster.scan(1).await[0], "in a crowd");
}

#[tokio::test]
async fn a_blocked_log_stalls_nothing() {
    let (_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 4096]).is_ok() {}
    log.set_nonblocking(false).unwrap();

    let cluster = Cluster::init(1);
    let mut node = Process::spawn_with_log(&mut cluster.command(0), OwnedFd::from(log).into());
    cluster.ready(0).await;
    cluster.update(0, "unlogged").await;
    node.signal(rustix::process::Signal::TERM);
    assert!(node.exit().await.success());
}
