//! A fleet with more slots than wire version 8 can number (H16).

use std::fs;

use serde_json::Value;
use stillframe_client::{Bid, Claim, Client, Leg, View};
use stillframe_core::NodeId;

use crate::common::{Cluster, stillframe, succeed, until};
use crate::rosters::assert_says;

const OBSERVER: usize = 4;
/// Nodes and their slots. Under version 8 the first number is an observer's and an annex's, and the second is the escape.
pub const LIGHT: [(usize, NodeId); 2] = [(5, 16_384), (6, 65_535)];
pub const FOLLOWER: (usize, NodeId) = (7, 65_536);

fn init() -> Cluster {
    let cluster = Cluster::empty(5);
    let mut init = stillframe("init", cluster.dir.path());
    succeed(init.args(["--nodes=4", "--observers=1"]).args(cluster.ports.args()));
    cluster
}

impl Cluster {
    fn fill_to(&self, slots: NodeId) {
        stillframe_rig::fill_roster(self.dir.path(), slots).unwrap();
    }

    fn admit_light_site(&mut self) -> Result<String, String> {
        let node = self.new_site().0;
        self.operate(&format!("roster admit --light node-{node}/public.key"))
    }

    /// Adds [`LIGHT`] and [`FOLLOWER`] to five running nodes. They share the pool `feeder`.
    pub async fn widen(&mut self) {
        for (_, slot) in LIGHT {
            self.fill_to(slot);
            assert_says(self.admit_light_site().unwrap(), &format!("slot {slot} is admitted"));
        }
        let site = self.new_site().1;
        self.operate(&format!("roster add --follower {site}")).unwrap();
        self.operate("roster limit --total-bytes-per-second=100000000").unwrap();
        let sites = "--site=16384=600,65535=600,65536=600";
        self.operate(&format!("roster pool feeder --limit=1000 --rating=0 {sites}")).unwrap();
        self.submit_once_all_are_heard(0).await;
        for (node, _) in LIGHT.into_iter().chain([FOLLOWER]) {
            self.start_with_roster(node).await;
        }
    }

