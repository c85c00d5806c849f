//! The client commands and the client port, against real processes.

#[path = "../common/mod.rs"]
mod common;

mod commands;
mod crowds;
mod floods;
mod floors;
mod guarded;
mod proxies;
mod tokens;
mod verify;

use std::io::{Seek, Write};
use std::process::{Command, Output};

use common::{Cluster, PROGRAM};

/// `stillframe WORDS`, aimed at `node`.
fn command(cluster: &Cluster, node: usize, words: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg(words[0]).arg(format!("--node=http://127.0.0.1:{}", cluster.ports.api(node)));
    command.args(&words[1..]).env("XDG_STATE_HOME", cluster.dir.path());
    command
}

fn with_input(mut command: Command, input: &[u8]) -> Output {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input).unwrap();
    file.rewind().unwrap();
    command.stdin(file).output().unwrap()
}

#[track_caller]
fn printed(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn assert_fails(output: &Output, code: i32, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{said}");
    assert!(said.contains(words), "expected {words:?} in {said:?}");
}
