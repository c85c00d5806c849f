//! What a service manager and a log collector see.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::process::Signal;

use crate::common::{Cluster, PATIENCE, Process, until};
use crate::disks::start_faulty;

fn expect_notices(manager: &UnixDatagram) {
    manager.set_read_timeout(Some(PATIENCE)).unwrap();
    for expected in ["READY=1\n", "STATUS=ready\n", "WATCHDOG=1\n"] {
        let notices = std::iter::repeat_with(|| {
            let mut notice = [0; 256];
            let length = manager.recv(&mut notice).unwrap();
            notice[..length].to_vec()
        });
        assert!(notices.take(30).any(|notice| notice == expected.as_bytes()), "{expected}");
    }
}

#[tokio::test]
async fn a_node_reports_readiness_and_signs_of_life_and_logs_json() {
    let cluster = Cluster::init(1);
    let path = cluster.dir.path().join("notify");
    let manager = UnixDatagram::bind(&path).unwrap();
    let node =
        Process::spawn(cluster.command(0).arg("--log-format=json").env("NOTIFY_SOCKET", path));

    expect_notices(&manager);
    node.logs(r#""message":"ready""#).await;
    assert!(node.log().lines().all(|line| line.starts_with('{') && line.contains(r#""slot":0"#)));
}

#[tokio::test]
async fn a_manager_may_have_an_abstract_socket() {
    let cluster = Cluster::init(1);
    let name = cluster.dir.path().to_str().unwrap();
    let manager = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    let _node = Process::spawn(cluster.command(0).env("NOTIFY_SOCKET", format!("@{name}")));
    expect_notices(&manager);
}

#[tokio::test]
async fn a_manager_that_does_not_read_stalls_nothing_and_misses_nothing() {
    let cluster = Cluster::init(1);
    let path = cluster.dir.path().join("notify");
    let manager = UnixDatagram::bind(&path).unwrap();
    // One sender's own buffer could fill before the manager's queue does.
    let queue_one = || {
        let sender = UnixDatagram::unbound().unwrap();
        sender.set_nonblocking(true).unwrap();
        sender.send_to(b"", &path).ok()
    };
    let queued = std::iter::from_fn(queue_one).count();

    let _node = Process::spawn(cluster.command(0).env("NOTIFY_SOCKET", &path));
    cluster.ready(0).await;
    cluster.update(0, "unannounced").await;
    (0..queued).for_each(|_| _ = manager.recv(&mut []).unwrap());
    expect_notices(&manager);
}

#[tokio::test]
async fn a_signal_that_comes_as_the_node_starts_waits_for_it() {
    for signal in [Signal::HUP, Signal::TERM, Signal::INT] {
        let mut cluster = Cluster::init(1);
        let fault = |name| cluster.dir.path().join(name);
        let (hang, hung) = (fault("hang"), fault("hung"));
        std::fs::write(&hang, "").unwrap();
        start_faulty(&mut cluster, 0);
        until("it listens, and is opening its log", async || hung.exists()).await;
        let mut node = cluster.nodes[0].take().unwrap();
        node.signal(signal);
        std::fs::remove_file(hang).unwrap();
        if signal == Signal::HUP {
            node.logs("reloaded the tokens").await;
        } else {
            assert!(node.exit().await.success());
        }
    }
}
