//! The operator starts a cluster again on its keys, when too few sites have their data.

use std::fs;
use std::time::Duration;

use stillframe_config::read_roster_and_fate;
use stillframe_store::format::recover;

use crate::common::{Cluster, Process, until};
use crate::rosters::assert_says;

impl Cluster {
    pub fn lose_data(&mut self, node: usize) {
        self.kill(node);
        fs::remove_dir_all(self.folder(node).join("data")).unwrap();
    }

    pub fn salvage(&self, node: usize, file: &str) -> Result<(), String> {
        let url = format!("http://127.0.0.1:{}", self.ports.api(node));
        let view = self.operate(&format!("roster salvage --node={url}"))?;
        fs::write(self.dir.path().join(file), view).unwrap();
        Ok(())
    }

    /// `view` is empty, or a space and a file's name.
    pub fn begin(&mut self, node: usize, view: &str) -> Result<String, String> {
        self.kill(node);
        self.copy("roster.toml", &format!("node-{node}/roster.toml"));
        self.operate(&format!("roster begin --dir=node-{node}{view}"))
    }

    fn give_up_later_updates(&mut self, node: usize, view: &str) {
        assert_says(self.begin(node, view).unwrap_err(), "that the restart lacks");
        self.lose_data(node);
    }

    /// Starts a stopped node, and saves its salvage under its number.
    async fn salvage_disk(&mut self, node: usize) {
        self.start(node);
        self.ready_to_listen(node).await;
        self.salvage(node, &format!("{node}.json")).unwrap();
        self.kill(node);
    }

    fn begin_from_first_two(&mut self) {
        let summary = self.operate("roster restart 0.json 1.json").unwrap();
        let named = if summary.contains("from 0.json") { " 0.json" } else { " 1.json" };
        (0..4).for_each(|node| drop(self.begin(node, named).unwrap()));
    }

    async fn assert_down(&self, node: usize) {
        self.ready_to_listen(node).await;
        let client = self.client(node).with_timeout(Duration::from_secs(1));
        let (scan, update) = tokio::join!(client.scan(), client.update("must not be saved"));
        assert!(scan.is_err() && update.is_err(), "{scan:?} {update:?}");
    }
}

#[tokio::test]
async fn a_fleet_that_lost_too_many_disks_restarts_from_the_newest_view() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(2, "two").await;
    cluster.scan(1).await;
    cluster.kill(1);
    cluster.update(3, "three").await;
    let seq = cluster.client(0).update("zero").await.unwrap().seq;
    [2, 3].into_iter().for_each(|node| cluster.lose_data(node));
    [1, 2, 3].into_iter().for_each(|node| cluster.start(node));
    for node in 1..4 {
        cluster.ready_to_listen(node).await;
    }
    assert!(cluster.client(0).with_timeout(Duration::from_secs(1)).scan().await.is_err());

    cluster.salvage(0, "new.json").unwrap();
    let text = fs::read_to_string(cluster.dir.path().join("new.json")).unwrap();
    fs::write(cluster.dir.path().join("forged.json"), text.replace("emVybw==", "aGVybw=="))
        .unwrap();
    assert_says(cluster.operate("roster restart forged.json").unwrap_err(), "NOT verified");
    let summary = cluster.operate("roster restart new.json").unwrap();
    assert_says(summary, "MAY BE LOST: every update that was acknowledged after round");
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "roster begin");

    assert_says(cluster.begin(1, "").unwrap_err(), "another view");
    for node in 1..4 {
        cluster.begin(node, " new.json").unwrap();
        cluster.start(node);
    }
    // Node 0 has run throughout, and follows by itself.
    cluster.start_all().await;
    assert_eq!(cluster.scan(1).await, ["zero", "", "two", "three"]);
    let kept = cluster.folder(0).join("data/log.before-restart");
    until("node 0 has kept its old log", async || kept.exists()).await;
    let records = recover(&fs::read(kept).unwrap()).unwrap().records.concat();
    assert!(records.windows(4).any(|it| it == b"zero"));
    assert!(cluster.client(0).update("again").await.unwrap().seq > seq);

    let proof = cluster.folder(3).join("roster.proof");
    until("the restart is noted in the folder", async || proof.exists()).await;
    assert_says(cluster.begin(3, " new.json").unwrap(), "was not changed");
    cluster.lose_data(3);
    assert_says(cluster.begin(3, " new.json").unwrap(), "was not changed");
    cluster.start(3);
    cluster.process(3).logs("its data is empty").await;
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, ["again", "", "two", "three"]);

    // A second disaster is no more repaired in silence than the first.
    [2, 3].into_iter().for_each(|node| cluster.lose_data(node));
    [2, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_down(3).await;
}

