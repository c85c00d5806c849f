//! Sites get their labels and ratings from a list, and totals go by them.

use std::fs;

use serde_json::{Value, json};
use stillframe_config::keys::{create_public, random};
use stillframe_config::read_roster;
use stillframe_core::NodeId;
use stillframe_core::Roster;
use stillframe_core::crypto::{SecretKeys, encode};

use crate::common::Cluster;
use crate::rosters::assert_says;

const ADMIT: &str = "roster admit --light keys --hosts=homes.csv";

impl Cluster {
    fn with_homes(&self, list: &str, command: &str) -> Result<String, String> {
        fs::write(self.dir.path().join("homes.csv"), list).unwrap();
        self.operate(command)
    }

    pub fn make_keys(&self, names: impl IntoIterator<Item = impl std::fmt::Display>) {
        fs::create_dir_all(self.dir.path().join("keys")).unwrap();
        for name in names {
            let keys = SecretKeys::from_seed(&random()).public();
            create_public(&self.dir.path().join(format!("keys/{name}.key")), &keys).unwrap();
        }
    }

    pub fn signed_roster(&self) -> Roster {
        read_roster(&self.dir.path().join("roster.toml")).unwrap()
    }

    fn total(&self, node: usize, flags: &str) -> Value {
        let command =
            format!("total /kw --json --timeout-ms=60000 --node={} {flags}", self.url(node));
        serde_json::from_str(&self.operate(&command).unwrap()).unwrap()
    }
}

