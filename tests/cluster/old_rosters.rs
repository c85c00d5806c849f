//! Old disks, wrong files and early starts never put a node under the wrong roster.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_config::{read_roster, read_roster_and_fate, replace_roster};
use stillframe_core::handover::Fate;

use crate::common::{Cluster, Process, until};
use crate::rosters::assert_says;

/// Long enough for a quorum of old disks to muster and serve, if they would.
pub const REVIVAL: Duration = Duration::from_secs(4);

impl Cluster {
    /// Four founders that have grown to ten. The first three have kept their old log and roster.
    async fn grown_from_four() -> Self {
        let mut cluster = Self::running(4).await;
        cluster.update(0, "old").await;
        cluster.back_up().await;
        cluster.copy("roster.toml", "first.toml");
        for _ in 4..10 {
            cluster.grow().await;
        }
        cluster.update(0, "new").await;
        cluster
    }

    async fn back_up(&mut self) {
        self.blackout();
        (0..3).for_each(|node| self.copy(&format!("node-{node}/data/log"), &format!("log-{node}")));
        self.start_all().await;
    }

    fn restore_log(&mut self, node: usize) {
        self.lose_data(node);
        fs::create_dir(self.folder(node).join("data")).unwrap();
        self.copy(&format!("log-{node}"), &format!("node-{node}/data/log"));
    }

    /// Leaves the node nothing that is newer than its old log, except for `roster`. The operator's
    /// word lets it vote from that log, as it would from a disk image.
    fn restore(&mut self, node: usize, roster: &str) {
        self.restore_log(node);
        self.copy(roster, &format!("node-{node}/roster.toml"));
        fs::remove_file(self.folder(node).join("roster.proof")).ok();
        self.trust_copy(node);
    }

    pub fn blackout(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.kill(node));
    }

    pub async fn assert_serves_nothing(&self, node: usize) {
        self.ready_to_listen(node).await;
        let client = self.client(node).with_timeout(REVIVAL);
        let (scan, update) = tokio::join!(client.scan(), client.update("lost"));
        assert!(scan.is_err() && update.is_err(), "{scan:?}, {update:?}");
        assert!(!client.is_ready().await);
    }

    async fn reaches(&self, node: usize, roster: u32) {
        let client = self.client(node);
        let is_there = async || client.status().await.is_ok_and(|it| it.roster == roster);
        until(&format!("node {node} is under roster {roster}"), is_there).await;
    }

    /// As an earlier release wrote it, or a `submit` that timed out left it.
    fn copy_without_fate(&self, from: &str, to: &str) {
        let roster = read_roster(&self.dir.path().join(from)).unwrap();
        replace_roster(&self.dir.path().join(to), &roster, &Fate::default()).unwrap();
    }

    fn edit_roster(&self, node: usize, from: &str, to: &str) {
        let path = self.folder(node).join("roster.toml");
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(from));
        // `init` links the copies.
        fs::remove_file(&path).unwrap();
        fs::write(path, text.replace(from, to)).unwrap();
    }
}

#[tokio::test]
async fn old_disks_that_start_first_after_a_blackout_wait_for_the_rest() {
    let mut cluster = Cluster::grown_from_four().await;
    cluster.blackout();
    cluster.copy_without_fate("roster.toml", "unproven.toml");
    (0..3).for_each(|node| cluster.restore(node, "unproven.toml"));
    (0..3).for_each(|node| cluster.start(node));
    cluster.assert_serves_nothing(1).await;
    cluster.process(1).logs("data/ is under roster 0").await;
    let warnings = cluster.client(1).status().await.unwrap().warnings;
    assert_says(warnings.join(" "), "ends at roster 6 and its data at roster 0");
    cluster.start_all().await;
    assert_eq!(cluster.scan(1).await[0], "new");
}

