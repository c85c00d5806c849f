//! What each token may do, and how tokens and certificates are replaced.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::Error;
use stillframe_client::wire::Pass;

use crate::common::{Cluster, PATIENCE, Process, program, succeed, until};
use crate::guarded::{Guarded, READ_TOKEN, TOKEN};

/// The body and then the status.
fn curl(node: &Guarded, token: &str, method: &str, path: &str) -> String {
    let mut curl = Command::new("curl");
    curl.args(["-sS", "-w", "%{http_code}", "-X", method, "--oauth2-bearer", token, "--cacert"]);
    curl.arg(node.cluster.folder(0).join("tls_certificate")).arg(node.url() + path);
    crate::printed(curl.output().unwrap())
}

#[tokio::test]
async fn the_read_only_token_reads_everything_and_changes_nothing() {
    let node = Guarded::running(1).await;
    let (writer, reader) = (node.client(TOKEN), node.client(READ_TOKEN));
    // A node takes no fence from before its first scan or update.
    let round = reader.scan().await.unwrap().round;
    let fenced = format!("/v1/slot?fence={round}");
    let seq = writer.update("mine").await.unwrap().seq;
    for path in ["/v1/scan", "/v1/status", "/v1/overview", "/metrics", "/readyz"] {
        assert!(curl(&node, READ_TOKEN, "GET", path).ends_with("200"), "{path}");
    }
    reader.watch(Duration::ZERO).await.unwrap().next().await.unwrap();
    for (method, path) in
        [("PUT", &*fenced), ("POST", "/v1/update-then-scan"), ("POST", "/v1/roster")]
    {
        let answer = curl(&node, READ_TOKEN, method, path);
        assert!(answer.contains("read_only") && answer.ends_with("403"), "{path}: {answer}");
    }
    assert_eq!(reader.scan().await.unwrap().slots[0].seq, seq);
    writer.fenced(round).update("still mine").await.unwrap();
}

#[tokio::test]
async fn a_read_only_token_that_would_protect_nothing_is_refused() {
    let cluster = Cluster::init(1);
    fs::write(cluster.folder(0).join("token"), TOKEN).unwrap();
    for (settings, cause) in [
        ("api.read_token_file=token", "until `token_file` is set"),
        ("api.read_token_file=token,api.token_file=token", "it is the token that can write"),
    ] {
        Process::spawn(cluster.command(0).args(["--set", settings])).fails_with(cause).await;
    }
}

#[tokio::test]
async fn no_further_setting_turns_the_packages_token_off() {
    const MORE: &str = "tuning.patience_min_ms=300";
    let package = concat!(
        include_str!("../../deploy/debian/token.env"),
        include_str!("../../deploy/debian/default")
    );
    for (environment, flags) in [
        (package.to_owned(), &["--set", MORE][..]),
        (format!("{package}STILLFRAME_SET={MORE}"), &[]),
        ("STILLFRAME_SET=api.token_file=/etc/stillframe/api.token".into(), &["--set", MORE]),
    ] {
        let cluster = Cluster::init(1);
        fs::write(cluster.folder(0).join("api.token"), TOKEN).unwrap();
        let environment = environment.replace("/etc/stillframe/", "");
        let lines = environment.lines().filter(|line| !line.starts_with('#'));
        let variables = lines.filter_map(|line| line.split_once('='));
        let _node = Process::spawn(cluster.command(0).envs(variables).args(flags));
        until("the node is ready", async || cluster.client(0).is_ready().await).await;
        let outcome = cluster.client(0).update("anyone's").await;
        assert!(matches!(outcome, Err(Error::Refused { status: 401, .. })), "{environment}");
    }
}

