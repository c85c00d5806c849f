//! Full and failing disks, power cuts, damage and retention.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::Duration;

use stillframe_client::Archive;
use stillframe_client::history::{Moment, Past, RowFormat, Span, Time};

use super::{Fleet, OBSERVER, refusal};
use crate::common::{succeed, until};

impl Fleet {
    /// The archive's command, with one of this folder's C files preloaded.
    pub(super) fn preloaded(&self, source: &str) -> Command {
        let (mut command, library) = (self.command(OBSERVER), self.path("preloaded.so"));
        let source = format!("{}/tests/cluster/{source}", env!("CARGO_MANIFEST_DIR"));
        succeed(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library));
        command.env("LD_PRELOAD", library).env("FAULTS", self.path(""));
        command.env("SYNCED", self.path("synced"));
        command
    }

    /// Keeps a view that takes about 48 KB.
    pub(super) async fn keep_noise(&self) -> Past {
        self.keep(&String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(65_000)))
            .await
    }
}

#[tokio::test]
async fn a_full_or_failing_disk_costs_a_gap_and_nothing_that_was_shown() {
    let mut fleet = Fleet::start().await;
    fleet.record_with(&mut fleet.preloaded("faulty_disk.c")).await;
    let mut shown = Vec::new();
    for fault in ["full", "fsync"] {
        shown.push(fleet.keep_noise().await);
        fs::write(fleet.path(fault), "").unwrap();
        fleet.cluster.update(0, "not kept").await;
        fleet
            .process
            .as_ref()
            .unwrap()
            .logs(if fault == "full" { "No space" } else { "Input/output" })
            .await;
        until("it says that it is not ready", async || !fleet.client().is_ready().await).await;
        fleet.cluster.update(0, "nor this").await;
        fs::remove_file(fleet.path(fault)).unwrap();
        shown.push(fleet.keep(fault).await);
        let gaps = fleet.archive().status().await.unwrap().gaps;
        let [before, after] = [2, 1].map(|back| shown[shown.len() - back].seen_at);
        assert!(gaps.iter().any(|it| before <= it.from && it.until <= Some(after)), "{gaps:?}");
    }
    fleet.gap("disk").await;
    fleet.record(&[]).await;
    for past in &shown {
        fleet.assert_has(past).await;
    }
    assert_eq!(fleet.archive().status().await.unwrap().damaged, [""; 0]);
}

#[tokio::test]
async fn an_archive_that_lags_names_no_gap_and_refuses_what_it_may_yet_learn() {
    let mut fleet = Fleet::start().await;
    fleet.record_with(&mut fleet.preloaded("faulty_disk.c")).await;
    let before = fleet.keep("before").await;
    fs::write(fleet.path("hang"), "").unwrap();
    fleet.cluster.update(0, "waits").await;
    until("its disk hangs", async || fleet.path("hung").exists()).await;
    let (_, view) = fleet.cluster.client(0).update_then_scan("waits too").await.unwrap();
    let status = fleet.await_status("it says so", |it| !it.recording).await;
    assert!(status.gaps.iter().all(|it| it.until.is_some()), "{status:?}");

    let (hasty, now) =
        (Archive::new(fleet.client().with_timeout(Duration::from_secs(3))), Time::now());
    let span = Span { until: Some(now), ..Span::default() };
    let refusals = tokio::join!(
        async { refusal(hasty.scan(Moment::At(now)).await) },
        async { refusal(hasty.scan(Moment::At(Time(now.0 + 3_600_000))).await) },
        async { refusal(hasty.sale(view.round, 1).await) },
        async { refusal(hasty.ledger("line", 0, 1).await) },
        async { refusal(hasty.values(0, span, RowFormat::Csv).await.map(drop)) },
    );
    assert_eq!(<[_; 5]>::from(refusals), [(); 5].map(|()| (504, "not_yet".into())));
    fleet.assert_has(&before).await;

    fs::remove_file(fleet.path("hang")).unwrap();
    assert!(fleet.archive().scan(Moment::At(now)).await.unwrap().seen_at > before.seen_at);
}

#[tokio::test]
async fn a_power_cut_loses_no_view_that_was_shown() {
    let mut fleet = Fleet::start().await;
    fleet.record_with(fleet.preloaded("synced.c").arg("--keep-bytes=2MB")).await;
    let mut shown = Vec::new();
    for _ in 0..8 {
        shown.push(fleet.keep_noise().await);
    }
    fleet.process = None;

    let notes = fs::read_to_string(fleet.path("synced")).unwrap();
    let sizes = BTreeMap::from_iter(notes.lines().filter_map(|line| line.split_once(' ')));
    let names = BTreeSet::from_iter(notes.lines().filter_map(|it| Some(it.split_once('/')?.1)));
    assert!(
        ["format", "roster.toml", "segments", "index.redb"].iter().all(|it| names.contains(it))
    );
    assert!(fleet.segments().len() > 1);
    for path in fleet.segments() {
        let file = File::options().append(true).open(&path).unwrap();
        let synced = sizes.get(&*file.metadata().unwrap().ino().to_string());
        file.set_len(synced.map_or(0, |it| it.parse().unwrap())).unwrap();
        // A write that was under way can leave anything behind.
        std::io::Write::write_all(&mut &file, &[0x55; 700]).unwrap();
        if !names.contains(path.file_name().unwrap().to_str().unwrap()) {
            fs::remove_file(path).unwrap();
        }
    }
    for loses_index in [false, true] {
        if loses_index {
            fleet.process = None;
            fs::remove_file(fleet.path("archive/index.redb")).unwrap();
        }
        fleet.record(&[]).await;
        for past in &shown {
            fleet.assert_has(past).await;
        }
        let status = fleet.archive().status().await.unwrap();
        assert!(status.damaged.is_empty() && status.gaps.iter().all(|it| it.cause != "damaged"));
    }
}

