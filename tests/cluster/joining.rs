//! Sites join with one visit, and the operator applies a host list that names them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use rustix::process::Signal;
use stillframe_client::Claim;

use crate::common::{Cluster, until};
use crate::rosters::assert_says;

impl Cluster {
    /// Writes `hosts.csv` as a spreadsheet would, with these nodes.
    fn list(&self, nodes: impl IntoIterator<Item = usize>, feeder: u32) {
        let row = |node| {
            format!("Site <b>{node};127.0.0.1;{};{feeder};hunter2\r\n", self.ports.peer(node))
        };
        let text = format!(
            "\u{feff}Name;Host;Port;Feeder;Root password\r\n{}",
            String::from_iter(nodes.into_iter().map(row))
        );
        fs::write(self.dir.path().join("hosts.csv"), text).unwrap();
    }

    fn apply(&self, flags: &str) -> Result<String, String> {
        self.operate(&format!("roster apply hosts.csv --keys=keys --node={}{flags}", self.url(0)))
    }

    /// Starts four new machines, and lists only those. With the old ones' names, they get their slots.
    fn list_new_machines(&mut self, keeps_names: bool) -> [usize; 4] {
        let new = [(); 4].map(|()| self.visit());
        new.iter().for_each(|node| self.start(*node));
        self.list(new, 7);
        let path = self.dir.path().join("hosts.csv");
        for (old, node) in new.iter().enumerate().filter(|_| keeps_names) {
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replace(&format!("<b>{node}"), &format!("<b>{old}"))).unwrap();
        }
        new
    }

    /// All that is done at a new site. It has only the fleet's first roster.
    fn visit(&mut self) -> usize {
        let node = self.nodes.len();
        self.nodes.push(None);
        self.operate(&format!(
            "join first.toml --dir=node-{node} --api-port={}",
            self.ports.api(node)
        ))
        .unwrap();
        self.copy(
            &format!("node-{node}/public.key"),
            &format!("keys/127.0.0.1-{}.key", self.ports.peer(node)),
        );
        node
    }
}

async fn named_cluster() -> Cluster {
    named_cluster_of(4).await
}

async fn named_cluster_of(nodes: usize) -> Cluster {
    let mut cluster = Cluster::empty(nodes);
    cluster.list(0..nodes, 7);
    cluster
        .operate(&format!("init --hosts=hosts.csv --dir=. --api-port={}", cluster.ports.api(0)))
        .unwrap();
    cluster.copy("roster.toml", "first.toml");
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    cluster.start_all().await;
    cluster
}

#[tokio::test]
async fn a_fleet_more_than_doubles_by_one_command_which_can_be_run_again() {
    let mut cluster = named_cluster().await;
    let new = Vec::from_iter((0..6).map(|_| cluster.visit()));
    cluster.list(0..10, 7);
    assert_says(cluster.apply(" --dry-run").unwrap(), "Step 3:");
    assert_says(cluster.apply(" --wait=3").unwrap_err(), "Run the same command again");
    cluster.update(0, "it still serves").await;

    new.iter().for_each(|node| cluster.start(*node));
    assert_says(cluster.apply("").unwrap(), "with 10 voters");
    cluster.ready(9).await;
    cluster.update(9, "last").await;
    assert_eq!(cluster.scan(1).await[9], "last");
    let number = cluster.client(0).status().await.unwrap().roster;
    assert_says(cluster.apply("").unwrap(), "nothing to sign");
    assert_eq!(cluster.client(0).status().await.unwrap().roster, number);
}

