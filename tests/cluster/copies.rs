//! A node does not vote from a copy of its log, until it has caught up or has the operator's word.

use std::process::Command;

use crate::common::{Cluster, side_by_side, succeed, until};
use crate::formats::restore;
use crate::old_rosters::REVIVAL;
use crate::rosters::assert_says;

impl Cluster {
    pub fn shell(&self, script: &str) {
        succeed(Command::new("sh").current_dir(&self.dir).args(["-ec", script]));
    }

    fn replace_with_a_copy(&mut self, node: usize) {
        self.kill(node);
        self.shell(&format!("mv node-{node} aside; cp -a aside node-{node}; rm -r aside"));
    }

    pub fn trust_copy(&self, node: usize) {
        let said = self.operate(&format!("trust-copy --dir=node-{node}")).unwrap();
        assert_says(said, "may now vote");
    }

    async fn grow_to_a_pair(&mut self) {
        self.grow_to_a_pair_if(false).await;
    }

    /// If the founder `is_confined` to `data/`, the change is refused until it has been given the file.
    async fn grow_to_a_pair_if(&mut self, is_confined: bool) {
        let (second, site) = self.new_site();
        self.operate(&format!("roster add {site}")).unwrap();
        self.copy("roster.toml", "node-1/roster.toml");
        self.start(second);
        self.ready_to_listen(second).await;
        if is_confined {
            assert_says(self.submit(0, "roster.toml").unwrap_err(), "node 0, which cannot save it");
            self.update(0, "still served").await;
            self.copy("roster.toml", "node-0/roster.toml");
        }
        self.submit(0, "roster.toml").unwrap();
        self.ready(second).await;
    }

    async fn assert_waits_as_a_copy(&mut self, node: usize) {
        self.process(node).logs("its data is a copy").await;
        self.assert_serves_nothing(node).await;
        assert_says(self.client(node).status().await.unwrap().summary, "trust-copy");
    }
}

#[test]
fn a_founders_backup_does_not_serve_its_first_roster() {
    let restored_by = async |restore: &str| {
        let mut cluster = Cluster::running(1).await;
        cluster.kill(0);
        cluster.shell("cp -a node-0 backup");
        cluster.start_all().await;
        cluster.grow_to_a_pair().await;
        cluster.grow().await;
        cluster.grow().await;
        cluster.update(0, "saved").await;

        cluster.blackout();
        cluster.shell(restore);
        // The first start must not make the copy any better for the second.
        for _ in 0..2 {
            cluster.start(0);
            cluster.assert_waits_as_a_copy(0).await;
            cluster.kill(0);
        }
        cluster.start_all().await;
        assert_eq!(cluster.scan(0).await[0], "saved");
    };
    let restores = [
        "rm -r node-0; cp -a backup node-0",
        "rm -r node-0; mv backup node-0",
        "rm node-0/roster.*; cp -a backup/. node-0",
    ];
    side_by_side(restores, restored_by);
}

#[tokio::test]
async fn a_copy_catches_up_from_a_quorum_and_is_then_as_good_as_any_disk() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "saved").await;
    cluster.blackout();
    cluster.replace_with_a_copy(0);
    (0..3).for_each(|node| cluster.start(node));
    cluster.assert_waits_as_a_copy(0).await;
    cluster.start_all().await;

    cluster.blackout();
    (0..3).for_each(|node| cluster.start(node));
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await[0], "saved");
}

#[tokio::test]
async fn the_operators_word_lets_a_copy_serve_and_no_copy_of_that() {
    let mut cluster = Cluster::running(1).await;
    cluster.update(0, "saved").await;
    cluster.replace_with_a_copy(0);
    cluster.trust_copy(0);
    cluster.replace_with_a_copy(0);
    cluster.start(0);
    cluster.assert_waits_as_a_copy(0).await;
    assert_says(cluster.operate("trust-copy --dir=node-0").unwrap_err(), "another process");

    cluster.kill(0);
    cluster.trust_copy(0);
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await, ["saved"]);
}

#[tokio::test]
async fn the_word_does_nothing_for_a_first_log_or_an_empty_disk() {
    let cluster = Cluster::init(1);
    for damage in ["true", "rm -r node-0/data"] {
        cluster.shell(damage);
        assert_says(cluster.operate("trust-copy --dir=node-0").unwrap(), "was not changed");
    }
}

#[tokio::test]
async fn a_volume_is_no_copy_under_another_mount_or_with_new_owners_and_modes() {
    let mut cluster = Cluster::init(1);
    cluster.shell("cp -a node-0 volume");
    cluster.use_key_after("mount --bind volume node-0").await;
    cluster.shell("mv volume moved; chown -R $(id -u) moved; chmod -R g+rw moved/data");
    cluster.start_after(&format!("{} && mount --bind moved node-0", cluster.reboot("second")));
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await, ["saved"]);
}

#[tokio::test]
async fn a_backup_from_before_an_upgrade_is_a_copy_in_a_folder_that_has_been_upgraded() {
    let mut cluster = restore("disk-4");
    cluster.shell("for n in 0 1 2; do cp -a node-$n/data backup-$n; done");
    cluster.start_all().await;
    cluster.blackout();
    // A whole quorum goes back, so no peer can show it a vote that it has forgotten.
    cluster.shell("for n in 0 1 2; do cp -a backup-$n/. node-$n/data; done");
    for _ in 0..2 {
        (0..3).for_each(|node| cluster.start(node));
        cluster.assert_waits_as_a_copy(0).await;
        cluster.blackout();
    }
}

