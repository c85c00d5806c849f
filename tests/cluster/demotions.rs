//! A site keeps its old duty until the fleet can do without it, and a disaster's tools go by what it holds.

use std::fs;

use stillframe_client::wire::Kind;
use stillframe_config::{read_roster, replace_roster};

use crate::common::{Cluster, side_by_side};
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
