//! No vote or answer rests on a disk that failed.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use stillframe_store::format::recover;
use stillframe_store::{Locked, Log};

use crate::common::{Cluster, Process, succeed};

/// Four nodes, of which `faulty` has a disk that breaks while a file in the returned folder says so.
pub async fn with_faulty_disk(faulty: usize) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::init(4);
    let faults = cluster.dir.path().to_owned();
    start_faulty(&mut cluster, faulty);
    cluster.start_all().await;
    (cluster, faults)
}

pub fn start_faulty(cluster: &mut Cluster, node: usize) {
    let (mut command, faults) = (cluster.command(node), cluster.dir.path());
    let library = faults.join("faulty_disk.so");
    if !library.exists() {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/faulty_disk.c");
        succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    }
    command.env("LD_PRELOAD", library).env("FAULTS", faults);
    cluster.nodes[node] = Some(Process::spawn(&mut command));
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_repaired() {
    for (file, is_damage) in [("log", true), ("receipt", false)] {
        let (mut cluster, faults) = with_faulty_disk(3).await;
        // The update needs node 3, which therefore has a synced record past the sector that can be read.
        // Without one, the unreadable part would rightly count as a torn tail.
        cluster.kill(2);
        cluster.update(3, "intact").await;
        cluster.start_all().await;
        cluster.kill(3);
        let log = fs::read(cluster.log_file(3)).unwrap();
        fs::write(faults.join(file), "").unwrap();
        start_faulty(&mut cluster, 3);
        cluster.ready(3).await;
        assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, f64::from(is_damage));
        if is_damage {
            cluster.process(3).logs("Input/output error").await;
            assert!(fs::read(cluster.folder(3).join("data/log.damaged")).unwrap() == log);
        }
        cluster.kill(0);
        cluster.update(1, "rests on the repaired node").await;
        assert_eq!(cluster.scan(3).await[3], "intact");
    }
}

#[tokio::test]
async fn a_full_disk_or_a_failed_fsync_stops_the_node_before_it_votes() {
    for (fault, cause) in [
        ("full", "No space left on device"),
        ("fsync", "fsync failed"),
        ("unsynced", "fsync failed"),
    ] {
        let (mut cluster, faults) = with_faulty_disk(3).await;
        // From here on, every quorum needs the faulty node.
        cluster.kill(2);
        cluster.update(0, "saved").await;
        fs::write(faults.join(fault), "").unwrap();
        let client = cluster.client(1).with_timeout(Duration::from_secs(2));
        assert!(client.update("rests on nothing").await.is_err());
        cluster.nodes[3].take().unwrap().fails_with(cause).await;

        cluster.start(3);
        cluster.ready(3).await;
        assert_eq!(cluster.scan(3).await[0], "saved");
        assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 0.0);
    }
}

#[tokio::test]
async fn a_disk_that_refuses_direct_writes_is_written_through_the_page_cache() {
    let (mut cluster, faults) = with_faulty_disk(3).await;
    cluster.kill(2);
    fs::write(faults.join("align"), "").unwrap();
    cluster.update(0, "rests on that disk").await;
    cluster.kill(3);
    start_faulty(&mut cluster, 3);
    cluster.ready(3).await;
    assert_eq!(cluster.scan(3).await[0], "rests on that disk");
}

#[tokio::test]
async fn a_write_that_left_its_block_unreadable_is_a_torn_tail() {
    let (mut cluster, faults) = with_faulty_disk(3).await;
    cluster.kill(2);
    cluster.update(0, "saved").await;
    cluster.kill(3);
    let end = recover(&fs::read(cluster.log_file(3)).unwrap()).unwrap().end;
    fs::write(faults.join("log"), vec![0; end.next_multiple_of(4096)]).unwrap();
    start_faulty(&mut cluster, 3);
    cluster.ready(3).await;
    assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 0.0);
}

#[tokio::test]
async fn a_hung_disk_stops_no_other_node() {
    for faulty in 0..4 {
        let (cluster, faults) = with_faulty_disk(faulty).await;
        fs::write(faults.join("hang"), "").unwrap();
        let other = (faulty + 1) % 4;
        for value in ["one", "two", "three"] {
            cluster.update(other, value).await;
            assert_eq!(cluster.scan((other + 1) % 4).await[other], value);
        }
        fs::remove_file(faults.join("hang")).unwrap();
        cluster.update(faulty, "back").await;
    }
}

