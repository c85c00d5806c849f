//! Status and metrics name a member that votes, but late.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::fleet::{Cause, SiteState};

use crate::common::{Cluster, PATIENCE, until};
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

/// Waits, under load, until node 0 gives node 2 this cause.
async fn is_blamed(cluster: &Cluster, cause: Cause, fault: impl Future<Output = ()>) {
    let load = async {
        loop {
            cluster.update(1, "busy").await;
        }
    };
    let blamed = until("the cause", async || {
        cluster.client(0).fleet().await.unwrap().sites[2].cause == Some(cause)
    });
    tokio::select! {
        () = load => {}
        () = fault => unreachable!("the fault lasts"),
        () = blamed => {}
    }
}

#[tokio::test]
async fn a_hung_disk_is_given_as_the_cause_and_a_dead_site_has_none() {
    let (mut cluster, faults) = with_faulty_disk(2).await;
    fs::write(faults.join("hang"), "").unwrap();
    is_blamed(&cluster, Cause::Disk, std::future::pending()).await;

    cluster.kill(2);
    until("the dead site's row", async || {
        let site = cluster.client(0).fleet().await.unwrap().sites.remove(2);
        (site.state, site.cause, site.own_word) == (SiteState::Unheard, None, None)
    })
    .await;
}

/// Node 2 runs a tenth of the time.
async fn starve(cluster: &Cluster) {
    loop {
        for (signal, millis) in [(Signal::STOP, 900), (Signal::CONT, 100)] {
            cluster.nodes[2].as_ref().unwrap().signal(signal);
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
    }
}

#[tokio::test]
async fn a_starved_member_that_is_alone_in_its_region_is_named_until_it_is_well() {
    let cluster = Cluster::running(4).await;
    cluster.operate("roster move 2 --region=island").unwrap();
    cluster.submit(0, "roster.toml").unwrap();
    let is_named = async || cluster.client(0).status().await.unwrap().slow == [2];
    let is_counted =
        async || is_named().await && cluster.metric(0, "stillframe_members_slow").await == 1.0;
    tokio::select! {
        () = starve(&cluster) => {}
        () = until("node 2 is named", is_counted) => {}
    }
    cluster.nodes[2].as_ref().unwrap().signal(Signal::CONT);
    until("it is named no more", async || !is_named().await).await;
}

#[tokio::test]
async fn a_starved_processor_is_given_as_the_cause_and_its_node_owns_up() {
    let cluster = Cluster::running(4).await;
    is_blamed(&cluster, Cause::Processor, starve(&cluster)).await;
    cluster.nodes[2].as_ref().unwrap().signal(Signal::CONT);
    let warnings = cluster.client(2).status().await.unwrap().warnings;
    assert!(warnings[0].starts_with("This node has lately stood still"), "{warnings:?}");
}
