//! A log of events, and switches that follow the wall clock, for trials on a fleet.
//!
//! `KNOBS=SECONDS:a=1+b=2/a=3` takes each set of switches in turn for so long. `TRACE=1` prints the log.

use std::fmt::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

type Sets = Vec<Vec<(String, u32)>>;

static SETS: LazyLock<(u64, Sets)> = LazyLock::new(|| {
    let text = std::env::var("KNOBS").unwrap_or("1:".into());
    let (every, sets) = text.split_once(':').unwrap();
    let pair = |it: &str| it.split_once('=').map(|(a, b)| (a.to_string(), b.parse().unwrap()));
    (every.parse().unwrap(), sets.split('/').map(|it| it.split('+').flat_map(pair).collect()).collect())
});

pub fn knob(name: &str, default: u32) -> u32 {
    let (every, sets) = &*SETS;
    let at = if sets.len() > 1 { (wall().as_secs() / every) as usize % sets.len() } else { 0 };
    sets[at].iter().rfind(|it| it.0 == name).map_or(default, |it| it.1)
}

static LOG: LazyLock<Option<Mutex<(String, u128)>>> = LazyLock::new(|| {
    std::env::var("TRACE").ok()?;
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_secs(1));
            let text = std::mem::take(&mut LOG.as_ref().unwrap().lock().unwrap().0);
            print!("{text}");
        }
    });
    Some(Mutex::default())
});

/// Each line has its distance from the last, in tenths of a millisecond.
pub fn trace(kind: char, numbers: &[u64]) {
    let Some(log) = &*LOG else { return };
    let (text, last) = &mut *log.lock().unwrap();
    let now = (wall().as_micros() / 100).max(*last);
    write!(text, "@{kind} {}", now - std::mem::replace(last, now)).unwrap();
    numbers.iter().for_each(|it| write!(text, " {it}").unwrap());
    text.push('\n');
}

pub fn short(nonce: &crate::message::Nonce) -> u64 {
    let bytes = borsh::to_vec(nonce).unwrap();
    u16::from_le_bytes([bytes[0], bytes[1]]).into()
}