#[tokio::test]
async fn a_restart_keeps_the_last_update_before_a_blackout_from_shards_at_two_sites() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(2, "two").await;
    cluster.kill(3);
    let large = "large".repeat(4000);
    cluster.update(0, &large).await;
    (0..3).for_each(|node| cluster.kill(node));
    // The survivors never meet, so neither can decode it.
    cluster.salvage_disk(0).await;
    cluster.salvage_disk(1).await;
    let read = |file| fs::read(cluster.dir.path().join(file)).unwrap();
    let before = [read("0.json"), read("1.json")];
    cluster.operate("roster restart --dry-run 0.json 1.json").unwrap();
    assert!([read("0.json"), read("1.json")] == before);
    cluster.begin_from_first_two();

    // A site that has begun gives that view to a second restart.
    cluster.salvage_disk(3).await;
    cluster.operate("roster restart 3.json").unwrap();
    (0..4).for_each(|node| drop(cluster.begin(node, " 3.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, [&large, "", "two", ""]);
}

#[tokio::test]
async fn a_restart_after_a_change_of_roster_keeps_every_slot() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(2, "two").await;
    cluster.operate("roster move 3 --region=north").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.salvage_disk(0).await;
    cluster.salvage_disk(1).await;
    cluster.begin_from_first_two();
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, ["", "", "two", ""]);
}

#[tokio::test]
async fn a_watch_after_a_blackout_begins_no_lower_than_before() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "older").await;
    let seq = cluster.client(0).update("shown").await.unwrap().seq;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.start(0);
    cluster.ready_to_listen(0).await;
    let mut watch = cluster.client(0).watch(Duration::ZERO).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(500), watch.next()).await.is_err());
    cluster.start_all().await;
    assert!(watch.next().await.unwrap().slots[0].seq >= seq);
}

#[tokio::test]
async fn a_log_that_is_older_than_its_receipt_is_salvaged_but_not_trusted() {
    let mut cluster = Cluster::running(4).await;
    // Node 0 is then in every quorum.
    cluster.kill(3);
    cluster.update(2, "two").await;
    let log = cluster.folder(0).join("data/log");
    let backup = fs::read(&log).unwrap();
    cluster.update(1, "after the backup").await;
    (0..3).for_each(|node| cluster.kill(node));
    fs::write(&log, backup).unwrap();
    cluster.start(0);
    cluster.process(0).logs("is damaged").await;
    cluster.ready_to_listen(0).await;
    cluster.salvage(0, "0.json").unwrap();
    (1..3).for_each(|node| cluster.start(node));
    cluster.assert_down(1).await;
    cluster.operate("roster restart 0.json").unwrap();
    (1..3).for_each(|node| cluster.give_up_later_updates(node, " 0.json"));
    (0..4).for_each(|node| drop(cluster.begin(node, " 0.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, ["", "", "two", ""]);
}

#[tokio::test]
async fn a_new_fleet_starts_on_empty_volumes() {
    let mut cluster = Cluster::init(4);
    (0..4).for_each(|node| cluster.lose_data(node));
    (0..4).for_each(|node| cluster.start(node));
    cluster.assert_down(0).await;
    assert_says(cluster.salvage(0, "none.json").unwrap_err(), "holds no view");
    assert_says(cluster.operate("roster begin --dir=node-0").unwrap_err(), "another process");
    assert_says(cluster.begin(0, "").unwrap_err(), "does not end in a restart");
    assert_says(cluster.operate("roster restart --empty").unwrap(), "LOST: every update");
    (0..4).for_each(|node| drop(cluster.begin(node, "").unwrap()));
    cluster.start_all().await;
    cluster.update(1, "one").await;
    assert_eq!(cluster.scan(3).await, ["", "one", "", ""]);
}

#[tokio::test]
async fn an_old_quorum_and_a_restart_never_both_serve() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "older").await;
    cluster.salvage(0, "older.json").unwrap();
    cluster.update(0, "kept").await;
    cluster.salvage(0, "newer.json").unwrap();
    let summary = cluster.operate("roster restart newer.json older.json").unwrap();
    assert_says(summary, "restarts from newer.json");

    // One site cannot take the others with it.
    cluster.begin(3, " newer.json").unwrap();
    cluster.start(3);
    cluster.assert_down(3).await;
    let lost = cluster.client(1).update("lost").await.unwrap().seq;

    cluster.give_up_later_updates(2, " newer.json");
    cluster.begin(2, " newer.json").unwrap();
    cluster.start(2);
    for node in 0..4 {
        cluster.assert_down(node).await;
    }

    // The last old node is cut off meanwhile, and comes back on its old data and file.
    cluster.kill(0);
    cluster.give_up_later_updates(1, " newer.json");
    cluster.begin(1, " newer.json").unwrap();
    cluster.start(1);
    cluster.ready(1).await;
    assert_eq!(cluster.scan(1).await[..2], ["kept", ""]);
    assert!(cluster.client(1).update("new").await.unwrap().seq > lost);
    cluster.start_all().await;
    assert_eq!(cluster.scan(0).await[..2], ["kept", "new"]);
}

#[tokio::test]
async fn no_restart_is_signed_that_an_earlier_roster_could_outlive() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "zero").await;
    cluster.salvage(0, "first.json").unwrap();
    cluster.copy("roster.toml", "first.toml");
    let restart = |cluster: &Cluster, args: &str| {
        cluster.operate(&format!("roster restart --dry-run {args}"))
    };
    let assert_refused = |cluster: &Cluster, args: &str| {
        assert_says(restart(cluster, args).unwrap_err(), "roster 0 may still be in force");
    };

    // Seven of ten sites can begin with one founder among them.
    for added in 1..=6 {
        let (_, site) = cluster.new_site();
        cluster.operate(&format!("roster add {site}")).unwrap();
        if added == 1 {
            restart(&cluster, "first.json").unwrap();
        }
    }
    for args in ["first.json", "--empty", "first.json --stopped=1", "--empty --stopped=1,1,4,5"] {
        assert_refused(&cluster, args);
    }
    assert_says(restart(&cluster, "first.json --stopped=1,2").unwrap_err(), "roster 2 may still");
    restart(&cluster, "first.json --stopped=1,2,3").unwrap();
    assert_says(restart(&cluster, "--empty --stopped=1,10").unwrap_err(), "slot 10");
}