#[tokio::test]
async fn names_and_labels_are_signed_shown_and_taken_by_commands() {
    let mut cluster = named_cluster().await;
    assert_says(cluster.operate("roster show").unwrap(), "slot 2 (Site <b>2)");
    let file = fs::read_to_string(cluster.dir.path().join("roster.toml")).unwrap();
    assert!(!file.contains("hunter2"));
    fs::write(cluster.dir.path().join("edited.toml"), file.replace("Site <b>2", "Mine")).unwrap();
    assert_says(
        cluster.operate("roster show --roster=edited.toml").unwrap_err(),
        "has been edited",
    );

    cluster.kill(3);
    let warnings = async || cluster.client(0).status().await.unwrap().warnings.concat();
    until("the site is named", async || warnings().await.contains("node 3 (Site <b>3)")).await;
    assert_says(
        cluster.operate(&format!("status --fleet --node={}", cluster.url(0))).unwrap(),
        "Site <b>3",
    );
    cluster.list(0..3, 8);
    let hosts = cluster.dir.path().join("hosts.csv");
    fs::write(&hosts, fs::read_to_string(&hosts).unwrap().replace("Site <b>1", "Mühle")).unwrap();
    assert_says(cluster.apply(" --dry-run").unwrap(), "stays unless you give --retire");
    assert_says(cluster.apply(" --retire").unwrap(), "is labelled 1 (Mühle), feeder \"8\"");
    assert_eq!(cluster.client(0).status().await.unwrap().retired, [3]);
    assert_says(
        cluster.operate("roster move MÜHLE --region=west --dry-run").unwrap(),
        "slot 1 (Mühle) was",
    );
    assert_says(cluster.operate("roster retire Muhle").unwrap_err(), "no site's name");
}

#[tokio::test]
async fn a_site_that_waits_can_be_stopped_and_can_become_a_light_site() {
    let mut cluster = named_cluster().await;
    let node = cluster.visit();
    assert_says(cluster.operate("join first.toml --dir=node-0").unwrap_err(), "not be overwritten");
    cluster.start(node);
    cluster.process(node).logs("waiting for the operator").await;
    cluster.process(node).signal(Signal::HUP);
    cluster.process(node).signal(Signal::TERM);
    assert!(cluster.nodes[node].take().unwrap().exit().await.success());

    cluster.start(node);
    cluster.operate(&format!("roster admit --light node-{node}/public.key")).unwrap();
    cluster.submit(0, "roster.toml").unwrap();
    cluster.ready(node).await;
    cluster.update(node, "light").await;
    let salvage = cluster.operate(&format!("roster salvage --node={}", cluster.url(node)));
    assert_says(salvage.unwrap_err(), "ask a voter");
    cluster.process(node).signal(Signal::TERM);
    assert!(cluster.nodes[node].take().unwrap().exit().await.success());
}

#[test]
fn a_name_that_is_another_sites_slot_is_not_guessed() {
    let cluster = Cluster::empty(4);
    let rows = String::from_iter((1..=4).map(|site| format!("{site},127.0.0.1:{site}\n")));
    fs::write(cluster.dir.path().join("hosts.csv"), format!("site,host\n{rows}")).unwrap();
    cluster.operate("init --hosts=hosts.csv --dir=.").unwrap();
    let retire = |site| cluster.operate(&format!("roster retire {site} --dry-run"));
    assert_says(retire("3").unwrap_err(), "slot:3 or name:3");
    assert_says(retire("slot:3").unwrap(), "slot 3 (4) is retired");
    assert_says(retire("name:3").unwrap(), "slot 2 (3) is retired");
}

