//! What the gateway's thread spends on guests: turns, processor time, and memory for unfinished messages.
//!
//! Each is charged in small steps, for what has really been done. So no caller can leave a debt to others.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stillframe_core::SeatId;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::budget::Budget;

/// The thread rests for this many times as long as it has worked, once it has used up what it saved.
const CORE_DIVIDED_BY: u32 = 20;
const EFFORT_SAVED: Duration = Duration::from_secs(2);
pub const UNFINISHED_BYTES_MAX: usize = 8 << 20;

/// How many times over a gateway has its budgets for handshakes and for processor time.
#[derive(Debug, PartialEq, Eq)]
pub struct Allowance {
    pub handshakes: u32,
    pub effort: u32,
}

impl Allowance {
    /// For a gateway that has so many `seats`, and whose even share of the light sites is `expected`.
    ///
    /// 1,024 homes take about one share of processor time while all is well, and a healthy voter leaves them room
    /// for bursts. Late guests make more connections, so a voter that `is_strained` goes by the roster alone.
    pub fn of(expected: usize, seats: usize, is_strained: bool) -> Self {
        match is_strained {
            true => Self { handshakes: 1, effort: shares_for(expected * 2) },
            false => Self { handshakes: shares_for(expected * 2), effort: shares_for(seats * 4) },
        }
    }
}

/// One for each 1,024 guests, up to half a core.
fn shares_for(guests: usize) -> u32 {
    guests.div_ceil(1024).clamp(1, CORE_DIVIDED_BY as usize / 2) as u32
}

/// Turns that connections wait for in their order of arrival, and so share equally. One that ends while it
/// waits has cost nothing.
pub struct Turns {
    began: Cell<Instant>,
    budget: Mutex<Budget>,
    taken_at: Cell<Instant>,
    /// How long the budget takes to fill.
    filling: Duration,
    /// So many turns share each of the budget's, and so many of the last are left.
    pub shares: Cell<u32>,
    left: Cell<u32>,
}

impl Turns {
    pub fn new(saved: u32, gap: Duration) -> Self {
        let (now, budget) = (Instant::now(), Budget::new(saved, gap).into());
        let (shares, left) = (1.into(), 0.into());
        Self { began: now.into(), budget, taken_at: now.into(), filling: gap * saved, shares, left }
    }

    /// No turn has become due during `rest`. Its part before the last turn has earned one full budget at most,
    /// so no more is taken back for that.
    pub fn skip(&self, rest: Duration) {
        self.began.update(|at| at + rest.min(self.taken_at.get().elapsed() + self.filling));
    }

    pub async fn take(&self) {
        self.take_if(|| true).await;
    }

    /// The same, if it `is_wanted` once the connection is at the head of the line. Says whether it was.
    pub async fn take_if(&self, is_wanted: impl FnOnce() -> bool) -> bool {
        let mut budget = self.budget.lock().await;
        if !is_wanted() {
            return false;
        }
        while self.left.get() == 0 && !budget.take(self.began.get().elapsed()) {
            sleep_until(self.began.get() + budget.ready_at()).await;
        }
        self.left.update(|it| it.checked_sub(1).unwrap_or(self.shares.get() - 1));
        self.taken_at.set(Instant::now());
        true
    }
}

/// The time in which one connection had nothing to be read. Each tenth of a second earns it a prompt turn.
pub struct Pauses {
    saved: Duration,
    since: Instant,
}

impl Pauses {
    const TURNS_SAVED: u32 = 20;

    pub fn new() -> Self {
        Self { saved: EFFORT_SAVED / 5, since: Instant::now() }
    }

    pub fn begin(&mut self) {
        self.since = Instant::now();
    }

    /// Ends the pause, and says whether the piece that has come has earned a prompt turn.
    pub fn allow_piece(&mut self) -> bool {
        self.saved = (self.saved + self.since.elapsed()).min(EFFORT_SAVED);
        let left = self.saved.checked_sub(EFFORT_SAVED / Self::TURNS_SAVED);
        left.inspect(|left| self.saved = *left).is_some()
    }
}

