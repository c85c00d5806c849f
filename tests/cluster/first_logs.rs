//! A log that a command made says that its key has signed nothing, and is believed only once.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use stillframe_core::Node;
use stillframe_store::format::recover;
use stillframe_store::{Locked, Log};

use crate::common::{Cluster, PROGRAM, Process, stillframe, succeed, until};
use crate::disks::start_faulty;
use crate::formats::restore;
use crate::rosters::assert_says;

impl Cluster {
    /// As when a volume is made of a copy of `data/`.
    fn copy_data(&self) {
        succeed(Command::new("cp").current_dir(&self.dir).args(["-a", "node-0/data", "other"]));
    }

    /// As when that volume is mounted, or fails to be.
    fn swap_data(&mut self) {
        self.kill(0);
        for (from, to) in [("node-0/data", "aside"), ("other", "node-0/data"), ("aside", "other")] {
            for name in ["log", "receipt"] {
                let path = |folder| self.dir.path().join(folder).join(name);
                fs::create_dir_all(self.dir.path().join(to)).unwrap();
                fs::rename(path(from), path(to)).unwrap();
            }
        }
    }

    async fn assert_the_copy_is_not_believed(&mut self, start: impl Fn(&mut Self)) {
        start(self);
        self.ready(0).await;
        self.update(0, "saved").await;
        self.swap_data();
        // The first start must not make the copy any better for the second.
        for _ in 0..2 {
            start(self);
            self.process(0).logs("this key has been in use").await;
            self.process(0).logs("its data is empty").await;
            assert!(!self.client(0).is_ready().await);
            self.kill(0);
        }
        self.swap_data();
        start(self);
        self.ready(0).await;
        assert_eq!(self.scan(0).await, ["saved"]);
    }
}

#[tokio::test]
async fn a_copy_of_the_first_log_counts_as_empty_once_the_key_has_been_used() {
    let mut cluster = Cluster::init(1);
    cluster.copy_data();
    cluster.assert_the_copy_is_not_believed(|cluster| cluster.start(0)).await;
}

#[tokio::test]
async fn so_it_does_in_a_folder_that_the_node_may_not_write_to() {
    let mut cluster = Cluster::init(1);
    let folder = cluster.folder(0);
    let set_mode = |mode| fs::set_permissions(&folder, fs::Permissions::from_mode(mode)).unwrap();
    cluster.copy_data();
    set_mode(0o555);
    // In a namespace of its own, even root is held to the folder's mode.
    let start = |cluster: &mut Cluster| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", PROGRAM, "node", "--dir"]).arg(&folder);
        cluster.nodes[0] = Some(Process::spawn(&mut unshare));
    };
    cluster.assert_the_copy_is_not_believed(start).await;
    assert!(!folder.join("secret.used").exists());
    set_mode(0o755);
}

#[tokio::test]
async fn so_does_a_copy_of_the_log_that_begins_a_restart() {
    let mut cluster = Cluster::running(1).await;
    cluster.kill(0);
    cluster.operate("roster restart --empty").unwrap();
    cluster.copy("roster.toml", "node-0/roster.toml");
    cluster.operate("roster begin --dir=node-0").unwrap();
    cluster.copy_data();
    cluster.assert_the_copy_is_not_believed(|cluster| cluster.start(0)).await;

    cluster.kill(0);
    fs::remove_dir_all(cluster.folder(0).join("data")).unwrap();
    fs::remove_file(cluster.folder(0).join("roster.proof")).ok();
    assert_says(cluster.operate("roster begin --dir=node-0").unwrap(), "was not changed");
}

#[tokio::test]
async fn a_first_start_that_is_cut_short_can_be_repeated() {
    let mut cluster = Cluster::init(1);
    let faults = cluster.dir.path().to_owned();
    // The node's first write is in `log.next`, and has not replaced the first log.
    fs::write(faults.join("log.next"), "").unwrap();
    start_faulty(&mut cluster, 0);
    until("the first write hangs", async || faults.join("hung").exists()).await;
    cluster.kill(0);
    cluster.start_all().await;
    cluster.update(0, "saved").await;
}

impl Cluster {
    /// Starts node 0 in namespaces of its own, after the shell commands `mounts`.
    pub fn start_after(&mut self, mounts: &str) {
        self.run_after(mounts, "node --dir node-0");
    }

    fn run_after(&mut self, mounts: &str, command: &str) {
        self.nodes[0] = Some(self.spawn_after(mounts, command));
    }

