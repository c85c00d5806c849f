//! The line in which one client's large answers wait to be sent. `journal/late-scans.md` has the reasons.
//!
//! Views that share a link all end late, so only a few are sent at a time. The newest scan goes first:
//! its caller has the most time left, and lacks the fewest values. One that has waited too long is
//! refused, so no view is begun just before its caller gives up. So are the oldest in a line that
//! **stands**: they would take up all of the connection's streams, and newer scans would wait in the client.
//!
//! An answer that tells of an effect is never refused, so the oldest of those has every other turn.
//!
//! An HTTP/2 connection has a line of its own. An HTTP/1.1 client opens a connection for each call, so
//! those share their [crowd's](Crowd). A crowd may be many clients with links of their own, so an answer that has
//! begun holds up the rest only while memory is short. Its clients may each wait for one scan,
//! and the newest would then keep all places. So scans that are still **fresh** go in the order in which they came.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::account::Account;
use crate::failure::Failure;
use crate::guard::Rights;
use crate::server::Capacity;

/// How many views are sent at a time, not counting those that have stalled.
const MOVING_MAX: usize = 4;
/// How many are with those, so that a burst of them stays under the caps on memory.
const SENDING_MAX: usize = 32;
/// A view of which nothing has been taken for this long holds up no other.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// The same for a crowd, which may be many clients. The ledger closes its connections if too many stall.
const CROWD_MOVING_MAX: usize = 16;
const CROWD_STALLED_AFTER: Duration = Duration::from_millis(300);
/// A crowd's scan is fresh for so long, or for half of its patience.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// How many fresh ones stay in a line that stands. Each takes a connection.
const FRESH_MAX: usize = Capacity::MAX.connections / 2;
/// A scan is **late** if the line has not been empty for this part of its patience. Earlier ones are a burst.
const STANDING_DIVISOR: u32 = 10;
/// A line stands once late scans have taken the places of more than this share of those that were sent.
const REFILLED_PERCENT: u64 = 75;
/// How many of the newest stay in it then.
const STANDING_MAX: usize = 32;

pub(crate) type SharedLine = Arc<Mutex<Line>>;

/// The connections of one source and with the same rights. Those that have taken a large answer are apart
/// from the rest, so connections that never read hold up none of them.
type Crowd = (IpAddr, Option<Rights>, bool);

#[derive(Default)]
pub(crate) struct Crowds(Mutex<HashMap<Crowd, Weak<Mutex<Line>>>>);

impl Crowds {
    pub fn line_of(&self, crowd: Crowd) -> SharedLine {
        let mut lines = self.0.lock().expect("nothing panics under this lock");
        if lines.len() == lines.capacity() {
            lines.retain(|_, line| line.strong_count() > 0);
        }
        let known = lines.entry(crowd).or_default();
        let new = || Arc::new(Mutex::new(Line { is_crowds: true, ..Line::default() }));
        let line = known.upgrade().unwrap_or_else(new);
        *known = Arc::downgrade(&line);
        line
    }
}

/// A line, as one connection uses it.
#[derive(Clone, Default)]
pub(crate) struct Outflow {
    line: SharedLine,
    account: Option<Account>,
}

/// Views are numbered as they come.
#[derive(Default)]
pub(crate) struct Line {
    is_crowds: bool,
    next_number: u64,
    waiting: BTreeMap<u64, Waiter>,
    /// When a view last found none waiting.
    empty_at: Option<Instant>,
    /// How many scans have come late since then, and how many have been sent.
    late_scans: u64,
    sent_scans: u64,
    sending: HashMap<u64, Sender>,
    was_oldests_turn: bool,
    is_watched: bool,
}

/// Dropping it refuses the view.
struct Waiter {
    admission: oneshot::Sender<()>,
    came_at: Instant,
    patience: Duration,
    account: Option<Account>,
}

impl Waiter {
    fn is_fresh(&self, now: Instant) -> bool {
        now - self.came_at < FRESH_FOR.min(self.patience / 2)
    }
}

struct Sender {
    /// It has been made, so the ledger knows what it holds.
    is_charged: bool,
    motion: Motion,
    /// Its connection, if that carries nothing else.
    account: Option<Account>,
}