#[tokio::test]
async fn a_restart_after_a_new_key_takes_a_view_that_shows_the_old_one_gone() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "zero").await;
    cluster.salvage(0, "before.json").unwrap();
    let (_, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey 3 {site}")).unwrap();

    // The old key, a site that has not begun and a liar would be a quorum.
    assert_says(
        cluster.operate("roster restart before.json").unwrap_err(),
        "may still be in force",
    );
    cluster.operate("roster restart --dry-run before.json --stopped=3").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.update(0, "later").await;
    cluster.salvage(0, "after.json").unwrap();
    cluster.operate("roster restart before.json after.json").unwrap();
}

#[tokio::test]
async fn a_restart_leaves_out_a_refused_change_and_submit_then_makes_the_file_current() {
    let mut cluster = Cluster::running(5).await;
    cluster.update(0, "kept").await;
    [2, 3].into_iter().for_each(|node| cluster.lose_data(node));
    let (client, path) = (cluster.client(0), cluster.dir.path().join("roster.toml"));
    until("the quorum is gone", async || !client.is_ready().await).await;
    let fate = || read_roster_and_fate(&path).unwrap().1;
    cluster.operate("roster retire 1").unwrap();
    for _ in 0..2 {
        assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "quorum");
        assert_eq!((fate().unsubmitted, fate().is_refused), (1, true));
    }

    cluster.salvage(0, "view.json").unwrap();
    let asked = "roster restart view.json --with-refused --dry-run";
    assert_says(cluster.operate(asked).unwrap(), "slot 1 is retired");
    cluster.copy("roster.toml", "copy.toml");
    assert_says(cluster.operate("roster restart view.json").unwrap(), "LEFT OUT: roster 1");
    let rival = cluster.operate(&format!("{asked} --roster=copy.toml"));
    assert_says(rival.unwrap_err(), "already signed another roster 2");
    (0..5).for_each(|node| drop(cluster.begin(node, " view.json").unwrap()));
    cluster.start_all().await;
    cluster.update(1, "a member").await;
    assert_eq!(cluster.scan(1).await[..2], ["kept", "a member"]);

    assert_eq!(fate().in_force(), 0);
    assert_says(cluster.submit(0, "roster.toml").unwrap(), "Roster 2 is in force");
    assert_eq!(fate().in_force(), 2);
}