    pub fn spawn_after(&self, mounts: &str, command: &str) -> Process {
        let mut unshare = Command::new("unshare");
        unshare.current_dir(&self.dir).args(["--map-root-user", "--mount", "sh", "-c"]);
        unshare.args([&format!("{mounts} && exec \"$0\" {command}"), PROGRAM]);
        Process::spawn(&mut unshare)
    }

    /// The commands that make it seem that the machine has booted again.
    pub fn reboot(&self, boot: &str) -> String {
        fs::write(self.dir.path().join(boot), boot).unwrap();
        format!(
            "mount --bind {boot} /proc/sys/kernel/random/boot_id && mount -t tmpfs none /dev/shm"
        )
    }

    fn copy_folder(&self) {
        succeed(Command::new("cp").current_dir(&self.dir).args(["-a", "node-0", "volume"]));
    }

    async fn assert_it_counts_as_empty(&mut self, cause: &str) {
        self.process(0).logs(cause).await;
        self.process(0).logs("its data is empty").await;
        assert!(!self.client(0).is_ready().await);
        self.kill(0);
    }

    pub async fn use_key_after(&mut self, mounts: &str) {
        self.start_after(mounts);
        self.ready(0).await;
        self.update(0, "saved").await;
        self.kill(0);
    }
}

const VOLUME: &str = "mount --bind volume node-0";
pub const READ_ONLY: &str = "mount --bind node-0 node-0 && mount --bind node-0/data node-0/data && \
                         mount -o remount,bind,ro node-0";

#[tokio::test]
async fn so_it_does_where_the_whole_folder_falls_back() {
    for is_restart in [false, true] {
        let mut cluster = Cluster::init(1);
        if is_restart {
            cluster.use_key_after("true").await;
            cluster.lose_data(0);
            cluster.operate("roster restart --empty").unwrap();
            cluster.copy("roster.toml", "node-0/roster.toml");
            cluster.operate("roster begin --dir=node-0").unwrap();
        }
        cluster.copy_folder();
        cluster.use_key_after(VOLUME).await;

        cluster.start(0);
        cluster.assert_it_counts_as_empty("this key has been in use").await;
        assert_says(cluster.operate("first-start --dir=node-0").unwrap_err(), "has been in use");
        cluster.start_after(&cluster.reboot("second"));
        cluster.assert_it_counts_as_empty("before this one's boot").await;

        cluster.start_after(&format!("{} && {VOLUME}", cluster.reboot("third")));
        cluster.ready(0).await;
        assert_eq!(cluster.scan(0).await, ["saved"]);
    }
}

#[tokio::test]
async fn so_it_does_in_a_folder_that_is_mounted_read_only() {
    let mut cluster = Cluster::init(1);
    cluster.copy_folder();
    cluster.use_key_after(&format!("{READ_ONLY} && mount --bind volume/data node-0/data")).await;
    cluster.start_after(READ_ONLY);
    cluster.assert_it_counts_as_empty("this key has been in use").await;
}

#[tokio::test]
async fn a_first_start_that_can_be_noted_nowhere_is_refused() {
    let mut cluster = Cluster::init(1);
    let locked = "mount --bind /dev/shm /dev/shm && mount -o remount,bind,ro /dev/shm";
    cluster.start_after(&format!("{READ_ONLY} && {locked}"));
    cluster.process(0).logs("a first start must be noted").await;
}

#[tokio::test]
async fn a_container_that_has_lost_its_memory_with_its_folder_does_not_start_afresh() {
    let mut cluster = Cluster::init(1);
    cluster.copy_folder();
    let container = "mount -t tmpfs none /dev/shm";
    let permit = "\"$0\" first-start --dir node-0";
    cluster.use_key_after(&format!("{container} && {VOLUME} && {permit}")).await;
    cluster.start_after(container);
    cluster.process(0).logs("logind's RemoveIPC").await;
    cluster.assert_it_counts_as_empty("with another /dev/shm").await;
}

#[tokio::test]
async fn a_first_log_of_an_earlier_release_takes_the_operators_word() {
    let mut cluster = Cluster::init(1);
    let identity = recover(&fs::read(cluster.log_file(0)).unwrap()).unwrap().header.identity;
    let data = Locked::take(&cluster.folder(0).join("data")).unwrap();
    Log::create(data, identity, &[&Node::first_record()]).unwrap();
    cluster.start(0);
    cluster.assert_it_counts_as_empty("by an earlier release").await;
    cluster.operate("first-start --dir=node-0").unwrap();
    cluster.use_key_after("true").await;
}

#[tokio::test]
async fn up_does_not_give_the_operators_word() {
    let mut cluster = Cluster::init(1);
    cluster.copy_folder();
    cluster.use_key_after(VOLUME).await;
    cluster.run_after(&cluster.reboot("second"), "up --dir .");
    cluster.assert_it_counts_as_empty("before this one's boot").await;
}

