//! Fences and stamps.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stillframe_api::Command;
use stillframe_client::{Ack, Client, Error};
use stillframe_core::Snapshot;
use stillframe_core::roster::Edit;
use tokio::io::AsyncWriteExt;

use crate::fixture::{Served, ask, healthy, send};
use crate::http2::{body, deliver, head};
use crate::snapshots::{after, in_second_roster, refilled, second_roster};
use crate::tickets::ticket;

/// A view in which the round and every seq are `number`.
pub fn nth(node: &Served, number: u64) -> Arc<Snapshot> {
    (0..number).fold(Arc::new(node.genesis.clone()), |view, _| refilled(&view, 1))
}

fn ninth(node: &Served) -> Arc<Snapshot> {
    nth(node, 9)
}

/// Its slot had seq `inherited` when it started.
async fn started_at(inherited: u64) -> Served {
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.clone(), nth(&node, inherited));
    node.showing(&view, client.scan()).await.unwrap();
    node.inbox.advanced(view);
    node.inbox.rejoined(inherited);
    node
}

async fn in_round_nine() -> Served {
    let node = started_at(0).await;
    node.inbox.advanced(ninth(&node));
    node
}

/// It is in round nine too, and has given out writer 8.
pub async fn with_writer_eight() -> Served {
    let mut node = started_at(0).await;
    let opening = node.client.stamped(7, 0);
    assert_eq!(drive(&mut node, &mut 7, opening.update("opens")).await.0.unwrap().seq, 8);
    node
}

/// Runs `call` at a node whose slot has `seq`, and saves each update at the next. Returns the values
/// that the driver was given too.
pub async fn drive<T>(
    node: &mut Served,
    seq: &mut u64,
    call: impl Future<Output = T>,
) -> (T, Vec<Bytes>) {
    let mut queued = Vec::new();
    let driver = async {
        loop {
            node.inbox.advanced(nth(node, *seq));
            match node.inbox.recv().await.unwrap() {
                Command::Scan { request } => node.inbox.scanned(request, nth(node, *seq)),
                Command::Update { request, value } => {
                    queued.push(crate::fixture::without_flag(value));
                    *seq += 1;
                    node.inbox.updated(request, *seq, false, nth(node, *seq));
                }
                other => panic!("{other:?}"),
            }
        }
    };
    let outcome = tokio::select! {
        outcome = call => outcome,
        never = driver => never,
    };
    (outcome, queued)
}

/// Sends `value`, and expects the driver to be given `queued`, once, and no scan.
async fn save(node: &mut Served, client: Client, value: &'static str, queued: &str) -> Ack {
    let driver = async {
        let (request, value) = node.next_update().await;
        assert_eq!(value, queued);
        node.inbox.updated(request, 9, false, ninth(node));
    };
    let (ack, ()) = tokio::join!(client.update(value), driver);
    assert!(node.inbox.try_recv().is_none());
    ack.unwrap()
}

/// Sends an opening, and expects it to be saved at seqs 10 and 11.
async fn open(node: &mut Served, client: Client, value: &'static str) -> Ack {
    let (ack, queued) = drive(node, &mut 9, client.update(value)).await;
    assert_eq!(queued, [value; 2]);
    ack.unwrap()
}

/// Expects a 409 with that code and no effect, at a node whose slot has `seq`.
async fn refuse(node: &mut Served, mut seq: u64, client: Client, code: &str) {
    let (outcome, queued) = drive(node, &mut seq, client.update("refused")).await;
    let is_right =
        matches!(&outcome, Err(Error::Refused { status: 409, code: it, .. }) if it == code);
    assert!(is_right && queued.is_empty(), "{outcome:?} {queued:?}");
}

/// The client leaves before the update is saved.
async fn abandon(node: &mut Served, query: &str) {
    let head = format!("PUT /v1/slot?timeout_ms=600000&{query}");
    let connection = send(node.address, &head, b"abandoned").await;
    node.next_update().await;
    drop(connection);
    assert!(matches!(node.inbox.recv().await, Some(Command::Cancel { .. })));
}

