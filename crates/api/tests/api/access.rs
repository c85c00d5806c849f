use std::path::Path;

use stillframe_api::{Settings, TlsFiles};
use stillframe_client::{Client, Error};

use crate::fixture::{Served, ask};

const TOKEN: &str = "0123456789abcdef0123";

#[tokio::test]
async fn a_web_page_cannot_use_the_port() {
    let mut node = Served::start(4).await;
    let port = node.address.port();
    let pages = [
        "Origin: https://shop.example".into(),
        "Origin: null".into(),
        format!("Origin: http://127.0.0.1:{}", port - 1),
        format!("Host: rebound.example:{port}"),
        format!("Host: localhost.rebound.example:{port}"),
        format!("Host: rebound.example:{port}\nOrigin: http://rebound.example:{port}"),
    ];
    for headers in pages {
        for line in
            ["PUT /v1/slot", "POST /v1/update-then-scan", "OPTIONS /v1/slot", "GET /v1/scan"]
        {
            assert_eq!(
                ask(node.address, &format!("{line}\n{headers}"), b"").await.0,
                403,
                "{headers}"
            );
        }
    }
    assert!(node.inbox.try_recv().is_none());
    for host in ["localhost", "[::1]", "127.0.0.1"] {
        let head = format!("GET /metrics\nHost: {host}:{port}\nOrigin: http://{host}:{port}");
        assert_eq!(ask(node.address, &head, b"").await.0, 200, "{host}");
    }
}

/// Settings with a new certificate, and that certificate.
fn protected(folder: &Path) -> (Settings, String) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let write = |name: &str, text: &str| {
        std::fs::write(folder.join(name), text).unwrap();
        folder.join(name)
    };
    let tls = TlsFiles {
        certificate: write("cert.pem", &identity.cert.pem()),
        key: write("key.pem", &identity.signing_key.serialize_pem()),
    };
    let token_file = write("token", &format!("\u{feff}{TOKEN}\r\n"));
    (
        Settings { tls: Some(tls), token_file: Some(token_file), ..Settings::default() },
        identity.cert.pem(),
    )
}

/// As at a busy node, where each new try joins the back of a long line.
#[tokio::test]
async fn a_slow_handshake_keeps_its_place_when_another_is_begun() {
    let folder = tempfile::tempdir().unwrap();
    let (settings, pem) = protected(folder.path());
    let node = Served::with(4, settings).await;
    let line = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", line.local_addr().unwrap());
    let client = Client::trusting(&url, pem.as_bytes()).unwrap().with_token(TOKEN).unwrap();
    let client = client.with_timeout(std::time::Duration::from_secs(60));
    let serve_the_first_of_two = async {
        let mut waiting = Vec::new();
        while waiting.len() < 2 {
            let stream = line.accept().await.unwrap().0;
            // A dial that has lost its race says nothing.
            if stream.peek(&mut [0]).await.is_ok_and(|it| it > 0) {
                waiting.push(stream);
            }
        }
        let mut onward = tokio::net::TcpStream::connect(node.address).await.unwrap();
        tokio::io::copy_bidirectional(&mut waiting[0], &mut onward).await
    };
    tokio::select! {
        text = client.metrics() => assert_eq!(text.unwrap(), "up 1\n"),
        _ = serve_the_first_of_two => panic!("the client gave up its place"),
    }
}

#[tokio::test]
async fn a_protected_port_needs_its_certificate_and_token() {
    let folder = tempfile::tempdir().unwrap();
    let (settings, pem) = protected(folder.path());
    let mut node = Served::with(4, settings).await;
    let url = format!("https://{}", node.address);
    let anonymous = Client::trusting(&url, pem.as_bytes()).unwrap();
    assert_eq!(anonymous.clone().with_token(TOKEN).unwrap().metrics().await.unwrap(), "up 1\n");

    for client in [anonymous.clone().with_token(&TOKEN[1..]).unwrap(), anonymous] {
        assert!(matches!(client.update("x").await, Err(Error::Refused { status: 401, .. })));
        assert!(matches!(client.scan().await, Err(Error::Refused { status: 401, .. })));
    }
    let other = Client::trusting(&url, protected(folder.path()).1.as_bytes()).unwrap();
    assert!(matches!(other.update("x").await, Err(Error::Unreachable { .. })));
    assert!(node.client.clone().with_token(TOKEN).unwrap().update("in the clear").await.is_err());
    assert!(node.inbox.try_recv().is_none());
}

#[test]
fn an_address_off_loopback_needs_tls_and_a_sound_token() {
    let folder = tempfile::tempdir().unwrap();
    let (settings, _) = protected(folder.path());
    let fault = |settings: &Settings| settings.check("0.0.0.0:7400".parse().unwrap()).err();
    assert!(fault(&settings).is_none());
    let words = |settings: Settings| fault(&settings).unwrap().to_string();
    assert!(words(Settings::default()).contains("lacks both"));
    assert!(words(Settings { tls: None, ..settings.clone() }).contains("lacks a certificate"));
    assert!(words(Settings { token_file: None, ..settings.clone() }).contains("lacks a token"));
    std::fs::write(folder.path().join("token"), "\n").unwrap();
    assert!(words(settings).contains("at least 16"));
}