#[tokio::test]
async fn old_disks_are_told_by_members_whose_keys_they_never_knew() {
    let mut cluster = Cluster::grown_from_four().await;
    let (new, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey 3 {site}")).unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.kill(3);
    cluster.start_with_roster(new).await;
    (0..3).for_each(|node| cluster.restore(node, "first.toml"));
    // Alone, it is no quorum of the first roster, and it knows no one who runs.
    cluster.start(0);
    cluster.reaches(0, 7).await;
    for node in [1, 2] {
        cluster.copy("roster.toml", &format!("node-{node}/roster.toml"));
    }
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    assert_eq!(cluster.scan(0).await[0], "new");
    for node in [1, 2] {
        cluster.ready(node).await;
        cluster.update(node, "back").await;
    }
    assert_eq!(cluster.scan(9).await[..3], ["new", "back", "back"]);
}

#[tokio::test]
async fn a_folder_remembers_that_a_roster_has_ended() {
    let mut cluster = Cluster::running(4).await;
    cluster.back_up().await;
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    for node in 0..4 {
        cluster.update(node, "new").await;
        let proof = cluster.folder(node).join("roster.proof");
        until("the proof is saved", async || proof.exists()).await;
    }
    cluster.blackout();
    (0..3).for_each(|node| cluster.restore_log(node));
    (0..3).for_each(|node| cluster.trust_copy(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.assert_serves_nothing(1).await;
    cluster.reaches(1, 1).await;
}

#[tokio::test]
async fn a_retired_key_is_told_so() {
    let mut cluster = Cluster::running(5).await;
    cluster.kill(4);
    cluster.operate("roster retire 4").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.start(4);
    cluster.process(4).logs("its key is retired").await;
    cluster.blackout();
    cluster.start(4);
    cluster.process(4).logs("its key is retired").await;
}

#[tokio::test]
async fn changes_that_may_have_been_submitted_are_ruled_out_by_their_members() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "kept").await;
    let restart_with_roster = |cluster: &mut Cluster, count: usize| {
        cluster.blackout();
        for node in 0..count {
            cluster.copy_without_fate("roster.toml", &format!("node-{node}/roster.toml"));
            cluster.start(node);
        }
    };
    for added in 1..=6 {
        let (_, site) = cluster.new_site();
        cluster.operate(&format!("roster add {site}")).unwrap();
        if added == 2 {
            restart_with_roster(&mut cluster, 3);
            cluster.ready(0).await;
        }
    }
    // Four founders could all be old disks or laggards of ten, so the new sites must speak up.
    restart_with_roster(&mut cluster, 10);
    cluster.ready(0).await;
    assert_eq!(cluster.scan(0).await, ["kept", "", "", ""]);
}

#[tokio::test]
async fn changes_that_were_never_submitted_stall_no_recovery() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "kept").await;
    for _ in 0..6 {
        let (_, site) = cluster.new_site();
        cluster.operate(&format!("roster add {site}")).unwrap();
    }
    cluster.blackout();
    fs::remove_dir_all(cluster.folder(3).join("data")).unwrap();
    for node in 0..4 {
        cluster.copy("roster.toml", &format!("node-{node}/roster.toml"));
        cluster.start(node);
    }
    cluster.ready(3).await;
    assert_eq!(cluster.scan(3).await, ["kept", "", "", ""]);
}

#[tokio::test]
async fn an_old_disk_with_the_current_file_joins_no_quorum_of_an_earlier_roster() {
    let mut cluster = Cluster::running(4).await;
    cluster.back_up().await;
    cluster.copy("roster.toml", "first.toml");
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    until("its file is current", async || cluster.has_the_operators_file(3)).await;
    for current in ["roster.toml", "node-3/roster.toml"] {
        cluster.blackout();
        cluster.restore(0, current);
        cluster.start(0);
        cluster.reaches(0, 1).await;
    }
    // It shows the others that their roster has ended.
    cluster.restore(1, "first.toml");
    cluster.start(1);
    cluster.reaches(1, 1).await;
}

#[tokio::test]
async fn a_site_that_began_a_withdrawn_restart_returns_with_the_right_file() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "kept").await;
    cluster.operate("roster restart --empty").unwrap();
    cluster.lose_data(3);
    cluster.copy("roster.toml", "node-3/roster.toml");
    cluster.operate("roster begin --dir=node-3").unwrap();
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
    cluster.operate(&format!("roster withdraw {node} --timeout-ms=30000")).unwrap();
    cluster.start_with_roster(3).await;
    assert_eq!(cluster.scan(3).await[3], "kept");
    assert!(cluster.has_the_operators_file(3));
}