#[tokio::test]
async fn a_flipped_bit_is_repaired_from_peers() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "intact").await;
    cluster.kill(3);
    let mut log = fs::read(cluster.log_file(3)).unwrap();
    // In the first record. Halfway through the file may be between two groups.
    log[130] ^= 4;
    fs::write(cluster.log_file(3), log).unwrap();

    cluster.start_all().await;
    cluster.process(3).logs("fails its checksum").await;
    assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 1.0);
    cluster.kill(0);
    assert_eq!(cluster.scan(3).await[3], "intact");
}

#[tokio::test]
async fn records_that_make_no_sense_are_reported_and_kept() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "intact").await;
    cluster.kill(3);
    let sound = recover(&fs::read(cluster.log_file(3)).unwrap()).unwrap();
    let (data, first) = (cluster.folder(3).join("data"), &sound.records[0][..]);
    let unknown_kind = vec![first, &[0x77]];
    let cut_short = vec![&first[..first.len() - 1]];
    let two_checkpoints = vec![first, first];
    let bad_roster_header = vec![first, &[0xff, 1]];

    for records in [unknown_kind, cut_short, two_checkpoints, bad_roster_header] {
        // Not in `data`: a child that another test is starting would keep this process's lock.
        let aside = tempfile::tempdir().unwrap();
        Log::create(Locked::take(aside.path()).unwrap(), sound.header.identity, &records).unwrap();
        for file in ["log", "receipt"] {
            fs::copy(aside.path().join(file), data.join(file)).unwrap();
        }
        cluster.start_all().await;
        assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 1.0);
        cluster.process(3).logs("holds records that this node cannot use").await;
        assert_eq!(cluster.scan(3).await[3], "intact");
        let copy = fs::read(data.join("log.damaged")).unwrap();
        assert_eq!(recover(&copy).unwrap().records, records);
        fs::remove_file(data.join("log.damaged")).unwrap();
        cluster.kill(3);
    }
    fs::remove_dir_all(&data).unwrap();
    cluster.start_all().await;
    assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 0.0);
}

#[tokio::test]
async fn a_node_that_lost_its_last_synced_sector_does_not_vote_from_its_disk() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(2);
    cluster.update(0, "saved").await;
    [0, 1, 3].into_iter().for_each(|node| cluster.kill(node));
    let mut log = fs::read(cluster.log_file(3)).unwrap();
    let last = log.iter().rposition(|byte| *byte != 0).unwrap();
    log[last - last % 512..].fill(0);
    fs::write(cluster.log_file(3), log).unwrap();

    [1, 2, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.process(3).logs("needs a quorum of other nodes").await;
    assert!(cluster.client(2).with_timeout(Duration::from_secs(2)).scan().await.is_err());
    cluster.start_all().await;
    assert_eq!(cluster.metric(3, "stillframe_disk_damaged").await, 1.0);
    assert_eq!(cluster.scan(3).await[0], "saved");
}

#[tokio::test]
async fn a_torn_tail_needs_no_peer() {
    let mut cluster = Cluster::running(1).await;
    cluster.update(0, "saved").await;
    cluster.kill(0);
    let log = fs::read(cluster.log_file(0)).unwrap();
    let end = recover(&log).unwrap().end;
    fs::write(cluster.log_file(0), [&log[..end], b"half of a record"].concat()).unwrap();
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await, ["saved"]);
}

#[tokio::test]
async fn space_is_reclaimed() {
    let mut cluster = Cluster::init(1);
    let mut command = cluster.command(0);
    command.arg("--set=tuning.checkpoint_after_bytes=100000");
    cluster.nodes[0] = Some(Process::spawn(&mut command));
    cluster.ready(0).await;
    let mut value = String::new();
    for _ in 0..40 {
        value = (0..20_000).map(|_| fastrand::alphanumeric()).collect();
        cluster.update(0, &value).await;
    }
    cluster.kill(0);
    assert!(cluster.log_file(0).metadata().unwrap().len() < 300_000);
    cluster.start_all().await;
    assert!(cluster.scan(0).await == [value]);
}

#[tokio::test]
async fn the_two_syncs_of_a_write_are_not_timed_as_one() {
    const SYNC_SECONDS: f64 = 0.15;
    let mut cluster = Cluster::init(1);
    let began = std::time::Instant::now();
    fs::write(cluster.dir.path().join("slow"), "").unwrap();
    start_faulty(&mut cluster, 0);
    cluster.start_all().await;
    for _ in 0..20 {
        cluster.update(0, "value").await;
    }
    let count = cluster.metric(0, "stillframe_disk_sync_seconds_count").await;
    let timed = cluster.metric(0, "stillframe_disk_sync_seconds_sum").await;
    let untimed = began.elapsed().as_secs_f64() - timed;
    assert!(
        count >= 20.0 && timed.min(untimed) >= count * SYNC_SECONDS,
        "{count} {timed} {untimed}"
    );
}
