//! Clusters keep their promises while nodes die and return.

use std::fs;
use std::time::{Duration, Instant};

use stillframe_client::Error;

use crate::common::{Cluster, Process};

#[tokio::test]
async fn every_node_sees_every_update() {
    for size in [1, 4, 7] {
        let cluster = Cluster::running(size).await;
        let mut expected = vec![String::new(); size];
        for node in 0..size {
            expected[node] = format!("from {node}");
            cluster.update(node, &expected[node]).await;
            assert_eq!(cluster.scan((node + 1) % size).await, expected);
        }
    }
}

#[tokio::test]
async fn the_rest_carry_on_without_the_lead() {
    let mut cluster = Cluster::running(4).await;
    let lead = cluster.client(0).status().await.unwrap().lead as usize;
    let other = (lead + 1) % 4;
    cluster.update(lead, "before").await;
    cluster.kill(lead);
    cluster.update(other, "during").await;

    cluster.start_all().await;
    let view = cluster.scan(lead).await;
    assert_eq!([&view[lead], &view[other]], ["before", "during"]);
    cluster.update(lead, "after").await;
    assert_eq!(cluster.scan(other).await[lead], "after");
}

#[tokio::test]
async fn a_blackout_loses_nothing_even_if_a_node_stays_dead() {
    for size in [1, 4, 7] {
        let mut cluster = Cluster::running(size).await;
        for node in 0..size {
            cluster.update(node, "saved").await;
        }
        (0..size).for_each(|node| cluster.kill(node));
        (0..size - (size - 1) / 3).for_each(|node| cluster.start(node));
        cluster.ready(0).await;
        assert_eq!(cluster.scan(0).await, vec!["saved"; size]);
        cluster.update(0, "again").await;
    }
}

#[tokio::test]
async fn a_node_catches_up_from_an_empty_or_old_disk() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "old").await;
    // With its own receipt, an old log looks like a good one.
    let files = ["receipt", "log"].map(|name| cluster.log_file(3).with_file_name(name));
    let backup = files.map(|file| (fs::read(&file).unwrap(), file));
    for (value, backup) in [("lost", None), ("restored", Some(backup))] {
        cluster.update(3, value).await;
        cluster.kill(3);
        match backup {
            Some(backup) => {
                backup.into_iter().for_each(|(old, file)| fs::write(file, old).unwrap())
            }
            None => fs::remove_dir_all(cluster.folder(3).join("data")).unwrap(),
        }
        cluster.start_all().await;
        assert_eq!(cluster.scan(3).await[3], value);
    }
    // The quorum now needs the repaired node.
    cluster.kill(0);
    cluster.update(3, "new").await;
    assert_eq!(cluster.scan(1).await[3], "new");
}

/// R17. Its disk cannot show whether an earlier start had to muster.
#[tokio::test]
async fn a_restored_node_is_ready_only_6_s_after_its_last_start() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(3);
    let files = ["receipt", "log"].map(|name| cluster.log_file(3).with_file_name(name));
    let backup = files.map(|file| (fs::read(&file).unwrap(), file));
    cluster.start(3);
    cluster.ready_to_listen(3).await;
    cluster.update(3, "forgotten").await;
    cluster.update(0, "after the backup").await;
    cluster.kill(3);
    backup.into_iter().for_each(|(old, file)| fs::write(file, old).unwrap());
    cluster.start(3);
    cluster.ready_to_listen(3).await;
    cluster.update(3, "restored").await;

    cluster.kill(3);
    let began = Instant::now();
    cluster.start(3);
    cluster.ready(3).await;
    assert!(began.elapsed() >= Duration::from_secs(6));
    assert_eq!(cluster.scan(3).await, ["after the backup", "", "", "restored"]);
}

#[tokio::test]
async fn an_empty_disk_says_that_it_needs_a_quorum() {
    let mut cluster = Cluster::init(4);
    fs::remove_dir_all(cluster.folder(0).join("data")).unwrap();
    cluster.start(0);
    cluster.process(0).logs("needs a quorum of other nodes").await;
    assert!(!cluster.client(0).is_ready().await);
}

#[tokio::test]
async fn a_minority_refuses_to_scan() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "saved").await;
    (2..4).for_each(|node| cluster.kill(node));
    let outcome = cluster.client(0).with_timeout(Duration::from_secs(1)).scan().await;
    let Err(Error::Refused { status: 503 | 504, message, .. }) = outcome else {
        panic!("{outcome:?}");
    };
    assert!(message.contains("quorum"), "{message}");

    cluster.start(2);
    assert_eq!(cluster.scan(0).await[0], "saved");
}

#[tokio::test]
async fn the_largest_values_survive_a_blackout_and_a_catch_up() {
    let mut cluster = Cluster::running(7).await;
    let values: Vec<_> =
        (0..7).map(|_| (0..65_536).map(|_| fastrand::alphanumeric()).collect::<String>()).collect();
    for (node, value) in values.iter().enumerate() {
        cluster.update(node, value).await;
    }
    (0..7).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.folder(6).join("data")).unwrap();
    cluster.start_all().await;
    assert!(cluster.scan(6).await == values);
}

#[tokio::test]
async fn a_restarted_node_gives_back_the_memory_that_reading_its_log_took() {
    const LOG_BYTES: u64 = 32 << 20;
    const RESIDENT: &str = "process_resident_memory_bytes";
    let mut cluster = Cluster::init(1);
    let start = async |cluster: &mut Cluster| {
        let mut command = cluster.command(0);
        command.arg(format!("--set=tuning.checkpoint_after_bytes={}", 2 * LOG_BYTES));
        cluster.nodes[0] = Some(Process::spawn(&mut command));
        cluster.ready(0).await;
        cluster.metric(0, RESIDENT).await
    };
    let fresh = start(&mut cluster).await;
    while fs::metadata(cluster.log_file(0)).unwrap().len() < LOG_BYTES {
        let noise = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(1 << 16));
        cluster.update(0, &noise).await;
    }
    cluster.kill(0);
    let kept = start(&mut cluster).await - fresh;
    assert!(kept < (LOG_BYTES / 2) as f64, "it keeps {kept} bytes more than a fresh node");
}