#[tokio::test]
async fn a_file_with_a_rivals_certificate_is_refused() {
    let cluster = Cluster::running(1).await;
    cluster.copy("roster.toml", "rival.toml");
    cluster.sign_with_a_copy_of_the_key("move 0 --region=rival --roster=rival.toml");
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let [ours, rival] = ["roster.toml", "rival.toml"].map(|file| cluster.dir.path().join(file));
    let (_, fate) = read_roster_and_fate(&ours).unwrap();
    replace_roster(&rival, &read_roster(&rival).unwrap(), &fate).unwrap();
    assert_says(cluster.operate("roster show --roster=rival.toml").unwrap_err(), "has been edited");
}

#[tokio::test]
async fn a_site_that_was_started_early_reports_no_success() {
    let mut cluster = Cluster::running(4).await;
    let (new, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey 3 {site}")).unwrap();
    cluster.copy("roster.toml", &format!("node-{new}/roster.toml"));
    cluster.start(new);
    cluster.ready_to_listen(new).await;
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(new));
    let refusal = cluster.operate(&format!("roster submit {node} --timeout-ms=1000")).unwrap_err();
    assert_says(refusal, "submit to a site that stays");
    cluster.submit_once_all_are_heard(0).await;
    assert_says(cluster.submit(new, "roster.toml").unwrap(), "Roster 1 is in force");
}

#[tokio::test]
async fn success_at_a_retiring_site_means_that_no_one_needs_it() {
    for _ in 0..3 {
        let mut cluster = Cluster::running(7).await;
        cluster.update(0, "kept").await;
        cluster.operate("roster retire 4 5 6").unwrap();
        let client = cluster.client(6);
        until("all are heard", async || client.status().await.unwrap().unheard.is_empty()).await;
        // The old roster has a quorum without these two, and the new one has none.
        [2, 3].into_iter().for_each(|node| cluster.process(node).signal(Signal::STOP));
        let hasty = client.clone().with_timeout(Duration::from_secs(2));
        assert!(hasty.submit_roster(cluster.last_change("roster.toml")).await.is_err());
        [2, 3].into_iter().for_each(|node| cluster.process(node).signal(Signal::CONT));
        until("it is in force", async || cluster.submit(6, "roster.toml").is_ok()).await;

        cluster.blackout();
        (0..4).for_each(|node| cluster.start(node));
        cluster.ready(3).await;
        assert_eq!(cluster.scan(3).await[0], "kept");
    }
}

#[tokio::test]
async fn members_whose_rosters_differ_name_the_line_and_return_with_the_right_file() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "kept").await;
    let port = cluster.ports.peer(1);
    let (right, wrong) = (format!("127.0.0.1:{port}"), format!("localhost:{port}"));
    for (from, to, line) in
        [(&right[..], &wrong[..], "slot 1's address"), ("faults = 1", "faults = 0", "`faults`")]
    {
        for node in [2, 3] {
            cluster.kill(node);
            cluster.edit_roster(node, from, to);
            cluster.start(node);
        }
        for node in [0, 3] {
            cluster.process(node).logs(line).await;
        }
        assert_says(cluster.process(3).log(), to.trim_start_matches("faults = "));
        assert!(!cluster.client(3).is_ready().await);
        cluster.blackout();
        [2, 3].into_iter().for_each(|node| cluster.edit_roster(node, to, from));
        cluster.start_all().await;
    }
    cluster.copy("roster.toml", "first.toml");
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert_eq!(cluster.scan(2).await[3], "kept");

    // Their data does not follow from this file, and must outlast it.
    for node in 1..4 {
        cluster.kill(node);
        cluster.copy("first.toml", &format!("node-{node}/roster.toml"));
        cluster.edit_roster(node, &right, &wrong);
        cluster.start(node);
    }
    cluster.assert_serves_nothing(1).await;
    cluster.kill(0);
    for node in 1..4 {
        cluster.kill(node);
        cluster.copy("roster.toml", &format!("node-{node}/roster.toml"));
        cluster.start(node);
    }
    cluster.ready(2).await;
    assert_eq!(cluster.scan(2).await[3], "kept");
}