#[tokio::test]
async fn a_pending_period_is_not_carried_out_by_a_command_that_names_a_later_one() {
    let cluster = named_cluster().await;
    cluster.operate("roster pool line --limit=1000 --rating=600 --periods=90").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert!(cluster.client(0).reserve(&Claim::new("line", 9, 1)).await.unwrap().granted);
    cluster.operate("roster retire 3 --free-from=100").unwrap();
    // Feeder 8 gives the command edits of its own.
    for (feeder, flags) in [(7, " --free-from=221"), (8, " --free-from=221"), (7, "")] {
        cluster.list(0..3, feeder);
        assert_says(cluster.apply(flags).unwrap_err(), "signed with --free-from line=100");
    }
    assert_says(cluster.operate("roster retire 2 --free-from=221").unwrap_err(), "line=100");
    assert_says(cluster.operate("roster settle --free-from=221").unwrap_err(), "line=100");
    cluster.copy("roster.toml", "unproven.toml");
    assert_says(cluster.apply(" --free-from=100").unwrap(), "with 3 voters");

    // As after a submission whose answer was lost.
    cluster.copy("unproven.toml", "roster.toml");
    let refusal = cluster.operate(&format!("roster withdraw --node={}", cluster.url(0)));
    assert_says(refusal.unwrap_err(), "nothing has been signed after it");
    cluster.operate("roster settle --free-from=221 --dry-run").unwrap();

    for (terms, first) in [("--limit=2000", 400), ("--site=1=100", 300)] {
        let pool =
            |period| cluster.operate(&format!("roster pool line {terms} --free-from={period}"));
        pool(first).unwrap();
        assert_says(pool(first + 1).unwrap_err(), &format!("line={first}"));
    }
}

#[tokio::test]
async fn all_voters_are_replaced_by_way_of_the_first_with_one_dead() {
    let mut cluster = named_cluster().await;
    cluster.kill(3);
    until("it is missed", async || !cluster.client(0).status().await.unwrap().has_vote_of(3)).await;
    let new = Vec::from_iter((0..4).map(|_| cluster.visit()));
    new.iter().for_each(|node| cluster.start(*node));
    cluster.list(new.clone(), 7);
    cluster.apply(" --retire --wait=60").unwrap();
    for node in new {
        cluster.ready(node).await;
    }
}

#[tokio::test]
async fn a_row_keeps_its_port_and_no_rival_of_a_step_is_signed() {
    let mut cluster = named_cluster().await;
    fs::write(cluster.dir.path().join("hosts.csv"), "host,nodes\n127.0.0.1,4\n").unwrap();
    assert_says(cluster.apply(" --dry-run").unwrap(), "of which 0 are new or changed");

    // The plan stops halfway, since none of the new sites runs.
    (0..6).for_each(|_| _ = cluster.visit());
    cluster.list(0..10, 7);
    let has_a_step = async || {
        cluster.apply(" --wait=0").unwrap_err();
        cluster.copy("node-0/roster.toml", "members.toml");
        !cluster.operate("roster show --roster=members.toml").unwrap().contains("Roster 0 ")
    };
    until("a member has saved a step", has_a_step).await;
    let rival = cluster.operate("roster move 1 --region=west --roster=members.toml");
    assert_says(rival.unwrap_err(), "already signed");
}

#[tokio::test]
async fn no_step_waits_for_dead_sites_that_the_plan_retires() {
    let mut cluster = named_cluster_of(7).await;
    [5, 6].into_iter().for_each(|node| cluster.kill(node));
    let new = [cluster.visit(), cluster.visit()];
    new.into_iter().for_each(|node| cluster.start(node));
    cluster.list((0..5).chain(new), 7);
    assert_says(cluster.apply(" --retire --wait=60").unwrap(), "with 7 voters");
    for node in new {
        cluster.ready(node).await;
    }
}

#[tokio::test]
async fn no_further_site_moves_while_one_is_not_at_its_new_address() {
    let cluster = named_cluster().await;
    let hosts = cluster.dir.path().join("hosts.csv");
    let row = |node: usize| format!("Site <b>{node},127.0.0.1,{}\n", cluster.ports.peer(node + 4));
    fs::write(&hosts, format!("name,host,port\n{}", String::from_iter((0..4).map(row)))).unwrap();
    // Something listens there, but it lacks the site's key.
    let _stranger = TcpListener::bind(("127.0.0.1", cluster.ports.peer(4))).unwrap();
    let is_refused = async || cluster.apply(" --wait=0").unwrap_err().contains("takes no call");
    until("the second step is refused", is_refused).await;
    assert_eq!(cluster.client(0).status().await.unwrap().roster, 1);
}

