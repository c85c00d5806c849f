//! A command syncs what it makes, and replaces no file but its own.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use stillframe_config::{Folder, keys, read_roster};

use crate::common::{Cluster, PROGRAM, stillframe, succeed};
use crate::rosters::assert_says;

fn all_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| [all_under(&path), vec![path]].concat()).collect()
}

/// Makes commands that run under `synced.c`, with its notes in `aside`.
pub fn watched(aside: &Path) -> impl Fn(&Path, &str) -> Command + use<> {
    let (library, notes) = (aside.join("synced.so"), aside.join("notes"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/synced.c");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    move |folder, args| {
        let mut command = Command::new(PROGRAM);
        command.current_dir(folder).env("LD_PRELOAD", &library).env("SYNCED", &notes);
        command.args(args.split(' '));
        command
    }
}

#[test]
fn an_init_that_is_killed_at_any_step_can_be_repeated_with_or_without_links() {
    let aside = tempfile::tempdir().unwrap();
    let (command, args) = (watched(aside.path()), "init --nodes=2 --dir=.");
    for step in 1.. {
        let disk = tempfile::tempdir().unwrap();
        let mut init = command(disk.path(), args);
        let first = init.env("NO_LINKS", "1").env("DIE_AT", step.to_string()).output().unwrap();
        let was_killed = first.status.code().is_none();
        if was_killed {
            assert!(!disk.path().join("roster.toml").exists());
            succeed(&mut command(disk.path(), args));
        }
        let roster = read_roster(&disk.path().join("roster.toml")).unwrap();
        for slot in 0..2 {
            let config = Folder::of(disk.path(), slot).load(&[]).unwrap();
            assert_eq!((config.roster.digest(), config.me as usize), (roster.digest(), slot));
        }
        assert_eq!(fs::read_dir(&disk).unwrap().count(), 5);
        if !was_killed {
            return assert!(first.status.success() && step > 5);
        }
    }
}

#[test]
fn a_keygen_that_is_killed_at_any_step_can_be_repeated_and_keeps_the_settings() {
    let aside = tempfile::tempdir().unwrap();
    let (command, args) = (watched(aside.path()), "keygen --dir=.");
    for step in 1.. {
        let disk = tempfile::tempdir().unwrap();
        let folder = Folder(disk.path().into());
        fs::write(folder.settings(), "# mine").unwrap();
        let first = command(disk.path(), args).env("DIE_AT", step.to_string()).output().unwrap();
        let was_killed = first.status.code().is_none();
        if was_killed {
            succeed(&mut command(disk.path(), args));
        }
        let public = keys::read_secret(&folder.secret_key()).unwrap().public();
        assert_eq!(keys::read_public(&folder.public_key()).unwrap(), public);
        assert!(folder.data().join("log").exists());
        assert_eq!(fs::read_to_string(folder.settings()).unwrap(), "# mine");
        assert_eq!(fs::read_dir(&disk).unwrap().count(), 4);
        assert!(!command(disk.path(), args).output().unwrap().status.success());
        if !was_killed {
            return assert!(first.status.success() && step > 3);
        }
    }
}

#[test]
fn an_init_that_was_killed_gives_a_whole_cluster_after_its_folder_is_cleared() {
    let aside = tempfile::tempdir().unwrap();
    let (command, args) = (watched(aside.path()), "init --nodes=2 --dir=.");
    for step in 1.. {
        let disk = tempfile::tempdir().unwrap();
        let first = command(disk.path(), args).env("DIE_AT", step.to_string()).output().unwrap();
        if first.status.code().is_some() {
            return assert!(first.status.success() && step > 5);
        }
        let mut clear = Command::new("sh");
        succeed(clear.current_dir(&disk).args(["-c", "rm -rf ./*"]));
        succeed(&mut command(disk.path(), args));
        let names = fs::read_dir(&disk).unwrap().map(|entry| entry.unwrap().file_name());
        let mut names = Vec::from_iter(names);
        names.sort();
        assert_eq!(names, ["node-0", "node-1", "nodes.csv", "operator.key", "roster.toml"]);
    }
}

#[test]
fn all_that_a_command_makes_is_synced_before_it_ends() {
    let (aside, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (command, notes) = (watched(aside.path()), aside.path().join("notes"));
    for args in [
        "init --nodes=2 --dir=a/b/fleet",
        "keygen --dir=c/d/site",
        "roster operator --roster=a/b/fleet/roster.toml --new-key=c/new.key",
    ] {
        succeed(&mut command(disk.path(), args));
        let synced = fs::read_to_string(&notes).unwrap();
        let is_synced = |note: String| synced.lines().any(|line| line == note);
        for path in all_under(disk.path()) {
            let (name, about) = (path.file_name().unwrap(), path.metadata().unwrap());
            // That one only saves time.
            if name != "roster.checked" {
                let folder = path.parent().unwrap().metadata().unwrap().ino();
                assert!(is_synced(format!("{folder}/{}", name.display())), "the name {path:?}");
                let has_bytes = about.is_file() && about.len() > 0;
                assert!(
                    !has_bytes || is_synced(format!("{} {}", about.ino(), about.len())),
                    "{path:?}"
                );
            }
        }
    }
}

#[test]
fn a_new_operator_key_is_kept_whatever_its_name() {
    let cluster = Cluster::init(1);
    cluster.operate("roster operator --new-key=roster.new").unwrap();
    let key = keys::read_secret(&cluster.dir.path().join("roster.new")).unwrap();
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    assert_eq!(roster.operator(), Some(key.public().signing));
}

#[test]
fn a_refused_change_makes_no_operator_key() {
    let cluster = Cluster::init(4);
    cluster.copy("roster.toml", "copy.toml");
    cluster.operate("roster move 1 --region=west --roster=copy.toml").unwrap();
    let refusal = cluster.operate("roster operator --new-key=new.key").unwrap_err();
    assert_says(refusal, "Nothing was changed");
    assert!(!cluster.dir.path().join("new.key").exists());
}

#[test]
fn the_manuals_steps_keep_the_operator_key_when_submit_fails() {
    let manual = include_str!("../../docs/roster.md");
    let section = manual.split_once("## Replace the operator's key").unwrap().1;
    let steps = section.split_once("```sh").unwrap().1.split_once("```").unwrap().0;
    let cluster = Cluster::init(1);
    let key = |name| fs::read(cluster.dir.path().join(name)).unwrap();
    let before = key("operator.key");
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("stillframe() {{ \"$0\" \"$@\"; }}; {steps}"), PROGRAM]);
    shell.env("STILLFRAME_NODE", format!("http://127.0.0.1:{}", cluster.ports.api(0)));
    assert!(!shell.current_dir(&cluster.dir).output().unwrap().status.success());
    assert!(key("operator.key") == before && key("new.key") != before);
}

