//! A log of the stages of rounds and scans, for `scripts/bench/phases`. `STILLFRAME_TRACE=1` prints it.
//!
//! A line has `@`, the event, the Unix time, and what the threads of that event's work have spent so far: on a
//! processor, queued for one, in calls that send, and waiting for the disk. All are in microseconds. Its own numbers follow.

use std::fmt::Write;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Whose threads an event accounts for. A thread joins with its first such event.
#[derive(Clone, Copy)]
pub enum Work {
    Round,
    Scan,
    None,
}

struct Thread {
    schedstat: File,
    sending_nanos: AtomicU64,
}

#[derive(Default)]
struct Log {
    text: String,
    threads: [Vec<Arc<Thread>>; 2],
    disk: Duration,
    disk_since: Option<Instant>,
}

thread_local! {
    static OWN: Arc<Thread> = Arc::new(Thread {
        schedstat: File::open("/proc/thread-self/schedstat").unwrap(),
        sending_nanos: 0.into(),
    });
}

static LOG: LazyLock<Option<Mutex<Log>>> = LazyLock::new(|| {
    std::env::var("STILLFRAME_TRACE").ok().filter(|it| !it.is_empty())?;
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_secs(1));
            let text = std::mem::take(&mut LOG.as_ref().unwrap().lock().unwrap().text);
            print!("{text}");
        }
    });
    Some(Mutex::default())
});

/// This also brings the thread's `schedstat` up to date.
fn own_nanos() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

pub fn sending<T>(send: impl FnOnce() -> T) -> T {
    let (before, outcome) = (LOG.is_some().then(own_nanos), send());
    before.map(|before| OWN.with(|it| it.sending_nanos.fetch_add(own_nanos() - before, Relaxed)));
    outcome
}

pub fn disk(is_busy: bool) {
    let Some(log) = &*LOG else { return };
    let log = &mut *log.lock().unwrap();
    let since = std::mem::replace(&mut log.disk_since, is_busy.then(Instant::now));
    log.disk += since.map_or(Duration::ZERO, |it| it.elapsed());
}

pub fn event(work: Work, name: &str, numbers: &[u64]) {
    let Some(log) = &*LOG else { return };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros();
    let (mut spent, mut threads) = ([0; 4], Vec::new());
    if !matches!(work, Work::None) {
        let (log, own) = (&mut *log.lock().unwrap(), OWN.with(Arc::clone));
        let all = &mut log.threads[work as usize];
        all.iter().all(|it| !Arc::ptr_eq(it, &own)).then(|| all.push(own));
        threads = all.clone();
        let disk = log.disk + log.disk_since.map_or(Duration::ZERO, |it| it.elapsed());
        spent[3] = disk.as_nanos() as u64;
    }
    for thread in threads {
        own_nanos();
        let mut bytes = [0; 64];
        let length = thread.schedstat.read_at(&mut bytes, 0).unwrap_or(0);
        let words = str::from_utf8(&bytes[..length]).unwrap().split(' ').take(2);
        spent.iter_mut().zip(words).for_each(|(sum, it)| *sum += it.parse().unwrap_or(0));
        spent[2] += thread.sending_nanos.load(Relaxed);
    }
    let text = &mut log.lock().unwrap().text;
    write!(text, "@{name} {now}").unwrap();
    spent.map(|it| it / 1000).iter().chain(numbers).for_each(|it| write!(text, " {it}").unwrap());
    text.push('\n');
}

pub static SIM_MICROS: AtomicU64 = AtomicU64::new(0);
static IN_SIM: LazyLock<bool> = LazyLock::new(|| std::env::var("SIM_TRACE").is_ok());

/// An event on an entry's way, at the site `me`.
pub fn step(name: &str, me: crate::NodeId, numbers: &[u64]) {
    if *IN_SIM {
        let words = String::from_iter(numbers.iter().map(|it| format!(" {it}")));
        println!("@{name} {} 0 0 0 0 {me}{words}", SIM_MICROS.load(Relaxed));
    } else if LOG.is_some() {
        event(Work::None, name, &[&[me.into()], numbers].concat());
    }
}

pub fn us(it: Duration) -> u64 {
    it.as_micros() as u64
}

/// A switch for trials.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static IT: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default)
        });
        *IT
    }};
}