/// Keeps the work for seated guests to its part of a core, whatever they find to ask. Handshakes are part of it
/// while the voter is strained. Knocks never are, or a crowd at the door would leave nothing for those who have come in.
pub struct Effort {
    shares: Cell<u32>,
    paid_at: Cell<Instant>,
    /// The sum of what [`Effort::take_rest`] has returned or dropped.
    rested: Cell<Duration>,
    /// When that was last called, and for how long the thread has chosen to sleep since.
    rest_taken_at: Cell<Instant>,
    slept: Cell<Duration>,
    turn_at: Cell<Instant>,
}

pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

impl Effort {
    pub fn new() -> Self {
        let now = Instant::now();
        let (rested, slept) = Default::default();
        let [paid_at, rest_taken_at, turn_at] = [now; 3].map(Cell::new);
        Self { shares: 1.into(), paid_at, rested, rest_taken_at, slept, turn_at }
    }

    pub fn set_shares(&self, shares: u32) {
        self.shares.set(shares);
    }

    /// How long it takes to earn so much processor time.
    fn price(&self, used: Duration) -> Duration {
        used * CORE_DIVIDED_BY / self.shares.get()
    }

    /// Pays for the thread's work since its [`processor_time`] was `before`, and rests if it must.
    fn pay(&self, before: Duration) {
        let (used, now) = (processor_time() - before, Instant::now());
        self.paid_at.update(|at| at.max(now) + self.price(used));
        let rest = self.paid_at.get().saturating_duration_since(now + EFFORT_SAVED);
        std::thread::sleep(rest);
        self.slept.update(|it| it + rest);
    }

    /// The same for a turn of the gateway's core, which followed so much `rest`. A turn looks at every busy seat, however
    /// little has happened. So a thread that is short of time puts the next off, until turns take a quarter of its share.
    pub fn pay_for_turn(&self, before: Duration, rest: Duration) {
        let used = processor_time() - before;
        if rest > used {
            // A turn that reaches the cap has mostly made answers, and fewer turns would save nothing.
            let gap = (self.price(used) * 4).min(EFFORT_SAVED / CORE_DIVIDED_BY);
            self.turn_at.set(Instant::now() + gap);
        }
        self.pay(before);
    }

    /// The part of the next [`Effort::take_rest`] for which the thread has chosen to sleep.
    pub fn slept(&self) -> Duration {
        self.slept.get()
    }

    pub async fn next_turn(&self) {
        sleep_until(self.turn_at.get()).await;
    }

    /// For how long, since the last call, the thread has had work and has not run. It was resting, or a full
    /// machine had no core for it.
    ///
    /// The runtime tells its busy time only when it parks. What it tells too late is dropped, since budgets have
    /// been spent meanwhile, and guests would wait for that long again.
    pub fn take_rest(&self) -> Duration {
        let busy = Handle::current().metrics().worker_total_busy_duration(0);
        let rest = busy.saturating_sub(processor_time() + self.rested.get());
        let (rest, now) = (rest.max(self.slept.take()), Instant::now());
        self.rested.update(|it| it + rest);
        rest.min(now - self.rest_taken_at.replace(now))
    }

    /// Runs `work`, and pays for each of its steps.
    pub async fn pay_for<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let step = |cx: &mut std::task::Context| {
            let (before, outcome) = (processor_time(), work.as_mut().poll(cx));
            self.pay(before);
            outcome
        };
        poll_fn(step).await
    }
}

/// The bytes that have come of each seat's unfinished message, and since when.
#[derive(Default)]
pub struct Unfinished {
    seats: BTreeMap<SeatId, (usize, Instant)>,
    bytes: usize,
}