#[track_caller]
fn assert_fenced<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::Refused { status: 409, .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_fence_must_rise_and_binds_only_updates_that_carry_one() {
    let mut node = with_writer_eight().await;
    let client = node.client.clone();
    let assert_used = async || {
        assert_fenced(client.fenced(7).update("old").await);
        assert_fenced(client.fenced(8).update_then_scan("old").await);
    };
    for taken in [client.fenced(8), client.clone(), client.stamped(8, 1)] {
        save(&mut node, taken, "new", "new").await;
        assert_used().await;
    }
    open(&mut node, client.stamped(9, 0), "new").await;
    assert_used().await;
    save(&mut node, client.fenced(9), "new", "new").await;
    assert_used().await;
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_number_that_no_scan_has_shown_shuts_nothing_out() {
    let mut node = with_writer_eight().await;
    let (client, view) = (node.client.clone(), ninth(&node));
    for number in [10, i64::MAX as u64] {
        assert_fenced(node.showing(&view, client.fenced(number).update("ahead")).await);
        assert_fenced(node.showing(&view, client.stamped(number, 0).update("ahead")).await);
    }
    save(&mut node, client.fenced(9), "fenced", "fenced").await;
    save(&mut node, client.stamped(8, u64::MAX), "last step", "last step").await;
    open(&mut node, client.stamped(9, 0), "next writer").await;
}

#[tokio::test]
async fn a_node_that_has_just_started_scans_before_it_judges_a_stamp() {
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.stamped(9, 500), ninth(&node));
    let hasty = client.clone().with_timeout(Duration::from_millis(500));
    let outcome = node.stalled(&healthy(), hasty.update("no quorum yet")).await;
    assert!(matches!(outcome, Err(Error::OutcomeUnknown(_))), "{outcome:?}");

    let mut node = Served::start(4).await;
    let client = node.client.stamped(9, 0);
    let driver = async {
        let request = node.next_scan().await;
        node.inbox.scanned(request, view.clone());
        for seq in [10, 11] {
            let (request, _) = node.next_update().await;
            node.inbox.updated(request, seq, false, nth(&node, seq));
        }
    };
    assert!(!tokio::join!(client.update("telemetry"), driver).0.unwrap().superseded);
}

#[tokio::test]
async fn an_overtaken_step_is_superseded_and_only_an_earlier_writer_is_refused() {
    let mut node = with_writer_eight().await;
    let client = node.client.clone();
    assert!(!save(&mut node, client.stamped(8, 10), "new", "new").await.superseded);
    for step in [9, 10, 1] {
        assert!(save(&mut node, client.stamped(8, step), "old", "new").await.superseded);
    }
    save(&mut node, client.clone(), "unstamped", "unstamped").await;
    assert!(save(&mut node, client.stamped(8, 1), "old", "unstamped").await.superseded);

    assert!(!open(&mut node, client.stamped(9, 0), "next").await.superseded);
    refuse(&mut node, 11, client.stamped(8, 11), "fenced").await;
    let (scanner, view) = (client.stamped(8, 12).scanner(), nth(&node, 11));
    assert_fenced(node.showing(&view, scanner.update_then_scan("old")).await);
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_restarted_node_refuses_what_its_last_process_may_have_overruled() {
    let mut node = started_at(20).await;
    let client = node.client.clone();
    refuse(&mut node, 20, client.fenced(19), "fenced").await;
    refuse(&mut node, 20, client.stamped(19, u64::MAX), "writer_forgotten").await;
    for taken in [client.fenced(20), client.stamped(20, 0)] {
        drive(&mut node, &mut 20, taken.update("new")).await.0.unwrap();
    }
}

#[tokio::test]
async fn a_fence_waits_until_the_node_knows_what_its_last_process_can_have_shown() {
    // Its first scan shows round 9, in which the last process may have taken an update.
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.clone(), ninth(&node));
    node.showing(&view, client.scan()).await.unwrap();
    node.inbox.advanced(view);
    let hasty = client.fenced(9).with_timeout(Duration::from_millis(200));
    let status = healthy();
    let driver = async {
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Status { request } => node.inbox.status(request, status.clone()),
                other => panic!("{other:?}"),
            }
        }
    };
    tokio::select! {
        outcome = hasty.update("too early") => assert!(outcome.is_err()),
        never = driver => never,
    }

    // A later roster's first round bars no more.
    [13, 20].into_iter().for_each(|round| node.inbox.rejoined(round));
    for fence in [9, 12] {
        refuse(&mut node, 13, client.fenced(fence), "fenced").await;
    }
    drive(&mut node, &mut 13, client.fenced(13).update("new")).await.0.unwrap();
}