#[tokio::test]
async fn a_node_that_was_given_a_withdrawn_change_returns_with_the_right_file() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "kept").await;
    cluster.copy("roster.toml", "rival.toml");
    cluster.sign_with_a_copy_of_the_key("move 0 --region=rival --roster=rival.toml");
    cluster.kill(3);
    cluster.copy("rival.toml", "node-3/roster.toml");
    cluster.start_all().await;
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    until("it drops the rival", async || cluster.has_the_operators_file(3)).await;

    cluster.kill(3);
    fs::remove_dir_all(cluster.folder(3).join("data")).unwrap();
    cluster.copy_without_fate("rival.toml", "node-3/roster.toml");
    cluster.start(3);
    cluster.process(3).logs("change 1").await;
    cluster.kill(3);
    cluster.start_with_roster(3).await;
    assert_eq!(cluster.scan(3).await[3], "kept");
}

#[tokio::test]
async fn a_cluster_of_one_grows() {
    let mut cluster = Cluster::running(1).await;
    cluster.update(0, "alone").await;
    cluster.operate("roster move 0 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let (new, site) = cluster.new_site();
    cluster.operate(&format!("roster add {site}")).unwrap();
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "a pair needs both");
    cluster.update(0, "alone").await;
    cluster.copy("roster.toml", &format!("node-{new}/roster.toml"));
    cluster.start(new);
    cluster.ready_to_listen(new).await;
    cluster.submit_once_all_are_heard(0).await;
    cluster.update(new, "second").await;
    assert_eq!(cluster.scan(0).await, ["alone", "second"]);
}

#[tokio::test]
async fn an_unsubmitted_change_shuts_out_no_site_that_it_concerns() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "kept").await;
    let (_, site) = cluster.new_site();
    let port = cluster.ports.peer(5);
    for change in
        [format!("rekey 2 {site}"), "retire 3".into(), format!("move 1 --address=127.0.0.1:{port}")]
    {
        cluster.operate(&format!("roster {change}")).unwrap();
    }
    cluster.blackout();
    for node in 0..4 {
        cluster.copy("roster.toml", &format!("node-{node}/roster.toml"));
        cluster.start(node);
    }
    cluster.await_ready(0..4).await.unwrap();
    assert_eq!(cluster.scan(3).await[3], "kept");
    for port in [cluster.ports.peer(1), port] {
        std::net::TcpStream::connect(("127.0.0.1", port)).unwrap();
    }
}

#[tokio::test]
async fn a_fleet_of_one_takes_no_second_site_whose_data_is_empty() {
    let mut cluster = Cluster::running(1).await;
    let (second, site) = cluster.new_site();
    cluster.operate(&format!("roster add {site}")).unwrap();
    cluster.copy("roster.toml", "node-1/roster.toml");
    let (data, aside) = (cluster.folder(second).join("data"), cluster.dir.path().join("aside"));
    fs::rename(&data, &aside).unwrap();
    cluster.start(second);
    cluster.nodes[second].take().unwrap().fails_with("cannot start on empty data").await;
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "a pair needs both");
    cluster.update(0, "alone").await;

    fs::remove_dir_all(&data).unwrap();
    fs::rename(&aside, &data).unwrap();
    cluster.start(second);
    cluster.ready_to_listen(second).await;
    cluster.submit(0, "roster.toml").unwrap();
    cluster.ready(second).await;
    assert_eq!(cluster.scan(second).await[0], "alone");
}

impl Cluster {
    /// Four founders, of which the last has kept its first log and roster.
    async fn with_a_backup_of_the_last() -> Self {
        let mut cluster = Self::running(4).await;
        cluster.kill(3);
        cluster.copy("node-3/data/log", "log-3");
        cluster.copy("roster.toml", "first.toml");
        cluster.start_all().await;
        cluster
    }

    async fn submit_at_the_last(&self) {
        let client = self.client(3);
        until("all can vote", async || client.status().await.unwrap().counted() == 4).await;
        self.submit(3, "roster.toml").unwrap();
    }
}

#[tokio::test]
async fn a_site_that_no_one_can_dial_tries_the_addresses_of_a_file_with_no_certificate() {
    let mut cluster = Cluster::with_a_backup_of_the_last().await;
    for node in 0..3 {
        let port = cluster.ports.peer(4 + node);
        cluster.operate(&format!("roster move {node} --address=127.0.0.1:{port}")).unwrap();
        cluster.submit_at_the_last().await;
        cluster.kill(node);
        cluster.start_with_roster(node).await;
    }
    cluster.copy_without_fate("roster.toml", "bare.toml");
    cluster.restore(3, "bare.toml");
    let elsewhere = format!("--set=peers.listen=127.0.0.1:{}", cluster.ports.peer(7));
    cluster.nodes[3] = Some(Process::spawn(cluster.command(3).arg(elsewhere)));
    cluster.ready(3).await;
    cluster.reaches(3, 3).await;
}