impl Cluster {
    /// One site, whose read token has a change refused. `copy.toml` is from before that.
    async fn with_a_refused_change() -> Self {
        let mut cluster = Self::init(1);
        for name in ["main", "read"] {
            fs::write(cluster.folder(0).join(name), name.repeat(8)).unwrap();
        }
        let tokens = "--set=api.token_file=main,api.read_token_file=read";
        cluster.nodes[0] = Some(Process::spawn(cluster.command(0).arg(tokens)));
        cluster.ready(0).await;
        cluster.operate("roster move 0 --region=north").unwrap();
        cluster.copy("roster.toml", "copy.toml");
        let without_the_key = "roster.toml --token-file=node-0/read --operator-key=absent.key";
        assert_says(cluster.submit(0, without_the_key).unwrap_err(), "read");
        assert_says(cluster.operate("roster restart --empty").unwrap(), "LEFT OUT");
        cluster
    }
}

#[tokio::test]
async fn a_restart_that_left_a_change_out_can_be_withdrawn() {
    let cluster = Cluster::with_a_refused_change().await;
    let node = format!("--node=http://127.0.0.1:{} --timeout-ms=30000", cluster.ports.api(0));
    cluster.operate(&format!("roster withdraw {node} --token-file=node-0/main")).unwrap();
    cluster.operate("roster move 0 --region=south").unwrap();
}

#[tokio::test]
async fn a_restart_that_left_out_a_change_in_force_can_be_signed_again() {
    let mut cluster = Cluster::with_a_refused_change().await;
    cluster.submit(0, "copy.toml --token-file=node-0/main").unwrap();
    assert_says(cluster.begin(0, "").unwrap_err(), "sign the restart on the newest");
    cluster.copy("copy.toml", "roster.toml");
    assert_says(cluster.operate("roster restart --empty").unwrap(), "becomes roster 3");
    cluster.begin(0, "").unwrap();
    cluster.start_all().await;
    cluster.update(0, "saved").await;
}

#[tokio::test]
async fn a_start_with_a_file_from_before_the_restart_keeps_no_further_log() {
    let mut cluster = Cluster::running(1).await;
    cluster.copy("roster.toml", "first.toml");
    cluster.operate("roster restart --empty").unwrap();
    cluster.begin(0, "").unwrap();
    for _ in 0..2 {
        cluster.copy("first.toml", "node-0/roster.toml");
        cluster.start_all().await;
        cluster.update(0, "saved").await;
        cluster.kill(0);
    }
    assert!(!cluster.folder(0).join("data/log.before-restart.2").exists());
}

#[tokio::test]
async fn no_site_begins_a_restart_that_lacks_an_update_on_its_disk() {
    let mut cluster = Cluster::running(4).await;
    // Node 0 is then in every quorum.
    cluster.kill(3);
    cluster.update(0, "before").await;
    cluster.salvage(0, "old.json").unwrap();
    cluster.operate("roster restart old.json").unwrap();
    cluster.update(2, "after").await;
    (0..3).for_each(|node| cluster.kill(node));
    assert_says(cluster.begin(0, " old.json").unwrap_err(), "the restart lacks, such as [2]");

    cluster.salvage_disk(0).await;
    cluster.salvage_disk(1).await;
    cluster.begin_from_first_two();
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, ["before", "", "after", ""]);
}