    /// Each writes its slot's number.
    pub async fn write_numbers(&self, sites: impl IntoIterator<Item = (usize, NodeId)>) {
        for (node, slot) in sites {
            let ack = self.client(node).update(format!(r#"{{"kw":{slot}}}"#)).await.unwrap();
            assert_eq!(ack.slot, slot);
        }
    }

    fn choosing_wide(&self, node: usize) -> Client {
        self.client(node).with_slots("1,16384,65534-65536".parse().unwrap())
    }

    fn verify_json(&self, json: &str) -> Result<String, String> {
        fs::write(self.dir.path().join("saved.json"), json).unwrap();
        self.operate("verify --roster=roster.toml saved.json")
    }
}

/// The slots that have a value, which must be their own number.
pub fn written(view: &View) -> Vec<NodeId> {
    let number = |slot, value: &[u8]| {
        assert_eq!(value, format!(r#"{{"kw":{slot}}}"#).as_bytes());
        slot
    };
    view.slots.iter().filter_map(|it| Some(number(it.slot, it.value.as_ref()?))).collect()
}

#[tokio::test]
async fn wide_slots_are_written_scanned_proved_sold_and_added_up() {
    const ALL: [NodeId; 4] = [1, 16_384, 65_535, 65_536];
    let mut cluster = init();
    cluster.start_all().await;
    cluster.write_numbers([(1, 1)]).await;
    let narrow = cluster.operate(&format!("scan --proof --node={}", cluster.url(0))).unwrap();
    cluster.widen().await;
    let mut watch = cluster.choosing_wide(5).watch(Default::default()).await.unwrap();
    cluster.write_numbers(LIGHT.into_iter().chain([FOLLOWER])).await;
    while written(&watch.next().await.unwrap()) != ALL {}
    for node in [0, OBSERVER, 5, 7] {
        assert_eq!(written(&cluster.choosing_wide(node).scan().await.unwrap()), ALL, "{node}");
        let whole = cluster.client(node).scan().await.unwrap();
        assert_eq!((whole.slots.len(), written(&whole)), (65_537, ALL.into()), "{node}");
    }

    let claim =
        |amount| Claim { pool: "feeder".into(), period: 7, amount, id: None, receipt: true };
    let grant = cluster.client(5).reserve(&claim(500)).await.unwrap();
    let bid = |id, amount| Bid::new(id, [Leg::new("feeder", 7, [amount; 2])]);
    let deal = cluster.client(7).bid(&bid("fits", 400)).await.unwrap();
    assert!(grant.granted && deal.granted);
    assert!(!cluster.client(6).bid(&bid("too much", 101)).await.unwrap().granted);
    assert_eq!(cluster.client(OBSERVER).free("feeder", 7).await.unwrap().free, 100);
    cluster.verify_json(&serde_json::to_string(&grant).unwrap()).unwrap();
    cluster.verify_json(&serde_json::to_string(&deal).unwrap()).unwrap();

    cluster.verify_json(&narrow).unwrap();
    for (node, slots) in [(2, ""), (6, " --slots=0,16384,65536")] {
        let scan = format!("scan --proof --timeout-ms=60000 --node={}{slots}", cluster.url(node));
        let proof = cluster.operate(&scan).unwrap();
        cluster.verify_json(&proof).unwrap();
        let mut forged: View = serde_json::from_str(&proof).unwrap();
        forged.slots.last_mut().unwrap().value = Some("{}".into());
        cluster.verify_json(&serde_json::to_string(&forged).unwrap()).unwrap_err();
    }
    let total = format!("total /kw --json --timeout-ms=60000 --node={}", cluster.url(3));
    let total: Value = serde_json::from_str(&cluster.operate(&total).unwrap()).unwrap();
    assert_eq!(total["total"], ALL.iter().sum::<NodeId>());

    // The next hand-over has annexes and takes of wide slots. Then a quorum needs the voter in one.
    let voter = cluster.grow().await;
    cluster.write_numbers([(voter, 65_537)]).await;
    cluster.kill_together(0..=voter);
    for node in [1, 2, 3, voter, 6] {
        cluster.start(node);
    }
    cluster.await_ready([1, 2, 3, voter, 6]).await.unwrap();
    cluster.write_numbers([LIGHT[1]]).await;
    assert_eq!(written(&cluster.client(voter).scan().await.unwrap())[..4], ALL);
    assert_eq!(cluster.client(6).free("feeder", 7).await.unwrap().free, 100);
}

#[tokio::test]
async fn an_observer_gives_its_number_up_to_a_slot_and_is_not_retired_in_its_place() {
    let mut cluster = init();
    cluster.start_all().await;
    let observer = cluster.client(OBSERVER);
    assert_eq!(observer.status().await.unwrap().slot, 16_384);
    cluster.fill_to(16_384);
    assert_says(cluster.admit_light_site().unwrap(), "Observers are numbered from 1000000");
    assert_says(cluster.operate("roster retire 16384").unwrap_err(), "slot:16384 or 1000000");
    assert_says(cluster.operate("roster retire slot:16384").unwrap(), "slot 16384 is retired");
    cluster.submit_once_all_are_heard(0).await;
    assert_eq!(observer.scan().await.unwrap().retired, [16_384]);
    assert_eq!(observer.status().await.unwrap().slot, 1_000_000);

    assert_says(cluster.operate("roster retire 1000000").unwrap(), "observer 1000000 is retired");
    let file = fs::read_to_string(cluster.dir.path().join("roster.toml")).unwrap();
    assert_says(file, "ids = [16384]");
    cluster.submit_once_all_are_heard(0).await;
    until("the observer is retired", async || observer.scan().await.is_err()).await;
}

#[tokio::test]
async fn version_8_has_no_wide_slot_and_a_wide_fleet_no_way_back_to_it() {
    let mut cluster = init();
    cluster.start_all().await;
    let url = cluster.url(0);
    cluster.operate(&format!("roster version 8 --node={url}")).unwrap();
    // Under that version, no change is large enough to close the way back by itself.
    for slots in (900..16_384).step_by(900).chain([16_384]) {
        cluster.fill_to(slots);
    }
    assert_says(cluster.admit_light_site().unwrap_err(), "over 16384 slots need wire version 9");
    cluster.submit_once_all_are_heard(0).await;
    cluster.operate(&format!("roster version 9 --node={url}")).unwrap();
    cluster.admit_light_site().unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let back = cluster.operate(&format!("roster version 8 --node={url}"));
    assert_says(back.unwrap_err(), "cannot go back to version 8");
}
