//! Tokens, TLS, metrics, and starting an archive.

use std::fs;

use stillframe_client::history::Moment;
use stillframe_client::{Archive, Client};

use super::{ARCHIVE, Fleet, OBSERVER, refusal};
use crate::common::{Cluster, Process, stillframe, until};
use crate::rosters::assert_says;

#[tokio::test]
async fn an_open_port_needs_tls_and_a_token_as_at_a_node() {
    let mut fleet = Fleet::start().await;
    let port = fleet.cluster.ports.api(ARCHIVE);
    let mut open = fleet.command(OBSERVER);
    Process::spawn(open.arg(format!("--listen=0.0.0.0:{port}")))
        .fails_with("TLS and a token")
        .await;

    let token = "a-token-that-is-long-enough";
    let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut command = fleet.command(OBSERVER);
    for (flag, text) in [
        ("api-token-file", token.to_owned()),
        ("tls-certificate", issued.cert.pem()),
        ("tls-key", issued.signing_key.serialize_pem()),
    ] {
        fs::write(fleet.path(flag), text).unwrap();
        command.arg(format!("--{flag}")).arg(fleet.path(flag));
    }
    fleet.process = Some(Process::spawn(&mut command));
    let url = format!("https://localhost:{port}");
    let stranger = Client::trusting(&url, issued.cert.pem().as_bytes()).unwrap();
    until("it is ready", async || stranger.is_ready().await).await;
    let answer = Archive::new(stranger.clone()).scan(Moment::Round(0)).await;
    assert_eq!(refusal(answer), (401, "unauthorized".into()));
    assert_eq!(refusal(stranger.metrics().await).0, 401);
    let client = stranger.with_token(token).unwrap();
    assert_says(client.metrics().await.unwrap(), "stillframe_archive_damaged_segments 0\n");
    let words = "scan --round=0 --token-file=api-token-file --ca-file=tls-certificate";
    assert_says(
        fleet.cluster.operate(&format!("history {words} --archive={url}")).unwrap(),
        "first",
    );
}

#[tokio::test]
async fn a_folder_that_is_in_use_or_is_no_archives_is_refused() {
    let fleet = Fleet::recording().await;
    let elsewhere = format!("--listen=127.0.0.1:{}", fleet.cluster.ports.peer(ARCHIVE));
    let mut second = fleet.command(OBSERVER);
    Process::spawn(second.arg(&elsewhere)).fails_with("another archive is using").await;
    let mut in_a_node = stillframe("archive", &fleet.cluster.folder(0));
    in_a_node.arg(elsewhere).arg(format!("--node={}", fleet.cluster.url(0)));
    Process::spawn(&mut in_a_node).fails_with("a folder of its own").await;
    for (flag, cause) in
        [("--keep-for=6m", "`min` or `months`"), ("--keep-bytes=500", "give a unit")]
    {
        let refused = fleet.command(OBSERVER).arg(flag).output().unwrap();
        assert_says(String::from_utf8(refused.stderr).unwrap(), cause);
    }
}

#[tokio::test]
async fn up_starts_an_archive_and_stops_it() {
    let cluster = Cluster::empty(0);
    let mut up = stillframe("up", cluster.dir.path());
    up.args(["--nodes=4", "--archive"]).arg(format!("--api-port={}", cluster.ports.api(1)));
    let mut up = Process::spawn(up.arg(format!("--peer-port={}", cluster.ports.peer(0))));
    up.logs(&format!("history at {}", cluster.url(0))).await;
    let (_, view) = cluster.client(1).update_then_scan("kept").await.unwrap();
    let archive = Archive::new(cluster.client(0));
    until("it has the view", async || archive.scan(Moment::Round(view.round)).await.is_ok()).await;
    up.signal(rustix::process::Signal::TERM);
    assert!(up.exit().await.success());
    assert!(archive.status().await.is_err());
}
