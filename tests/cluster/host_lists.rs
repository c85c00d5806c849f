//! No slip in a host list adds, moves or retires a site.

use std::fs;
use std::sync::Arc;

use stillframe_config::{keys, write_roster};
use stillframe_core::roster::pools::Terms;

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

impl Cluster {
    fn ratings(&self) -> Vec<u64> {
        let roster = self.signed_roster();
        assert!(roster.owners().iter().all(|slot| roster.labels(slot).is_empty()));
        roster.owners().iter().map(|slot| roster.pools().all()[0].terms.rating_of(slot)).collect()
    }
}

const RATED: &str = "host;Rating: LINE;role\n10.0.0.1;7;follower\n10.0.0.2;50.0;\n10.0.0.3;;\n10.0.0.4;0;\n10.0.0.5;900;\n";
const POOL: &str = "--pool=line=1000 --rating=600";

#[test]
fn a_new_fleet_gets_the_ratings_of_its_lists() {
    let cluster = Cluster::empty(0);
    let init = "init --hosts=hosts.csv --dir=.";
    assert_says(cluster.with_list(RATED, init).unwrap_err(), "there is no pool \"LINE\"");
    let slip = cluster.with_list(&RATED.replace("900", "1,5 kW"), &format!("{init} {POOL}"));
    assert_says(slip.unwrap_err(), "line 6");
    fs::write(cluster.dir.path().join("homes.csv"), "host,nodes,rating\n10.0.1.1,2,3").unwrap();
    cluster.with_list(RATED, &format!("{init} {POOL} --light-hosts=homes.csv")).unwrap();
    assert_eq!(cluster.ratings(), [50, 600, 0, 900, 7, 3, 3]);
}

#[test]
fn each_roster_command_reads_a_lists_ratings() {
    let cluster = Cluster::empty(0);
    cluster.make_keys((1..=7).map(|it| format!("10.0.0.{it}")));
    cluster.with_list(RATED, &format!("roster --hosts=hosts.csv --keys=keys {POOL}")).unwrap();
    assert_eq!(cluster.ratings(), [50, 600, 0, 900, 7]);
    cluster
        .with_list("host,rating\n10.0.0.6,20", "roster add --hosts=hosts.csv --keys=keys")
        .unwrap();
    assert_eq!(cluster.ratings(), [50, 600, 0, 900, 7, 20]);
    let list = RATED.replace("50.0", "40") + "10.0.0.7;30;follower\n";
    let plan = cluster.with_list(&list, "roster apply hosts.csv --keys=keys --dry-run").unwrap();
    for rated in
        ["slot 0 has a rating of 40", "slot 5 has a rating of 20", "slot 6 has a rating of 30"]
    {
        assert_says(plan.clone(), rated);
    }
}

#[test]
fn a_home_that_follows_is_in_the_region_that_it_was_moved_to() {
    let cluster = Cluster::empty(0);
    fs::write(cluster.dir.path().join("homes.csv"), "host,region\n10.0.1.1,north").unwrap();
    let init = "init --hosts=hosts.csv --light-hosts=homes.csv --dir=.";
    cluster.with_list("host,region,nodes\n10.0.0.1,south,4", init).unwrap();
    for (command, region) in [
        ("demote 4 --follower", "north"),
        ("move 4 --region=south", "south"),
        ("label 4 feeder=7", "south"),
    ] {
        cluster.operate(&format!("roster {command}")).unwrap();
        assert_eq!(cluster.signed_roster().label(4, "region"), Some(region), "{command}");
    }
}

#[test]
fn a_listed_rating_outlasts_a_change_of_the_pools_own() {
    let cluster = Cluster::empty(0);
    let list = "host,rating\n10.0.0.1,600\n10.0.0.2,\n10.0.0.3,\n10.0.0.4,";
    cluster.with_list(list, &format!("init --hosts=hosts.csv --dir=. {POOL}")).unwrap();
    cluster.operate("roster label 1 rating=600").unwrap();
    cluster.operate("roster pool line --rating=900").unwrap();
    assert_eq!(cluster.ratings(), [600, 600, 900, 900]);
}

#[test]
fn a_new_site_gets_no_rating_that_was_meant_for_another() {
    for command in ["admit --light keys", "add --key=keys/site.key --address=10.0.0.9:1"] {
        let cluster = Cluster::empty(0);
        cluster.operate("init --nodes=4 --dir=. --pool=line=1000 --rating=0").unwrap();
        // That is the first of an admission's two changes.
        let (roster, path) = (cluster.signed_roster(), cluster.dir.path());
        let terms = Terms { ratings: Arc::new([(4, 500)].into()), ..Terms::new("line", 1000, 0) };
        let operator = keys::read_secret(&path.join("operator.key")).unwrap();
        let rated = roster.follow(&[roster.propose(vec![terms.into()]).sign(&operator)]).unwrap();
        fs::remove_file(path.join("roster.toml")).unwrap();
        write_roster(&path.join("roster.toml"), &rated).unwrap();
        cluster.make_keys(["site"]);
        cluster.operate(&format!("roster {command}")).unwrap();
        assert_eq!(cluster.ratings(), [0; 5], "{command}");
    }
}

#[test]
fn a_row_with_no_region_moves_no_site() {
    let cluster = Cluster::empty(0);
    let list = "host,region\n10.0.0.1,north\n10.0.0.2,north\n10.0.0.3,south\n10.0.0.4,south";
    cluster.with_list(list, "init --hosts=hosts.csv --dir=.").unwrap();
    for list in [list.replace("region", "_grid region"), list.replace("south", "")] {
        assert_says(cluster.plan(&list).unwrap(), "nothing to sign");
    }
    assert_says(cluster.plan(&list.replace("4,south", "4,default")).unwrap(), "in \"default\"");
}

#[test]
fn a_follower_keeps_its_cap_wherever_it_moves() {
    let cluster = Cluster::empty(0);
    let list = "host,region,role,nodes\n10.0.0.1,north,voter,4\n10.0.0.2,north,follower,1";
    cluster.with_list(list, "init --hosts=hosts.csv --dir=.").unwrap();
    for command in ["limit 4 --value-bytes=100", "move 4 --region=south", "label 4 region=west"] {
        cluster.operate(&format!("roster {command}")).unwrap();
        assert_eq!(cluster.signed_roster().limits(4).unwrap().value_bytes, 100, "{command}");
    }
    assert_says(cluster.plan(list).unwrap(), "in \"north\", up to 100 bytes");
}