#[tokio::test]
async fn a_site_that_knows_no_member_catches_up_on_a_history_of_any_length() {
    let mut cluster = Cluster::with_a_backup_of_the_last().await;
    for slot in 0..3 {
        let (node, site) = cluster.new_site();
        cluster.operate(&format!("roster rekey {slot} {site}")).unwrap();
        cluster.submit_at_the_last().await;
        cluster.kill(slot);
        cluster.start_with_roster(node).await;
    }
    for count in 0..20 {
        let region = format!("{count}{}", "x".repeat(60_000));
        cluster.operate(&format!("roster move 1 --region={region}")).unwrap();
    }
    cluster.submit_at_the_last().await;
    cluster.restore(3, "first.toml");
    cluster.start(3);
    cluster.ready(3).await;
    cluster.reaches(3, 23).await;
}

#[tokio::test]
async fn a_site_with_a_signed_move_starts_though_its_old_port_is_taken() {
    let mut cluster = Cluster::init(1);
    let (_, site) = cluster.new_site();
    cluster.operate(&format!("roster add {site}")).unwrap();
    let port = cluster.ports.peer(2);
    cluster.operate(&format!("roster move 0 --address=127.0.0.1:{port}")).unwrap();
    cluster.copy("roster.toml", "node-0/roster.toml");
    let _taken = std::net::TcpListener::bind(("127.0.0.1", cluster.ports.peer(0))).unwrap();
    cluster.start(0);
    cluster.ready_to_listen(0).await;
    std::net::TcpStream::connect(("127.0.0.1", port)).unwrap();
}

#[test]
fn a_signed_move_to_another_host_takes_no_neighbours_port() {
    let cluster = Cluster::init(4);
    let later_port = |node: usize, port: u16| {
        cluster.operate(&format!("roster move {node} --address=127.0.0.2:{port}")).unwrap();
        cluster.copy("roster.toml", &format!("node-{node}/roster.toml"));
        let config = stillframe_config::Folder(cluster.folder(node)).load(&[]).unwrap();
        config.later_listen.filter(|it| !it.must_wait).map(|it| it.address.port())
    };
    assert_eq!(later_port(0, cluster.ports.peer(2)), None);
    assert_eq!(later_port(1, cluster.ports.peer(5)), Some(cluster.ports.peer(5)));
}

/// Both hosts are this machine, so the site cannot tell which it is on.
#[tokio::test]
async fn a_site_that_moves_between_shared_hosts_takes_only_its_own_port() {
    let mut cluster = Cluster::running(4).await;
    let (old, new) = (cluster.ports.peer(0), cluster.ports.peer(1));
    cluster.kill(0);
    cluster.operate(&format!("roster move 3 --address=127.0.0.2:{old}")).unwrap();
    cluster.operate(&format!("roster move 0 --address=127.0.0.2:{new}")).unwrap();
    cluster.copy("roster.toml", "node-0/roster.toml");
    cluster.start(0);
    cluster.ready(0).await;
    cluster.update(0, "before").await;
    let listens = |host, port| std::net::TcpStream::connect((host, port)).is_ok();
    assert!(!listens("127.0.0.1", old) && !listens("127.0.0.2", new));

    assert_says(cluster.submit(1, "roster.toml").unwrap_err(), "slot 3 takes no call");
    cluster.kill(3);
    cluster.start_with_roster(3).await;
    cluster.submit_once_all_are_heard(1).await;
    until("it takes its new port", async || listens("127.0.0.2", new)).await;
    cluster.update(0, "after").await;
}

#[test]
fn an_old_key_leaves_the_port_of_its_signed_replacement_alone() {
    let mut cluster = Cluster::init(4);
    let (_, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey 2 {site}")).unwrap();
    cluster.copy("roster.toml", "node-2/roster.toml");
    let config = stillframe_config::Folder(cluster.folder(2)).load(&[]).unwrap();
    assert_eq!((config.peer_listen.port(), config.later_listen), (cluster.ports.peer(2), None));
}
