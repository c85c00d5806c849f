use stillframe_client::{Client, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Served, ask, send};
use crate::http2;
use crate::snapshots::random;

#[tokio::test]
async fn a_malformed_request_names_its_fault_and_has_no_effect() {
    let mut node = Served::start(4).await;
    let cases = [
        ("PUT /v1/slot?timeout=5", 400, "unknown field `timeout`"),
        ("PUT /v1/slot?timeout_ms=soon", 400, "timeout_ms"),
        ("PUT /v1/slot?timeout_ms=0", 400, "1 to 600000"),
        ("PUT /v1/slot?timeout_ms=1&timeout_ms=2", 400, "duplicate"),
        ("PUT /v1/slot\nContent-Length: 65537\nExpect: 100-continue", 413, "65536 bytes"),
        ("PUT /v1/slot?timeout_ms=20\nContent-Length: 5", 408, "did not arrive"),
        ("GET /v1/scan?since=815", 400, "since"),
        ("GET /v1/scan?fence=1", 400, "unknown field `fence`"),
        ("POST /v1/update-then-scan?fence=-1", 400, "fence"),
        ("GET /v1/status?verbose=1", 400, "verbose"),
        ("POST /v1/slot", 405, "does not take POST"),
        ("GET /v2/scan", 404, "/v2/scan"),
    ];
    for (head, status, words) in cases {
        let (answer, body) = ask(node.address, head, b"").await;
        assert_eq!(answer, status, "{head}: {body}");
        assert!(body["message"].as_str().unwrap().contains(words), "{head}: {body}");
    }
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn an_oversized_value_gets_413_however_it_is_sent() {
    let mut node = Served::start(4).await;
    let chunked = [b"10001\r\n", &[b'x'; 0x10001][..], b"\r\n0\r\n\r\n"].concat();
    assert_eq!(
        ask(node.address, "PUT /v1/slot\nTransfer-Encoding: chunked", &chunked).await.0,
        413
    );
    assert_eq!(ask(node.address, "PUT /v1/slot", &random(20 << 20)).await.0, 413);
    for length in [65_537, 20 << 20] {
        let refused = node.client.update(random(length)).await;
        assert!(matches!(refused, Err(Error::Refused { status: 413, .. })), "{refused:?}");
    }
    assert!(node.inbox.try_recv().is_none());
}

/// The HTTP/2 frames of a `PUT /v1/slot` that states no length.
fn http2_update(stream: u8, value: &[u8], reset_code: Option<u8>) -> Vec<u8> {
    let head = http2::head(stream, "");
    match reset_code {
        Some(code) => [head, http2::cut_short(stream, value, code)].concat(),
        None => [head, http2::body(stream, value)].concat(),
    }
}

#[tokio::test]
async fn a_value_that_is_cut_short_is_never_taken_for_a_whole_one() {
    let mut node = Served::start(4).await;
    for (head, part) in
        [("Content-Length: 9", "half"), ("Transfer-Encoding: chunked", "4\r\nhalf\r\n")]
    {
        let mut stream =
            send(node.address, &format!("PUT /v1/slot\n{head}"), part.as_bytes()).await;
        stream.shutdown().await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.ok();
    }
    let (no_error, cancel) = (0, 8);
    let frames = [
        http2::PREFACE.to_vec(),
        http2_update(1, b"half", Some(no_error)),
        http2_update(3, b"half", Some(cancel)),
        http2_update(5, b"whole", None),
    ];
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    stream.write_all(&frames.concat()).await.unwrap();
    assert_eq!(node.next_update().await.1, "whole");
}

#[test]
fn a_client_refuses_a_url_that_it_would_misread() {
    for url in
        ["", "ftp://a", "http://a:74000", "http://a:1/v1/scan", "http://a:1?x", "http://u:p@a:1"]
    {
        assert!(matches!(Client::new(url), Err(Error::Settings(_))), "{url}");
    }
    for url in ["localhost:7400", "HTTP://[::1]:7400/", " http://node ", "http://proxy/site/7"] {
        assert!(Client::new(url).is_ok(), "{url}");
    }
}

#[tokio::test]
async fn every_route_refuses_an_unknown_key_by_name() {
    let mut node = Served::start(4).await;
    let description = ask(node.address, "GET /openapi.json", b"").await.1;
    let paths = description["paths"].as_object().unwrap();
    let routes = Vec::from_iter(paths.iter().filter(|(path, _)| path.starts_with("/v1/")));
    assert!(routes.len() >= 9);
    for (path, methods) in routes {
        for method in methods.as_object().unwrap().keys() {
            let head = format!("{} {path}?bogus=1", method.to_uppercase());
            let (status, body) = tokio::select! {
                answer = ask(node.address, &head, b"") => answer,
                command = node.inbox.recv() => panic!("{head} led to {command:?}"),
            };
            assert!(status == 400 && body.to_string().contains("bogus"), "{head}: {body}");
        }
    }
}

#[tokio::test]
async fn an_update_is_refused_at_once_when_the_roster_has_no_seq_left() {
    let node = Served::start(4).await;
    let mut last = stillframe_core::Snapshot::clone(&node.genesis);
    last.certificate.ballot.round = (1 << 35) - 3;
    node.inbox.advanced(last.into());
    let (answer, body) = ask(node.address, "PUT /v1/slot", b"").await;
    assert_eq!((answer, &body["error"]), (503, &"out_of_seqs".into()));
}
