//! Views by round and by time, series, and gaps.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::history::{Moment, Status, Time};
use stillframe_client::{Archive, Format, TotalQuery};

use super::{Fleet, OBSERVER, refusal};
use crate::rosters::assert_says;

#[tokio::test]
async fn a_view_is_found_by_its_round_or_time_with_a_proof_also_after_a_kill() {
    let mut fleet = Fleet::recording().await;
    let (one, two) = (fleet.keep("one").await, fleet.keep("two").await);
    fleet.process = None;
    fleet.cluster.update(0, "missed").await;
    let unseen = Time::now();
    fleet.cluster.update(0, "three").await;
    fleet.record(&[]).await;

    let archive = fleet.archive();
    for shown in [&one, &two] {
        fleet.assert_has(shown).await;
        fleet.assert_verifies(shown);
        let by_round = archive.scan(Moment::Round(shown.view.round)).await.unwrap();
        assert_eq!((by_round.view.round, by_round.gap), (shown.view.round, None));
    }
    let earlier = archive.scan(Moment::At(Time(two.seen_at.0 - 1))).await.unwrap();
    assert!(earlier.seen_at >= one.seen_at && earlier.seen_at < two.seen_at);
    let as_json = Archive::new(fleet.client().with_format(Format::Json));
    assert_eq!(as_json.scan(Moment::At(two.seen_at)).await.unwrap().view, two.view);

    let gap = fleet.gap("stopped").await;
    assert!(two.seen_at <= gap.from && gap.from < unseen && Some(unseen) < gap.until);
    let within = archive.scan(Moment::At(unseen)).await.unwrap();
    assert_eq!((&within.view.slots, within.gap.as_ref()), (&two.view.slots, Some(&gap)));
    let next = archive.scan(Moment::Round(within.view.round + 1)).await.unwrap();
    assert_eq!((next.view.slots[0].value.as_deref(), next.gap), (Some(&b"three"[..]), Some(gap)));

    let chosen = fleet.history(&format!("scan --at={} --slots=0,2 --proof", one.seen_at)).unwrap();
    fs::write(fleet.path("chosen.json"), &chosen).unwrap();
    assert_eq!(fleet.verify("chosen.json").unwrap()["chosen"], "0,2");
    fs::write(fleet.path("chosen.json"), chosen.replace("b25l", "dHdv")).unwrap();
    assert_says(fleet.verify("chosen.json").unwrap_err(), "NOT verified");

    assert_eq!(refusal(archive.scan(Moment::At(Time(1))).await), (404, "not_kept".into()));
    let hasty = Archive::new(fleet.client().with_timeout(Duration::from_secs(5)));
    assert_eq!(refusal(hasty.scan(Moment::Round(1 << 30)).await), (404, "not_kept".into()));
    let stray = Archive::new(fleet.client().with_slots("9".parse().unwrap()));
    assert_eq!(refusal(stray.scan(Moment::Round(0)).await), (422, "no_such_slot".into()));
    // A program that is pointed at the archive by mistake must not sell on an old view.
    assert_eq!(refusal(fleet.client().scan().await), (400, "bad_request".into()));
}

