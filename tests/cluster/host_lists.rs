//! No slip in a host list adds, moves or retires a site.

use std::fs;

use crate::common::{Cluster, until};
use crate::rosters::assert_says;

const THREE: &str = "name,host,feeder\nQuay,10.0.0.1,7\nWeir,10.0.0.2,7\nDune,10.0.0.3,7\n";

impl Cluster {
    fn with_list(&self, list: &str, command: &str) -> Result<String, String> {
        fs::write(self.dir.path().join("hosts.csv"), list).unwrap();
        self.operate(command)
    }

    fn found(&self, last_row: &str) -> Result<String, String> {
        self.with_list(&format!("{THREE}{last_row}"), "init --hosts=hosts.csv --dir=.")
    }

    fn plan(&self, list: &str) -> Result<String, String> {
        self.with_list(list, "roster apply hosts.csv --retire --dry-run")
    }
}

#[test]
fn no_site_is_retired_while_a_line_that_gave_none_may_be_its_row() {
    let cluster = Cluster::empty(0);
    cluster.found("Mill,10.0.0.4,7").unwrap();
    for (list, line) in [
        (format!("{THREE}# 3 Mill,10.0.0.4,7"), 5),
        (format!("Mill;10.0.0.4;7\n{THREE}"), 1),
        (THREE.replace("3,7", "3,\"7\nMill 10.0.0.4\""), 5),
        ("feeder\tname\thost\n7\tQuay\t10.0.0.1\n\t# 3 Mill\t10.0.0.4".into(), 3),
        (format!("{THREE}# #3,10.0.0.4,7"), 5),
        (format!("{THREE}#3 Mill 10.0.0.4"), 5),
    ] {
        assert_says(cluster.plan(&list).expect_err(&list), &format!("line {line} gives no site"));
    }
    assert_says(cluster.plan(&format!("# Our fleet\n,,\n{THREE}")).unwrap(), "(Mill) is retired");
    cluster.plan(&format!("Our fleet\n{THREE}Mill,10.0.0.4,8")).unwrap();
}

#[test]
fn an_unknown_placeholder_is_no_sites_host() {
    let cluster = Cluster::empty(0);
    assert_says(cluster.found("Mill,offen,7").unwrap_err(), "line 5");
    cluster.found("Mill,hq:11400,7").unwrap();
    assert_says(cluster.plan(&format!("{THREE}Mill,offen,7")).unwrap_err(), "line 5");
    cluster.plan(&format!("{THREE}Mill,hq,8")).unwrap();
}

#[test]
fn a_column_that_does_not_fit_erases_no_label() {
    let cluster = Cluster::empty(0);
    cluster.found("").unwrap();
    let more = String::from_iter((0..16).map(|it| format!(",c{it}")));
    let wide =
        THREE.replace(",7", &format!("{more},7")).replace(",feeder", &format!("{more},feeder"));
    assert_says(cluster.plan(&wide).unwrap_err(), "line 1");
}

#[test]
fn a_list_with_no_names_erases_none() {
    let cluster = Cluster::empty(0);
    cluster.found("").unwrap();
    assert_says(cluster.plan(&THREE.replace("name", "nmae")).unwrap(), "is labelled 0 (Quay)");
}

#[tokio::test]
async fn a_closed_sites_key_file_does_not_have_a_running_site_retired() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(3);
    // Site 2 is to take the address of site 3.
    let ports = [0, 1, 3].map(|node| cluster.ports.peer(node));
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    cluster.copy("node-3/public.key", &format!("keys/127.0.0.1-{}.key", ports[2]));
    let list = ports.map(|port| format!("127.0.0.1:{port}\n")).concat();
    let apply =
        format!("roster apply hosts.csv --keys=keys --retire --wait=0 --node={}", cluster.url(0));
    let has_surveyed = async || {
        let refusal = cluster.with_list(&list, &apply).unwrap_err();
        let hears_quorum = !refusal.contains("hears no quorum");
        hears_quorum.then(|| assert_says(refusal, "slot 3 is silent")).is_some()
    };
    until("the node hears a quorum", has_surveyed).await;
}

#[test]
fn ports_under_no_heading_become_no_regions() {
    let found = Cluster::empty(0).with_list("10.0.0.1,21500", "init --hosts=hosts.csv --dir=.");
    assert_says(found.unwrap_err(), "a region or a port");
}

#[test]
fn a_region_keeps_the_rosters_spelling_in_lists_and_flags() {
    let cluster = Cluster::init(4);
    let moved = |slot, region| cluster.operate(&format!("roster move {slot} --region={region}"));
    moved(0, "Zu\u{308}rich").unwrap();
    moved(1, "z\u{fc}rich").unwrap();
    let file = cluster.dir.path().join("roster.toml");
    let members = || stillframe_config::read_roster(&file).unwrap().listing().members.clone();
    let rows =
        String::from_iter(members().iter().map(|it| format!("{},Z\u{fc}rich\n", it.address)));
    let plan = cluster.plan(&format!("host,region\n{rows}")).unwrap();
    assert!(plan.matches("in \"Zu").count() == 2 && !plan.contains("slot 0"), "{plan}");
    assert_eq!(members()[0].region, members()[1].region);
}

#[test]
fn one_key_file_of_a_site_does_not_hide_another() {
    let cluster = Cluster::init(1);
    let (top, port) = (cluster.dir.path(), cluster.ports.peer(0));
    cluster.operate("keygen --dir=keys").unwrap();
    cluster.copy("node-0/public.key", &format!("keys/127.0.0.1-{port}.key"));
    fs::rename(top.join("keys/public.key"), top.join("keys/127.0.0.1.key")).unwrap();
    let plan =
        cluster.with_list("host\n127.0.0.1\n", "roster apply hosts.csv --keys=keys --dry-run");
    assert_says(plan.unwrap_err(), "hold different keys");
}
