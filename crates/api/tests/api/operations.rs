use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use serde_json::json;
use stillframe_api::Command;
use stillframe_client::{Ack, Error, Format};
use stillframe_core::io::Standing;
use stillframe_core::{Snapshot, Status};

use crate::fixture::{Served, ask, assert_shows, equivocation, healthy, send};
use crate::snapshots::{after, random, refilled, second_roster};

#[tokio::test]
async fn a_scan_has_the_documented_shape() {
    let mut node = Served::start(3).await;
    let snapshot = after(&node.genesis, [(0, "hi".into()), (2, Bytes::new())]);
    let (status, body) = node.showing(&snapshot, ask(node.address, "GET /v1/scan", b"")).await;
    let slots = json!([
        {"slot": 0, "seq": 1, "value": "aGk="},
        {"slot": 1, "seq": 0, "value": null},
        {"slot": 2, "seq": 1, "value": ""},
    ]);
    assert_eq!((status, &body["round"], &body["slots"]), (200, &json!(1), &slots));
}

#[tokio::test]
async fn values_of_every_size_survive_both_formats() {
    let mut node = Served::start(300).await;
    let sizes = [0, 1, 2, 23, 24, 255, 256, 2048, 49_100, 65_500, 65_535, 65_536];
    let mut snapshot = after(&node.genesis, []);
    for (shift, round) in [0, 22, 254, 65_534, u64::from(u32::MAX), 1 << 60].into_iter().enumerate()
    {
        std::sync::Arc::make_mut(&mut snapshot).certificate.ballot.round = round;
        snapshot =
            after(&snapshot, (0..12).map(|i| (i * 25 + shift, random(sizes[(i + shift) % 12]))));
        // A round also names its roster, which the node must know. The seqs stay as large.
        Arc::make_mut(&mut snapshot).certificate.ballot.round = (round + 1).min(1 << 35);
        for format in [Format::Cbor, Format::Json] {
            let client = node.client.clone().with_format(format);
            assert_shows(&node.showing(&snapshot, client.scan()).await.unwrap(), &snapshot);
        }
    }
}

#[tokio::test]
async fn since_lists_only_changes_and_falls_back_to_the_whole_view() {
    let mut node = Served::start(4).await;
    let first = refilled(&node.genesis, 8);
    let second = after(&first, [(2, random(8))]);
    let (_, held) = node.showing(&first, ask(node.address, "GET /v1/scan", b"")).await;
    let (known, unknown) = (held["id"].as_str().unwrap(), "0".repeat(64));
    for (id, snapshot, listed) in [(known, &first, 0), (known, &second, 1), (&unknown, &second, 4)]
    {
        let head = format!("GET /v1/scan?since={id}");
        let (_, body) = node.showing(snapshot, ask(node.address, &head, b"")).await;
        assert_eq!(body["slots"].as_array().unwrap().len(), listed);
        assert_eq!(body["since"].as_str(), (id == known).then_some(id));
    }
}

#[tokio::test]
async fn a_scanner_returns_every_value_even_when_views_share_a_round() {
    assert_every_value_is_returned(false, 40).await;
    assert_every_value_is_returned(true, 40).await;
    assert_every_value_is_returned(true, 20_000).await;
}

async fn assert_every_value_is_returned(values_ahead: bool, bytes: usize) {
    let mut node = Served::start(8).await;
    let scanner = node.client.clone().with_values_ahead(values_ahead).scanner();
    let mut base = after(&node.genesis, []);
    for step in 0..100 {
        let (a, b) = ((step % 8, random(bytes)), ((step * 3 + 1) % 8, random(bytes)));
        let (lesser, greater) = (after(&base, [a.clone()]), after(&base, [b, a]));
        for snapshot in [&lesser, &greater, &greater] {
            assert_shows(&node.showing(snapshot, scanner.scan()).await.unwrap(), snapshot);
        }
        base = greater;
    }
}

