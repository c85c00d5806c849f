//! A process that is killed when it is dropped.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::{NamedTempFile, TempPath};

use crate::until;

pub struct Process {
    pub child: Child,
    log: PathBuf,
    _scratch: Option<TempPath>,
}

impl Process {
    /// Its output is added to `log`.
    pub fn spawn_into(command: &mut Command, log: &Path) -> io::Result<Self> {
        Self::start(command, log, None)
    }

    fn start(command: &mut Command, log: &Path, stderr: Option<Stdio>) -> io::Result<Self> {
        let output = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(output.try_clone()?);
        let child = command.stderr(stderr.unwrap_or(output.into())).spawn()?;
        Ok(Self { child, log: log.into(), _scratch: None })
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into()
    }

    /// With SIGSTOP, it returns once every thread has stopped. On a busy machine, the others run on
    /// until the one that takes the signal gets a core.
    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(&self.child);
        kill_process(pid, signal).expect("the process has not been reaped");
        if signal == Signal::STOP {
            let ends = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), ends).expect("it is a child");
        }
    }
}

/// For tests: each of these panics where it fails.
impl Process {
    /// Its output goes to a file that ends with it.
    pub fn spawn(command: &mut Command) -> Self {
        Self::start_briefly(command, None)
    }

    pub fn spawn_with_log(command: &mut Command, stderr: Stdio) -> Self {
        Self::start_briefly(command, Some(stderr))
    }

    fn start_briefly(command: &mut Command, stderr: Option<Stdio>) -> Self {
        let log = NamedTempFile::new().unwrap().into_temp_path();
        let mut process = Self::start(command, &log, stderr).unwrap();
        process._scratch = Some(log);
        process
    }

    pub async fn logs(&self, text: &str) {
        until(&format!("the log says {text:?}"), async || self.log().contains(text)).await.unwrap();
    }

    pub async fn exit(&mut self) -> ExitStatus {
        until("the process ends", async || self.child.try_wait().unwrap().is_some()).await.unwrap();
        self.child.wait().unwrap()
    }

    /// Waits for the process to fail, and checks that it says why.
    pub async fn fails_with(mut self, cause: &str) {
        assert_eq!(self.exit().await.code(), Some(1));
        assert!(self.log().contains(cause), "expected {cause:?}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            eprintln!("--- output of process {}:\n{}", self.child.id(), self.log());
        }
    }
}