#[tokio::test]
async fn a_home_is_admitted_with_its_labels_and_totals_follow_each_change() {
    let mut cluster = Cluster::init(4);
    let settings = cluster.folder(1).join("node.toml");
    let text = fs::read_to_string(&settings).unwrap().replace("#[totals]", "[totals]");
    fs::write(settings, text.replace("#free_kw = \"field=/free_kw", "free_kw = \"field=/kw"))
        .unwrap();
    cluster.start_all().await;
    let home = cluster.new_site().0;
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    cluster.copy(&format!("node-{home}/public.key"), "keys/Mill Lane.key");
    cluster.with_homes("Name;Region;Feeder;Rated\r\nmill lane;North;7;10\r\n", ADMIT).unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.start_with_roster(home).await;
    cluster.update(0, r#"{"kw": 400.5}"#).await;
    cluster.update(home, r#"{"kw": 12}"#).await;
    for node in [2, home] {
        let groups = &cluster.total(node, "--by=region")["groups"];
        assert_eq!([&groups["default"]["total"], &groups["north"]["total"]], [400.5, 12.0]);
    }
    let bounded = cluster.total(0, "--bound-by=rated --slots=0,4");
    assert_eq!(["total", "too_high", "unbounded"].map(|it| &bounded[it]), [0, 1, 1]);
    let series = r#"stillframe_totals_value{name="free_kw",group="north"} 12"#;
    assert_says(cluster.client(1).metrics().await.unwrap(), series);

    cluster.with_homes("name,rated\nMill Lane,15", "roster label --hosts=homes.csv").unwrap();
    cluster.operate("roster label 0 feeder=7 rated=600 region=NORTH").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    for (by, group) in [("feeder", "7"), ("region", "north")] {
        let totals = cluster.total(home, &format!("--by={by} --bound-by=rated"));
        assert_eq!(totals["groups"][group]["total"], json!(412.5));
    }
    let command =
        format!("total /kw --by=feeder --min -5 --watch --count=1 --node={}", cluster.url(3));
    let table = cluster.operate(&command).unwrap();
    let rows =
        Vec::from_iter(table.lines().map(|it| Vec::from_iter(it.split_whitespace()).join(" ")));
    assert_eq!(
        rows[2..4],
        ["7 412.5 2 12 (slot 4) 400.5 (slot 0)", "(no label) 0 0 - - 3 unwritten"]
    );
}

#[test]
fn thousands_are_admitted_with_their_ratings_first_and_a_longer_list_admits_only_the_new() {
    let cluster = Cluster::init(4);
    cluster.operate("roster pool line --limit=1000 --rating=0").unwrap();
    let list = |homes: usize, feeders: usize| {
        let row = |home| format!("home-{home},feeder-{},{}\n", home % feeders, 5 + home % 7);
        format!("name,feeder,rating\n{}", String::from_iter((0..homes).rev().map(row)))
    };
    cluster.make_keys((0..1500).map(|it| format!("home-{it}")));
    cluster.with_homes(&list(1500, 10), ADMIT).unwrap();
    let first = cluster.signed_roster();
    for roster in (2..=first.number()).map(|number| first.earlier(number).unwrap()) {
        for slot in 4..roster.slots() as NodeId {
            let home = 1503 - u64::from(slot);
            assert_eq!(roster.name(slot), Some(&*format!("home-{home}")));
            assert_eq!(roster.pools().all()[0].terms.rating_of(slot), 5 + home % 7);
        }
    }
    assert_says(cluster.operate(ADMIT).unwrap(), "nothing to sign");
    cluster.make_keys(["home-1500"]);
    cluster.with_homes(&list(1501, 11), ADMIT).unwrap();
    let roster = cluster.signed_roster();
    assert_eq!((roster.light_sites(), roster.name(1504)), (1501, Some("home-1500")));
    assert_eq!(roster.label(4, "feeder"), Some("feeder-3"));
    assert_says(
        cluster.operate("roster label home-3 rating=1").unwrap(),
        "earlier ratings in EVERY period",
    );
    assert_says(
        cluster.operate("roster label home-4 rating=1 --free-from=9").unwrap(),
        "before period 9",
    );
}

#[test]
fn no_slip_in_a_list_admits_or_labels_the_wrong_site() {
    let cluster = Cluster::init(4);
    cluster.make_keys(["quay", "weir"]);
    for (list, cause) in [
        ("name\nQuay", "has no row for keys/weir.key"),
        ("name\nQuay\n#Weir", "has no row for keys/weir.key"),
        ("name\nQuay\nWeir\nTotal", "line 4: there is no file Total.key"),
        ("name\nQuay\nWeir\nquay", "an earlier row has it"),
        ("name,host\nMill,quay\nmill,weir", "would both be named"),
    ] {
        assert_says(cluster.with_homes(list, ADMIT).unwrap_err(), cause);
    }
    cluster.with_homes("name,feeder,kind\nQuay,7,home\nWeir,8,shop", ADMIT).unwrap();
    let label = |list| cluster.with_homes(list, "roster label --hosts=homes.csv");
    for (list, cause) in [
        ("name,feeder\nMill,1", "no site is named \"Mill\""),
        ("slot,feeder\n6,1", "slot 6 has no member"),
        ("slot,name\n4,Quay\n,Quay", "line 2 is the row of slot 4 too"),
        ("slot,name\n4,weir", "would both be named"),
    ] {
        assert_says(label(list).unwrap_err(), cause);
    }
    assert_eq!(cluster.signed_roster().number(), 1);
    label("slot,name,feeder\n4,Weir,\n5,Quay,9").unwrap();
    let roster = cluster.signed_roster();
    let labels = |slot| ["name", "feeder", "kind"].map(|it| roster.label(slot, it).unwrap_or("-"));
    assert_eq!([labels(4), labels(5)], [["Weir", "-", "home"], ["Quay", "9", "shop"]]);
}

#[tokio::test]
async fn one_change_brings_thousands_of_rated_homes_to_voters_a_guest_and_one_that_was_off() {
    const HOMES: usize = 7000;
    let mut cluster = Cluster::init(4);
    cluster.start_all().await;
    let guest = cluster.new_site().0;
    cluster.operate("roster pool line --limit=1000 --rating=0").unwrap();
    cluster.operate(&format!("roster admit --light node-{guest}/public.key")).unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.start_with_roster(guest).await;
    cluster.update(guest, r#"{"kw": 12}"#).await;

    let before = cluster.signed_roster().number();
    cluster.make_keys((0..HOMES).map(|it| format!("home-{it}")));
    let row = |home| format!("home-{home},feeder-{},{}\n", home % 10, 5 + home % 7);
    let list = format!("name,feeder,rating\n{}", String::from_iter((0..HOMES).map(row)));
    assert_says(cluster.with_homes(&list, ADMIT).unwrap(), "cannot go back to wire version 8");
    cluster.operate("roster pool line --limit=900").unwrap();
    let roster = cluster.signed_roster();
    let [admission, cut] = &roster.changes()[before as usize..] else { panic!("two changes") };
    assert!(encode(admission).len() > 600_000 && encode(cut).len() < 200);
    assert_eq!(roster.pools().all()[0].terms.rating_of(HOMES as NodeId + 4), 5 + 6999 % 7);

    cluster.kill(3);
    cluster.submit_once_all_are_heard(0).await;
    cluster.start(3);
    cluster.ready(3).await;
    cluster.update(3, r#"{"kw": 1}"#).await;
    for node in [3, guest] {
        let totals = cluster.total(node, "--by=feeder");
        assert_eq!(totals["groups"].as_object().unwrap().len(), 10);
    }
}
