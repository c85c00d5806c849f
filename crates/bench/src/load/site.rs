//! One site's client. Every operation is sent when it is due, whatever is still in flight.

use std::sync::Arc;

use anyhow::Result;
use stillframe_client::View;
use stillframe_client::wire::Kind;
use stillframe_history::{Cell, History, Node, Outcome, Scan, Seen, Time, Update, Value, ViewId};
use tokio_util::task::TaskTracker;

use super::Run;
use super::caller::{Caller, Endpoint, Saved};
use crate::recording::{Operation, Sample};
use crate::value::{Maker, Namer};

/// Errors kept for the report, on each machine.
const ERRORS_MAX: usize = 20;

struct Site {
    run: Arc<Run>,
    node: Node,
    caller: Caller,
}

/// Returns once the load has ended and every operation has its outcome.
pub(super) async fn drive_all(run: &Arc<Run>, sites: &[(Node, Endpoint)]) -> Result<()> {
    let tasks = TaskTracker::new();
    for (node, endpoint) in sites {
        let choice = run.guests.choice(*node, run.light_slots.clone());
        let caller = Caller::new(endpoint, &run.workload, choice)?;
        let site = Arc::new(Site { run: run.clone(), node: *node, caller });
        let stop = || run.stop.clone();
        tasks.spawn(stop().run_until_cancelled_owned(site.clone().keep_updating(tasks.clone())));
        tasks.spawn(stop().run_until_cancelled_owned(site.keep_scanning(tasks.clone())));
    }
    tasks.close();
    tasks.wait().await;
    Ok(())
}

/// A view as the history holds it.
pub(super) enum Cells {
    Whole(Vec<Cell>),
    Part(Vec<(Node, Cell)>),
}

impl Cells {
    /// This reads every byte of every value. Slots that are yet to be added count as never written.
    pub fn of(namer: Namer, view: &View, slots: Node) -> Self {
        let cell = |place: Node, slot: &stillframe_client::Slot| {
            let lacking = if slot.void { Cell::VOID } else { 0 };
            let value = slot.value.as_ref().map_or(lacking, |value| namer.name(place, value));
            Cell { seq: slot.seq, value }
        };
        let Some(chosen) = &view.chosen else {
            let unlisted = (view.slots.len()..slots as usize).map(|_| Cell::EMPTY);
            let listed = (0..).zip(&view.slots).map(|(place, slot)| cell(place, slot));
            return Self::Whole(listed.chain(unlisted).collect());
        };
        if !chosen.iter().eq(view.slots.iter().map(|slot| slot.slot)) {
            // The checker calls a view with no slots malformed.
            return Self::Whole(Vec::new());
        }
        Self::Part(view.slots.iter().map(|it| (it.slot, cell(it.slot, it))).collect())
    }

    pub fn store(&self, history: &mut History) -> ViewId {
        match self {
            Self::Whole(cells) => history.view(cells),
            Self::Part(cells) => history.part(cells),
        }
    }
}

impl Site {
    fn seed(&self, stream: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&stream.to_le_bytes(), self.run.start)
    }

    async fn keep_updating(self: Arc<Self>, tasks: TaskTracker) {
        let Run { workload, clock, start, namer, guests, .. } = &*self.run;
        let (rate, size) = match guests.kind(self.node) {
            Kind::Voter | Kind::Follower => workload.updates(self.node),
            Kind::Light => (self.run.light_rates.0, guests.load.light_size as usize),
            Kind::Observer => return,
        };
        let mut maker = Maker::new(*namer, self.node, workload.values, size);
        for due in workload.schedule(*start, rate, self.seed(2 * u64::from(self.node))) {
            let (value, name) = maker.next();
            let then_scan = fastrand::f64() < workload.then_scan;
            clock.sleep_until(due).await;
            tasks.spawn(self.clone().update(due, value, name, then_scan));
        }
    }

    async fn keep_scanning(self: Arc<Self>, tasks: TaskTracker) {
        let Run { workload, clock, start, guests, .. } = &*self.run;
        let rate = match guests.kind(self.node) {
            Kind::Voter | Kind::Follower => workload.scan_rate,
            Kind::Light => self.run.light_rates.1,
            Kind::Observer => guests.load.observer_rate,
        };
        let leader = if workload.scan_together { 0 } else { u64::from(self.node) };
        for due in workload.schedule(*start, rate, self.seed(2 * leader + 1)) {
            clock.sleep_until(due).await;
            tasks.spawn(self.clone().scan(due));
        }
    }

    async fn update(self: Arc<Self>, due: Time, value: Vec<u8>, name: Value, then_scan: bool) {
        let operation = if then_scan { Operation::UpdateThenScan } else { Operation::Update };
        let Some(start) = self.begin(operation, due) else { return };
        let answer = self.caller.update(value, then_scan).await;
        let end = self.finish(operation, due, start, answer.as_ref().err().map(|it| &*it.cause));
        let outcome = match &answer {
            Ok(it) => Outcome::Saved { seq: it.seq, superseded: it.superseded },
            Err(failure) => failure.outcome,
        };
        // The client promises that its updates arrive in the order in which they were begun.
        let arrived_by = answer.is_ok().then_some(start);
        let update = Update { node: self.node, start, arrived_by, end, value: name, outcome };
        self.run.record(|recording| recording.history.record_update(update));
        if let Ok(Saved { seq, view: Some(view), .. }) = answer {
            self.record_scan(start, end, Some(view), seq);
        }
    }

    async fn scan(self: Arc<Self>, due: Time) {
        let Some(start) = self.begin(Operation::Scan, due) else { return };
        let answer = self.caller.scan().await;
        let cause = answer.as_ref().err().map(|it| &*it.cause);
        let end = self.finish(Operation::Scan, due, start, cause);
        self.record_scan(start, end, answer.ok(), 0);
    }

    /// The time now, unless the operation's deadline has passed already, as after this process
    /// was paused. It then counts as failed and is not sent, which caps what is in flight.
    fn begin(&self, operation: Operation, due: Time) -> Option<Time> {
        let now = self.run.clock.now();
        if now.saturating_sub(due) <= Time::from(self.run.workload.timeout_ms) * 1000 {
            return Some(now);
        }
        self.finish(operation, due, now, Some("the load generator was too late to send it"));
        None
    }

    /// Records how long the operation took, and returns the time now.
    fn finish(&self, operation: Operation, due: Time, start: Time, error: Option<&str>) -> Time {
        let end = self.run.clock.now();
        let since_due = |time: Time| time.saturating_sub(due).try_into().unwrap_or(u32::MAX);
        let sample = Sample {
            node: self.node,
            operation,
            due: due - self.run.start,
            lag: since_due(start),
            wait: error.is_none().then(|| since_due(end)),
        };
        self.run.record(|recording| {
            recording.timings.samples.push(sample);
            let errors = &mut recording.timings.errors;
            let is_news = errors.len() < ERRORS_MAX && errors.iter().all(|e| e.0 != self.node);
            errors.extend(error.filter(|_| is_news).map(|error| (self.node, error.to_string())));
        });
        end
    }

    fn record_scan(&self, start: Time, end: Time, view: Option<View>, own_seq: u64) {
        let view = view.map(|view| (view.round, Cells::of(self.run.namer, &view, self.run.slots)));
        self.run.record(|recording| {
            let history = &mut recording.history;
            let seen =
                view.map(|(round, cells)| Seen { round, view: cells.store(history), own_seq });
            history.record_scan(Scan { node: self.node, start, end, seen });
        });
    }
}
