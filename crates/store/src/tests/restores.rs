//! Backups that are put back over a folder's files.

use std::fs::File;
use std::process::Command;

use tempfile::TempDir;

use super::{IDENTITY, open, was_copy};
use crate::format::recover;
use crate::{Held, Locked, Log, tally};

const RESTORES: [&str; 5] = [
    "cp -a backup/. data",
    "cp -r backup/. data",
    "cp backup/log backup/receipt data",
    "tar -C backup -c . | tar -C data -x --overwrite",
    // As rsync does it.
    "mv backup/log backup/receipt data",
];

fn shell(top: &TempDir, script: &str) {
    assert!(Command::new("sh").current_dir(top).args(["-ec", script]).status().unwrap().success());
}

/// An open log in `data`, which has one group more than that in `backup`.
fn backed_up() -> (TempDir, Log) {
    let top = tempfile::tempdir().unwrap();
    let mut log = open(&top.path().join("data"), IDENTITY).unwrap().0;
    log.commit(true, &[b"old"]).unwrap();
    shell(&top, "cp -a data backup");
    log.commit(false, &[b"new"]).unwrap();
    (top, log)
}

#[test]
fn an_earlier_state_of_the_same_log_is_a_copy_however_often_it_is_opened() {
    for restore in RESTORES.into_iter().chain(["truncate -s 4096 data/log; rm data/receipt"]) {
        let (top, _) = backed_up();
        shell(&top, restore);
        reboot(&top);
        let data = top.path().join("data");
        assert!(was_copy(&data) && was_copy(&data), "{restore}");
    }
}

#[test]
fn a_log_whose_receipt_has_been_removed_is_a_copy() {
    let (top, _) = backed_up();
    shell(&top, "rm data/receipt");
    // As a start does that then finds its port taken.
    Locked::take(&top.path().join("data")).unwrap();
    assert!(was_copy(&top.path().join("data")) && was_copy(&top.path().join("data")));
}

#[test]
fn nothing_is_committed_to_a_log_that_has_been_replaced() {
    let losses = ["rm data/log", "rm -r data", "mv data aside; mv backup data"];
    for restore in RESTORES.into_iter().chain(losses) {
        let (top, mut log) = backed_up();
        shell(&top, restore);
        assert!(log.check().is_err() && log.commit(false, &[b"lost"]).is_err(), "{restore}");
    }
}

#[test]
fn new_owners_modes_and_dates_leave_a_log_as_it_was() {
    for end in [drop, Log::close] {
        let (top, mut log) = backed_up();
        let meddle = || shell(&top, "chown -R $(id -u) data; chmod -R g+r data; touch data/*");
        meddle();
        log.commit(false, &[b"kept"]).unwrap();
        end(log);
        meddle();
        assert!(!was_copy(&top.path().join("data")));
    }
}

fn is_outdated(top: &TempDir, folder: &str) -> bool {
    let folder = Locked::take(&top.path().join(folder)).unwrap();
    let Held::Whole(found) = folder.read(IDENTITY).unwrap() else { panic!("the log is not whole") };
    folder.is_outdated(&found)
}

/// Clears what the machine's memory has of the log in `data`.
fn reboot(top: &TempDir) {
    let found = recover(&std::fs::read(top.path().join("data/log")).unwrap());
    found.map(|it| std::fs::remove_file(tally::path_of(&it.header))).ok();
}

#[test]
fn until_the_next_boot_a_restore_shows_although_it_leaves_no_sign_on_the_disk() {
    let (top, _) = backed_up();
    shell(&top, "cp -a backup/. data; chown -R $(id -u) data");
    drop_attributes(&top);
    // The operator's word may still make it count.
    assert!(!is_outdated(&top, "data"));
    assert!(was_copy(&top.path().join("data")));
    reboot(&top);
    assert!(was_copy(&top.path().join("data")));
}

/// As on exFAT, or after `rsync -X`.
fn drop_attributes(top: &TempDir) {
    let (data, mut names) = (File::open(top.path().join("data")).unwrap(), [0; 4096]);
    let length = rustix::fs::flistxattr(&data, &mut names[..]).unwrap();
    for name in names[..length].split(|it| *it == 0).filter(|it| it.starts_with(b"user.")) {
        rustix::fs::fremovexattr(&data, name).unwrap();
    }
}

#[test]
fn after_a_stop_a_restore_shows_without_extended_attributes() {
    // The last is as `rsync --inplace --delete` does it. File times move only with the kernel's tick.
    let exact = "sleep 0.05; rm data/reached.*; cp -r backup/. data";
    for restore in RESTORES.into_iter().chain([exact]) {
        let (top, log) = backed_up();
        log.close();
        shell(&top, restore);
        drop_attributes(&top);
        reboot(&top);
        let data = top.path().join("data");
        assert!(was_copy(&data) && was_copy(&data), "{restore}");
    }
}

#[test]
fn a_backup_over_a_later_log_is_outdated_until_its_node_has_caught_up() {
    let cases = RESTORES.into_iter().flat_map(|it| [(it, false), (it, true)]);
    // Release 0.4.0 left only anchors.
    for (restore, checkpoint) in cases.chain([("cp -r backup/. data; rm data/reached.*", true)]) {
        let (top, mut log) = backed_up();
        log.commit(checkpoint, &[b"later"]).unwrap();
        drop(log);
        shell(&top, restore);
        for has_caught_up in [false, true] {
            assert!(is_outdated(&top, "data"), "{restore}, {checkpoint}");
            let mut log = open(&top.path().join("data"), IDENTITY).unwrap().0;
            log.commit(true, &[b"started"]).unwrap();
            if has_caught_up {
                log.note_caught_up().unwrap();
            }
        }
        assert!(!is_outdated(&top, "data"), "{restore}, {checkpoint}");
    }
}