#[tokio::test]
async fn a_listener_without_the_key_does_not_pass_for_a_second_site() {
    let mut cluster = Cluster::running(1).await;
    let (node, site) = cluster.new_site();
    let _stranger = TcpListener::bind(("127.0.0.1", cluster.ports.peer(node))).unwrap();
    cluster.operate(&format!("roster add {site}")).unwrap();
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "a pair needs both");
    cluster.update(0, "it still serves").await;
}

#[tokio::test]
async fn a_site_joins_a_roster_that_has_no_certificate_without_it() {
    let mut cluster = Cluster::running(2).await;
    cluster.update(1, "kept").await;
    cluster.copy("roster.toml", "first.toml");
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    let new = cluster.visit();
    cluster.operate(&format!("roster rekey 1 --key=node-{new}/public.key")).unwrap();
    let has_entered = async || {
        cluster.operate(&format!("roster submit --node={} --timeout-ms=1000", cluster.url(0))).ok();
        cluster.client(0).status().await.unwrap().roster == 1
    };
    until("the old roster has ended", has_entered).await;
    cluster.kill(1);
    cluster.start(new);
    cluster.ready(new).await;
    assert_eq!(cluster.scan(new).await, ["", "kept"]);
}

#[tokio::test]
async fn apply_refuses_a_bad_cell_a_stale_key_file_and_an_old_roster() {
    let cluster = named_cluster().await;
    let hosts = cluster.dir.path().join("hosts.csv");
    let list = fs::read_to_string(&hosts).unwrap();
    let latin = Vec::from_iter(list[3..].replace("Site <b>1", "Mühle").chars().map(|it| it as u8));
    fs::write(&hosts, latin).unwrap();
    assert_says(cluster.apply("").unwrap_err(), "line 3: its \"name\"");
    fs::write(&hosts, list.replacen(";7;", &format!(";{};", "7".repeat(65)), 1)).unwrap();
    assert_says(cluster.apply("").unwrap_err(), "line 2: its \"feeder\"");

    // Site 3 is closed, and site 2 takes its address.
    let [old, new] = [2, 3].map(|node| cluster.ports.peer(node).to_string());
    cluster.copy("node-3/public.key", &format!("keys/127.0.0.1-{new}.key"));
    cluster.list(0..3, 7);
    fs::write(&hosts, fs::read_to_string(&hosts).unwrap().replace(&old, &new)).unwrap();
    assert_says(cluster.apply(" --retire").unwrap_err(), "is the key of slot 3");

    cluster.list(0..4, 8);
    cluster.apply("").unwrap();
    cluster.list(0..4, 7);
    assert_says(cluster.apply(" --roster=first.toml").unwrap_err(), "first.toml is old");
}

#[test]
fn light_sites_get_slots_in_the_order_of_their_names() {
    let mut cluster = Cluster::init(1);
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    let names = ["elm-9", "elm-10", "elm-bakery", "oak-1"];
    for name in names {
        let node = cluster.new_site().0;
        cluster.copy(&format!("node-{node}/public.key"), &format!("keys/{name}.key"));
    }
    let said = cluster.operate("roster admit --light keys").unwrap();
    assert!(names.map(|name| said.find(name).unwrap()).is_sorted(), "{said}");
}

#[tokio::test]
async fn a_node_that_hears_no_quorum_does_not_have_the_others_retired_first() {
    let mut cluster = named_cluster().await;
    (1..4).for_each(|node| cluster.kill(node));
    let new = [cluster.visit(), cluster.visit(), cluster.visit()];
    cluster.list(new.into_iter().chain([0]), 7);
    assert_says(cluster.apply(" --retire --wait=0").unwrap_err(), "hears no quorum");
    assert_says(cluster.operate("roster show").unwrap(), "Roster 0 ");
}

