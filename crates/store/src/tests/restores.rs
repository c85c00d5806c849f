//! Backups that are put back with no checkpoint in between, so that the anchor is the same.

use std::process::Command;

use tempfile::TempDir;

use super::{IDENTITY, open, was_copy};
use crate::Log;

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
        let data = top.path().join("data");
        assert!(was_copy(&data) && was_copy(&data), "{restore}");
    }
}

#[test]
fn a_log_whose_receipt_has_been_removed_is_a_copy() {
    let (top, _) = backed_up();
    shell(&top, "rm data/receipt");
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
    let (top, mut log) = backed_up();
    let meddle = || shell(&top, "chown -R $(id -u) data; chmod -R g+r data; touch data/*");
    meddle();
    log.commit(false, &[b"kept"]).unwrap();
    drop(log);
    meddle();
    assert!(!was_copy(&top.path().join("data")));
}
