//! Limits how many scans of large views are at the node, and yet builds no backlog.
//!
//! Each scan that is out is sent every value that has changed since the last one ended. So scans that
//! pile up after a pause would cost ever more, and stay late. But a scan that is sent after a call began
//! is fresh enough for that call, and carries its floors. So when a place is free, the newest call that
//! waits takes it, and the earlier ones share its view. python/src/stillframe/_lanes.py does the same.
//!
//! A node on a long link needs many scans out even so, and they spend their time waiting for it, not in bringing values.
//! So, like TCP's window, the places follow the least time that a scan has lately taken, which no overload raises. That
//! holds only while answers come at the speed of a local network, since scans that share a thin link all end late.
//!
//! The scans that have the places may be slow, stuck or too hasty to succeed. So no call waits for long
//! unless a later one, with at least its time, is out, or one with as long a timeout is arriving.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::{Error, View};

/// With only one, each call that overlaps another would have to wait for it.
const PLACES_MIN: usize = 2;
const PLACES_MAX: usize = 8;
/// There is a place for each of these in the least time of a scan. A sample of that counts for [`LEAST_KEPT_FOR`].
const LEAST_PER_PLACE: Duration = Duration::from_millis(20);
const LEAST_KEPT_FOR: Duration = Duration::from_secs(60);
/// The link to the node counts as wide for so long after a part of this size has come at 100 Mbit/s.
const WIDE_FOR: Duration = Duration::from_secs(5);
const TIMED_BYTES_MIN: usize = 16 << 10;
const WIDE_PER_KIB: Duration = Duration::from_micros(82);
/// A node sends a smaller view whole, so it costs no more when it is late.
const VIEW_BYTES_MIN: usize = 48 << 10;
/// A call waits for a place for this part of its timeout, or for [`PATIENCE_MAX`].
const PATIENCE_DIVISOR: u32 = 5;
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// Past this, it forgets the sizes of the other questions' views.
const QUESTIONS_MAX: usize = 64;

tokio::task_local! {
    /// That of the scan that this task has sent.
    static PROGRESS: Arc<Mutex<Progress>>;
}

#[derive(Default)]
struct Progress {
    /// When a part of the answer last came, and whether any has shown the link to be wide.
    moved_at: Option<Instant>,
    is_wide: bool,
}

/// Call this for each part of an answer. It counts only within [`Sharing::run`].
pub(crate) fn note_progress(bytes: usize) {
    let note = |it: &Arc<Mutex<Progress>>| {
        let (mut progress, now) = (lock(it), Instant::now());
        let is_quick = |at: Instant| now - at <= WIDE_PER_KIB * (bytes >> 10) as u32;
        let last = progress.moved_at.replace(now);
        progress.is_wide |= bytes >= TIMED_BYTES_MIN && last.is_some_and(is_quick);
    };
    PROGRESS.try_with(note).ok();
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// The calls of one client.
#[derive(Default)]
pub(crate) struct Sharing(Mutex<Calls>);

#[derive(Default)]
struct Calls {
    next_number: u64,
    /// By what they ask for.
    groups: HashMap<String, Group>,
    /// How many scans may be out, for each question whose last scan succeeded. Any other has one place,
    /// since its scan may need the whole view, and all of the link for that.
    places: HashMap<String, usize>,
    /// The least time that a scan has lately taken, and when that ended.
    least: Option<(Duration, Instant)>,
    wide_at: Option<Instant>,
}

/// Calls of which a later one can answer for an earlier one, by their rising numbers.
#[derive(Default)]
struct Group {
    waiting: BTreeMap<u64, Waiting>,
    sent: BTreeMap<u64, Terms>,
    /// When the node last said why it could not serve one, and what it said.
    refusal: Option<(Instant, u16, String, String)>,
}

struct Waiting {
    /// It gets a later call's view, or `None` for a place.
    turn: oneshot::Sender<Option<Arc<View>>>,
    terms: Terms,
}

#[derive(Clone)]
struct Terms {
    deadline: Instant,
    timeout: Duration,
    progress: Arc<Mutex<Progress>>,
}

impl Group {
    fn send(&mut self, number: u64) {
        if let Some(Waiting { turn, terms }) = self.waiting.remove(&number) {
            self.sent.insert(number, terms);
            turn.send(None).ok();
        }
    }

    /// Gives a place to the newest call, unless a later one is out and may yet answer for it.
    fn admit(&mut self, places: Option<&usize>) {
        let newest = self.waiting.keys().next_back().copied();
        if self.sent.len() < *places.unwrap_or(&1) && newest > self.sent.keys().next_back().copied()
        {
            newest.into_iter().for_each(|it| self.send(it));
        }
    }

    /// Sends the call, or a later one with at least its time, unless such a one is out. Nor does it take
    /// the link from an equally patient scan that has moved `since` then.
    fn insist(&mut self, number: u64, since: Instant) {
        let Some(own) = self.waiting.get(&number).map(|it| it.terms.clone()) else { return };
        let lasts = |it: &Terms| it.deadline >= own.deadline;
        let arrives =
            |it: &Terms| it.timeout >= own.timeout && lock(&it.progress).moved_at >= Some(since);
        if !self.sent.iter().any(|(other, it)| *other > number && lasts(it) || arrives(it)) {
            let newest = self.waiting.last_key_value().filter(|(_, it)| lasts(&it.terms));
            self.send(newest.map_or(number, |(newest, _)| *newest));
        }
    }
}

/// A call's membership of its group.
struct Call<'a> {
    sharing: &'a Sharing,
    question: String,
    number: u64,
    began: Instant,
}