#[tokio::test]
async fn a_restart_names_what_is_left_only_in_fragments_and_drops_none_unseen() {
    let mut cluster = Cluster::running(4).await;
    // The other three are then in every quorum.
    cluster.kill(3);
    // Once every view has mostly large values, the next is coded however slow the disks are.
    let [before, after] = ["before", "after"].map(|it| it.repeat(4000));
    cluster.update(0, &before).await;
    for node in 0..3 {
        cluster.update(node, &before).await;
    }
    cluster.salvage(2, "old.json").unwrap();
    cluster.update(2, &after).await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.operate("roster restart old.json").unwrap();
    assert_says(cluster.begin(0, " old.json").unwrap_err(), "the restart lacks, such as [2]");

    // Returns the summary, and leaves the file that it names in `all.json`.
    let restart = |cluster: &Cluster, files: &str| {
        let summary = cluster.operate(&format!("roster restart {files}")).unwrap();
        let named = files.split(' ').find(|it| summary.contains(&format!("from {it}")));
        cluster.copy(named.unwrap(), "all.json");
        summary
    };
    cluster.salvage_disk(0).await;
    assert_says(restart(&cluster, "old.json 0.json"), "LOST: the newest update of slot(s) 2,");
    assert_says(cluster.begin(1, " all.json").unwrap_err(), "the restart lacks, such as [2]");
    // This site's fragment is in the file.
    cluster.begin(0, " all.json").unwrap();

    cluster.salvage_disk(1).await;
    restart(&cluster, "old.json 0.json 1.json");
    (0..4).for_each(|node| drop(cluster.begin(node, " all.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, [&before, &before, &after, ""]);
    assert!(cluster.client(3).scan().await.unwrap().lost.is_empty());
}

#[tokio::test]
async fn scans_mark_a_value_that_a_restart_lost_until_its_slot_is_written() {
    let mut cluster = Cluster::running(4).await;
    // As above, so that the survivor has a fragment of the last value.
    cluster.kill(3);
    let [before, after] = ["before", "after"].map(|it| it.repeat(4000));
    for node in [0, 0, 1, 2] {
        cluster.update(node, &before).await;
    }
    cluster.salvage(2, "1.json").unwrap();
    cluster.update(2, &after).await;
    (0..3).for_each(|node| cluster.kill(node));
    (1..4).for_each(|node| cluster.lose_data(node));
    cluster.salvage_disk(0).await;
    cluster.begin_from_first_two();
    cluster.start_all().await;
    assert_eq!(cluster.scan(3).await, [&before, &before, "", ""]);
    let view = cluster.client(3).scan().await.unwrap();
    assert_eq!((&view.lost[..], &view.slots[2].value), (&[2][..], &None));

    // The salvages of a second disaster have no fragment of it. One is a scan that hides the value.
    cluster.salvage(0, "0.json").unwrap();
    let hidden = cluster.operate(&format!("scan --proof --node={}", cluster.url(1))).unwrap();
    fs::write(cluster.dir.path().join("1.json"), hidden).unwrap();
    (0..4).for_each(|node| cluster.kill(node));
    cluster.begin_from_first_two();
    cluster.start_all().await;
    let scan = |words| cluster.operate(&format!("scan {words} --node={}", cluster.url(3)));
    assert_says(scan("--slot=2").unwrap_err(), "lost its newest value");
    assert_eq!(scan("--slot=2 --earlier-values").unwrap(), before);
    assert_says(scan("--slots=2").unwrap(), "(lost)");
    assert!(!scan("--slots=0-1 --json").unwrap().contains(r#""lost""#));
    let verify = |saved: &str| {
        fs::write(cluster.dir.path().join("saved.json"), saved).unwrap();
        cluster.operate("verify saved.json --roster=roster.toml")
    };
    for words in ["--proof", "--proof --slots=1-2"] {
        let hidden = scan(words).unwrap();
        let view: stillframe_client::View = serde_json::from_str(&hidden).unwrap();
        assert_eq!(view.slot(2).unwrap().value, None);
        assert_says(verify(&hidden).unwrap(), "Disregard slot 2");
        // Only a slot that the restart has marked may hide its value.
        assert_says(verify(&hidden.replace(r#""lost":[2],"#, "")).unwrap_err(), "NOT verified");
        assert_says(verify(&hidden.replace("[2],", "[1,2],")).unwrap_err(), "which is [2]");
    }
    let saved = scan("--proof --earlier-values").unwrap();
    verify(&saved).unwrap();
    let with = |lost| verify(&saved.replace(r#""lost":[2],"#, lost));
    assert_says(with(r#""lost":[1],"#).unwrap_err(), "which is [2]");
    // As a node of release 0.4.0 gives it.
    assert_says(with("").unwrap(), "Disregard slot 2");

    cluster.update(2, "again").await;
    assert!(cluster.client(3).scan().await.unwrap().lost.is_empty());
}

#[tokio::test]
async fn a_restart_frees_no_period_that_its_salvage_shows_on_sale() {
    let cluster = Cluster::running(1).await;
    cluster.operate("roster pool line --limit=1000 --rating=600").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let claim = format!("reserve --pool=line --period=200 --amount=100 --node={}", cluster.url(0));
    cluster.operate(&claim).unwrap();
    cluster.salvage(0, "0.json").unwrap();
    for period in [200, 399] {
        let refusal = cluster.operate(&format!("roster restart 0.json --free-from={period}"));
        assert_says(refusal.unwrap_err(), "slot 0 has a claim on period 200");
    }
    let refusal = cluster.operate("roster restart --empty --free-from=400").unwrap_err();
    assert_says(refusal, "cannot be checked");
    cluster.operate("roster pool line --open-until=300").unwrap();
    assert_says(cluster.operate("roster restart 0.json").unwrap_err(), "give --open-until 399");
    cluster.operate(&format!("roster withdraw --node={}", cluster.url(0))).unwrap();
    cluster.operate("roster restart 0.json --free-from=400").unwrap();
}
