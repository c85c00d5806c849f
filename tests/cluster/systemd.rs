//! What a service manager and a log collector see.

use std::os::unix::net::UnixDatagram;

use crate::common::{Cluster, PATIENCE, Process};

#[tokio::test]
async fn a_node_reports_readiness_and_signs_of_life_and_logs_json() {
    let cluster = Cluster::init(1);
    let path = cluster.dir.path().join("notify");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(PATIENCE)).unwrap();
    let node =
        Process::spawn(cluster.command(0).arg("--log-format=json").env("NOTIFY_SOCKET", path));

    for expected in ["READY=1\n", "STATUS=ready\n", "WATCHDOG=1\n"] {
        let notices = std::iter::repeat_with(|| {
            let mut notice = [0; 256];
            let length = manager.recv(&mut notice).unwrap();
            notice[..length].to_vec()
        });
        assert!(notices.take(30).any(|notice| notice == expected.as_bytes()), "{expected}");
    }
    node.logs(r#""message":"ready""#).await;
    assert!(node.log().lines().all(|line| line.starts_with('{') && line.contains(r#""slot":0"#)));
}
