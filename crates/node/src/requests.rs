//! The clients' requests that one thread serves, and how long they take.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use stillframe_api::{Command, Inbox};
use stillframe_core::io::ScanStages;
use stillframe_core::stages::RoundStages;
use stillframe_core::{RequestId, Snapshot, Time};

use crate::metrics::RequestMetrics;

/// The most commands that clients get through before peers have another turn.
const COMMANDS_MAX: usize = 1024;

pub struct Requests {
    pub inbox: Inbox,
    metrics: RequestMetrics,
    /// When each open request arrived.
    asked: HashMap<RequestId, Time>,
    waker: Waker,
}

impl Requests {
    /// `waker` is woken when there are commands to take.
    pub fn new(inbox: Inbox, metrics: RequestMetrics, waker: Waker) -> Self {
        Self { inbox, metrics, asked: HashMap::new(), waker }
    }

    /// Hands `take` one turn's commands. Returns whether more can come.
    pub fn take(&mut self, now: Time, mut take: impl FnMut(&mut Inbox, Command)) -> bool {
        for _ in 0..COMMANDS_MAX {
            let next = pin!(self.inbox.recv()).poll(&mut Context::from_waker(&self.waker));
            let Poll::Ready(Some(command)) = next else { return next.is_pending() };
            if let Command::Scan { request } = command {
                stillframe_core::trace::event(
                    stillframe_core::trace::Work::Scan,
                    "asked",
                    &[request],
                );
            }
            match command {
                Command::Update { request, .. } | Command::Scan { request } => {
                    self.asked.insert(request, now);
                }
                Command::Cancel { request } if self.asked.remove(&request).is_none() => continue,
                Command::Cancel { .. } => _ = self.metrics.abandoned.inc(),
                Command::Submit(_) | Command::Choose { .. } | Command::Status { .. } => {}
            }
            take(&mut self.inbox, command);
        }
        self.waker.wake_by_ref();
        true
    }

    fn seconds(&mut self, now: Time, request: RequestId) -> Option<f64> {
        self.asked.remove(&request).map(|asked| now.saturating_sub(asked).as_secs_f64())
    }

    /// Call this at the end of each turn: see [`Inbox::let_updates_wait`].
    pub fn let_updates_wait(&self, can_wait: bool) {
        if self.inbox.let_updates_wait(can_wait) {
            self.waker.wake_by_ref();
        }
    }

    pub fn note_updated(&mut self, request: RequestId) {
        self.asked.remove(&request);
        // An update may have been queued for long before it was taken.
        if let Some(age) = self.inbox.age_of(request) {
            self.metrics.update_seconds.observe(age.as_secs_f64());
        }
    }

    pub fn note_round(&self, stages: &RoundStages) {
        for (stage, took) in &stages.took {
            self.metrics.round_seconds[*stage as usize].observe(took.as_secs_f64());
        }
        self.metrics.entries_due.inc_by(stages.made_it.is_some().into());
        self.metrics.entries_left_out.inc_by((stages.made_it == Some(false)).into());
    }

    pub fn scanned(
        &mut self,
        now: Time,
        request: RequestId,
        snapshot: Arc<Snapshot>,
        stages: ScanStages,
    ) {
        stillframe_core::trace::event(
            stillframe_core::trace::Work::Scan,
            "scanned",
            &[request, stages.polling.as_micros() as u64, stages.awaiting_view.as_micros() as u64],
        );
        self.inbox.scanned(request, snapshot);
        if let Some(seconds) = self.seconds(now, request) {
            self.metrics.scan_seconds.observe(seconds);
            self.metrics.queued_seconds.observe(stages.queued.as_secs_f64());
            self.metrics.poll_seconds.observe(stages.polling.as_secs_f64());
            self.metrics.view_seconds.observe(stages.awaiting_view.as_secs_f64());
        }
    }
}