#[tokio::test]
async fn an_opening_that_fails_leaves_its_number_to_the_next() {
    let mut node = in_round_nine().await;
    let next = node.client.stamped(9, 0);
    abandon(&mut node, "stamp=9.0").await;
    assert!(!open(&mut node, next.clone(), "next").await.superseded);
    refuse(&mut node, 11, next, "fenced").await;
}

#[tokio::test]
async fn the_fence_of_a_failed_update_serves_no_other_and_the_next_scan_shows_a_free_one() {
    for is_saved in [false, true] {
        let mut node = in_round_nine().await;
        let (client, mut seq) = (node.client.clone(), 9 + u64::from(is_saved));
        abandon(&mut node, "fence=9").await;
        let (outcome, queued) = drive(&mut node, &mut seq, client.fenced(9).update("late")).await;
        assert_fenced(outcome);
        assert_eq!((seq, queued), (10, vec!["abandoned".into(); usize::from(!is_saved)]));
        let (ack, queued) = drive(&mut node, &mut seq, client.fenced(10).update("next")).await;
        assert_eq!((ack.unwrap().superseded, queued), (false, vec!["next".into()]));
    }
}

#[tokio::test]
async fn an_opening_that_a_later_step_has_passed_has_no_effect() {
    let mut node = with_writer_eight().await;
    let (client, address) = (node.client.clone(), node.address);
    let head = format!("PUT /v1/slot?stamp=9.0&ticket={}", ticket(&node).await);
    save(&mut node, client.stamped(8, 1), "sale", "sale").await;
    let ((status, problem), queued) = drive(&mut node, &mut 10, ask(address, &head, b"late")).await;
    assert_eq!((status, problem["error"].as_str(), queued), (409, Some("stale_ticket"), vec![]));
    assert!(!save(&mut node, client.stamped(8, 2), "goes on", "goes on").await.superseded);
    assert!(!open(&mut node, client.stamped(9, 0), "in time").await.superseded);
}