impl Call<'_> {
    fn with_group<T>(&self, act: impl FnOnce(&mut Group) -> T) -> Option<T> {
        self.sharing.calls().groups.get_mut(&self.question).map(act)
    }

    /// Passes on the view to the earlier calls that wait. A failure may be this call's own.
    fn end(&self, outcome: Result<View, Error>) -> Result<View, Error> {
        self.sharing.calls().note_size(&self.question, outcome.as_ref().ok());
        let view = match outcome {
            Ok(view) => Arc::new(view),
            Err(Error::Refused { status, code, message }) => {
                let refusal = (Instant::now(), status, code.clone(), message.clone());
                self.with_group(|group| group.refusal = Some(refusal));
                return Err(Error::Refused { status, code, message });
            }
            Err(error @ Error::TimedOut(_)) => return Err(self.refusal().unwrap_or(error)),
            Err(error) => return Err(error),
        };
        self.with_group(|group| {
            let later = group.waiting.split_off(&self.number);
            for earlier in std::mem::replace(&mut group.waiting, later).into_values() {
                earlier.turn.send(Some(view.clone())).ok();
            }
        });
        Ok(Arc::unwrap_or_clone(view))
    }

    /// Why the node has refused another call since this one began. It says more than a bare timeout does.
    fn refusal(&self) -> Option<Error> {
        let (at, status, code, message) = self.with_group(|group| group.refusal.clone())??;
        (at >= self.began).then_some(Error::Refused { status, code, message })
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let Calls { groups, places, .. } = &mut *self.sharing.calls();
        let Some(group) = groups.get_mut(&self.question) else { return };
        group.waiting.remove(&self.number);
        group.sent.remove(&self.number);
        group.admit(places.get(&self.question));
        if group.waiting.is_empty() && group.sent.is_empty() {
            groups.remove(&self.question);
        }
    }
}

impl Calls {
    /// A scan has succeeded, so long after it was sent.
    fn note_time(&mut self, took: Duration, is_wide: bool) {
        let now = Instant::now();
        let least = self.least.filter(|(least, at)| *least < took && now < *at + LEAST_KEPT_FOR);
        self.least = least.or(Some((took, now)));
        self.wide_at = is_wide.then_some(now).or(self.wide_at).filter(|at| now < *at + WIDE_FOR);
    }

    fn places_for_large_views(&self) -> usize {
        let least = self.wide_at.and(self.least).map_or(Duration::ZERO, |it| it.0);
        (least.div_duration_f64(LEAST_PER_PLACE) as usize).clamp(PLACES_MIN, PLACES_MAX)
    }

    fn note_size(&mut self, question: &str, view: Option<&View>) {
        self.places.remove(question);
        let Some(view) = view else { return };
        if self.places.len() >= QUESTIONS_MAX {
            self.places.clear();
        }
        let bytes: usize = view.slots.iter().flat_map(|slot| &slot.value).map(|it| it.len()).sum();
        let places =
            if bytes < VIEW_BYTES_MIN { usize::MAX } else { self.places_for_large_views() };
        self.places.insert(question.into(), places);
    }
}

impl Sharing {
    fn calls(&self) -> MutexGuard<'_, Calls> {
        lock(&self.0)
    }

    /// The view of `scan`, or that of a later call with the same `question`. `None` if neither a place nor
    /// such a view came within the `timeout`. `scan` is given the time that is left.
    ///
    /// Other calls wait for this one, so it must go on being polled.
    pub async fn run<F: Future<Output = Result<View, Error>>>(
        &self,
        question: String,
        timeout: Duration,
        scan: impl FnOnce(Duration) -> F,
    ) -> Option<Result<View, Error>> {
        let ((sender, mut turn), progress) =
            (oneshot::channel(), Arc::<Mutex<Progress>>::default());
        let call = {
            let Calls { next_number, groups, places, .. } = &mut *self.calls();
            let (number, began) = (*next_number, Instant::now());
            *next_number += 1;
            let group = groups.entry(question.clone()).or_default();
            let terms = Terms { deadline: began + timeout, timeout, progress: progress.clone() };
            group.waiting.insert(number, Waiting { turn: sender, terms });
            group.admit(places.get(&question));
            Call { sharing: self, question, number, began }
        };
        let (deadline, has_waited) = (call.began + timeout, turn.is_empty());
        let patience = PATIENCE_MAX.min(timeout / PATIENCE_DIVISOR);
        let shared = loop {
            let since = Instant::now();
            match timeout_at(deadline.min(since + patience), &mut turn).await {
                Ok(shared) => break shared.ok()?,
                Err(_) if Instant::now() >= deadline => return call.refusal().map(Err),
                Err(_) => call.with_group(|group| group.insist(call.number, since)),
            };
        };
        let left = if has_waited { deadline - Instant::now() } else { timeout };
        if let Some(view) = shared {
            return Some(Ok(Arc::unwrap_or_clone(view)));
        }
        let sent_at = Instant::now();
        let outcome = PROGRESS.scope(progress.clone(), scan(left)).await;
        outcome.is_ok().then(|| self.calls().note_time(sent_at.elapsed(), lock(&progress).is_wide));
        Some(call.end(outcome))
    }
}

#[cfg(test)]
mod tests;