#[tokio::test]
async fn totals_over_a_span_are_those_that_a_node_gave() {
    let fleet = Fleet::recording().await;
    let (node, mut given) = (fleet.cluster.client(1), Vec::new());
    fleet.cluster.update(2, r#"{"kw": 0.2}"#).await;
    fleet.cluster.update(3, r#"{"kw": 9000}"#).await;
    let query = TotalQuery::new("/kw").by("region").max(100);
    for value in [r#"{"kw": 0.1}"#, "garbled", r#"{"kw": -7}"#] {
        let seen_at = fleet.keep(value).await.seen_at;
        given.push((seen_at, serde_json::to_value(node.total(&query).await.unwrap()).unwrap()));
    }
    let rows = fleet.rows(&format!("totals /kw --by=region --max=100 --from={}", given[0].0));
    for (seen_at, mut totals) in given.clone() {
        let row = rows.iter().find(|row| row["seen_at"] == seen_at.to_string()).unwrap();
        (totals["seen_at"], totals["round"]) = (row["seen_at"].clone(), row["round"].clone());
        assert_eq!(row, &totals);
    }
    let at = given[0].0;
    let csv = fleet.history(&format!("totals /kw --slots=0-2 --from={at} --until={at}")).unwrap();
    let round = &rows[0]["round"];
    let headings = "seen_at,round,group,total,counted,left_out,least,greatest,gap_until,gap_cause";
    assert_eq!(csv, format!("{headings}\n{at},{round},,0.3,2,1,0.1,0.2,,\n"));
    assert_says(fleet.history("totals /kw --by=feeder").unwrap_err(), "no site has the label");
    assert_says(fleet.history("totals /kw --slots=4").unwrap_err(), "there is no slot 4");

    // Views from before a label was given cannot be grouped by it.
    fleet.cluster.operate("roster label 0 feeder==A1").unwrap();
    fleet.cluster.submit_once_all_are_heard(0).await;
    fleet.keep(r#"{"kw": 5}"#).await;
    let csv = fleet.history("totals /kw --by=feeder").unwrap();
    assert_says(csv.clone(), ",no_such_label\n");
    assert_says(csv, ",'=A1,5,1,0,5,5,,\n");
}

#[tokio::test]
async fn a_round_that_is_not_on_disk_yet_is_waited_for() {
    let mut fleet = Fleet::start().await;
    fleet.record(&["--every=1s"]).await;
    let (_, view) = fleet.cluster.client(0).update_then_scan("now").await.unwrap();
    let mut answer = fleet.archive().scan(Moment::Round(view.round)).await;
    // On a busy machine it may be in a gap, and then it does not wait.
    if answer.is_err() && !fleet.archive().status().await.unwrap().gaps.is_empty() {
        answer = Ok(fleet.catch_up().await);
    }
    assert_eq!(answer.unwrap().view.slots[0].value.as_deref(), Some(&b"now"[..]));
}

#[tokio::test]
async fn views_that_waited_for_a_paused_archive_do_not_pass_for_later_ones() {
    let fleet = Fleet::recording().await;
    fleet.keep("before").await;
    fleet.process.as_ref().unwrap().signal(Signal::STOP);
    for _ in 0..20 {
        fleet.cluster.update(0, "stale").await;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    let paused = Time::now();
    fleet.cluster.update(0, "fresh").await;
    // The observer has it by now.
    fleet.cluster.scan(OBSERVER).await;
    fleet.process.as_ref().unwrap().signal(Signal::CONT);
    fleet.catch_up().await;
    let until = fleet.archive().scan(Moment::At(paused)).await.unwrap().gap.unwrap().until.unwrap();
    let first = fleet.archive().scan(Moment::At(until)).await.unwrap();
    assert_eq!(first.view.slots[0].value.as_deref(), Some(&b"fresh"[..]));
}

#[tokio::test]
async fn a_paused_node_and_a_fleet_with_no_quorum_leave_gaps_that_series_show() {
    let mut fleet = Fleet::recording().await;
    let first = fleet.keep("=1+1").await;
    fleet.cluster.process(OBSERVER).signal(Signal::STOP);
    fleet.cluster.update(0, "missed").await;
    let is_open = |it: &Status| it.gaps.last().is_some_and(|gap| gap.until.is_none());
    assert!(!fleet.await_status("it reports the pause", is_open).await.recording);
    assert!(!fleet.client().is_ready().await);
    assert!(fleet.rows("values 0").last().unwrap()["gap"]["until"].is_null());
    let paused = Time::now();
    let meanwhile = fleet.archive().scan(Moment::At(paused)).await.unwrap();
    fleet.cluster.update(0, "a, \"b\"").await;
    fleet.cluster.process(OBSERVER).signal(Signal::CONT);
    fleet.catch_up().await;
    let again = fleet.archive().scan(Moment::At(paused)).await.unwrap();
    assert_eq!(again.view, meanwhile.view);
    assert_eq!(again.gap.unwrap().from, meanwhile.gap.unwrap().from);

    // Nothing tells the observer of this, and its watch looks quiet.
    [2, 3].into_iter().for_each(|node| fleet.cluster.kill(node));
    fleet.await_status("it reports the lack of a quorum", |it| !it.recording).await;
    let stalled = Time::now();
    fleet.cluster.start_all().await;
    fleet.keep("\0").await;
    assert!(fleet.archive().scan(Moment::At(stalled)).await.unwrap().gap.is_some());

    let rows = fleet.rows(&format!("values 0 --from={}", first.seen_at));
    let shown = rows.iter().map(|it| it["value"].as_str().unwrap_or("gap"));
    let shown = Vec::from_iter(shown.filter(|it| *it != "bWlzc2Vk")).join(" ");
    assert!(shown.starts_with("PTErMQ== gap ") && shown.ends_with(" AA=="), "{shown}");
    assert!(shown.contains("YSwgImIi gap "), "{shown}");
    let csv = fleet.history("values 0").unwrap();
    assert!(csv.starts_with("seen_at,round,seq,value,encoding,marks,gap_until,gap_cause\n"));
    for cells in [",'=1+1,text,", r#","a, ""b""",text,"#, ",AA==,base64,", "Z,node\n"] {
        assert_says(csv.clone(), cells);
    }
    let sparse = fleet.rows("values 0 --step=1day");
    assert_eq!(sparse.iter().filter(|it| it["gap"].is_null()).count(), 1);
}
