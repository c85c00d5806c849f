//! One command accepts no round below that which an earlier one has seen.

use std::fs;

use crate::common::{Cluster, stillframe, succeed};
use crate::{assert_fails, command, printed};

#[tokio::test]
async fn a_saved_round_binds_later_commands_but_no_other_node_or_new_cluster() {
    let (mut cluster, state) = (Cluster::running(2).await, tempfile::tempdir().unwrap());
    let run = |cluster: &Cluster, node, words: &[&str]| {
        command(cluster, node, words).env("XDG_STATE_HOME", state.path()).output().unwrap()
    };
    printed(run(&cluster, 0, &["update", "kept"]));
    let folder = state.path().join(format!("stillframe/floors/127.0.0.1_{}", cluster.ports.api(0)));
    let saved = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    fs::rename(&saved, saved.with_extension(u64::MAX.to_string())).unwrap();

    for words in [&["update", "lost"][..], &["scan"], &["scan", "--json"], &["watch"]] {
        let output = run(&cluster, 0, &[words, &["--timeout-ms=2000"]].concat());
        assert_fails(&output, 1, &format!("delete {}", folder.display()));
    }
    assert_eq!(printed(run(&cluster, 1, &["scan", "--slot=0"])), "kept");

    cluster.nodes.iter_mut().for_each(|node| *node = None);
    fs::remove_dir_all(cluster.dir.path()).unwrap();
    succeed(stillframe("init", cluster.dir.path()).arg("--nodes=2").args(cluster.ports.args()));
    cluster.start_all().await;
    printed(run(&cluster, 0, &["update", "new"]));
    assert_eq!(printed(run(&cluster, 0, &["scan", "--slot=0"])), "new");
}