#[tokio::test]
async fn steps_leave_a_gap_for_an_opening_that_they_have_passed() {
    let mut node = with_writer_eight().await;
    let (client, address) = (node.client.clone(), node.address);
    let head = format!("PUT /v1/slot?stamp=9.0&ticket={}", ticket(&node).await);
    save(&mut node, client.stamped(8, 1), "sale", "sale").await;
    let began = Instant::now();
    assert_eq!(drive(&mut node, &mut 10, ask(address, &head, b"late")).await.0.0, 409);
    save(&mut node, client.stamped(8, 2), "goes on", "goes on").await;
    assert!(began.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn the_gap_doubles_for_an_opening_that_has_come_again_too_late() {
    let mut node = with_writer_eight().await;
    let (client, address) = (node.client.clone(), node.address);
    let mut began = Instant::now();
    for step in 1..3 {
        let head = format!("PUT /v1/slot?stamp=9.0&ticket={}", ticket(&node).await);
        save(&mut node, client.stamped(8, step), "sale", "sale").await;
        began = Instant::now();
        let refusal = drive(&mut node, &mut 10, ask(address, &head, b"late")).await.0;
        assert_eq!(refusal.1["error"], "stale_ticket");
    }
    save(&mut node, client.stamped(8, 3), "goes on", "goes on").await;
    assert!(began.elapsed() >= Duration::from_secs(4));
}

#[tokio::test]
async fn an_update_with_no_ticket_is_as_old_as_its_arrival_though_it_has_waited() {
    // Each number is ahead of the node's view, so the update waits for a scan.
    for (query, saves) in [("fence=10", 1), ("stamp=10.0", 2)] {
        let mut node = in_round_nine().await;
        let (client, address) = (node.client.clone(), node.address);
        let head = format!("PUT /v1/slot?{query}");
        let older = tokio::spawn(async move { ask(address, &head, b"older").await });
        let scan = node.next_scan().await;
        save(&mut node, client, "newer", "newer").await;
        node.inbox.scanned(scan, nth(&node, 10));
        let (answer, queued) = drive(&mut node, &mut 10, older).await;
        assert_eq!(answer.unwrap().1["superseded"], true, "{query}");
        assert_eq!(queued, vec!["newer"; saves]);
    }
}

#[tokio::test]
async fn so_is_a_step_that_has_waited_in_the_gap_for_an_opening() {
    let mut node = with_writer_eight().await;
    let (client, address) = (node.client.clone(), node.address);
    let late = format!("PUT /v1/slot?stamp=9.0&ticket={}", ticket(&node).await);
    save(&mut node, client.stamped(8, 1), "sale", "sale").await;
    assert_eq!(drive(&mut node, &mut 10, ask(address, &late, b"late")).await.0.0, 409);
    let _connection = deliver(address, &[head(1, "?stamp=8.2"), body(1, b"older")]).await;
    save(&mut node, client, "newer", "newer").await;
    assert_eq!(node.next_update().await.1, "newer");
}

#[tokio::test]
async fn an_update_that_waits_behind_another_on_its_connection_is_as_old_as_its_arrival() {
    for (query, saves) in [("?fence=10", 2), ("?stamp=10.0", 3)] {
        let mut node = in_round_nine().await;
        let client = node.client.clone();
        let frames = [head(1, query), body(1, b"first"), head(3, ""), body(3, b"second")];
        let _connection = deliver(node.address, &frames).await;
        let scan = node.next_scan().await;
        save(&mut node, client, "newer", "newer").await;
        node.inbox.scanned(scan, nth(&node, 10));
        for seq in (11..).take(saves) {
            let (request, value) = node.next_update().await;
            assert_eq!(value, "newer", "{query}");
            node.inbox.updated(request, seq, false, nth(&node, seq));
        }
    }
}

#[tokio::test]
async fn a_slow_body_neither_passes_the_next_on_its_connection_nor_makes_it_newer() {
    for is_overtaken in [false, true] {
        let mut node = in_round_nine().await;
        let client = node.client.clone();
        let frames = [head(1, ""), head(3, ""), body(3, b"second")];
        let mut connection = deliver(node.address, &frames).await;
        if is_overtaken {
            save(&mut node, client, "newer", "newer").await;
        }
        connection.write_all(&body(1, b"first")).await.unwrap();
        for expected in if is_overtaken { ["newer"; 2] } else { ["first", "second"] } {
            assert_eq!(node.next_update().await.1, expected);
        }
    }
}

#[tokio::test]
async fn steps_that_wait_in_the_gap_let_an_opening_pass_on_their_own_connection() {
    let mut node = with_writer_eight().await;
    let (client, address) = (node.client.clone(), node.address);
    let late = format!("PUT /v1/slot?stamp=9.0&ticket={}", ticket(&node).await);
    save(&mut node, client.stamped(8, 1), "sale", "sale").await;
    let opening = format!("?stamp=9.0&ticket={}", ticket(&node).await);
    let step = format!("?stamp=8.2&ticket={}", ticket(&node).await);
    assert_eq!(drive(&mut node, &mut 10, ask(address, &late, b"late")).await.0.0, 409);
    let frames = [head(1, &step), body(1, b"step"), head(3, &opening), body(3, b"opening")];
    let _connection = deliver(address, &frames).await;
    assert_eq!(node.next_update().await.1, "opening");
}

#[tokio::test]
async fn an_opening_that_keeps_replaces_no_value_of_this_run_and_shuts_out_its_writer() {
    let (mut node, mut seq) = (in_round_nine().await, 9);
    let client = node.client.clone();
    assert!(!open(&mut node, client.keeping(9), "first").await.superseded);
    drive(&mut node, &mut 11, client.stamped(10, 1).update("sale")).await.0.unwrap();
    seq += 3;
    let (ack, queued) = drive(&mut node, &mut seq, client.keeping(11).update("stale")).await;
    assert_eq!((ack.unwrap().superseded, queued), (true, vec!["sale".into(); 2]));
    refuse(&mut node, seq, client.stamped(10, 2), "fenced").await;
    let step = ask(node.address, "PUT /v1/slot?keep=true&stamp=13.1", b"step");
    let ((status, _), queued) = drive(&mut node, &mut seq, step).await;
    assert_eq!((status, queued), (409, vec![]));
}

#[tokio::test]
async fn an_opening_that_keeps_bars_what_was_begun_before_it_though_it_has_no_ticket() {
    let mut node = in_round_nine().await;
    let (client, address) = (node.client.clone(), node.address);
    save(&mut node, client, "kept", "kept").await;
    let late = format!("PUT /v1/slot?ticket={}", ticket(&node).await);
    let opening = ask(address, "PUT /v1/slot?stamp=9.0&keep=true", b"");
    assert_eq!(drive(&mut node, &mut 9, opening).await.0.0, 200);
    let ((status, _), queued) = drive(&mut node, &mut 11, ask(address, &late, b"late")).await;
    assert_eq!((status, queued), (409, vec![]));
}

#[tokio::test]
async fn a_stamp_that_waits_for_its_refusal_holds_up_no_other() {
    let mut node = with_writer_eight().await;
    let client = node.client.clone();
    save(&mut node, client.stamped(8, 1), "successor", "successor").await;
    let replaced = tokio::spawn(ask(node.address, "PUT /v1/slot?stamp=7.1", b"replaced"));
    let scan = node.next_scan().await;
    save(&mut node, client.stamped(8, 2), "goes on", "goes on").await;
    node.inbox.scanned(scan, nth(&node, 10));
    assert_eq!(replaced.await.unwrap().0, 409);
}

#[tokio::test]
async fn an_opening_with_a_number_in_use_is_refused_and_the_next_scan_shows_another() {
    // The slot's seq rises only with what the node saves, and the writer's one step is never saved.
    let (mut node, mut seq) = (in_round_nine().await, 9);
    let client = node.client.clone();
    let opening = client.stamped(9, 0);
    let writer = drive(&mut node, &mut seq, opening.update("old")).await.0.unwrap().seq;
    abandon(&mut node, &format!("stamp={writer}.5")).await;
    refuse(&mut node, seq, client.stamped(writer, 0), "fenced").await;
    let scanned = drive(&mut node, &mut seq, client.scan()).await.0.unwrap().slots[0].seq;
    let (ack, queued) = drive(&mut node, &mut seq, client.stamped(scanned, 0).update("new")).await;
    assert_eq!((ack.unwrap().superseded, queued), (false, vec!["new".into(); 2]));
}

#[tokio::test]
async fn an_abandoned_step_is_saved_again_before_any_answer_rests_on_it() {
    let mut node = with_writer_eight().await;
    let (client, mut seq) = (node.client.clone(), 9);
    abandon(&mut node, "stamp=8.5").await;
    for (gives_way, saves) in [(client.stamped(8, 4), 1), (client.keeping(9), 2)] {
        let (ack, queued) = drive(&mut node, &mut seq, gives_way.update("gives way")).await;
        assert_eq!((ack.unwrap().superseded, queued), (true, vec!["abandoned".into(); saves]));
    }
}

#[tokio::test]
async fn a_step_is_taken_only_from_a_writer_that_this_process_gave_out() {
    // The slot was set back to seq 2, and has since passed the writers of earlier runs.
    let mut node = started_at(2).await;
    let client = node.client.clone();
    for writer in [2, 5, 9] {
        refuse(&mut node, 9, client.stamped(writer, 2), "writer_forgotten").await;
    }
    open(&mut node, client.stamped(9, 0), "new").await;
    refuse(&mut node, 20, client.stamped(15, 2), "writer_forgotten").await;
}

#[tokio::test]
async fn an_opening_from_a_scan_of_lost_updates_is_refused() {
    let mut node = started_at(2).await;
    node.inbox.set_roster(second_roster(4, Edit::Operator([7; 32])));
    let restored = in_second_roster(&nth(&node, 2));
    let (client, lifted) = (node.client.clone(), refilled(&restored, 1));
    node.showing(&restored, client.scan()).await.unwrap();
    node.inbox.advanced(lifted.clone());
    assert_fenced(node.showing(&lifted, client.stamped(5, 0).update("late")).await);
}

#[tokio::test]
async fn of_openings_at_once_one_gets_a_writer() {
    for scanned in [[9, 9], [8, 9]] {
        let mut node = in_round_nine().await;
        let [one, two] = scanned.map(|seq| node.client.stamped(seq, 0));
        let both = async { tokio::join!(one.update("one"), two.update("two")) };
        let ((one, two), queued) = drive(&mut node, &mut 9, both).await;
        assert_ne!(one.is_ok(), two.is_ok());
        assert_eq!(queued, [if one.is_ok() { "one" } else { "two" }; 2]);
    }
}

#[tokio::test]
async fn the_next_program_shuts_out_one_that_saved_only_its_opening() {
    let (mut node, mut seq) = (in_round_nine().await, 9);
    let client = node.client.clone();
    let (ack, _) = drive(&mut node, &mut seq, client.stamped(9, 0).update("first")).await;
    let (writer, next) = (ack.unwrap().seq, client.stamped(seq, 0));
    drive(&mut node, &mut seq, next.update("second")).await.0.unwrap();
    refuse(&mut node, seq, client.stamped(writer, 1), "fenced").await;
}

#[tokio::test]
async fn an_opening_that_scanned_a_running_writers_number_is_refused() {
    let mut node = in_round_nine().await;
    let client = node.client.clone();
    let writer = open(&mut node, client.stamped(9, 0), "first").await.seq;
    drive(&mut node, &mut 11, client.stamped(writer, 1).update("step")).await.0.unwrap();
    refuse(&mut node, 12, client.stamped(writer, 0), "fenced").await;
}

#[tokio::test]
async fn an_opening_that_scanned_a_new_writers_number_shuts_that_writer_out() {
    let (mut node, mut seq) = (in_round_nine().await, 11);
    let client = node.client.clone();
    let first = open(&mut node, client.stamped(9, 0), "first").await.seq;
    let (ack, _) = drive(&mut node, &mut seq, client.stamped(first, 0).update("second")).await;
    refuse(&mut node, seq, client.stamped(first, 1), "fenced").await;
    let step = client.stamped(ack.unwrap().seq, 1);
    assert!(!drive(&mut node, &mut seq, step.update("step")).await.0.unwrap().superseded);
}

#[tokio::test]
async fn a_slot_whose_seq_has_gone_back_can_be_opened() {
    for restored in [5, 9, 10] {
        let mut node = in_round_nine().await;
        let (client, mut seq) = (node.client.clone(), 9);
        for (writer, step) in [(9, 0), (10, 1)] {
            drive(&mut node, &mut seq, client.stamped(writer, step).update("lost"))
                .await
                .0
                .unwrap();
        }
        let (opening, mut seq) = (client.stamped(restored, 0), restored);
        let (ack, queued) = drive(&mut node, &mut seq, opening.update("new")).await;
        assert_eq!((ack.unwrap().superseded, &queued[0][..]), (false, &b"new"[..]));
    }
}

#[tokio::test]
async fn a_malformed_stamp_is_refused_by_name() {
    let node = Served::start(4).await;
    for stamp in ["", "7", "7.", "-7.1", "7.1.1", "7.99999999999999999999"] {
        let (status, body) = ask(node.address, &format!("PUT /v1/slot?stamp={stamp}"), b"").await;
        assert_eq!(status, 400);
        assert!(body["message"].as_str().unwrap().contains("WRITER.STEP"), "{body}");
    }
}

#[tokio::test]
async fn an_update_is_not_superseded_by_its_own_value_saved_for_an_overtaken_step() {
    for shown in ["new", "newer still"] {
        let mut node = with_writer_eight().await;
        let (later, earlier) = (node.client.stamped(8, 2), node.client.stamped(8, 1));
        let new = tokio::spawn(async move { later.update("new").await });
        let (first, _) = node.next_update().await;
        let old = tokio::spawn(async move { earlier.update("old").await });
        let (second, _) = node.next_update().await;
        let view = after(&ninth(&node), [(0, shown.into())]);
        node.inbox.updated(first, 10, true, view.clone());
        node.inbox.updated(second, 10, shown != "new", view);
        assert_eq!(new.await.unwrap().unwrap().superseded, shown != "new");
        assert!(old.await.unwrap().unwrap().superseded);
    }
}
