//! An operator's mistake stops the node at once, with the cause, and loses nothing.

use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use crate::common::{Cluster, Process, stillframe};

async fn refuses(cluster: &Cluster, cause: &str) {
    Process::spawn(&mut cluster.command(0)).fails_with(cause).await;
}

#[tokio::test]
async fn a_misspelt_setting() {
    let cluster = Cluster::init(1);
    let misspelt = Process::spawn(cluster.command(0).arg("--set=api.lisen=127.0.0.1:1"));
    misspelt.fails_with("unknown field `lisen`").await;
    fs::write(cluster.folder(0).join("node.toml"), "[tuning]\npatiense_min_ms = 9\n").unwrap();
    refuses(&cluster, "unknown field `patiense_min_ms`").await;
}

#[tokio::test]
async fn data_of_another_cluster_or_member() {
    let (cluster, other) = (Cluster::init(4), Cluster::init(1));
    for (log, cause) in
        [(other.log_file(0), "another cluster"), (cluster.log_file(1), "another member")]
    {
        fs::copy(&log, cluster.log_file(0)).unwrap();
        refuses(&cluster, cause).await;
        assert_eq!(fs::read(cluster.log_file(0)).unwrap(), fs::read(log).unwrap());
    }
}

#[tokio::test]
async fn another_clusters_roster() {
    let (cluster, other) = (Cluster::init(1), Cluster::init(1));
    fs::copy(other.folder(0).join("roster.toml"), cluster.folder(0).join("roster.toml")).unwrap();
    refuses(&cluster, "does not list this node's key").await;
}

#[tokio::test]
async fn a_roster_with_a_false_proof() {
    let cluster = Cluster::init(4);
    let key = |node| fs::read_to_string(cluster.folder(node).join("public.key")).unwrap();
    let (proof, path) = (256..352, cluster.folder(0).join("roster.toml"));
    let roster = fs::read_to_string(&path).unwrap();
    fs::write(path, roster.replace(&key(2)[proof.clone()], &key(3)[proof])).unwrap();
    refuses(&cluster, "member 2 has a bad key").await;
}

#[tokio::test]
async fn a_port_in_use() {
    let cluster = Cluster::init(1);
    for port in [cluster.ports.api(0), cluster.ports.peer(0)] {
        let _holder = TcpListener::bind(("127.0.0.1", port)).unwrap();
        refuses(&cluster, &format!("127.0.0.1:{port}, as the port is in use")).await;
    }
}

#[tokio::test]
async fn two_processes_on_one_folder() {
    let cluster = Cluster::running(1).await;
    cluster.update(0, "kept").await;
    refuses(&cluster, "another process is using").await;
    assert_eq!(cluster.scan(0).await, ["kept"]);
}

#[tokio::test]
async fn a_secret_that_others_can_read() {
    let cluster = Cluster::init(1);
    let secret = cluster.folder(0).join("secret.key");
    assert_eq!(secret.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(secret, Permissions::from_mode(0o644)).unwrap();
    refuses(&cluster, "chmod 600").await;
}

#[tokio::test]
async fn the_clusters_folder_for_a_nodes() {
    let cluster = Cluster::init(1);
    let node = Process::spawn(&mut stillframe("node", cluster.dir.path()));
    node.fails_with("is not a node's folder").await;
}

#[tokio::test]
async fn init_over_a_cluster() {
    let cluster = Cluster::init(1);
    let secret = || fs::read(cluster.folder(0).join("secret.key")).unwrap();
    let before = secret();
    let init = Process::spawn(stillframe("init", cluster.dir.path()).arg("--nodes=4"));
    init.fails_with("never overwritten").await;
    assert_eq!(secret(), before);
    assert!(!cluster.folder(1).exists());
}