#[test]
fn the_newest_copy_is_not_outdated_by_an_older_one_beneath_it_or_by_a_crash_in_a_checkpoint() {
    let (top, mut log) = backed_up();
    for _ in 0..3 {
        shell(&top, "rm -rf before; cp -r data before");
        log.commit(true, &[b"later"]).unwrap();
    }
    log.close();
    shell(&top, "cp -a data/. backup; cp data/anchor.* before; cp data/log before/log.next");
    assert!(!is_outdated(&top, "backup") && !is_outdated(&top, "before"));
}

#[test]
fn nor_by_a_crash_just_after_a_checkpoint_has_made_its_anchor() {
    let (top, _) = backed_up();
    let data = top.path().join("data");
    let header =
        crate::format::Header { identity: IDENTITY, salt: stillframe_config::keys::random() };
    // The checkpoint gets no further than an anchor that is there already.
    crate::anchor::Anchor::create(&data, &header).unwrap();
    assert!(Locked::take(&data).unwrap().write_next(header, &[b"lost"], false).is_err());
    shell(&top, "cp -r data copy");
    assert!(!is_outdated(&top, "copy"));
}

#[test]
fn nor_by_crashes_in_two_checkpoints_running() {
    let (top, _) = backed_up();
    for _ in 0..2 {
        Locked::take(&top.path().join("data"))
            .unwrap()
            .prepare(IDENTITY, &[b"lost"], false)
            .unwrap();
    }
    shell(&top, "cp -r data copy");
    assert!(!is_outdated(&top, "copy"));
}

/// The file system cannot exchange names, so no spare is left to name the old anchor.
#[test]
#[should_panic(expected = "the newest copy is refused")]
fn known_issue_a_crash_after_a_plain_rename_outdates_a_copy() {
    let (top, _) = backed_up();
    Locked::take(&top.path().join("data")).unwrap().prepare(IDENTITY, &[b"kept"], false).unwrap();
    shell(&top, "mv data/log.next data/log; cp -r data copy");
    assert!(!is_outdated(&top, "copy"), "the newest copy is refused");
}

#[test]
fn a_copy_is_not_outdated_by_the_first_log_of_its_new_folder() {
    let (top, _) = backed_up();
    Log::create(Locked::take(&top.path().join("new")).unwrap(), IDENTITY, &[b"born"]).unwrap();
    shell(&top, "cp data/log data/receipt data/anchor.* new");
    assert!(!is_outdated(&top, "new"));
}

#[test]
fn a_backup_from_before_a_lost_disk_is_outdated_although_the_clock_has_gone_back() {
    let (top, log) = backed_up();
    // The stop then numbers its milestone as a clock would that is far ahead.
    shell(&top, "cd data; name=$(echo reached.*); mv $name reached.9${name#reached.}");
    log.close();
    shell(&top, "rm -r backup; mv data backup");
    open(&top.path().join("data"), IDENTITY).unwrap().0.commit(true, &[b"later"]).unwrap();
    shell(&top, "cp -r backup/. data");
    assert!(is_outdated(&top, "data"));
}

#[test]
fn after_a_crash_a_restore_of_what_differs_shows_without_extended_attributes() {
    let (top, _) = backed_up();
    // As `rsync -aX --inplace` does it, a minute later.
    shell(
        &top,
        "cd backup; touch -d '1 minute ago' log receipt ../data; cp -a log receipt ../data",
    );
    drop_attributes(&top);
    reboot(&top);
    let data = top.path().join("data");
    assert!(was_copy(&data) && was_copy(&data));
}

#[test]
fn a_stop_after_a_failed_checkpoint_leaves_the_log_no_copy() {
    // A folder in a file's place fails the checkpoint, before or after the new log has taken the name.
    for obstacle in ["data/log.next", "data/anchor.stuck"] {
        let (top, mut log) = backed_up();
        shell(&top, &format!("rm -f {obstacle}; mkdir {obstacle}"));
        log.commit(true, &[b"later"]).unwrap_err();
        log.close();
        shell(&top, &format!("rmdir {obstacle}"));
        assert!(!is_outdated(&top, "data") && !was_copy(&top.path().join("data")), "{obstacle}");
    }
}

#[test]
fn a_backup_that_resets_times_of_access_leaves_a_log_as_it_was() {
    let (top, _) = backed_up();
    shell(&top, "sleep 2; tar --atime-preserve -cf archive data");
    assert!(!was_copy(&top.path().join("data")));
}

#[test]
fn a_log_that_is_moved_away_and_back_is_no_copy() {
    let (top, _) = backed_up();
    shell(&top, "sleep 2; mv data/log data/receipt .; mv log receipt data");
    assert!(!was_copy(&top.path().join("data")));
}

#[test]
fn a_checkpoint_that_fails_leaves_no_anchor_behind() {
    let (top, _) = backed_up();
    let data = top.path().join("data");
    shell(&top, "rm -f data/log.next; mkdir data/log.next");
    for _ in 0..3 {
        assert!(open(&data, IDENTITY).unwrap().0.commit(true, &[b"lost"]).is_err());
    }
    assert_eq!(crate::anchor::Anchor::labels(&data).count(), 1);
    assert!(!was_copy(&data));
}