#[tokio::test]
async fn an_idle_node_stops_when_its_log_is_replaced_and_then_catches_up() {
    let mut cluster = Cluster::running(4).await;
    cluster.shell("cp node-0/data/log backup");
    // The update needs the vote of node 0.
    cluster.kill(3);
    cluster.update(0, "saved").await;
    cluster.start_all().await;
    cluster.shell("mv backup node-0/data/log");
    cluster.nodes[0].take().unwrap().fails_with("deleted or replaced").await;
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await[0], "saved");
}

#[tokio::test]
async fn a_locked_folder_serves_no_earlier_roster_from_beneath_its_volume() {
    let key = "mount --bind node-0/secret.key node-0/secret.key";
    locked_folder_serves_no_earlier_roster(key, false, |cluster| {
        assert_says(cluster.operate("trust-copy --dir=node-0").unwrap_err(), "has run since");
    })
    .await;
}

#[tokio::test]
async fn a_locked_folder_serves_no_earlier_roster_although_its_key_is_read_only() {
    let mounts = format!("{KEPT_VAR_TMP} && mount -t tmpfs none /dev/shm");
    locked_folder_serves_no_earlier_roster(&mounts, false, |_| {}).await;
}

/// As `deploy/tmpfiles.conf` leaves it.
pub const KEPT_VAR_TMP: &str =
    "mkdir -p var && touch var/stillframe-notes-last && mount --bind var /var/tmp";

#[tokio::test]
async fn nor_does_a_new_container_that_shares_only_memory_with_the_last() {
    let mounts = "mkdir -p shm && mount --bind shm /dev/shm && mount -t tmpfs none /var/tmp";
    locked_folder_serves_no_earlier_roster(mounts, true, |_| {}).await;
}

/// Neither a `/var/tmp` that may be cleaned nor one in memory counts as lasting.
#[test]
fn a_voter_with_nowhere_lasting_to_write_votes_only_once_it_has_the_rosters_file() {
    let with_var_tmp = async |mount: &str| {
        let mut cluster = Cluster::running(4).await;
        cluster.kill(0);
        let locked = format!(
            "{mount} && mount --bind node-0 node-0 && mount --bind node-0/data node-0/data && \
             mount -o remount,bind,ro node-0"
        );
        cluster.start_after(&locked);
        cluster.start_all().await;
        cluster.operate("roster move 1 --region=north").unwrap();
        cluster.copy("roster.toml", "unsubmitted.toml");
        cluster.submit_once_all_are_heard(1).await;
        cluster.process(0).logs("cannot save roster 1").await;
        cluster.copy("unsubmitted.toml", "node-0/roster.toml");

        // The rest need its vote, which a restart does not free either.
        cluster.kill(0);
        cluster.start_after(&locked);
        cluster.process(0).logs("cannot save roster 1").await;
        cluster.kill(3);
        assert!(cluster.client(1).with_timeout(REVIVAL).update("unsaved").await.is_err());
        let is_named = async || {
            let status = cluster.client(0).status().await.unwrap();
            !status.ready && status.summary.contains("cannot save roster 1")
        };
        until("its status names the cause", is_named).await;

        cluster.copy("roster.toml", "node-0/roster.toml");
        cluster.ready(0).await;
        cluster.update(1, "saved").await;
    };
    let in_memory = "mount -t tmpfs none /var/tmp && touch /var/tmp/stillframe-notes-last";
    side_by_side(["mkdir -p var && mount --bind var /var/tmp", in_memory], with_var_tmp);
}

/// `mount` makes one more place writable. `check` runs once the old data has been refused.
async fn locked_folder_serves_no_earlier_roster(
    mount: &str,
    is_confined: bool,
    check: impl FnOnce(&Cluster),
) {
    let locked_with = |data: &str| {
        format!(
            "mount --bind node-0 node-0 && {mount} && \
             mount --bind {data} node-0/data && mount -o remount,bind,ro node-0"
        )
    };
    let mut cluster = Cluster::running(1).await;
    cluster.kill(0);
    cluster.copy("roster.toml", "first.toml");
    cluster.shell("mv node-0/data beneath; cp -a beneath node-0/data");
    cluster.trust_copy(0);
    cluster.shell("mv node-0/data volume; mv beneath node-0/data");
    cluster.start_after(&locked_with("volume"));
    cluster.ready(0).await;
    cluster.grow_to_a_pair_if(is_confined).await;
    cluster.update(0, "saved").await;

    cluster.blackout();
    // Only the note is to protect it.
    cluster.copy("first.toml", "node-0/roster.toml");
    cluster.start_after(&locked_with("node-0/data"));
    cluster.assert_waits_as_a_copy(0).await;
    cluster.kill(0);
    check(&cluster);
    if is_confined {
        cluster.copy("roster.toml", "node-0/roster.toml");
    }
    cluster.start_after(&locked_with("volume"));
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await[0], "saved");
}

#[tokio::test]
async fn the_word_is_refused_for_a_backup_over_a_later_log_until_the_node_has_caught_up() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(0);
    cluster.shell("tar -cf backup node-0");
    cluster.start_all().await;
    cluster.update(0, "new").await;
    cluster.blackout();
    cluster.shell("tar -xf backup");
    // An operator hears of the command from the node, whose start must not erase the signs.
    for _ in 0..2 {
        assert_says(cluster.operate("trust-copy --dir=node-0").unwrap_err(), "has run since");
        cluster.start(0);
        cluster.assert_waits_as_a_copy(0).await;
        cluster.kill(0);
    }
    cluster.start_all().await;
    // The update needs the vote of node 0.
    cluster.kill(3);
    cluster.update(0, "newer").await;
    cluster.replace_with_a_copy(0);
    cluster.trust_copy(0);
}
