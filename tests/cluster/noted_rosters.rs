//! A vote under a new roster waits for a short note, and not for the files that grow with the roster (H15).

use std::fs;

use crate::common::{Cluster, until};
use crate::rosters::assert_says;

#[tokio::test]
async fn a_voter_votes_before_its_roster_files_are_written_and_its_old_log_is_a_copy() {
    let mut cluster = Cluster::running(1).await;
    cluster.kill(0);
    let (folder, old_log) =
        (cluster.folder(0), fs::read(cluster.folder(0).join("data/log")).unwrap());
    fs::create_dir_all(folder.join("roster.proof/in the way")).unwrap();
    cluster.start_after("mount --bind node-0/roster.toml node-0/roster.toml");
    cluster.ready(0).await;
    let dated = || folder.join("secret.key").metadata().unwrap().modified().unwrap();
    let date = dated();
    cluster.operate("roster set poll_gap_ms=9").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.update(0, "under roster 1").await;
    let note = folder.join("roster.ahead");
    assert!(note.exists() && dated() == date);

    // Only the note tells this log from the newest.
    cluster.kill(0);
    fs::rename(folder.join("data"), cluster.dir.path().join("newest")).unwrap();
    fs::create_dir(folder.join("data")).unwrap();
    fs::write(folder.join("data/log"), old_log).unwrap();
    let mounts = format!("{} && mount -t tmpfs none /var/tmp", cluster.reboot("second"));
    let refusal = cluster.spawn_after(&mounts, "trust-copy --dir node-0");
    refusal.logs("a node has run since this copy was made").await;
    assert_says(fs::read_to_string(&note).unwrap(), " 1\n");

    fs::remove_dir_all(folder.join("data")).unwrap();
    fs::rename(cluster.dir.path().join("newest"), folder.join("data")).unwrap();
    cluster.start_all().await;
    until("the roster file has replaced the note", async || !note.exists()).await;
    assert_eq!(cluster.scan(0).await, ["under roster 1"]);
}