#[derive(Clone, Copy)]
enum Motion {
    /// The answer waits for the node, and not for its reader.
    BeingMade,
    MovedAt(Instant),
    Stalled,
}

impl Sender {
    fn holds_up_others(&mut self, now: Instant, stalled_after: Duration) -> bool {
        let is_harmless =
            self.is_charged && self.account.as_ref().is_some_and(|it| !it.is_memory_short());
        !is_harmless && self.is_moving(now, stalled_after)
    }

    fn is_moving(&mut self, now: Instant, stalled_after: Duration) -> bool {
        if matches!(self.motion, Motion::MovedAt(then) if now >= then + stalled_after) {
            // On a slow link, the kernel can be sending for seconds before it takes another chunk.
            let is_read = self.account.as_ref().is_some_and(|it| it.has_read_within(stalled_after));
            self.motion = if is_read { Motion::MovedAt(now) } else { Motion::Stalled };
        }
        !matches!(self.motion, Motion::Stalled)
    }
}

/// A view's place in the line, until it has been sent.
pub(crate) struct Place {
    outflow: Outflow,
    number: u64,
}

impl Line {
    fn push(&mut self, waiter: Waiter) -> u64 {
        let (now, number) = (Instant::now(), self.next_number);
        if self.waiting.is_empty() {
            (self.empty_at, self.late_scans) = (None, 0);
            // The last ones may lie in the connection's buffers, and nothing moves until they have left.
            self.sent_scans = self.sent_scans.min(STANDING_MAX as u64);
        }
        let stood = now - *self.empty_at.get_or_insert(now);
        self.late_scans += u64::from(stood > waiter.patience / STANDING_DIVISOR);
        self.next_number += 1;
        self.waiting.insert(number, waiter);
        let stands = self.late_scans * 100 > self.sent_scans * REFILLED_PERCENT;
        if stands && let Some(&last_spare) = self.waiting.keys().nth_back(STANDING_MAX) {
            let last_fresh_spare = self.waiting.keys().nth_back(FRESH_MAX).copied();
            self.waiting.retain(|number, it| {
                *number > last_spare
                    || stood <= it.patience / STANDING_DIVISOR
                    || self.is_crowds && Some(*number) > last_fresh_spare && it.is_fresh(now)
            });
        }
        self.advance();
        number
    }

    /// Lets in views that wait, while there is room.
    fn advance(&mut self) {
        while !self.waiting.is_empty()
            && self.has_room()
            && let Some((number, waiter)) = self.pop_next()
        {
            let account = waiter.account.filter(|_| self.is_crowds);
            let motion = Motion::MovedAt(Instant::now());
            self.sending.insert(number, Sender { is_charged: false, motion, account });
            self.sent_scans += u64::from(waiter.patience != Duration::MAX);
            waiter.admission.send(()).ok();
        }
    }

    fn stalled_after(&self) -> Duration {
        if self.is_crowds { CROWD_STALLED_AFTER } else { STALLED_AFTER }
    }

    fn has_room(&mut self) -> bool {
        let (now, stalled_after) = (Instant::now(), self.stalled_after());
        let senders = self.sending.values_mut();
        let moving: usize =
            senders.map(|it| usize::from(it.holds_up_others(now, stalled_after))).sum();
        match self.is_crowds {
            true => moving < CROWD_MOVING_MAX,
            false => moving < MOVING_MAX && self.sending.len() < SENDING_MAX,
        }
    }

    fn pop_next(&mut self) -> Option<(u64, Waiter)> {
        let mut lasting = self.waiting.iter().filter(|(_, it)| it.patience == Duration::MAX);
        let oldest = if self.was_oldests_turn { None } else { lasting.next() };
        let now = Instant::now();
        let fresh =
            || self.waiting.iter().take_while(|_| self.is_crowds).find(|it| it.1.is_fresh(now));
        let number = *oldest.or_else(fresh).or(self.waiting.last_key_value())?.0;
        self.was_oldests_turn = oldest.is_some();
        self.waiting.remove_entry(&number)
    }
}

impl Outflow {
    pub fn new(line: SharedLine, account: Account) -> Self {
        Self { line, account: Some(account) }
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("nothing panics under this lock")
    }