#[tokio::test]
async fn anyone_learns_whether_a_node_is_ready_but_not_why() {
    let mut node = Guarded::running(4).await;
    assert!(node.stranger().is_ready().await);
    node.cluster.kill(1);
    node.cluster.kill(2);
    until("the node is not ready", async || !node.stranger().is_ready().await).await;
    let [told, untold] = [READ_TOKEN, "wrong"].map(|token| curl(&node, token, "GET", "/readyz"));
    assert!(told.contains("quorum") && told.ends_with("503"), "{told}");
    assert!(!untold.contains("quorum") && untold.ends_with("503"), "{untold}");
    assert!(curl(&node, "wrong", "GET", "/metrics").ends_with("401"));
}

#[tokio::test]
async fn sighup_replaces_tokens_and_the_certificate_or_nothing() {
    let mut node = Guarded::running(1).await;
    let (writer, reader) = (node.client(TOKEN), node.client(READ_TOKEN));
    let mut kept = writer.watch(Duration::ZERO).await.unwrap();
    let mut revoked = reader.watch(Duration::ZERO).await.unwrap();
    // A watch has a connection of its own.
    writer.status().await.unwrap();
    kept.next().await.unwrap();
    revoked.next().await.unwrap();

    let new_token = "a-new-token-that-reads";
    node.write("read_token_file", new_token);
    node.write("tls_key", "half written");
    node.cluster.process(0).signal(Signal::HUP);
    node.cluster.process(0).logs("kept the old tokens").await;
    node.client(READ_TOKEN).scan().await.unwrap();

    node.renew_certificate();
    node.cluster.process(0).signal(Signal::HUP);
    node.cluster.process(0).logs("reloaded").await;
    node.client(new_token).scan().await.unwrap();
    let refused = node.client(READ_TOKEN).scan().await;
    assert!(matches!(refused, Err(Error::Refused { status: 401, .. })), "{refused:?}");
    writer.update("after").await.unwrap();
    while kept.next().await.unwrap().slots[0].value != Some("after".into()) {}
    let ends = async {
        while let Ok(view) = revoked.next().await {
            assert_eq!(view.slots[0].value, None);
        }
    };
    tokio::time::timeout(PATIENCE, ends).await.unwrap();
}

#[tokio::test]
async fn a_pem_file_may_have_a_byte_order_mark() {
    let utf8 = |text: &str| text.as_bytes().to_vec();
    let little = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let big = |text: &str| text.encode_utf16().flat_map(u16::to_be_bytes).collect();
    for encode in [utf8, little, big] {
        let mut node = Guarded::running(1).await;
        let (folder, other) = (node.cluster.folder(0), node.certificate.clone());
        node.renew_certificate();
        let marked = |text: &str| encode(&format!("\u{feff}{}", text.replace('\n', "\r\n")));
        for file in ["tls_certificate", "tls_key"].map(|name| folder.join(name)) {
            fs::write(&file, marked(&fs::read_to_string(&file).unwrap())).unwrap();
        }
        node.cluster.process(0).signal(Signal::HUP);
        node.cluster.process(0).logs("reloaded").await;

        // Files that were joined with `cat` each keep their mark.
        fs::write(folder.join("ca"), [marked(&other), marked(&node.certificate)].concat()).unwrap();
        let mut scan = program(&folder);
        scan.args(["scan", "--ca-file=ca", "--token-file=read_token_file", "--node", &node.url()]);
        succeed(&mut scan);
    }
}

#[tokio::test]
async fn the_operators_key_stands_in_for_a_token_and_the_roster_alone_does_not() {
    let node = Guarded::running(4).await;
    let roster = |words: &str| {
        let mut command = program(node.cluster.dir.path());
        command.arg("roster").args(words.split(' '));
        command
            .env("STILLFRAME_NODE", node.url())
            .env("STILLFRAME_CA_FILE", "node-0/tls_certificate");
        command.output().unwrap().status.success()
    };
    assert!(roster("move 1 --region=north"));
    assert!(!roster("submit --operator-key=absent.key"));
    assert!(!roster(&format!(
        "submit --operator-key=node-1/{}",
        stillframe_config::SECRET_KEY_FILE
    )));
    assert_eq!(node.client(TOKEN).status().await.unwrap().roster, 0);
    assert!(roster("submit --timeout-ms=60000"));
    assert!(roster("move 2 --region=north") && roster("withdraw --timeout-ms=60000"));
    assert_eq!(node.client(TOKEN).status().await.unwrap().roster, 2);
}

