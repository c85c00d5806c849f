//! What the release that wrote disk format 2 left behind opens whole.
//!
//! The fixture is seven of its nodes, all killed at once under load. `acknowledged.json` has the seq and
//! value that clients last saw in each slot, and `proof.json` is a scan that one of them saved.

use std::fs;

use borsh::BorshDeserialize;
use stillframe_core::lattice::{Certificate, Height};
use stillframe_store::format::recover;

use crate::common::Cluster;
use crate::formats::{fixture, restore};
use crate::rosters::assert_says;

const FIXTURE: &str = "disk-2-blackout";
const NODES: usize = 7;

fn acknowledged() -> Vec<(u64, String)> {
    serde_json::from_slice(&fs::read(fixture(FIXTURE).join("acknowledged.json")).unwrap()).unwrap()
}

async fn assert_has_every_value(cluster: &Cluster, node: usize) {
    cluster.ready(node).await;
    let view = cluster.client(node).scan().await.unwrap();
    for (slot, (seq, value)) in view.slots.iter().zip(acknowledged()) {
        let shown = slot.value.as_deref().expect("every slot was written");
        assert!(slot.seq > seq || (slot.seq, shown) == (seq, value.as_bytes()), "{slot:?}");
    }
    assert_eq!(cluster.metric(node, "stillframe_disk_damaged").await, 0.0);
}

#[test]
fn the_fixture_has_values_only_in_shards_and_votes_without_a_certificate() {
    let (mut whole, mut votes, mut certified) = (Vec::new(), Vec::new(), Height::default());
    for node in 0..NODES {
        let log = fs::read(fixture(FIXTURE).join(format!("node-{node}/data/log"))).unwrap();
        for record in recover(&log).unwrap().records {
            match record.split_first().unwrap() {
                (1, mut values) => whole.extend(Vec::<Vec<u8>>::deserialize(&mut values).unwrap()),
                (3 | 4, mut state) => {
                    let (values, _, voted, best): (Vec<Vec<u8>>, bool, Height, Certificate) =
                        BorshDeserialize::deserialize(&mut state).unwrap();
                    whole.extend(values);
                    votes.push(voted);
                    certified = certified.max(best.height());
                }
                _ => {}
            }
        }
    }
    let is_coded = |(_, value): &&(u64, String)| !whole.iter().any(|held| held == value.as_bytes());
    assert!(acknowledged().iter().filter(is_coded).count() > NODES / 2);
    assert!(votes.iter().filter(|voted| **voted > certified).count() > NODES / 2);
}

#[tokio::test]
async fn a_bare_quorum_opens_it_and_the_rest_follow() {
    for first in 0..NODES {
        let mut cluster = restore(FIXTURE);
        let quorum = || (first..first + 5).map(|node| node % NODES);
        quorum().for_each(|node| cluster.start(node));
        for node in quorum() {
            assert_has_every_value(&cluster, node).await;
        }
        // Only those that were away have disks of the old format now.
        quorum().for_each(|node| cluster.kill(node));
        cluster.start_all().await;
        assert_has_every_value(&cluster, (first + 6) % NODES).await;
        for (node, (seq, _)) in acknowledged().into_iter().enumerate() {
            assert!(cluster.client(node).update("it carries on").await.unwrap().seq > seq);
        }
        assert_eq!(cluster.scan(first).await, ["it carries on"; NODES]);
    }
}

#[test]
fn a_proof_that_it_saved_is_verified() {
    let cluster = Cluster::empty(0);
    for file in ["proof.json", "roster.toml"] {
        fs::copy(fixture(FIXTURE).join(file), cluster.dir.path().join(file)).unwrap();
    }
    let said = cluster.operate("verify proof.json --roster=roster.toml").unwrap();
    assert_says(said, "members signed these 7 slots");
}

#[tokio::test]
async fn a_site_that_switched_alone_and_went_back_counts_when_the_fleet_switches() {
    let mut cluster = restore(FIXTURE);
    let data = cluster.folder(0).join("data");
    let files = fs::read_dir(&data).unwrap().map(|it| it.unwrap().path());
    let old = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    cluster.start(0);
    cluster.ready_to_listen(0).await;
    cluster.client(0).scan().await.unwrap_err();
    cluster.kill(0);
    fs::remove_dir_all(&data).and_then(|()| fs::create_dir(data)).unwrap();
    old.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    (0..5).for_each(|node| cluster.start(node));
    assert_has_every_value(&cluster, 0).await;
}
