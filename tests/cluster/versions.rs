//! The roster names the wire version and the shared settings. `tests/next` tries a real switch.

use std::fs;

use stillframe_config::{keys, read_roster, replace_roster};
use stillframe_core::message::{OWN_VERSIONS, WIRE_VERSION};
use stillframe_core::roster::Edit;

use crate::common::{Cluster, until};
use crate::rosters::assert_says;

const UNSPOKEN: u16 = WIRE_VERSION + 1;

impl Cluster {
    /// Adds it to the operator's file as one that may have been submitted, and asks no voter.
    pub fn sign_version(&self, version: u16) {
        let path = self.dir.path().join("roster.toml");
        let (roster, operator) = (read_roster(&path).unwrap(), path.with_file_name("operator.key"));
        let change = roster.propose(vec![Edit::Version(version)]);
        let next = roster.follow(&[change.sign(&keys::read_secret(&operator).unwrap())]).unwrap();
        replace_roster(&path, &next, &Default::default()).unwrap();
    }
}

#[tokio::test]
async fn no_version_is_signed_or_taken_that_the_voters_do_not_speak() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(3);
    let switch = |version: u16, flags: &str| {
        let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
        cluster.operate(format!("roster version {version} {node} {flags}").trim_end())
    };
    let said = switch(UNSPOKEN, "--leave-behind=4").unwrap_err();
    assert_says(said.clone(), &format!("Speak only {OWN_VERSIONS}: 0, 1, 2."));
    assert_says(said.clone(), "Gave no signed answer: 3.");
    assert_says(said, "4 voters would be left behind, and the fleet tolerates 1");
    assert_says(switch(WIRE_VERSION, "").unwrap(), "in force already");
    assert_says(cluster.operate("roster show").unwrap(), "Roster 0 ");

    cluster.sign_version(UNSPOKEN);
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "4 voters would be left behind");
    let refusal = cluster.client(0).submit_roster(cluster.last_change("roster.toml")).await;
    assert_says(refusal.unwrap_err().to_string(), "this program speaks only");
    // The way back is a switch like any other.
    assert_says(switch(WIRE_VERSION, "").unwrap_err(), "give --leave-behind 1");
    let said = switch(WIRE_VERSION, "--leave-behind=1 --dry-run").unwrap();
    assert_says(said, &format!("Wire version: {WIRE_VERSION}"));
    // It leads through the pending switch, about which the voters are asked too.
    let said = switch(WIRE_VERSION, "--leave-behind=1").unwrap_err();
    assert_says(said, &format!("roster 1 would put wire version {UNSPOKEN} in force"));
    assert_eq!(cluster.client(0).status().await.unwrap().roster, 0);
}

#[test]
fn a_node_does_not_start_under_a_version_that_it_does_not_speak() {
    let cluster = Cluster::init(1);
    cluster.sign_version(UNSPOKEN);
    cluster.copy("roster.toml", "node-0/roster.toml");
    fs::remove_dir_all(cluster.folder(0).join("data")).unwrap();
    let refusal = format!("roster 1 puts wire version {UNSPOKEN} in force");
    assert_says(cluster.operate("node --dir=node-0 --check-settings").unwrap_err(), &refusal);
    let output = cluster.command(0).output().unwrap();
    assert_says(String::from_utf8(output.stderr).unwrap(), &refusal);
    assert_eq!(output.status.code(), Some(4));
}

#[tokio::test]
async fn a_shared_setting_reaches_every_member_through_the_roster() {
    let cluster = Cluster::running(4).await;
    for (wrong, why) in [("poll_gap_ms=0", "from 1 to 500"), ("rest_percent=3", "in node.toml")] {
        assert_says(cluster.operate(&format!("roster set {wrong}")).unwrap_err(), why);
    }
    let said = cluster.operate("roster set tuning.poll_gap_ms=20 cutter_rounds=2").unwrap();
    assert_says(said, "Setting: cutter_rounds = 2\nSetting: poll_gap_ms = 20\n");
    cluster.submit(0, "roster.toml").unwrap();
    until("the last node has it", async || cluster.has_the_operators_file(3)).await;
    assert_says(cluster.operate("roster show --roster=node-3/roster.toml").unwrap(), "gap_ms = 20");
    cluster.update(3, "after").await;
    assert_eq!(cluster.scan(0).await[3], "after");
}

#[tokio::test]
async fn a_pending_switch_is_put_to_the_voters_of_its_own_roster() {
    let cluster = Cluster::running(4).await;
    cluster.sign_version(UNSPOKEN);
    cluster.operate("roster retire 3").unwrap();
    let said = cluster.operate(&format!("roster version {UNSPOKEN} --node={}", cluster.url(0)));
    assert_says(said.unwrap_err(), "0 of 4 voters");
}