#[tokio::test]
async fn a_damaged_segment_is_found_unasked_and_spoils_no_other() {
    let mut fleet = Fleet::recording().await;
    let mut shown = Vec::new();
    for _ in 0..3 {
        shown.push(fleet.keep_noise().await);
        fleet.cluster.update(0, "small").await;
        fleet.record(&[]).await;
    }
    let path = &fleet.segments()[1];
    let whole = fs::read(path).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() / 2]), None] {
        damaged.map_or_else(|| fs::remove_file(path), |it| fs::write(path, it)).unwrap();
        fleet.record(&[]).await;
        let status = fleet.await_status("it finds the damage", |it| !it.damaged.is_empty()).await;
        assert_eq!(status.damaged, [path.to_str().unwrap()]);
        let answer = fleet.archive().scan(Moment::At(shown[1].seen_at)).await;
        assert_eq!(refusal(answer), (500, "damaged".into()));
        fleet.assert_has(&shown[0]).await;
        fleet.assert_has(&shown[2]).await;
        assert!(fleet.rows("values 0").iter().any(|it| it["gap"]["cause"] == "damaged"));
    }

    // An index that is made without the segment has a gap in its place.
    fleet.process = None;
    fs::remove_file(fleet.path("archive/index.redb")).unwrap();
    fleet.record(&[]).await;
    let gap = fleet.archive().scan(Moment::At(shown[1].seen_at)).await.unwrap().gap;
    assert_eq!(gap.unwrap().cause, "damaged");

    fleet.process = None;
    fs::write(path, whole).unwrap();
    fs::remove_file(fleet.path("archive/index.redb")).unwrap();
    fleet.record(&[]).await;
    fleet.assert_has(&shown[1]).await;
}

#[tokio::test]
async fn damage_is_reported_until_the_index_has_all_of_a_repaired_segment() {
    let mut fleet = Fleet::recording().await;
    let shown = [fleet.keep_noise().await, fleet.keep_noise().await];
    fleet.record(&[]).await;
    let path = &fleet.segments()[0];
    let whole = fs::read(path).unwrap();
    let flipped = [&[!whole[0]], &whole[1..]].concat();
    let index = fleet.path("archive/index.redb");

    fs::write(path, &flipped).unwrap();
    fleet.record(&[]).await;
    fleet.await_status("it finds the damage", |it| !it.damaged.is_empty()).await;
    fs::write(path, &whole).unwrap();
    fleet.await_status("it finds the repair", |it| it.damaged.is_empty()).await;

    for damaged in [&flipped, &whole[..whole.len() / 2]] {
        fleet.process = None;
        fs::write(path, damaged).unwrap();
        fs::remove_file(&index).unwrap();
        for bytes in [damaged, &whole] {
            fs::write(path, bytes).unwrap();
            fleet.record(&[]).await;
            let status = fleet.await_status("it names the file", |it| !it.damaged.is_empty()).await;
            assert_eq!(status.damaged, [path.to_str().unwrap()]);
            assert!(status.warnings.concat().contains("delete index.redb"), "{status:?}");
        }
    }
    fleet.process = None;
    fs::remove_file(&index).unwrap();
    fleet.record(&[]).await;
    for past in &shown {
        fleet.assert_has(past).await;
    }
}

#[tokio::test]
async fn retention_deletes_the_oldest_files_by_size_or_by_age() {
    for limit in ["--keep-bytes=1MB", "--keep-for=2s"] {
        let mut fleet = Fleet::start().await;
        fleet.record(&[limit]).await;
        let (first, mut last) = (fleet.keep_noise().await, None);
        for _ in 0..30 {
            last = Some(fleet.keep_noise().await);
        }
        let has_expired = |it: &stillframe_client::history::Status| {
            it.first.as_ref().unwrap().seen_at > first.seen_at && it.bytes <= 1_000_000
        };
        let status = fleet.await_status("old views expire", has_expired).await;
        if limit.contains("bytes") {
            assert!(status.bytes > 750_000);
        }
        let on_disk =
            || fleet.segments().iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
        until("their files are gone", async || on_disk() <= 1_000_000).await;
        let answer = fleet.archive().scan(Moment::At(first.seen_at)).await;
        assert_eq!(refusal(answer), (404, "not_kept".into()));
        let oldest = fleet.archive().scan(Moment::Round(0)).await.unwrap();
        assert_eq!(oldest.gap.as_ref().unwrap().cause, "not_kept");
        fleet.assert_verifies(&oldest);
        fleet.assert_has(&last.unwrap()).await;
    }
}
