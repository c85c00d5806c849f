//! Keeps the core's records on disk, on a thread of its own, so that a slow disk delays only votes.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use stillframe_core::io::Write;
use stillframe_core::timing::CHECK_EVERY;
use stillframe_kernel::roster::FIRST_WIRE_VERSION;
use stillframe_store::Log;
use stillframe_store::format::{VERSION, WIRE_8_VERSION};

use crate::daemon::lower_priority;
use crate::metrics::DiskMetrics;

/// Release 0.4.1 would take records that it cannot read for an empty disk, and write over them.
pub fn format_under(wire_version: u16) -> u32 {
    if wire_version > FIRST_WIRE_VERSION { VERSION } else { WIRE_8_VERSION }
}

/// A stop waits this long for the log to be closed, since the disk may hang.
const CLOSE_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Mailbox {
    /// Only the first can be a checkpoint. The core asks for one whenever its records have grown
    /// by a set amount, and that caps this queue even when the disk hangs.
    waiting: Vec<Write>,
    /// Whether to copy the log before those are written.
    is_restarted: bool,
    busy_since: Option<Instant>,
    longest_commit: Option<Duration>,
    /// The newest write that is durable, or why there will be no more.
    outcome: Option<Result<u64>>,
    closed: bool,
    has_ended: bool,
}

#[derive(Default)]
struct Shared {
    mailbox: Mutex<Mailbox>,
    work: Condvar,
    ended: Condvar,
}

/// The driver's end of the disk thread.
pub(crate) struct Store(Arc<Shared>);

impl Store {
    /// `waker` is woken whenever [`Store::poll_synced`] has news. It tells of no write until
    /// it is durable, and `after_commit` has run.
    pub fn spawn(
        mut log: Log,
        after_commit: impl FnMut() -> Result<()> + Send + 'static,
        metrics: DiskMetrics,
        waker: Waker,
        nice: u8,
    ) -> Result<Self> {
        let shared = Arc::new(Shared::default());
        let store = Self(shared.clone());
        metrics.bytes_used.set(log.bytes() as i64);
        let thread = std::thread::Builder::new().name("disk".into());
        thread.spawn(move || {
            lower_priority(nice);
            commit_all(&mut log, after_commit, &shared, &metrics, &waker);
            log.close();
            shared.mailbox.lock().has_ended = true;
            shared.ended.notify_one();
        })?;
        Ok(store)
    }

    /// Queues a write. The disk may not see it before [`Store::flush`].
    pub fn push(&self, write: Write) {
        let mut mailbox = self.0.mailbox.lock();
        if write.checkpoint {
            mailbox.waiting.clear();
        }
        mailbox.waiting.push(write);
    }

    /// Keeps a copy of the log as it is before any later write, since the restart may lack some of it.
    pub fn keep_before_restart(&self) {
        self.0.mailbox.lock().is_restarted = true;
    }

    pub fn flush(&self) {
        if !self.0.mailbox.lock().waiting.is_empty() {
            self.0.work.notify_one();
        }
    }

    /// The number of the newest durable write, if it has risen.
    pub fn poll_synced(&self) -> Result<Option<u64>> {
        self.0.mailbox.lock().outcome.take().transpose()
    }

    /// The time of the longest commit since this was asked, the one in progress included.
    pub fn take_write_time(&self) -> Option<Duration> {
        let mut mailbox = self.0.mailbox.lock();
        mailbox.longest_commit.take().max(mailbox.busy_since.map(|since| since.elapsed()))
    }

    /// How long the commit in progress has taken.
    pub fn busy_for(&self) -> Duration {
        self.0.mailbox.lock().busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let mut mailbox = self.0.mailbox.lock();
        mailbox.closed = true;
        self.0.work.notify_one();
        self.0.ended.wait_while_for(&mut mailbox, |mail| !mail.has_ended, CLOSE_WAIT_MAX);
    }
}

/// Commits all that is waiting as one group, over and over, until the first failure.
fn commit_all(
    log: &mut Log,
    mut after_commit: impl FnMut() -> Result<()>,
    shared: &Shared,
    metrics: &DiskMetrics,
    waker: &Waker,
) {
    loop {
        let mut mailbox = shared.mailbox.lock();
        let is_idle = |mail: &mut Mailbox| mail.waiting.is_empty() && !mail.closed;
        // An idle node looks whether its log is still there, or it would go on counting as ready without one.
        if shared.work.wait_while_for(&mut mailbox, is_idle, CHECK_EVERY).timed_out() {
            drop(mailbox);
            let Err(error) = log.check() else { continue };
            shared.mailbox.lock().outcome = Some(Err(error));
            return waker.wake_by_ref();
        }
        let group = std::mem::take(&mut mailbox.waiting);
        let (Some(first), Some(last)) = (group.first(), group.last()) else { return };
        let start = *mailbox.busy_since.insert(Instant::now());
        let is_restarted = std::mem::take(&mut mailbox.is_restarted);
        drop(mailbox);
        stillframe_core::trace::disk(true);

        log.set_version(format_under(first.wire_version));
        let records: Vec<_> = group.iter().map(|write| &write.record[..]).collect();
        let kept = if is_restarted { log.keep_before_restart() } else { Ok(()) };
        let outcome =
            kept.and_then(|()| log.commit(first.checkpoint, &records)).and_then(|bytes| {
                after_commit()?;
                if log.is_outdated() && group.iter().any(|it| it.is_sound) {
                    log.note_caught_up()?;
                }
                metrics.bytes_written.inc_by(bytes);
                metrics.bytes_used.set(log.bytes() as i64);
                let first_took = start.elapsed().saturating_sub(log.receipt_took);
                metrics.sync_seconds.observe(first_took.max(log.receipt_took).as_secs_f64());
                Ok(last.number)
            });
        stillframe_core::trace::disk(false);
        let has_failed = outcome.is_err();

        let mut mailbox = shared.mailbox.lock();
        mailbox.longest_commit = mailbox.longest_commit.max(Some(start.elapsed()));
        (mailbox.busy_since, mailbox.outcome) = (None, Some(outcome));
        drop(mailbox);
        waker.wake_by_ref();
        if has_failed {
            return;
        }
    }
}