/// Another site has handed this node's challenge to the operator, who had dialled that site.
#[tokio::test]
async fn a_pass_opens_one_request_at_the_host_that_was_dialled_and_shows_no_value() {
    let node = Guarded::running(1).await;
    node.client(TOKEN).update("a secret").await.unwrap();
    let dir = node.cluster.dir.path();
    let roster = stillframe_config::read_roster(&dir.join("roster.toml")).unwrap();
    let key = stillframe_config::keys::read_secret(&dir.join("operator.key")).unwrap();
    let challenge = node.client(TOKEN).challenge().await.unwrap();
    let token = move |host: &str, method: &str, path: &str| {
        let pass = Pass { serial: 1, host };
        pass.token(&hex::encode(roster.sign_pass(&pass.text(&challenge, method, path), &key)))
    };
    let borrowed = token("mill.example.net", "GET", "/v1/scan");
    assert!(curl(&node, &borrowed, "GET", "/v1/scan").ends_with("401"));

    let operator =
        node.client(TOKEN).with_passes(move |host, _, _| token(host, "GET", "/v1/scan")).unwrap();
    let widened = operator.clone().with_slots("0".parse().unwrap());
    assert!(matches!(widened.scan().await, Err(Error::Refused { status: 401, .. })));
    assert_eq!(operator.scan().await.unwrap().slots, []);
    assert!(matches!(operator.scan().await, Err(Error::Refused { status: 401, .. })));
}

#[tokio::test]
async fn a_pass_lets_submit_compare_a_free_period_with_the_sales() {
    let mut cluster = Cluster::init(1);
    fs::write(cluster.folder(0).join("token"), TOKEN).unwrap();
    cluster.nodes[0] = Some(Process::spawn(cluster.command(0).arg("--set=api.token_file=token")));
    cluster.ready(0).await;
    let command = |words: &str| {
        let mut command = program(cluster.dir.path());
        let url = format!("http://127.0.0.1:{}", cluster.ports.api(0));
        command.args(words.split(' ')).env("STILLFRAME_NODE", url);
        command
    };
    for words in [
        "roster pool line --limit=1000 --rating=600",
        "roster submit --timeout-ms=60000",
        "reserve --pool=line --period=2000000 --amount=5 --token-file=node-0/token --timeout-ms=60000",
        "roster pool line --limit=2000 --free-from=0",
    ] {
        succeed(&mut command(words));
    }
    let said = command("roster submit --timeout-ms=60000").output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("looks too early"), "{said}");
}

/// If it differed, dpkg would stop an unattended upgrade at each site that has edited it.
#[test]
fn the_packages_defaults_file_is_that_of_every_release() {
    let released = "# The environment of stillframe.service. These settings override node.toml.\n\
        # Without a token, every user of this machine could write the slot.\n\
        STILLFRAME_SET=api.token_file=/etc/stillframe/api.token\n";
    assert_eq!(include_str!("../../deploy/debian/default"), released);
}

#[test]
fn the_tarballs_steps_turn_on_the_token_that_they_make() {
    let manual = include_str!("../../docs/operations.md");
    let step = |words| manual.lines().find(|it| it.starts_with("sudo ") && it.contains(words));
    let installed = step("deploy/debian/token.env").and_then(|it| it.rsplit(' ').next()).unwrap();
    let unit = include_str!("../../deploy/stillframe.service");
    assert!(unit.lines().any(|it| it == format!("EnvironmentFile=-{installed}")));
    assert!(step("deploy/debian/postinst configure").is_some());
    let made = include_str!("../../deploy/debian/postinst").lines();
    let made = made.filter_map(|it| it.strip_prefix("token=")).next().unwrap();
    let setting = format!("STILLFRAME_DEFAULT_TOKEN_FILE={made}");
    assert!(include_str!("../../deploy/debian/token.env").lines().any(|it| it == setting));
}
