use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillframe_client::{Client, Error, FloorKeeping, Format};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::fixture::{Served, assert_shows, send};
use crate::snapshots::refilled;

#[tokio::test]
async fn clients_that_never_read_hold_few_views_and_hinder_nobody() {
    let mut node = Served::start(64).await;
    let client = node.client.clone();
    let (mut connections, mut views) = (Vec::new(), Vec::new());
    let mut snapshot = refilled(&node.genesis, 0);
    for _ in 0..200 {
        snapshot = refilled(&snapshot, 32 << 10);
        views.push(Arc::downgrade(&snapshot));
        connections.push(node.showing(&snapshot, send(node.address, "GET /v1/scan", b"")).await);
        assert_shows(&node.showing(&snapshot, client.scan()).await.unwrap(), &snapshot);
    }
    let held = views.iter().filter(|view| view.strong_count() > 0).count();
    assert!((2..=33).contains(&held), "{held} views of 2 MiB are held");
}

#[tokio::test]
async fn watches_that_are_not_read_hold_up_no_other_call_of_their_client() {
    let mut node = Served::start(16).await;
    let client = node.client.clone();
    let mut unread = Vec::new();
    for _ in 0..5 {
        unread.push(node.watch(client.clone()).await);
    }
    // Each view has 1 MiB, and a connection's window 32.
    let mut snapshot = refilled(&node.genesis, 0);
    for _ in 0..30 {
        snapshot = refilled(&snapshot, 65_536);
        node.inbox.advanced(snapshot.clone());
        assert_shows(&node.showing(&snapshot, client.scan()).await.unwrap(), &snapshot);
    }
}

#[tokio::test]
async fn a_watch_that_is_read_late_returns_no_view_from_full_buffers() {
    let mut node = Served::start(16).await;
    let (client, mut snapshot) = (node.client.clone(), refilled(&node.genesis, 0));
    let mut late = node.watch(client.clone()).await;
    // Each view has 1 MiB, and a stream's window 8.
    for _ in 0..60 {
        snapshot = refilled(&snapshot, 65_536);
        node.inbox.advanced(snapshot.clone());
        node.showing(&snapshot, client.scan()).await.unwrap();
    }
    assert!(late.next().await.unwrap().round > 30);
}

#[tokio::test]
async fn a_handshake_that_hangs_is_begun_again() {
    let line = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pem = rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem();
    let client =
        Client::trusting(&format!("https://{}", line.local_addr().unwrap()), pem.as_bytes());
    let client = client.unwrap().with_timeout(Duration::from_secs(60));
    let two_hellos = async {
        let mut silent = Vec::new();
        while silent.len() < 2 {
            let stream = line.accept().await.unwrap().0;
            // A dial that has lost its race says nothing.
            if stream.peek(&mut [0]).await.is_ok_and(|it| it > 0) {
                silent.push(stream);
            }
        }
    };
    tokio::select! {
        () = two_hellos => {}
        outcome = client.metrics() => panic!("{outcome:?}"),
    }
}

#[tokio::test]
async fn a_watch_fails_once_its_node_is_cut_off_and_goes_on_only_with_a_fresh_view() {
    let mut node = Served::start(4).await;
    let first = refilled(&node.genesis, 8);
    node.inbox.advanced(first.clone());
    let mut watch = node.watch(node.client.clone().with_timeout(Duration::from_secs(5))).await;
    assert_shows(&watch.next().await.unwrap(), &first);
    let ended = timeout(Duration::from_secs(40), watch.next()).await;
    assert!(matches!(&ended, Ok(Err(Error::Broken(why))) if why.contains("quorum")), "{ended:?}");
    assert!(timeout(Duration::from_millis(300), watch.next()).await.is_err());

    let second = refilled(&first, 8);
    node.inbox.advanced(second.clone());
    assert_shows(&node.serving(&second, watch.next()).await.unwrap(), &second);
}

