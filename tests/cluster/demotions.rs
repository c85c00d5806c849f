//! A site keeps its old duty until the fleet can do without it, and a disaster's tools go by what it holds.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use stillframe_client::wire::Kind;
use stillframe_config::{read_roster, replace_roster};
use stillframe_store::format::{VERSION, recover};

use crate::common::{Cluster, PROGRAM, Process, side_by_side, succeed, until};
use crate::roles::running;
use crate::rosters::assert_says;

impl Cluster {
    /// Leaves the operator's file as a `submit` that has timed out does, and gives it to these nodes.
    fn hand_out_as_submitted(&self, nodes: impl IntoIterator<Item = usize>) {
        let path = self.dir.path().join("roster.toml");
        replace_roster(&path, &read_roster(&path).unwrap(), &Default::default()).unwrap();
        nodes
            .into_iter()
            .for_each(|it| self.copy("roster.toml", &format!("node-{it}/roster.toml")));
    }
}

#[test]
fn a_voter_whose_leaving_is_only_submitted_still_votes_after_a_blackout() {
    side_by_side(["demote 2-3 --follower", "demote 2-3", "retire 2-3"], async |change| {
        let mut cluster = Cluster::running(4).await;
        cluster.update(3, "before").await;
        cluster.operate(&format!("roster {change}")).unwrap();
        cluster.kill_together(0..4);
        cluster.hand_out_as_submitted(2..4);
        cluster.start_all().await;
        assert_eq!(cluster.scan(0).await[3], "before");

        cluster.submit_once_all_are_heard(0).await;
        if change.ends_with("--follower") {
            cluster.becomes(3, Kind::Follower).await;
            cluster.update(3, "after").await;
        }
        cluster.check_running().unwrap();
    });
}

#[tokio::test]
async fn a_voter_answers_the_submission_of_its_own_demotion() {
    let cluster = running(&["voter"; 5]).await;
    cluster.list_roles(&["follower", "voter", "voter", "voter", "voter"]);
    cluster.operate(&format!("roster apply hosts.csv --node={}", cluster.url(0))).unwrap();
    let file = fs::read_to_string(cluster.dir.path().join("roster.toml")).unwrap();
    assert_says(file, "\ncertificate = ");
    cluster.becomes(0, Kind::Follower).await;
    // It is safe to repeat, and no later change is taken there.
    cluster.operate(&format!("roster apply hosts.csv --node={}", cluster.url(0))).unwrap();
    cluster.operate("roster set poll_gap_ms=9").unwrap();
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "ask a voter");
}

#[tokio::test]
async fn a_site_that_a_restart_retires_gives_a_salvage_until_it_has_run_begin() {
    let mut cluster = Cluster::running(2).await;
    cluster.update(1, "in a log").await;
    for _ in 0..40 {
        cluster.update(0, "a round").await;
    }
    cluster.kill_together(0..2);
    cluster.lose_data(0);
    cluster.operate("roster retire 1").unwrap();
    cluster.operate("roster restart --empty --stopped=0,1").unwrap();
    assert_says(cluster.begin(1, "").unwrap_err(), "that the restart lacks");

    cluster.start(1);
    cluster.ready_to_listen(1).await;
    cluster.salvage(1, "1.json").unwrap();
    cluster.operate("roster restart 1.json --stopped=0,1").unwrap();
    assert_says(cluster.begin(1, " 1.json").unwrap(), "Its key is retired");
    Process::spawn(&mut cluster.command(1)).fails_with("has retired this node's key").await;
    cluster.begin(0, " 1.json").unwrap();
    cluster.start(0);
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await[1], "in a log");
}