#[tokio::test]
async fn in_another_boot_a_first_start_takes_the_operators_word() {
    let mut cluster = Cluster::init(1);
    cluster.start_after(&cluster.reboot("second"));
    cluster.assert_it_counts_as_empty("stillframe first-start").await;
    let permit = format!("{} && \"$0\" first-start --dir node-0", cluster.reboot("second"));
    cluster.use_key_after(&permit).await;

    assert_says(cluster.operate("first-start --dir=node-0").unwrap(), "was not changed");
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await, ["saved"]);
    cluster.kill(0);
    fs::remove_dir_all(cluster.folder(0).join("data")).unwrap();
    assert!(!stillframe("first-start", &cluster.folder(0)).output().unwrap().status.success());
}

#[tokio::test]
async fn a_node_that_has_been_started_may_wait_for_its_peers_through_a_reboot() {
    let mut cluster = Cluster::init(2);
    cluster.start(0);
    cluster.ready_to_listen(0).await;
    cluster.kill(0);
    cluster.start_after(&cluster.reboot("second"));
    cluster.start_all().await;
    cluster.update(0, "saved").await;
}

#[tokio::test]
async fn a_trial_cluster_can_be_told_to_start_over() {
    let mut cluster = Cluster::init(1);
    cluster.copy_folder();
    cluster.use_key_after(VOLUME).await;
    cluster.operate("first-start --again --dir=node-0").unwrap();
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await, [""]);
}

#[tokio::test]
async fn first_start_ties_a_new_key_to_no_cluster() {
    let mut cluster = Cluster::empty(1);
    let keygen = format!("keygen --dir=node-0 --api-port={}", cluster.ports.api(0));
    cluster.operate(&keygen).unwrap();
    let (dir, port) = (cluster.dir.path(), cluster.ports.peer(0));
    fs::write(dir.join("hosts.csv"), format!("host,port\n127.0.0.1,{port}\n")).unwrap();
    cluster.copy("node-0/public.key", &format!("127.0.0.1-{port}.key"));
    for name in ["a", "b"] {
        fs::create_dir(dir.join(name)).unwrap();
        let out = format!("{name}/roster.toml");
        cluster.operate(&format!("roster --hosts=hosts.csv --keys=. --out={out}")).unwrap();
        cluster.copy(&out, "node-0/roster.toml");
        cluster.operate("first-start --dir=node-0").unwrap();
    }
    cluster.start_all().await;
}

#[tokio::test]
async fn a_copy_of_a_log_whose_node_waited_for_its_peers_counts_as_empty() {
    let mut cluster = Cluster::init(2);
    cluster.start(0);
    cluster.ready_to_listen(0).await;
    cluster.kill(0);
    cluster.copy_folder();
    cluster.start_after(VOLUME);
    cluster.assert_it_counts_as_empty("by copying").await;
}

impl Cluster {
    /// [`Cluster::reboot`], for a fixture whose signed roster cannot be given this test's ports.
    fn reboot_on_own_port(&self, boot: &str) -> String {
        let port = self.ports.peer(0);
        format!("{} && export STILLFRAME_SET=peers.listen=127.0.0.1:{port}", self.reboot(boot))
    }
}

/// Release 0.2.0 made the fixture: one site saved "salvaged", was restarted from its own salvage,
/// and ran `roster begin`.
#[tokio::test]
async fn a_restart_that_an_earlier_release_began_takes_the_operators_word() {
    let mut cluster = restore("disk-3-begun");
    cluster.copy_folder();
    let (boot, permit) = (cluster.reboot_on_own_port("first"), "\"$0\" first-start --dir node-0");
    cluster.use_key_after(&format!("{boot} && {VOLUME} && {permit}")).await;

    // The volume fails to mount. The first start converts the log, and the second must still know it.
    for boot in ["second", "third"] {
        cluster.start_after(&cluster.reboot_on_own_port(boot));
        cluster.assert_it_counts_as_empty("by an earlier release").await;
    }
    cluster.start_after(&format!("{} && {permit}", cluster.reboot_on_own_port("fourth")));
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await, ["salvaged"]);
}

/// The same site, once a node of release 0.2.0 had gone on to save "later".
#[tokio::test]
async fn a_restart_in_which_an_earlier_release_has_voted_needs_no_word() {
    let mut cluster = restore("disk-3-restarted");
    cluster.start_after(&cluster.reboot_on_own_port("first"));
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await, ["later"]);
}
