//! A throwaway trace of polls and questions, and switches that change by the wall clock.

use std::io::Write;
use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var("POLL_TRACE").is_ok() || !cfg!(feature = "stand-in"));

pub fn wall() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

static MODES: LazyLock<Vec<String>> = LazyLock::new(|| {
    std::env::var("POLL_MODES").unwrap_or("x,n,e,d,q,dq,nq,dqs".into()).split(',').map(String::from).collect()
});

pub fn on(switch: char) -> bool {
    let at = if MODES.len() == 1 { 0 } else { wall() as usize / 500_000 % MODES.len() };
    MODES[at].contains(switch)
}

#[derive(Default)]
pub struct Line(pub String);

impl Line {
    pub fn add(&mut self, text: std::fmt::Arguments) {
        if !self.0.is_empty() {
            std::fmt::Write::write_fmt(&mut self.0, text).unwrap();
        }
    }

    pub fn new(text: std::fmt::Arguments) -> Self {
        Self(if *IS_ON { text.to_string() } else { String::new() })
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        if !self.0.is_empty() {
            self.0.push('\n');
            std::io::stderr().write_all(self.0.as_bytes()).ok();
        }
    }
}

/// In tenths of a millisecond.
pub fn short(time: std::time::Duration) -> u64 {
    time.as_micros() as u64 / 100
}
