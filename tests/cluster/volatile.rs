//! Only a trial cluster runs on storage that a blackout would erase.

use std::fs;
use std::process::Command;

use crate::common::{Cluster, PROGRAM, Process, stillframe, succeed};

const OVERLAY: &str = "mkdir top/upper top/work; \
                       mount -t overlay overlay -o lowerdir=node-0,upperdir=top/upper,workdir=top/work";

/// Ways to mount a copy of `node-0` at `site`, each with the cause that the node must name.
fn mounts() -> [(String, &'static str); 6] {
    let layer = "an overlay whose upper layer is in memory";
    [
        ("mount -t tmpfs none site; cp -a node-0/. site".into(), "a file system in memory"),
        ("mount -t ramfs none site; cp -a node-0/. site".into(), "a file system in memory"),
        (
            "cp -a node-0/. site; mount -t tmpfs none site/data; cp -a node-0/data site".into(),
            "a file system in memory",
        ),
        (format!("mount -t tmpfs none top; {OVERLAY} site"), layer),
        // As when the overlay was made before the root was changed, or outside a container.
        (format!("mount -t tmpfs none top; {OVERLAY} site; umount -l top"), layer),
        (format!("{OVERLAY},volatile site"), "an overlay that is mounted `volatile`"),
    ]
}

/// A cluster of one, so it dials no one. It lies beside the build, since /tmp may be in memory.
fn start(host: &str, mount: &str) -> Cluster {
    let mut cluster = Cluster::empty(1);
    cluster.dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let dir = cluster.dir.path();
    fs::write(dir.join("hosts.csv"), host).unwrap();
    let mut init = stillframe("init", dir);
    succeed(init.arg("--hosts").arg(dir.join("hosts.csv")).args(cluster.ports.args()));
    let script = format!(
        "mkdir site top; {mount}; exec \"$0\" node --dir site --set=peers.listen=127.0.0.1:{}",
        cluster.ports.peer(0)
    );
    let mut unshare = Command::new("unshare");
    unshare.current_dir(dir).args(["--map-root-user", "--mount", "sh", "-ec", &script, PROGRAM]);
    cluster.nodes[0] = Some(Process::spawn(&mut unshare));
    cluster
}

#[tokio::test]
async fn a_site_refuses_storage_that_a_blackout_would_erase() {
    for (mount, cause) in mounts() {
        let mut cluster = start("192.0.2.1", &mount);
        cluster.nodes[0].take().unwrap().fails_with(&format!("site/data is on {cause}")).await;
    }
}

#[tokio::test]
async fn a_site_runs_on_an_overlay_whose_upper_layer_is_on_a_disk() {
    let cluster = start("192.0.2.1", &format!("{OVERLAY} site"));
    cluster.ready(0).await;
    assert_eq!(cluster.client(0).status().await.unwrap().warnings, [""; 0]);
    assert_eq!(cluster.metric(0, "stillframe_disk_volatile").await, 0.0);
}

#[tokio::test]
async fn a_trial_cluster_runs_there_and_says_what_it_cannot_promise() {
    for (mount, cause) in mounts() {
        let cluster = start("localhost", &mount);
        cluster.ready(0).await;
        cluster.update(0, "for now").await;
        let warnings = cluster.client(0).status().await.unwrap().warnings.concat();
        assert!(warnings.contains(cause), "{warnings}");
        assert!(warnings.contains("can erase acknowledged updates"), "{warnings}");
        assert_eq!(cluster.metric(0, "stillframe_disk_volatile").await, 1.0);
    }
}