#[tokio::test]
async fn a_bare_watch_at_a_node_that_is_cut_off_is_aborted() {
    let mut node = Served::start(4).await;
    let view = refilled(&node.genesis, 8);
    node.inbox.advanced(view.clone());
    let watch = send(node.address, "GET /v1/watch", b"");
    let answer = read_aborted(node.showing(&view, watch).await).await;
    assert!(answer.contains("slots"), "{answer}");
}

#[tokio::test]
async fn a_watch_that_begins_at_a_node_that_is_cut_off_is_aborted() {
    let node = Served::start(4).await;
    node.inbox.advanced(refilled(&node.genesis, 8));
    let answer = read_aborted(send(node.address, "GET /v1/watch", b"").await).await;
    assert!(answer.starts_with("HTTP/1.1 200") && !answer.contains("slots"), "{answer}");
}

/// Reads an HTTP/1.1 answer that must end within 13 s, and without its last chunk.
async fn read_aborted(mut stream: TcpStream) -> String {
    let mut answer = String::new();
    let end = timeout(Duration::from_secs(13), stream.read_to_string(&mut answer)).await;
    assert!(end.is_ok(), "the watch looks quiet");
    assert!(answer.contains("chunked") && !answer.ends_with("0\r\n\r\n"), "{answer}");
    answer
}

#[tokio::test]
async fn a_watch_at_a_node_that_is_cut_off_begins_with_no_old_view() {
    let mut node = Served::start(4).await;
    let old = refilled(&node.genesis, 8);
    node.inbox.advanced(old.clone());
    let (mut watch, fresh) = (node.client.watch(Duration::ZERO).await.unwrap(), refilled(&old, 8));
    assert!(timeout(Duration::from_millis(300), watch.next()).await.is_err());
    assert!(node.showing(&fresh, timeout(Duration::from_millis(300), watch.next())).await.is_err());
    node.inbox.advanced(fresh.clone());
    assert_shows(&watch.next().await.unwrap(), &fresh);
}

#[tokio::test]
async fn a_watch_ends_when_its_node_is_silent_but_not_when_it_is_quiet_or_unread() {
    let mut node = Served::start(4).await;
    let first = refilled(&node.genesis, 8);
    node.inbox.advanced(first.clone());
    let line = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = line.local_addr().unwrap().to_string();
    let (mut ends, address) = (None, node.address);
    let mut cut = tokio::select! {
        watch = node.serving(&first, async {
            let client = Client::new(&url).unwrap().with_timeout(Duration::from_secs(60));
            let client = client.with_floors(stillframe_client::FloorKeeping::InMemory);
            let mut watch = client .watch(Duration::ZERO).await.unwrap();
            watch.next().await.unwrap();
            watch
        }) => watch,
        _ = async {
            let near = line.accept().await.unwrap().0;
            let (near, far) = ends.insert((near, TcpStream::connect(address).await.unwrap()));
            tokio::io::copy_bidirectional(near, far).await
        } => panic!("the line closed"),
    };
    let mut quiet = node.watch(node.client.clone()).await;
    let mut unread = node.watch(node.client.clone()).await;
    quiet.next().await.unwrap();

    // The line stays open and carries nothing. The reader gives up on `next` again and again.
    let silence = async {
        loop {
            if let Ok(outcome) = timeout(Duration::from_millis(300), cut.next()).await {
                sleep(Duration::from_secs(1)).await;
                break outcome;
            }
        }
    };
    tokio::select! {
        outcome = timeout(Duration::from_secs(120), silence) => {
            assert!(matches!(outcome, Ok(Err(Error::TimedOut(_)))), "{outcome:?}");
        }
        outcome = node.serving(&first, quiet.next()) => panic!("{outcome:?}"),
    }
    assert_shows(&unread.next().await.unwrap(), &first);
    let second = refilled(&first, 8);
    node.inbox.advanced(second.clone());
    for watch in [&mut quiet, &mut unread] {
        assert_shows(&watch.next().await.unwrap(), &second);
    }
}