#[tokio::test]
async fn an_added_site_that_is_down_holds_up_no_retirement_that_leaves_it_a_way_in() {
    let mut cluster = named_cluster_of(7).await;
    cluster.visit();
    cluster.list(0..8, 7);
    let is_awaited = async || cluster.apply(" --wait=0").unwrap_err().contains("is in force, but");
    until("the last step's site is named", is_awaited).await;
    cluster.list((0..8).filter(|node| *node != 1), 7);
    assert_says(cluster.apply(" --retire --wait=60").unwrap(), "with 7 voters");
}

#[test]
fn a_step_moves_at_most_half_of_f_sites() {
    let cluster = Cluster::empty(0);
    let list = |port: u16| {
        let row = |it| format!("S{it},10.0.0.{it},{}\n", if it <= 4 { port } else { 11400 });
        let text = format!("name,host,port\n{}", String::from_iter((1..=10).map(row)));
        fs::write(cluster.dir.path().join("hosts.csv"), text).unwrap();
    };
    list(11400);
    cluster.operate("init --hosts=hosts.csv --dir=.").unwrap();
    list(11401);
    assert_says(cluster.operate("roster apply hosts.csv --dry-run").unwrap(), "Step 4:");
}

#[tokio::test]
async fn apply_waits_for_idle_guests_once_it_has_retired_the_voters_they_know() {
    for keeps_names in [false, true] {
        let mut cluster = named_cluster().await;
        cluster.list_new_machines(keeps_names);
        let observer = cluster.visit();
        cluster.operate(&format!("roster admit --observer node-{observer}/public.key")).unwrap();
        cluster.submit(0, "roster.toml").unwrap();
        let mut apply = crate::common::program(cluster.dir.path());
        apply.args(["roster", "apply", "hosts.csv", "--keys=keys", "--retire", "--node"]);
        let mut apply = apply.arg(cluster.url(0)).stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(apply.stdout.take().unwrap()).lines();
        assert!(said.any(|line| line.unwrap().contains("Keep the retired sites running")));
        apply.kill().unwrap();
        assert_eq!(apply.wait().unwrap().code(), None, "it had already returned");
    }
}

#[tokio::test]
async fn every_site_gets_a_new_machine_by_way_of_the_first() {
    let mut cluster = named_cluster().await;
    let new = cluster.list_new_machines(true);
    cluster.apply(" --wait=60").unwrap();
    for node in new {
        cluster.ready(node).await;
    }
}

#[tokio::test]
async fn a_site_that_waits_becomes_the_second_voter() {
    let mut cluster = named_cluster_of(1).await;
    cluster.update(0, "kept").await;
    let new = [cluster.visit(), cluster.visit()];
    new.into_iter().for_each(|node| cluster.start(node));
    cluster.list(0..3, 7);
    assert_says(cluster.apply(" --wait=60").unwrap(), "with 3 voters");
    cluster.ready(1).await;
    assert_eq!(cluster.scan(1).await, ["kept", "", ""]);
}

#[tokio::test]
async fn a_site_that_waits_and_could_not_vote_does_not_become_the_second_voter() {
    let mut cluster = named_cluster_of(1).await;
    let new = cluster.visit();
    let data = cluster.dir.path().join("node-1/data");
    fs::remove_dir_all(&data).and_then(|()| fs::create_dir(data)).unwrap();
    cluster.start(new);
    cluster.list(0..2, 7);
    assert_says(cluster.apply(" --wait=3").unwrap_err(), "a pair needs both");
    cluster.process(new).logs("cannot start on empty data").await;
    cluster.update(0, "it still serves").await;
}