    /// Waits until the connection can take one more view. `None` if others have pushed it out, or
    /// memory is too short to keep its view.
    async fn wait(self, patience: Duration) -> Option<Place> {
        let (admission, mut admitted) = oneshot::channel();
        let (came_at, account) = (Instant::now(), self.account.clone());
        let number = self.line().push(Waiter { admission, came_at, patience, account });
        let place = Place { outflow: self, number };
        if admitted.try_recv().is_ok() {
            return Some(place);
        }
        let outflow = &place.outflow;
        if admitted.is_terminated() || patience != Duration::MAX && outflow.is_full() {
            return None;
        }
        if !std::mem::replace(&mut outflow.line().is_watched, true) {
            tokio::spawn(Self { line: outflow.line.clone(), account: None }.watch());
        }
        let _charge = outflow.account.as_ref().map(Account::charge_line);
        admitted.await.is_ok().then_some(place)
    }

    /// Nothing tells of a view that stalls, so this looks while any waits. A timer for each that waits would
    /// take more of a busy node's time than the views that it sends.
    async fn watch(self) {
        let gap = self.line().stalled_after() / 2;
        loop {
            sleep(gap).await;
            let mut line = self.line();
            line.advance();
            line.is_watched = !line.waiting.is_empty();
            if !line.is_watched {
                return;
            }
        }
    }

    fn is_full(&self) -> bool {
        self.account.as_ref().is_some_and(|it| !it.has_room_to_wait())
    }

    /// Waits until the connection can take one more view, however long that takes.
    pub async fn join(self) -> Place {
        self.wait(Duration::MAX).await.expect("no line stands for that long")
    }

    /// The same, for a scan that has that deadline. It keeps half of its time for the sending.
    pub async fn join_by(self, deadline: Instant) -> Result<Place, Failure> {
        let patience = deadline.saturating_duration_since(Instant::now()) / 2;
        timeout(patience, self.wait(patience)).await.ok().flatten().ok_or_else(|| {
            let message = "this client has asked for more than can be sent in time: ask less often, \
                           or for fewer slots or periods";
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        })
    }
}

impl Place {
    /// Notes that the connection has taken a part of the view.
    pub fn note_progress(&self) {
        let mut line = self.outflow.line();
        let Some(sender) = line.sending.get_mut(&self.number) else { return };
        sender.motion = Motion::MovedAt(Instant::now());
        if !std::mem::replace(&mut sender.is_charged, true) {
            line.advance();
        }
    }

