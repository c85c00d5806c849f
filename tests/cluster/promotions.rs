//! A promoted site and one voter's lost disk are not two faults, whatever became of the site during its promotion.

use std::fs;
use std::process::Command;

use stillframe_client::wire::Kind;

use crate::common::{Cluster, side_by_side, succeed, until};
use crate::first_logs::READ_ONLY;
use crate::roles::running;

impl Cluster {
    /// Four voters, and a follower that has served and is now off.
    async fn with_stopped_follower() -> Self {
        let mut cluster = running(&["voter", "voter", "voter", "voter", "follower"]).await;
        cluster.update(4, "as a follower").await;
        let note = cluster.folder(4).join("data/unvoted");
        until("the follower has noted that it has not voted", async || note.exists()).await;
        cluster.kill(4);
        cluster
    }

    async fn promote_the_follower(&self) {
        self.operate("roster promote 4 --key=node-4/public.key").unwrap();
        self.submit_once_all_are_heard(0).await;
    }
}

#[test]
fn a_follower_that_was_off_for_its_promotion_never_counts_among_the_f() {
    side_by_side(["as it was", "with the new file", "writing only to data/"], async |how| {
        let mut cluster = Cluster::with_stopped_follower().await;
        cluster.promote_the_follower().await;
        cluster.lose_data(3);
        cluster.start(3);
        if how == "with the new file" {
            cluster.copy("roster.toml", "node-4/roster.toml");
        }
        if how == "writing only to data/" {
            let mounts = READ_ONLY.replace("node-0", "node-4");
            cluster.nodes[4] = Some(cluster.spawn_after(&mounts, "node --dir node-4"));
        } else {
            cluster.start(4);
        }
        cluster.becomes(4, Kind::Voter).await;
        cluster.ready(3).await;
        assert_eq!(cluster.scan(3).await[4], "as a follower");
    });
}

#[test]
fn a_promoted_site_gets_no_second_empty_log_from_an_old_note() {
    side_by_side(["a copy of the folder", "the old data/ itself"], async |what| {
        let mut cluster = Cluster::with_stopped_follower().await;
        let (folder, old) = (cluster.folder(4), cluster.dir.path().join("old"));
        // The site goes on in a copy of what is put aside, as on a volume that is mounted over it.
        let replaced = if what == "a copy of the folder" { folder } else { folder.join("data") };
        succeed(Command::new("cp").arg("-a").args([&replaced, &old]));
        if what == "the old data/ itself" {
            let note = |data: &std::path::Path| data.join("unvoted");
            fs::rename(note(&replaced), note(&old)).unwrap();
        }
        cluster.promote_the_follower().await;
        cluster.start(4);
        cluster.becomes(4, Kind::Voter).await;
        cluster.update(4, "as a voter").await;

        cluster.kill_together(0..5);
        fs::remove_dir_all(&replaced).and_then(|()| fs::rename(&old, &replaced)).unwrap();
        cluster.copy("roster.toml", "node-4/roster.toml");
        let mounts = cluster.reboot("second");
        cluster.nodes[4] = Some(cluster.spawn_after(&mounts, "node --dir node-4"));
        cluster.process(4).logs("its data is empty").await;
    });
}