#[tokio::test]
async fn a_site_with_the_file_of_a_larger_fleet_becomes_the_second_voter() {
    let mut cluster = named_cluster().await;
    cluster.list(0..1, 7);
    cluster.apply(" --retire --wait=60").unwrap();
    (1..4).for_each(|node| cluster.kill(node));
    let new = cluster.visit();
    cluster.start(new);
    cluster.list([0, new], 7);
    assert_says(cluster.apply(" --wait=60").unwrap(), "with 2 voters");
    cluster.update(new, "it serves").await;
}

#[tokio::test]
async fn a_second_run_of_apply_still_waits_for_the_sites_of_the_first_step() {
    let mut cluster = named_cluster().await;
    let new = Vec::from_iter((0..6).map(|_| cluster.visit()));
    new.iter().for_each(|node| cluster.start(*node));
    cluster.list(0..10, 7);
    assert_says(cluster.apply(" --wait=60").unwrap(), "Step 2:");
    cluster.kill(new[0]);
    let is_named =
        async || cluster.apply(" --wait=0").is_err_and(|it| it.contains("4 (Site <b>4). Start"));
    until("the first step's site is missed", is_named).await;
}

#[tokio::test]
async fn a_site_with_bad_settings_does_not_begin_to_wait() {
    let mut cluster = named_cluster_of(1).await;
    let node = cluster.visit();
    fs::write(cluster.folder(node).join("node.toml"), "[api").unwrap();
    cluster.start(node);
    cluster.process(node).logs("node.toml").await;
    assert!(!cluster.nodes[node].take().unwrap().exit().await.success());
}

#[test]
fn a_guests_key_does_not_become_the_operators() {
    let mut cluster = Cluster::init(1);
    let node = cluster.new_site().0;
    cluster.operate(&format!("roster admit --light node-{node}/public.key")).unwrap();
    let signed = cluster.operate(&format!("roster operator --new-key=node-{node}/secret.key"));
    assert_says(signed.unwrap_err(), "has been in the roster");
}

#[test]
fn admitting_a_light_site_says_how_much_of_a_pool_it_gets() {
    let mut cluster = Cluster::init(1);
    cluster.operate("roster pool line --limit=1000 --rating=600").unwrap();
    let node = cluster.new_site().0;
    let said = cluster.operate(&format!("roster admit --light node-{node}/public.key"));
    assert_says(said.unwrap(), "600 of 1000");
}

#[tokio::test]
async fn a_site_that_runs_a_withdrawn_roster_does_not_become_the_second_voter() {
    let mut cluster = named_cluster_of(1).await;
    let new = cluster.visit();
    let add = |cluster: &Cluster, host| {
        let address = format!("--address={host}:{}", cluster.ports.peer(new));
        cluster.operate(&format!("roster add --key=node-1/public.key {address}")).unwrap();
    };
    add(&cluster, "localhost");
    cluster.copy("roster.toml", "node-1/roster.toml");
    cluster.start(new);
    cluster.process(0).logs("its key is not in this node's roster").await;
    cluster.operate(&format!("roster withdraw --node={}", cluster.url(0))).unwrap();
    add(&cluster, "127.0.0.1");
    let submitted = cluster.operate(&format!("roster submit --node={}", cluster.url(0)));
    assert_says(submitted.unwrap_err(), "a pair needs both");
    cluster.update(0, "it still serves").await;
}

#[tokio::test]
async fn a_repeated_submit_does_not_deny_the_first() {
    let mut cluster = Cluster::running(2).await;
    cluster.operate("roster pool line --limit=1000 --rating=600").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.operate("roster pool line --limit=2000 --free-from=100").unwrap();
    // As after a `submit` that timed out.
    let file = cluster.dir.path().join("roster.toml");
    let roster = stillframe_config::read_roster(&file).unwrap();
    stillframe_config::note_submitted(&file, &roster, None).unwrap();
    cluster.kill(1);
    let repeat = format!("roster submit --timeout-ms=3000 --node={}", cluster.url(0));
    assert_says(cluster.operate(&repeat).unwrap_err(), "may come into force by an earlier try");
}