impl Unfinished {
    /// If memory is short, returns the seat that has held the most for the longest, which must be closed.
    pub fn grow(&mut self, seat: SeatId, bytes: usize) -> Option<SeatId> {
        let now = Instant::now();
        let (held, _) = self.seats.entry(seat).or_insert((0, now));
        self.bytes += bytes - std::mem::replace(held, bytes);
        if self.bytes <= UNFINISHED_BYTES_MAX {
            return None;
        }
        let worst = *self.seats.iter().max_by_key(|(_, it)| (now - it.1) * it.0 as u32)?.0;
        self.end(worst);
        Some(worst)
    }

    pub fn end(&mut self, seat: SeatId) {
        self.bytes -= self.seats.remove(&seat).map_or(0, |(bytes, _)| bytes);
    }
}

/// A blocking sleep stands for a machine that has no core free.
#[tokio::test]
async fn a_wait_for_a_core_counts_once_as_rest_and_puts_the_next_turn_off() {
    let (effort, wait) = (Effort::new(), Duration::from_millis(400));
    std::thread::sleep(wait);
    tokio::time::sleep(wait / 100).await;
    let rest = effort.take_rest();
    assert!(rest > wait / 2 && effort.take_rest().is_zero(), "{rest:?}");
    let (before, began, turn) = (processor_time(), Instant::now(), Duration::from_millis(1));
    while processor_time() < before + turn {}
    effort.pay_for_turn(before, Duration::ZERO);
    assert!(effort.turn_at.get() < began);
    effort.pay_for_turn(before, rest);
    assert!(effort.turn_at.get() > began + turn * 4 * CORE_DIVIDED_BY);
}

/// The runtime tells of the pause only once it has parked, and a turn comes before that.
#[tokio::test]
async fn a_pause_is_not_counted_after_the_turn_that_followed_it() {
    let (effort, pause) = (Effort::new(), Duration::from_millis(400));
    std::thread::sleep(pause);
    let resumed_at = Instant::now();
    effort.take_rest();
    tokio::time::sleep(pause / 100).await;
    let rest = effort.take_rest();
    assert!(rest <= resumed_at.elapsed(), "{rest:?}");
}

#[tokio::test]
async fn the_threads_own_rest_counts_before_the_runtime_has_parked() {
    let (effort, debt) = (Effort::new(), Duration::from_millis(100));
    let paid_at = Instant::now() + debt;
    tokio::time::pause();
    effort.paid_at.set(paid_at + EFFORT_SAVED);
    let due = paid_at - Instant::now();
    effort.pay(processor_time());
    // One poll moves the clock, and does not park.
    let mut advance = pin!(tokio::time::advance(debt));
    poll_fn(|cx| std::task::Poll::Ready(advance.as_mut().poll(cx).is_ready())).await;
    assert!(effort.take_rest() >= due);
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_is_skipped_late_holds_up_no_turn_for_as_long_again() {
    let (gap, pause) = (Duration::from_millis(10), Duration::from_secs(60));
    let turns = Turns::new(5, gap);
    tokio::time::sleep(pause).await;
    turns.take().await;
    turns.skip(pause);
    tokio::time::timeout(gap * 6, turns.take()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_gateway_of_thousands_has_more_turns_and_more_processor_time() {
    let (gap, effort) = (Duration::from_millis(10), Effort::new());
    let (turns, began) = (Turns::new(1, gap), Instant::now());
    turns.shares.set(shares_for(4000));
    for _ in 0..404 {
        turns.take().await;
    }
    assert_eq!(began.elapsed(), gap * 100);
    let prices = [0, 1024, 4000, 100_000].map(|guests| {
        effort.set_shares(shares_for(guests));
        effort.price(gap).as_millis()
    });
    assert_eq!(prices, [200, 200, 50, 20]);
}

#[test]
fn further_connections_earn_the_guests_of_a_strained_voter_nothing() {
    let [calm, raced] = [800, 2400].map(|seats| Allowance::of(800, seats, true));
    assert_eq!(calm, raced);
    let healthy = Allowance::of(800, 800, false);
    assert!(calm.effort < healthy.effort && calm.handshakes < healthy.handshakes);
}
