//! `deploy/upgrade` switches every site at one moment.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::common::{Cluster, PROGRAM, Process, until};
use crate::rosters::assert_says;

impl Cluster {
    /// In place of systemd, its restart leaves a file for the test to act on.
    fn upgrade(&self, node: usize, args: &[&str]) -> Result<String, String> {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/deploy/upgrade"));
        script.env("DIR", self.folder(node)).env("PROGRAM", self.folder(node).join("program"));
        script.env("PATH", format!("{}:{}", self.dir.path().display(), env!("PATH")));
        script.env("READY", "true").env("ETC", self.dir.path());
        let output = script.env("RESTART", r#"touch "$DIR/restart""#).args(args).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }
}

fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

#[tokio::test]
async fn staging_counts_the_token_that_the_unit_gives() {
    let cluster = Cluster::running(1).await;
    let (etc, settings) =
        (cluster.dir.path().join("stillframe"), cluster.folder(0).join("node.toml"));
    fs::write(settings, "[api]\nlisten = \"0.0.0.0:7400\"\n").unwrap();
    assert_says(cluster.upgrade(0, &["stage", PROGRAM]).unwrap_err(), "it lacks both");
    let token = etc.join("api.token");
    fs::create_dir(&etc).unwrap();
    fs::write(&token, "a".repeat(32)).unwrap();
    fs::set_permissions(&token, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    let setting = format!("# A comment.\nSTILLFRAME_DEFAULT_TOKEN_FILE={}\n", token.display());
    fs::write(etc.join("token.env"), setting).unwrap();
    // Only TLS is missing now.
    assert_says(
        cluster.upgrade(0, &["stage", PROGRAM]).unwrap_err(),
        "it lacks a certificate and key\n",
    );
}

#[tokio::test]
async fn armed_sites_switch_at_the_time_and_a_cancelled_one_does_not() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "before").await;
    let new = cluster.dir.path().join("new");
    fs::write(&new, format!("#!/bin/sh\nexec '{PROGRAM}' \"$@\"\n")).unwrap();
    assert_says(cluster.upgrade(0, &["stage", "/bin/false"]).unwrap_err(), "does not run here");
    assert_says(cluster.upgrade(0, &["stage", "/dev/null"]).unwrap_err(), "does not run here");
    assert_says(cluster.upgrade(0, &["arm", "99"]).unwrap_err(), "nothing is staged");
    for node in 0..4 {
        symlink(PROGRAM, cluster.folder(node).join("program")).unwrap();
        assert_says(cluster.upgrade(node, &["stage", new.to_str().unwrap()]).unwrap(), "wire");
    }
    assert_says(cluster.upgrade(0, &["arm", "99"]).unwrap_err(), "has passed");
    assert_says(cluster.upgrade(0, &["arm", "12:00"]).unwrap_err(), "seconds since 1970");

    let at = now().as_secs() + 5;
    cluster.upgrade(3, &["arm", &at.to_string()]).unwrap();
    cluster.upgrade(3, &["cancel"]).unwrap();
    (0..3).for_each(|node| drop(cluster.upgrade(node, &["arm", &(at + 1).to_string()]).unwrap()));
    for node in 0..3 {
        let folder = cluster.folder(node);
        until("the site restarts", async || folder.join("restart").exists()).await;
        assert!(now().as_secs() > at);
        assert!(fs::read(folder.join("program")).unwrap() == fs::read(&new).unwrap());
        assert_eq!(fs::read_link(folder.join("program.previous")).unwrap().to_str(), Some(PROGRAM));
        cluster.kill(node);
        let mut program = Command::new(folder.join("program"));
        cluster.nodes[node] = Some(Process::spawn(program.arg("node").arg("--dir").arg(folder)));
    }
    // The same release, once more, leaves the way back.
    let folder = cluster.folder(0);
    fs::remove_file(folder.join("restart")).unwrap();
    cluster.upgrade(0, &["stage", new.to_str().unwrap()]).unwrap();
    fs::write(folder.join("program.armed"), at.to_string()).unwrap();
    cluster.upgrade(0, &["wait", &at.to_string()]).unwrap();
    assert!(folder.join("restart").exists());
    assert_eq!(fs::read_link(folder.join("program.previous")).unwrap().to_str(), Some(PROGRAM));

    assert!(cluster.folder(3).join("program").is_symlink());
    assert!(!cluster.folder(3).join("restart").exists());
    cluster.start_all().await;
    assert_eq!(cluster.scan(2).await[0], "before");
}

#[tokio::test]
async fn a_site_switches_once_its_clock_shows_the_time_however_that_is_set() {
    let cluster = Cluster::init(1);
    let (folder, date) = (cluster.folder(0), cluster.dir.path().join("date"));
    let script = "#!/bin/sh\necho >>\"$DIR/looks\"; cat \"$DIR/clock\"\n";
    fs::write(&date, script).unwrap();
    fs::set_permissions(&date, fs::Permissions::from_mode(0o755)).unwrap();
    let set_clock = |time: &str| {
        fs::write(folder.join("clock.new"), time).unwrap();
        fs::rename(folder.join("clock.new"), folder.join("clock")).unwrap();
    };
    let looks = || fs::read(folder.join("looks")).unwrap().len();
    symlink(PROGRAM, folder.join("program")).unwrap();
    cluster.upgrade(0, &["stage", PROGRAM]).unwrap();

    set_clock("89999");
    cluster.upgrade(0, &["arm", "90000"]).unwrap();
    until("the timer has read the fast clock", async || looks() >= 2).await;
    set_clock("50000");
    cluster.upgrade(0, &["arm", "90000"]).unwrap();
    assert_says(cluster.upgrade(0, &["arm", "99"]).unwrap_err(), "stays armed for 90000");
    let (before, restart) = (looks(), folder.join("restart"));
    until("both timers have waited", async || looks() > before + 4 || restart.exists()).await;
    assert!(!restart.exists());

    set_clock("90000");
    until("the site restarts", async || restart.exists()).await;
    assert!(folder.join("program.previous").is_symlink());
}

#[test]
fn a_site_does_not_pass_for_ready_with_bad_settings_or_a_dead_timer() {
    let cluster = Cluster::init(1);
    let folder = cluster.folder(0);
    cluster.upgrade(0, &["stage", PROGRAM]).unwrap();
    // As a reboot leaves it.
    fs::write(folder.join("program.armed"), "90000").unwrap();
    let said = cluster.upgrade(0, &["arm", "99"]).unwrap_err();
    assert!(said.contains("has passed") && !said.contains("stays armed"), "{said}");

    for (setting, cause) in [
        ("lisen = 1", "lisen"),
        ("listen = '0.0.0.0:7400'", "0.0.0.0:7400"),
        ("token_file = 'lost.token'", "lost.token"),
    ] {
        fs::write(folder.join("node.toml"), format!("[api]\n{setting}\n")).unwrap();
        assert_says(cluster.upgrade(0, &["stage", PROGRAM]).unwrap_err(), cause);
        assert!(!folder.join("program.next").exists());
    }
}

#[test]
fn going_back_ends_at_one_release_however_far_a_site_has_come() {
    let cluster = Cluster::init(1);
    let [program, previous] = ["program", "program.previous"].map(|it| cluster.folder(0).join(it));
    let release = |version: &str| {
        let path = cluster.dir.path().join(version);
        let text = format!(
            "#!/bin/sh\n[ $1 != --version ] || exec echo stillframe {version}\nexec '{PROGRAM}' \"$@\"\n"
        );
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, fs::metadata(PROGRAM).unwrap().permissions()).unwrap();
        path
    };
    let stage = |path: &std::path::Path| cluster.upgrade(0, &["stage", path.to_str().unwrap()]);
    fs::copy(release("0.3.0"), &previous).unwrap();
    fs::copy(release("0.4.0"), program).unwrap();
    assert_says(stage(&previous).unwrap_err(), "no way back");
    let assert_goes_back_by_name = || {
        stage("0.4.0".as_ref()).unwrap();
        assert_says(cluster.upgrade(0, &["now"]).unwrap(), "0.4.0");
    };
    // The upgrade has missed this site.
    assert_goes_back_by_name();
    stage("0.4".as_ref()).unwrap_err();
    for has_switched in [false, true] {
        stage(&release("0.5.0")).unwrap();
        if has_switched {
            cluster.upgrade(0, &["now"]).unwrap();
        }
        (0..2).for_each(|_| assert_goes_back_by_name());
    }
    for has_switched in [false, true] {
        stage(&release("0.5.0")).unwrap();
        if has_switched {
            assert_says(cluster.upgrade(0, &["now"]).unwrap(), "0.5.0");
        }
        for _ in 0..2 {
            stage(&previous).unwrap();
            assert_says(cluster.upgrade(0, &["now"]).unwrap(), "0.4.0");
        }
    }
    // A site that has gone back by the old release's archive stays there too.
    for path in [release("0.10.0"), release("0.4.0"), previous] {
        stage(&path).unwrap();
        cluster.upgrade(0, &["now"]).unwrap();
    }
    assert_says(cluster.upgrade(0, &["now"]).unwrap(), "0.4.0");
}
