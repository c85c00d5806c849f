//! Throw-away switches and a trace.
#![allow(missing_docs, clippy::all)]
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write as _;
use std::sync::{LazyLock, Mutex};

use crate::base::Base;

pub fn read(name: &str, usual: u32) -> u32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(usual)
}
#[macro_export]
macro_rules! sw {
    ($name:literal, $usual:expr) => {{
        static IT: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| $crate::exp::read($name, $usual));
        *IT
    }};
}

static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("W_TRACE").ok());
#[derive(Default)]
struct State {
    lines: BTreeMap<u16, (u64, String)>,
    out: String,
    kinds: BTreeMap<(&'static str, bool), u64>,
    started: bool,
}
static STATE: LazyLock<Mutex<State>> = LazyLock::new(Default::default);

pub(crate) fn mark(round: u64) -> crate::crypto::Digest { let mut it = [7; 32]; it[..8].copy_from_slice(&round.to_le_bytes()); crate::crypto::Digest(it) }
pub(crate) fn is_mark(id: crate::crypto::Digest) -> bool { id.0[8..] == [7; 24] }
fn wall() -> u64 {
    (std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() / 100) as u64
}

pub fn count(kind: &'static str, tcp: bool, n: usize) {
    if DIR.is_some() && n > 0 {
        *STATE.lock().unwrap().kinds.entry((kind, tcp)).or_default() += n as u64;
    }
}

/// `V` begins a line. Times are in tenths of a millisecond.
pub(crate) fn ev(base: &Base, kind: char, a: usize) {
    let Some(dir) = &*DIR else { return };
    let sim = sw!("W_SIM", 0) == 1;
    let (now, me) = (if sim { base.cx.now.as_micros() as u64 / 100 } else { wall() }, base.cx.me);
    let state = &mut *STATE.lock().unwrap();
    if !std::mem::replace(&mut state.started, true) {
        _ = std::fs::create_dir_all(dir);
        let mut file = std::fs::File::create(format!("{dir}/t{me}")).unwrap();
        std::thread::spawn(move || for tick in 0.. {
            std::thread::sleep(std::time::Duration::from_millis(if sim { 100 } else { 1000 }));
            let (mut out, kinds) = { let mut s = STATE.lock().unwrap(); (std::mem::take(&mut s.out), s.kinds.clone()) };
            if !sim && me % 20 == 1 && tick % 2 == 0 {
                _ = write!(out, "# {}", wall());
                kinds.iter().for_each(|((k, tcp), n)| _ = write!(out, " {k}{}={n}", if *tcp { "/tcp" } else { "" }));
                let get = |p: &str| std::fs::read_to_string(p).unwrap_or_default();
                let snmp = get("/proc/net/snmp");
                let rows: Vec<Vec<&str>> = snmp.lines().map(|l| l.split(' ').collect()).collect();
                for pair in rows.chunks(2) { for (k, v) in pair[0].iter().zip(&pair[1]) {
                    if ["OutSegs", "RetransSegs", "OutDatagrams"].contains(k) && pair[0][0] != "UdpLite:" { _ = write!(out, " host.{k}={v}"); }
                } }
                for (k, v) in ["", "user", "nice", "sys", "idle", "io", "irq", "soft", "steal"].iter().zip(get("/proc/stat").split_whitespace()).skip(1) { _ = write!(out, " host.{k}={v}"); }
                let mut threads = BTreeMap::<String, [u64; 3]>::new();
                for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
                    let p = task.path().display().to_string();
                    let t = threads.entry(get(&format!("{p}/comm")).trim().replace(' ', "_")).or_default();
                    for (i, v) in get(&format!("{p}/schedstat")).split_whitespace().enumerate() { t[i] += v.parse::<u64>().unwrap_or(0); }
                }
                for (k, [run, wait, n]) in threads { _ = write!(out, " {k}.run={} {k}.wait={} {k}.n={n}", run / 1_000_000, wait / 1_000_000); }
                out.push('\n');
            }
            _ = file.write_all(out.as_bytes());
        });
    }
    let (began, line) = state.lines.entry(me).or_default();
    if kind == 'V' {
        if !line.is_empty() { state.out.push_str(line); state.out.push('\n'); }
        (*began, *line) = (now, format!("{me} {} {now}", base.round()));
    } else if !line.is_empty() && line.len() < 900 {
        _ = write!(line, " {kind}{}", now.saturating_sub(*began));
        if a > 0 { _ = write!(line, ":{a}"); }
    }
}