#[tokio::test]
async fn update_then_scan_returns_the_view_that_saved_it() {
    let mut node = Served::start(4).await;
    let scanner = node.client.scanner();
    let (outcome, snapshot) = tokio::join!(scanner.update_then_scan("claim"), async {
        let (request, value) = node.next_update().await;
        let snapshot = after(&node.genesis, [(0, value)]);
        node.inbox.updated(request, 1, true, snapshot.clone());
        snapshot
    });
    let (ack, view) = outcome.unwrap();
    assert_eq!(ack, Ack { slot: 0, seq: 1, superseded: true });
    assert_shows(&view, &snapshot);
    assert_eq!(view.slots[0].value.as_deref(), Some(&b"claim"[..]));
}

#[tokio::test]
async fn a_burst_of_updates_arrives_whole_and_in_order() {
    let mut node = Served::start(1).await;
    let values: Vec<_> = (0..3000).map(|i| random(if i % 7 == 0 { 65_536 } else { 16 })).collect();
    let (client, snapshot) = (node.client.clone(), after(&node.genesis, []));
    client.metrics().await.unwrap();
    // An update yields only to a plain one, so the two kinds take turns.
    let updates =
        join_all(values.iter().cloned().enumerate().map(async |(at, value)| match at % 2 {
            0 => client.update(value).await,
            _ => client.update_then_scan(value).await.map(|(ack, _)| ack),
        }));
    let (acks, ()) = tokio::join!(updates, async {
        for (seq, sent) in (0..).zip(&values) {
            let (request, value) = node.next_update().await;
            assert!(value == sent, "update {seq} was overtaken");
            node.inbox.updated(request, seq, false, snapshot.clone());
        }
    });
    assert!(acks.into_iter().map(|ack| ack.unwrap().seq).eq(0..3000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn backlogs_of_large_values_wait_for_a_slow_driver_and_are_not_reset() {
    let (mut node, value) = (Served::start(1).await, random(65_536));
    let feed = |_| {
        let client = stillframe_client::Client::new(&node.address.to_string()).unwrap();
        let client = client.with_floors(stillframe_client::FloorKeeping::InMemory);
        let (client, value) = (client.with_timeout(Duration::from_secs(120)), value.clone());
        tokio::spawn(async move {
            join_all((0..500).map(|_| client.update_then_scan(value.clone()))).await
        })
    };
    let (feeds, snapshot) = (join_all((0..4).map(feed)), after(&node.genesis, []));
    let driver = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        while let Some(command) = node.inbox.recv().await {
            if let Command::Update { request, .. } = command {
                node.inbox.updated(request, 1, false, snapshot.clone());
            }
        }
    };
    tokio::select! {
        feeds = feeds => feeds.into_iter().flat_map(Result::unwrap).for_each(|ack| _ = ack.unwrap()),
        () = driver => unreachable!("the server runs"),
    }
}

#[tokio::test]
async fn a_late_operation_says_why() {
    let mut node = Served::start(10).await;
    let unready = Status { ready: false, unheard: vec![3, 4, 5, 9], ..healthy() };
    let cases = [
        (healthy(), "timeout", "allow more time"),
        (unready.clone(), "no_quorum", "4 nodes (3-5, 9)"),
        (
            Status { standing: Standing::Blank, ..unready.clone() },
            "empty_disk",
            "other nodes (7 of 9)",
        ),
        (Status { standing: Standing::CatchingUp, ..unready }, "catching_up", "catching up"),
    ];
    for (status, code, words) in cases {
        for head in ["GET /v1/scan?timeout_ms=20", "PUT /v1/slot?timeout_ms=20"] {
            let (answer, body) = node.stalled(&status, ask(node.address, head, b"")).await;
            assert_eq!((answer, body["error"].as_str()), (504, Some(code)));
            assert!(body["message"].as_str().unwrap().contains(words), "{body}");
        }
        let client = node.client.clone();
        assert_eq!(node.stalled(&status, client.is_ready()).await, status.ready);
    }
}

#[tokio::test]
async fn only_an_update_that_may_have_arrived_has_an_unknown_outcome() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let hasty = client.clone().with_timeout(Duration::from_secs(1));
    let late = node.stalled(&healthy(), hasty.update("late")).await;
    assert!(matches!(late, Err(Error::OutcomeUnknown(_))), "{late:?}");

    let (cut_short, ()) = tokio::join!(client.update("cut short"), async {
        assert_eq!(node.next_update().await.1, "cut short", "nothing is sent twice");
        node.inbox.halt("it has a twin");
    });
    assert!(matches!(&cut_short, Err(Error::OutcomeUnknown(why)) if why.contains("twin")));
    let refused = client.update("after").await;
    assert!(
        matches!(&refused, Err(Error::Refused { status: 503, message, .. }) if message.contains("twin"))
    );

    let unused = tokio::net::TcpSocket::new_v4().unwrap();
    unused.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let nobody = stillframe_client::Client::new(&unused.local_addr().unwrap().to_string()).unwrap();
    assert!(matches!(nobody.update("lost").await, Err(Error::Unreachable { .. })));
}

#[tokio::test]
async fn a_client_that_leaves_cancels_its_request() {
    let mut node = Served::start(4).await;
    let connection = send(node.address, "GET /v1/scan?timeout_ms=600000", b"").await;
    let scan = node.next_scan().await;
    drop(connection);
    assert!(
        matches!(node.inbox.recv().await, Some(Command::Cancel { request }) if request == scan)
    );
}

#[tokio::test]
async fn a_watch_begins_no_lower_than_an_earlier_scan_or_acknowledgment() {
    let mut node = Served::start(4).await;
    let (client, first) = (node.client.clone(), refilled(&node.genesis, 8));
    let scanned = after(&first, [(1, random(8))]);
    node.inbox.advanced(first);
    node.showing(&scanned, client.scan()).await.unwrap();
    let mut watch = node.watch(client.clone()).await;
    assert!(tokio::time::timeout(Duration::from_millis(200), watch.next()).await.is_err());
    node.inbox.advanced(scanned.clone());
    assert_shows(&watch.next().await.unwrap(), &scanned);

    let saved = after(&scanned, [(0, random(8))]);
    let (ack, ()) = tokio::join!(client.update("new"), async {
        let (request, _) = node.next_update().await;
        node.inbox.updated(request, saved.view.seq(0), false, saved.clone());
    });
    ack.unwrap();
    assert_shows(&node.watch(client.clone()).await.next().await.unwrap(), &saved);
}

#[tokio::test]
async fn a_watch_skips_views_for_a_slow_reader_and_ends_with_the_node() {
    let mut node = Served::start(64).await;
    let mut snapshot = refilled(&node.genesis, 8192);
    node.inbox.advanced(snapshot.clone());
    let mut watch = node.watch(node.client.clone()).await;
    assert_shows(&watch.next().await.unwrap(), &snapshot);
    for _ in 0..200 {
        snapshot = after(&snapshot, [(1, random(8192))]);
        node.inbox.advanced(snapshot.clone());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut views = vec![watch.next().await.unwrap()];
    while views[views.len() - 1].round < snapshot.round() {
        views.push(watch.next().await.unwrap());
    }
    assert!(views.len() < 50 && views.is_sorted_by(|a, b| a.round < b.round));
    assert_shows(&views[views.len() - 1], &snapshot);
    drop(node.inbox);
    assert!(matches!(watch.next().await, Err(Error::Broken(_))));
}

#[tokio::test]
async fn status_counts_each_lost_node_once_and_names_a_liar() {
    let mut node = Served::start(10).await;
    let equivocations = vec![equivocation(8)];
    let status = Status { unheard: vec![2, 8], shunned: vec![8], equivocations, ..healthy() };
    let client = node.client.clone();
    let report = node.stalled(&status, client.status()).await.unwrap();
    assert_eq!((report.margin, &report.equivocators[..]), (1, &[8][..]));
    assert!(report.summary.contains("can take 1 more failure."));
    assert!(report.warnings[1].starts_with("Caught lying: node 8 "));
}

#[tokio::test]
async fn status_warns_of_service_past_a_rosters_end() {
    let mut node = Served::start(4).await;
    let (status, client) = (Status { served_past_end: Some(0), ..healthy() }, node.client.clone());
    let report = node.stalled(&status, client.status()).await.unwrap();
    assert_eq!(report.served_past_end, Some(0));
    assert!(report.warnings[0].contains("under roster 0 after that roster had ended"));
}

#[tokio::test]
async fn a_view_that_was_encoded_ahead_is_sent_only_to_a_scan_that_returns_it() {
    let mut node = Served::start(64).await;
    let old = refilled(&node.genesis, 5000);
    let new = after(&old, [(3, random(7))]);
    for (format, has_values_ahead) in
        [(Format::Json, false), (Format::Cbor, false), (Format::Cbor, true)]
    {
        let client = node.client.clone().with_format(format).with_values_ahead(has_values_ahead);
        node.inbox.advanced(old.clone());
        assert_shows(&node.showing(&old, client.scan()).await.unwrap(), &old);
        assert_shows(&node.showing(&new, client.scan()).await.unwrap(), &new);

        // The same view, certified again.
        let again = after(&old, []);
        assert_shows(&node.showing(&again, client.scan()).await.unwrap(), &again);

        if has_values_ahead {
            continue;
        }
        // Values that the node could only have from before show that it does not encode twice.
        let blank = Arc::new(Snapshot {
            values: stillframe_core::lattice::Values::empty(64),
            ..(*old).clone()
        });
        assert_shows(&node.showing(&blank, client.scan()).await.unwrap(), &old);
    }
}

#[tokio::test]
async fn proven_liars_are_no_part_of_the_margin_though_their_votes_may_serve() {
    let mut node = Served::start(10).await;
    let proofs = [7, 8, 9].map(equivocation);
    for (not_voting, margin, is_serving, words) in [
        (vec![], 0, true, "would depend on nodes caught lying"),
        (vec![1, 9], -1, true, "only with the votes of nodes caught lying"),
        (vec![1, 2, 3, 9], -3, false, "has lost its quorum"),
    ] {
        let status = Status { not_voting, equivocations: proofs.into(), ..healthy() };
        let client = node.client.clone();
        let report = node.stalled(&status, client.status()).await.unwrap();
        assert_eq!((report.margin, report.is_serving()), (margin, is_serving));
        assert!(report.summary.contains(words), "{}", report.summary);
    }
}

#[tokio::test]
async fn calls_in_flight_end_when_the_node_is_retired() {
    let mut node = Served::start(5).await;
    let update = tokio::spawn(ask(node.address, "PUT /v1/slot?timeout_ms=60000", b"value"));
    node.next_update().await;
    let scan = tokio::spawn(ask(node.address, "GET /v1/scan?timeout_ms=60000", b""));
    node.next_scan().await;
    node.inbox.set_roster(second_roster(5, stillframe_core::roster::Edit::Retire(0)));
    for (call, expected) in [(update, 504), (scan, 503)] {
        let (status, problem) = call.await.unwrap();
        assert_eq!((status, problem["error"].as_str()), (expected, Some("stopped")));
    }
}

#[tokio::test]
async fn calls_that_time_out_together_ask_the_node_for_one_status_at_a_time() {
    let mut node = Served::start(4).await;
    let client = node.client.clone().with_timeout(Duration::from_millis(200));
    let scans = join_all((0..20).map(|_| client.scan()));
    let driver = async {
        let mut open = None;
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Status { request } => assert_eq!(open.replace(request), None),
                Command::Cancel { request } => _ = open.take_if(|it| *it == request),
                _ => {}
            }
        }
    };
    tokio::select! {
        outcomes = scans => assert!(outcomes.iter().all(Result::is_err)),
        never = driver => never,
    }
}
