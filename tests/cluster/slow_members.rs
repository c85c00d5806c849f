//! Status and metrics name a member that votes, but late.

use std::fs;
use std::time::Duration;

use crate::common::PATIENCE;
use crate::disks::with_faulty_disk;

#[tokio::test]
async fn a_member_on_a_slow_disk_is_named() {
    let (cluster, faults) = with_faulty_disk(2).await;
    let (client, hang) = (cluster.client(0), faults.join("hang"));
    let load = async {
        loop {
            cluster.update(1, "busy").await;
        }
    };
    let slow_disk = async {
        loop {
            fs::write(&hang, "").unwrap();
            tokio::time::sleep(Duration::from_millis(700)).await;
            fs::remove_file(&hang).unwrap();
            tokio::time::sleep(Duration::from_millis(15)).await;
        }
    };
    let is_named = async || {
        let (status, metrics) = (client.status().await.unwrap(), client.metrics().await.unwrap());
        assert!(status.slow.iter().all(|slot| *slot == 2), "{status:?}");
        status.warnings.iter().any(|warning| warning.starts_with("Slow: node 2."))
            && metrics.contains("\nstillframe_member_slow{slot=\"2\"} 1\n")
            && metrics.contains("\nstillframe_members_slow 1\n")
    };
    let named = async {
        while !is_named().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // It takes 16 polls that find the node behind, which come about a second apart.
    let named = tokio::time::timeout(PATIENCE, named);
    tokio::select! {
        () = load => {}
        () = slow_disk => {}
        named = named => named.expect("node 2 is never named"),
    }
}