#[tokio::test]
async fn a_former_voter_that_a_restart_promotes_follows_without_begin() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "kept").await;
    cluster.operate("roster demote 3 --follower").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(3, Kind::Follower).await;
    cluster.salvage(0, "0.json").unwrap();
    cluster.kill_together(0..4);
    cluster.operate("roster promote 3").unwrap();
    cluster.operate("roster restart 0.json --stopped=0,1,2").unwrap();

    cluster.copy("roster.toml", "node-3/roster.toml");
    cluster.start(3);
    cluster.process(3).logs("role=\"follower\"").await;
    for node in 0..3 {
        cluster.lose_data(node);
        cluster.begin(node, " 0.json").unwrap();
    }
    cluster.start_all().await;
    cluster.becomes(3, Kind::Voter).await;
    assert_eq!(cluster.scan(3).await[3], "kept");
    assert_eq!(cluster.process(3).log().matches("starts again").count(), 1);
}

#[tokio::test]
async fn a_follower_that_ran_through_its_promotion_never_counts_among_the_f() {
    let mut cluster = running(&["voter", "voter", "voter", "voter", "follower"]).await;
    cluster.update(4, "as a follower").await;
    cluster.operate("roster promote 4 --key=node-4/public.key").unwrap();
    cluster.process(4).signal(Signal::STOP);
    cluster.submit_once_all_are_heard(0).await;
    cluster.lose_data(3);
    cluster.start(3);
    cluster.process(4).signal(Signal::CONT);
    cluster.becomes(4, Kind::Voter).await;
    cluster.ready(3).await;
    assert_eq!(cluster.scan(3).await[4], "as a follower");
}

#[tokio::test]
async fn a_host_list_puts_a_follower_in_a_dead_voters_place() {
    let mut cluster = running(&["voter", "voter", "voter", "voter", "follower"]).await;
    cluster.kill(3);
    cluster.list_roles(&["voter", "voter", "voter", "follower", "voter"]);
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    cluster.copy("node-4/public.key", &format!("keys/127.0.0.1-{}.key", cluster.ports.peer(4)));
    let node = cluster.url(0);
    let apply = format!("roster apply hosts.csv --keys=keys --wait=90 --node={node}");
    // A busy machine can keep the node from hearing a quorum, and then nothing is signed.
    until("the list is applied", async || match cluster.operate(&apply) {
        Err(said) if said.contains("hears no quorum") => false,
        outcome => outcome.map(|_| true).unwrap(),
    })
    .await;
    cluster.becomes(4, Kind::Voter).await;
}

#[tokio::test]
async fn sites_that_were_off_learn_from_followers_where_the_votes_have_gone() {
    let mut cluster = Cluster::empty(8);
    let ports = cluster.ports.args().join(" ");
    cluster.operate(&format!("init --dir=. --nodes=4 --followers=3 --light=1 {ports}")).unwrap();
    cluster.start_all().await;
    let absent = [(3, Kind::Follower), (6, Kind::Follower), (7, Kind::Light)];
    cluster.kill_together(absent.map(|it| it.0));
    cluster.operate("roster demote 3 --follower").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    for node in [4, 5] {
        cluster.operate(&format!("roster promote {node} --key=node-{node}/public.key")).unwrap();
        cluster.submit_once_all_are_heard(0).await;
        cluster.becomes(node, Kind::Voter).await;
    }
    cluster.operate("roster demote 0-2 --follower").unwrap();
    cluster.submit_once_all_are_heard(4).await;
    for node in 0..3 {
        cluster.becomes(node, Kind::Follower).await;
    }
    for (node, kind) in absent {
        cluster.start(node);
        cluster.becomes(node, kind).await;
        cluster.update(node, "back").await;
    }
}

#[tokio::test]
async fn a_follower_takes_its_new_role_once_its_folder_takes_the_roster() {
    let cluster = running(&["voter", "voter", "voter", "follower"]).await;
    let file = cluster.folder(3).join("roster.toml");
    fs::remove_file(&file).and_then(|()| fs::create_dir_all(file.join("in the way"))).unwrap();
    cluster.operate("roster promote 3 --key=node-3/public.key").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.process(3).logs("cannot save the new roster").await;
    fs::remove_dir_all(file).unwrap();
    cluster.becomes(3, Kind::Voter).await;
}