    /// The place is not taken for stalled while `make` runs.
    pub async fn during<T>(&self, make: impl Future<Output = T>) -> T {
        self.outflow
            .line()
            .sending
            .entry(self.number)
            .and_modify(|it| it.motion = Motion::BeingMade);
        let made = make.await;
        self.note_progress();
        made
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.outflow.line();
        line.waiting.remove(&self.number);
        if line.sending.remove(&self.number).is_some() {
            self.outflow.account.iter().for_each(Account::note_answered);
        }
        line.advance();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    async fn filled(outflow: &Outflow) -> Vec<Place> {
        join_all((0..MOVING_MAX).map(|_| outflow.clone().join())).await
    }

    #[tokio::test(start_paused = true)]
    async fn the_newest_view_goes_first_and_one_that_is_left_is_refused_with_time_to_spare() {
        let (outflow, start) = (Outflow::default(), Instant::now());
        let (mut sending, deadline) = (filled(&outflow).await, start + Duration::from_secs(8));
        let waits = join_all((0..2).map(|_| outflow.clone().join_by(deadline)));
        let link = async {
            sending.pop();
            let other = outflow.clone();
            loop {
                // The newest is being sent too.
                let moved = Motion::MovedAt(Instant::now());
                other.line().sending.values_mut().for_each(|it| it.motion = moved);
                sleep(STALLED_AFTER / 4).await;
            }
        };
        let places = tokio::select! { biased; it = waits => it, never = link => never };
        assert_eq!(Vec::from_iter(places.iter().map(Result::is_ok)), [false, true]);
        assert_eq!(start.elapsed().as_secs(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_whole_and_a_line_that_stands_keeps_only_its_newest_scans() {
        let (outflow, deadline) = (Outflow::default(), Instant::now() + Duration::from_secs(5));
        let _sending = filled(&outflow).await;
        let scan = || tokio::spawn(outflow.clone().join_by(deadline));
        let update = tokio::spawn(outflow.clone().join());
        let burst = Vec::from_iter((0..1000).map(|_| scan()));
        sleep(STALLED_AFTER / 3).await;
        assert!(!burst.iter().any(|it| it.is_finished()));
        let _later = scan();
        sleep(STALLED_AFTER / 3).await;
        let refused = burst.iter().take_while(|it| it.is_finished()).count();
        assert_eq!((1001 - refused, update.is_finished()), (STANDING_MAX, false));
    }

    /// A scan whose view takes 40 ms to send, so that 100 leave in a second. Says whether it was sent.
    async fn sent(outflow: Outflow) -> bool {
        let place = outflow.join_by(Instant::now() + Duration::from_secs(5)).await;
        if place.is_ok() {
            sleep(Duration::from_millis(40)).await;
        }
        place.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_drains_refuses_none_though_later_scans_come() {
        let outflow = Outflow::default();
        let scan = || tokio::spawn(sent(outflow.clone()));
        let mut scans = Vec::from_iter((0..200).map(|_| scan()));
        for _ in 0..15 {
            sleep(Duration::from_millis(130)).await;
            scans.push(scan());
        }
        assert!(join_all(scans).await.into_iter().all(Result::unwrap));
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_one_that_waits_for_buffers_which_took_its_first_views_at_once() {
        let (outflow, deadline) = (Outflow::default(), Instant::now() + Duration::from_secs(5));
        for _ in 0..60 {
            assert!(outflow.clone().join_by(deadline).await.is_ok());
        }
        let sending = filled(&outflow).await;
        let scan = || tokio::spawn(sent(outflow.clone()));
        let mut scans = Vec::from_iter((0..130).map(|_| scan()));
        sleep(Duration::from_millis(400)).await;
        scans.push(scan());
        sleep(Duration::from_millis(200)).await;
        drop(sending);
        assert!(join_all(scans).await.into_iter().all(Result::unwrap));
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_fills_as_fast_as_it_is_sent_stands() {
        let outflow = Outflow::default();
        for _ in 0..1000 {
            let outflow = outflow.clone();
            // Each stream of a full connection gets a new scan as soon as its view has been sent.
            tokio::spawn(async move { while sent(outflow.clone()).await {} });
        }
        sleep(Duration::from_millis(1500)).await;
        assert!(outflow.line().waiting.len() <= STANDING_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_whose_clients_each_wait_for_one_scan_has_none_refused() {
        let crowd = ([127, 0, 0, 1].into(), None, true);
        let outflow = Outflow { line: Crowds::default().line_of(crowd), account: None };
        let client = async |_| {
            for _ in 0..20 {
                assert!(sent(outflow.clone()).await, "a scan was refused");
            }
        };
        join_all((0..150).map(client)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn newer_scans_starve_no_answer_that_tells_of_an_effect() {
        let outflow = Outflow::default();
        let mut sending = filled(&outflow).await;
        let mut answer = std::pin::pin!(outflow.clone().join());
        let mut scan = std::pin::pin!(outflow.clone().join_by(Instant::now() + STALLED_AFTER));
        assert!(answer.as_mut().now_or_never().is_none() && scan.as_mut().now_or_never().is_none());
        let mut next = std::pin::pin!(outflow.clone().join_by(Instant::now() + STALLED_AFTER));
        assert!(next.as_mut().now_or_never().is_none());
        sending.truncate(MOVING_MAX - 2);
        assert!(answer.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn views_that_have_stalled_hold_up_no_other_until_too_many_have() {
        let (outflow, mut stalled) = (Outflow::default(), Vec::new());
        while stalled.len() < SENDING_MAX {
            stalled.extend(timeout(STALLED_AFTER * 2, filled(&outflow)).await.unwrap());
        }
        assert!(timeout(STALLED_AFTER * 60, outflow.clone().join()).await.is_err());
        drop(stalled);
        assert!(outflow.line().waiting.is_empty() && outflow.line().sending.is_empty());
    }
}
