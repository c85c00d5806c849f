//! What has expired or could not be written is said to be so, and nothing else is deleted.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use stillframe_client::history::{Moment, Past, RowFormat, Span, Time};

use super::ledger::claim;
use super::{ARCHIVE, Fleet, refusal};
use crate::common::{Process, until};
use crate::rosters::assert_says;

impl Fleet {
    /// Writes until the view has expired, under a limit on the archive's size.
    pub(super) async fn expire(&self, past: &Past) {
        while self.archive().status().await.unwrap().first.unwrap().seen_at <= past.seen_at {
            self.keep_noise().await;
        }
    }

    /// The archive's answer to a request of HTTP/1.0, with its head.
    fn fetch(&self, path: &str) -> String {
        let mut stream =
            TcpStream::connect(("127.0.0.1", self.cluster.ports.api(ARCHIVE))).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }
}

#[tokio::test]
async fn no_export_goes_over_a_connection_that_could_not_show_its_failure() {
    let fleet = Fleet::recording().await;
    for path in
        ["slots/0/values", "totals?field=/kw", "pools/line/ledger?from=0&count=1&format=csv"]
    {
        assert_says(fleet.fetch(&format!("/v1/{path}")), "needs HTTP/1.1");
    }
}

#[tokio::test]
async fn segments_that_are_put_back_stay_and_are_read_with_a_new_index() {
    let mut fleet = Fleet::start().await;
    fleet.record(&["--keep-bytes=1MB"]).await;
    let old = fleet.keep("old").await;
    let copies =
        Vec::from_iter(fleet.segments().into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    fleet.expire(&old).await;
    until("its file is gone", async || copies.iter().all(|it| !it.1.exists())).await;
    fleet.keep("the deletion is noted").await;
    fleet.process = None;
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    fleet.record(&[]).await;
    assert!(copies.iter().all(|it| it.1.exists()));
    let warnings = fleet.archive().status().await.unwrap().warnings;
    assert_says(warnings.concat(), "neither read nor deleted");
    fleet.process = None;
    fs::remove_file(fleet.path("archive/index.redb")).unwrap();
    fleet.record(&[]).await;
    fleet.assert_has(&old).await;
}

#[tokio::test]
async fn the_ledger_of_periods_that_have_expired_is_partial_and_verify_says_so() {
    let mut fleet = Fleet::start().await;
    fleet.cluster.operate("roster pool line --periods=2").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    fleet.record(&["--keep-bytes=1MB"]).await;
    for period in 10..14 {
        assert!(fleet.cluster.client(1).reserve(&claim(period, 70, "a")).await.unwrap().granted);
        fleet.await_ledger(period, 1, [70, 0, 70, 0]).await;
    }
    fleet.expire(&fleet.keep("sold").await).await;

    let ledger = fleet.archive().ledger("line", 10, 2).await.unwrap();
    assert!(ledger.amounts.partial && ledger.gaps[0].cause == "not_kept", "{ledger:?}");
    let rows = ["line,10,1,0,0,0,0,true,false,,,,", "line,11,1,0,0,0,0,true,false,,,,"];
    assert_eq!(fleet.ledger_csv(9, 3).0[1..], rows);
    fleet.history("ledger --pool=line --from=10 --count=2 --proofs=day").unwrap();
    assert_eq!(fleet.verify("day").unwrap()["ledgers"][0]["partial_sites"][0], 1);
    assert_says(fleet.cluster.operate("verify day --roster=roster.toml").unwrap(), "It is partial");
    fleet.await_ledger(12, 2, [140, 0, 140, 0]).await;
}

#[tokio::test]
async fn a_series_has_a_row_for_the_time_before_the_first_view_and_refuses_the_future() {
    let mut fleet = Fleet::start().await;
    let (from, until) = (Time(Time::now().0 - 2000), Time(Time::now().0 - 1000));
    fleet.record(&[]).await;
    let first = fleet.archive().status().await.unwrap().first.unwrap().seen_at;
    let gap = serde_json::json!({"gap": {"from": from, "until": first, "cause": "not_kept"}});
    for series in ["values 0", "totals /kw"] {
        assert_eq!(
            fleet.rows(&format!("{series} --from={from} --until={until}")),
            std::slice::from_ref(&gap)
        );
        let rows = fleet.rows(&format!("{series} --from={from}"));
        assert_eq!((&rows[0], &rows[1]["seen_at"]), (&gap, &serde_json::json!(first)));
    }
    let later = Some(Time(Time::now().0 + 3_600_000));
    for span in [Span { from: later, ..Span::default() }, Span { until: later, ..Span::default() }]
    {
        let answer = fleet.archive().values(0, span, RowFormat::Csv).await.map(drop);
        assert_eq!(refusal(answer), (504, "not_yet".into()));
    }
}

#[tokio::test]
async fn a_series_with_a_step_has_the_value_that_was_in_force_at_each() {
    let fleet = Fleet::recording().await;
    let (from, lasting) = (fleet.keep("before").await.seen_at, fleet.keep("lasting").await.seen_at);
    // The first step falls after `lasting`, and the next change after that.
    let step = Time::now().0 - from.0 + 1;
    fleet.archive().scan(Moment::At(Time(from.0 + step))).await.unwrap();
    fleet.keep("after").await;
    let rows = fleet.rows(&format!("values 0 --from={from} --step={step}ms"));
    let values = Vec::from_iter(rows.iter().filter_map(|it| it["value"].as_str()));
    assert!(values.starts_with(&["YmVmb3Jl", "bGFzdGluZw=="]), "{lasting}: {rows:?}");
}

#[tokio::test]
async fn it_says_that_its_index_has_failed_and_records_again_once_the_disk_works() {
    let mut fleet = Fleet::start().await;
    fleet.record_with(&mut fleet.preloaded("faulty_disk.c")).await;
    let before = fleet.keep("before").await;
    // In a quiet fleet only the index is written, and opening that again fails too.
    fs::write(fleet.path("fsync"), "").unwrap();
    until("its index is closed", async || fleet.archive().status().await.is_err()).await;
    until("its health says so", async || fleet.fetch("/healthz").starts_with("HTTP/1.0 503")).await;
    assert_says(fleet.fetch("/metrics"), "stillframe_archive_recording 0");
    fs::remove_file(fleet.path("fsync")).unwrap();
    fleet.keep("after").await;
    fleet.assert_has(&before).await;
    assert_says(fleet.fetch("/healthz"), "200 OK");
}

#[tokio::test]
async fn an_index_that_a_kill_has_left_half_made_is_made_again() {
    let mut fleet = Fleet::recording().await;
    let before = fleet.keep("before").await;
    fleet.process = None;
    fs::write(fleet.path("archive/index.redb"), [0; 1 << 16]).unwrap();
    fleet.process = Some(Process::spawn(&mut fleet.command(super::OBSERVER)));
    fleet.process.as_ref().unwrap().logs("making it again").await;
    fleet.keep("after").await;
    fleet.assert_has(&before).await;
}

#[tokio::test]
async fn an_export_has_a_row_for_what_expires_ahead_of_it() {
    let mut fleet = Fleet::start().await;
    fleet.record(&["--keep-bytes=1MB"]).await;
    // These take little room on disk, and more in an export than a connection holds.
    let mut last = None;
    for count in 0..300 {
        last = Some(fleet.keep(&format!("{count:060000}")).await);
    }
    let last = last.unwrap();
    let span = Span { until: Some(last.seen_at), ..Span::default() };
    let mut export = fleet.archive().values(0, span, RowFormat::Csv).await.unwrap();
    let mut text = export.next().await.unwrap().unwrap().to_vec();
    fleet.expire(&last).await;
    while let Some(part) = export.next().await.unwrap() {
        text.extend(part);
    }
    assert!(text.ends_with(b",not_kept\n"));
}