#[tokio::test]
async fn a_follower_whose_roster_file_hangs_serves_under_the_next_roster() {
    let cluster = running(&["voter", "voter", "voter", "follower"]).await;
    let file = cluster.folder(3).join("roster.toml");
    fs::remove_file(&file).unwrap();
    succeed(Command::new("mkfifo").arg(file));
    cluster.operate("roster set poll_gap_ms=9").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.update(3, "under roster 1").await;
}

#[tokio::test]
async fn a_node_whose_program_has_been_replaced_takes_its_new_role() {
    let mut cluster = running(&["voter"; 4]).await;
    let program = cluster.dir.path().join("stillframe");
    succeed(Command::new("cp").arg(PROGRAM).arg(&program));
    cluster.kill(3);
    let node = Process::spawn(Command::new(&program).args(cluster.command(3).get_args()));
    cluster.ready(3).await;
    fs::remove_file(program).unwrap();
    cluster.operate("roster demote 3 --follower").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    node.logs("role=\"follower\"").await;
    cluster.update(3, "as a follower").await;
}

#[tokio::test]
async fn the_tools_keep_a_log_in_the_format_that_shuts_the_last_release_out() {
    let mut cluster = Cluster::running(1).await;
    cluster.update(0, "one").await;
    cluster.salvage(0, "0.json").unwrap();
    cluster.kill(0);
    let log = cluster.folder(0).join("data/log");
    let format = || recover(&fs::read(&log).unwrap()).unwrap().version;
    cluster.operate("trust-copy --dir=node-0").unwrap();
    assert_eq!(format(), VERSION);
    cluster.operate("roster restart 0.json").unwrap();
    cluster.begin(0, " 0.json").unwrap();
    assert_eq!(format(), VERSION);
    cluster.operate("first-start --dir=node-0").unwrap();
    assert_eq!(format(), VERSION);
}

#[tokio::test]
async fn a_demoted_sites_log_is_salvaged_and_no_restart_begins_without_it() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(1, "in a log").await;
    // After so many rounds a log has that value whole.
    for _ in 0..40 {
        cluster.update(0, "a round").await;
    }
    cluster.operate("roster demote 3 --follower").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(3, Kind::Follower).await;
    cluster.kill_together(0..4);
    (0..3).for_each(|node| cluster.lose_data(node));

    cluster.operate("roster restart --empty").unwrap();
    assert_says(cluster.begin(3, "").unwrap_err(), "that the restart lacks");
    cluster.start(3);
    cluster.ready_to_listen(3).await;
    cluster.salvage(3, "3.json").unwrap();
    cluster.operate("roster restart 3.json").unwrap();
    assert_says(cluster.begin(3, " 3.json").unwrap(), "has no vote in roster 3");
    (0..3).for_each(|node| drop(cluster.begin(node, " 3.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await[1], "in a log");
}

#[tokio::test]
async fn a_fleet_restarts_from_a_running_follower_which_the_restart_promotes() {
    let mut cluster = running(&["voter", "voter", "voter", "follower", "follower"]).await;
    cluster.update(3, "only in memory").await;
    cluster.kill_together(0..3);
    (0..3).for_each(|node| cluster.lose_data(node));
    cluster.salvage(3, "3.json").unwrap();

    for change in ["promote 3 --key=node-3/public.key", "retire 2", "demote 1 --follower"] {
        cluster.operate(&format!("roster {change}")).unwrap();
    }
    cluster.operate("roster restart 3.json --stopped=0,1,2").unwrap();
    assert_says(cluster.begin(2, " 3.json").unwrap(), "Its key is retired");
    for node in [0, 1, 3] {
        cluster.begin(node, " 3.json").unwrap();
        cluster.start(node);
    }
    cluster.becomes(3, Kind::Voter).await;
    cluster.becomes(1, Kind::Follower).await;
    assert_eq!(cluster.scan(1).await[3], "only in memory");
}