#[tokio::test]
async fn a_connection_that_lets_a_call_time_out_is_not_used_again() {
    let node = Served::start(4).await;
    let line = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&line.local_addr().unwrap().to_string()).unwrap();
    let hasty = client.clone().with_timeout(Duration::from_secs(3));
    let (outcome, _silent) = tokio::join!(hasty.metrics(), line.accept());
    assert!(matches!(outcome, Err(Error::TimedOut(_))), "{outcome:?}");
    tokio::spawn(async move {
        let mut near = line.accept().await.unwrap().0;
        let mut far = TcpStream::connect(node.address).await.unwrap();
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    client.with_timeout(Duration::from_secs(60)).metrics().await.unwrap();
}

#[tokio::test]
async fn a_proxy_without_http2_is_named_and_gets_no_update() {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&proxy.local_addr().unwrap().to_string()).unwrap();
    let client = client.with_timeout(Duration::from_secs(60));
    let refuse = async {
        let (mut stream, mut received) = (proxy.accept().await.unwrap().0, Vec::new());
        while !received.ends_with(b"SM\r\n\r\n") {
            received.push(stream.read_u8().await.unwrap());
        }
        stream.read_buf(&mut received).await.unwrap();
        stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
        stream.read_to_end(&mut received).await.ok();
        received
    };
    let (outcome, received) = tokio::join!(client.update("the value"), refuse);
    let error = outcome.unwrap_err();
    assert!(!matches!(error, Error::OutcomeUnknown(_)), "{error}");
    assert!(error.to_string().contains("HTTP/2"), "{error}");
    assert!(!String::from_utf8_lossy(&received).contains("the value"));
}

/// Answers a scan from each of `clients` at one instant, and checks that none is taken for stuck.
async fn burst(node: &mut Served, clients: &[Client], value_bytes: usize) {
    let snapshot = refilled(&node.genesis, value_bytes);
    let scans =
        clients.iter().map(async |client| assert_shows(&client.scan().await.unwrap(), &snapshot));
    tokio::join!(join_all(scans), async {
        let mut requests = Vec::new();
        for _ in clients {
            requests.push(node.next_scan().await);
        }
        requests.into_iter().for_each(|request| node.inbox.scanned(request, snapshot.clone()));
    });
}

#[tokio::test]
async fn a_thousand_large_answers_at_once_all_reach_one_client() {
    let mut node = Served::start(3).await;
    // Clones with floors of their own share the connection, and no scan.
    let clone = |_| node.client.clone().with_format(Format::Json).with_floors(FloorKeeping::Off);
    let clients = Vec::from_iter((0..1000).map(clone));
    burst(&mut node, &clients, 65_536).await;
}

/// The server shares this test's thread, so it finds all the requests waiting at once.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_newcomer_does_not_wait_behind_a_crowd_from_another_address() {
    assert_newcomer_is_prompt(2).await;
}

#[tokio::test]
#[should_panic(expected = "came first")]
async fn known_issue_a_newcomer_waits_behind_a_crowd_from_its_own_address() {
    assert_newcomer_is_prompt(1).await;
}

/// The crowd is at host 1.
async fn assert_newcomer_is_prompt(host: u8) {
    use std::io::Write;

    use socket2::{Domain, Socket, Type};

    const CROWD: usize = 100;
    for is_admitted in [false, true] {
        let mut node = Served::start(4).await;
        let dial = |last: u8| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&std::net::SocketAddr::from(([127, 0, 0, last], 0)).into()).unwrap();
            socket.connect(&node.address.into()).unwrap();
            socket
        };
        let (mut crowd, mut newcomer) = (Vec::from_iter((0..CROWD).map(|_| dial(1))), dial(host));
        if is_admitted {
            assert_eq!(crate::fixture::ask(node.address, "GET /healthz", b"").await.0, 200);
        }
        let request =
            |line| format!("{line}?timeout_ms=600000 HTTP/1.1\r\nHost: localhost\r\n\r\n");
        for member in &mut crowd {
            member.write_all(request("GET /v1/scan").as_bytes()).unwrap();
        }
        newcomer.write_all(request("PUT /v1/slot").as_bytes()).unwrap();
        let mut ahead = 0;
        while !matches!(node.inbox.recv().await, Some(stillframe_api::Command::Update { .. })) {
            ahead += 1;
        }
        assert!(ahead < CROWD / 2, "{ahead} came first");
    }
}