#[test]
fn init_keeps_a_host_list_that_has_the_name_of_its_table() {
    let cluster = Cluster::empty(1);
    let list = cluster.dir.path().join("nodes.csv");
    fs::write(&list, "192.0.2.1\n").unwrap();
    assert_says(cluster.operate("init --hosts=nodes.csv --dir=.").unwrap_err(), "already exists");
    assert_eq!(fs::read_to_string(list).unwrap(), "192.0.2.1\n");
}

#[test]
fn init_names_a_misspelt_heading() {
    let cluster = Cluster::empty(1);
    let list = cluster.dir.path().join("hosts.csv");
    fs::write(&list, "host,regoin\n192.0.2.1,north\n").unwrap();
    let said = stillframe("init", cluster.dir.path()).arg("--hosts").arg(list).output().unwrap();
    assert_says(String::from_utf8(said.stderr).unwrap(), r#"the column "regoin" is a label"#);
}

#[test]
fn each_begin_keeps_the_log_that_it_replaces() {
    let cluster = Cluster::init(1);
    let mut logs = Vec::new();
    for _ in 0..3 {
        logs.push(fs::read(cluster.log_file(0)).unwrap());
        cluster.operate("roster restart --empty").unwrap();
        cluster.copy("roster.toml", "node-0/roster.toml");
        cluster.operate("roster begin --dir=node-0").unwrap();
    }
    let kept = |end| cluster.folder(0).join(format!("data/log.before-restart{end}"));
    assert!(logs == ["", ".2", ".3"].map(|end| fs::read(kept(end)).unwrap()));
}

#[test]
fn a_refused_begin_leaves_a_damaged_log_where_it_is() {
    let cluster = Cluster::init(1);
    fs::write(cluster.log_file(0), "damaged").unwrap();
    assert_says(cluster.operate("roster begin --dir=node-0").unwrap_err(), "was not changed");
    assert_eq!(fs::read(cluster.log_file(0)).unwrap(), b"damaged");
}

#[test]
fn changes_that_are_signed_at_once_all_reach_the_file() {
    let cluster = Cluster::init(10);
    std::thread::scope(|scope| {
        for slot in 1..=6 {
            let mut retire = Command::new(PROGRAM);
            retire.current_dir(cluster.dir.path()).args(["roster", "retire", &slot.to_string()]);
            scope.spawn(move || succeed(&mut retire));
        }
    });
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    assert_eq!((roster.number(), roster.voters().len()), (6, 4));
}

#[test]
fn changes_that_are_signed_with_copies_of_the_key_all_reach_the_file() {
    let cluster = Cluster::init(10);
    std::thread::scope(|scope| {
        for slot in 1..=6 {
            cluster.copy("operator.key", &format!("{slot}.key"));
            let mut retire = Command::new(PROGRAM);
            retire.current_dir(cluster.dir.path()).args(["roster", "retire", &slot.to_string()]);
            scope.spawn(move || succeed(retire.arg(format!("--operator-key={slot}.key"))));
        }
    });
    assert_eq!(read_roster(&cluster.dir.path().join("roster.toml")).unwrap().number(), 6);
}

#[test]
fn a_command_that_cannot_write_leaves_no_file_and_can_be_repeated() {
    let (cluster, nothing) = (Cluster::init(1), "trap '' XFSZ; ulimit -f 0; exec \"$0\" $1");
    fs::write(cluster.dir.path().join("hosts.csv"), "192.0.2.1\n").unwrap();
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    cluster.copy("node-0/public.key", "keys/192.0.2.1.key");
    for args in [
        "roster operator --new-key=new.key",
        "roster --hosts=hosts.csv --keys=keys --out=keys/roster.toml",
        "keygen --dir=site",
        "init --nodes=2 --dir=fleet",
    ] {
        let before = files_under(cluster.dir.path());
        let mut shell = Command::new("sh");
        let output = shell.current_dir(&cluster.dir).args(["-c", nothing, PROGRAM, args]).output();
        assert_says(String::from_utf8(output.unwrap().stderr).unwrap(), "File too large");
        assert_eq!(files_under(cluster.dir.path()), before, "{args}");
        cluster.operate(args).unwrap();
    }
}

fn files_under(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = all_under(folder).into_iter().filter(|it| it.is_file());
    files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn root_writes_nothing_in_another_users_folder() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give a folder away");
    }
    let cluster = Cluster::init(1);
    cluster.operate("roster restart --empty").unwrap();
    cluster.copy("roster.toml", "node-0/roster.toml");
    fs::create_dir(cluster.dir.path().join("site")).unwrap();
    succeed(Command::new("chown").current_dir(&cluster.dir).args(["-R", "1", "node-0", "site"]));
    let before = files_under(cluster.dir.path());
    for command in ["first-start", "roster begin", "node"] {
        let refusal = cluster.operate(&format!("{command} --dir=node-0")).unwrap_err();
        assert_says(refusal, "sudo -u '#1'");
    }
    assert_says(cluster.operate("keygen --dir=site").unwrap_err(), "sudo -u '#1'");
    assert!(files_under(cluster.dir.path()) == before);
}
