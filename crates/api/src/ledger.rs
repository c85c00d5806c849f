//! Caps on clients' connections and on the memory that they hold.
//!
//! A cap that refused newcomers would let stuck clients lock out working ones. So at a cap some
//! connection is closed: one with fewer rights before one with more, and a stuck one before the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::IpAddr;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::Snapshot;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Vitals;
use crate::guard::Rights;
use crate::held_views::{HeldViews, ViewKey, key_of};

/// Above this, connections that have been stuck for [`STUCK`] are closed.
const HELD_BYTES_SOFT: usize = 16 << 20;
/// Above this, connections are closed however briefly they have been stuck. The allocator and the
/// connections' own buffers about triple it.
const HELD_BYTES_MAX: usize = 48 << 20;
/// Above this, scans that wait to be sent are refused, since their views may be the cause.
const HELD_BYTES_WAITING_MAX: usize = 32 << 20;
const STUCK: Duration = Duration::from_secs(1);
/// A search for stuck connections goes through all, so one at each charge would slow those that work.
const SEARCH_GAP: Duration = Duration::from_millis(20);
/// A kind of connection that holds less is no cause of a shortage.
const CROWD_BYTES_MIN: usize = HELD_BYTES_MAX / 16;
/// Any reader may be this late.
const HICCUP: Duration = Duration::from_millis(10);
/// Strangers, which have shown no token, have a cap of their own, so they never crowd out the rest.
const STRANGERS_BYTES_MAX: usize = 8 << 20;
/// What a connection holds up to this is not counted, so a quiet watch is never closed for others.
const FREE_BYTES: usize = 16 << 10;
/// Past this, nothing is served until the connections that were closed have let go of their memory.
const CLOSING_BYTES_MAX: usize = 4 << 20;
/// What a view has beyond this widens the caps, so that even the largest can be sent.
const VIEW_BYTES_USUAL: usize = HELD_BYTES_SOFT / 4;

/// How long a connection must be quiet before it gives its place to a new one.
const QUIET_IDLE: Duration = Duration::from_millis(250);
const QUIET_AWAITING: Duration = Duration::from_secs(6);
/// How long a connection keeps its place while its kind floods the port, whatever it does.
pub(crate) const TENURE_MIN: Duration = Duration::from_millis(100);

/// Past this, the ledger forgets which sources have shown a token.
const KNOWN_SOURCES_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Ledger {
    next_id: u64,
    balances: HashMap<u64, Balance>,
    /// The connections that have shown no token, by source. Ids rise, so the oldest is first.
    strangers: BTreeMap<IpAddr, BTreeSet<u64>>,
    known_sources: HashSet<IpAddr>,
    views: HeldViews,
    /// Beside the views.
    held: usize,
    held_by_strangers: usize,
    /// What each connection held that has been closed, and has not ended yet.
    closing: HashMap<u64, usize>,
    closing_bytes: usize,
    /// When a search last found no connection stuck.
    searched_at: Option<Instant>,
}

struct Balance {
    evicted: Arc<Notify>,
    source: IpAddr,
    socket: Option<RawFd>,
    admitted: Instant,
    progressed: Instant,
    /// When its answers began or last moved, and the longest pause that they have come back from.
    read_at: Instant,
    pause: Duration,
    /// The rights that its requests have had, each once.
    shown: Vec<Rights>,
    waits: usize,
    backlog: usize,
    in_line: usize,
    chunks: usize,
    is_queued: bool,
    is_greedy: bool,
    bytes: usize,
    views: Vec<ViewKey>,
    /// What it had held over about the last [`STUCK`], and when that was.
    average: (f64, Instant),
}

#[derive(Clone, Copy)]
pub(crate) enum Item {
    /// A request that has no answer yet.
    Wait,
    /// An update that waits only for room in the driver's queue.
    Backlog,
    /// An answer that waits for others to be sent first.
    InLine,
    /// A place in the queue for the server's thread, where a connection is not stuck.
    Turn,
    Bytes(usize),
    /// A part of an answer that has not been sent yet.
    Chunk(usize),
    View(ViewKey),
}

/// A connection's rights, whether it keeps sending, and whether an answer is on its way.
type Kind = (Rights, bool, bool);

impl Balance {
    fn kind(&self) -> Kind {
        (self.rights(), self.is_greedy, self.has_answer())
    }

    fn has_answer(&self) -> bool {
        self.chunks + self.views.len() > 0
    }

    fn rights(&self) -> Rights {
        self.shown.iter().copied().max().unwrap_or(Rights::None)
    }

    fn counted(&self) -> usize {
        self.bytes.saturating_sub(FREE_BYTES)
    }

    fn held(&self) -> usize {
        self.counted() + self.views.iter().map(|(_, size)| size).sum::<usize>()
    }

    fn average_at(&self, now: Instant) -> f64 {
        let (average, then) = self.average;
        average + (self.held() as f64 - average) * (now - then).div_duration_f64(STUCK).min(1.0)
    }

    /// Goes by the average, or a working client would be the costliest each time that it got a view.
    fn cost(&self, now: Instant) -> u64 {
        let held = self.held() as f64;
        let lately = self.average_at(now).min(held) + held / 64.0;
        // An answer that is being read will soon free itself, and its work is already done.
        let is_being_answered = self.has_answer() && self.stuck_for(now) < STUCK;
        let weight = if is_being_answered { 1.0 / 64.0 } else { 1.0 };
        (lately * weight * (self.stuck_for(now) + STUCK).as_secs_f64()).ceil() as u64
    }

    /// Of those with answers, the one that is most overdue with most.
    fn cost_in_crowd(&self, now: Instant) -> u128 {
        if !self.has_answer() {
            return self.cost(now).into();
        }
        let silence = if self.waits_for_others() { Duration::ZERO } else { now - self.read_at };
        (silence.saturating_sub(2 * self.pause) + HICCUP).as_micros() * self.held() as u128
    }

    fn stuck_for(&self, now: Instant) -> Duration {
        if self.waits_for_others() { Duration::ZERO } else { now - self.progressed }
    }

    fn waits_for_others(&self) -> bool {
        self.is_queued || self.in_line > 0 && self.chunks == 0
    }

    /// How long the kernel has been unable to hand the client anything.
    fn silence(&self) -> Option<Duration> {
        self.socket.map(|socket| Vitals::of(&socket).unread_for())
    }

    /// On a slow link, the kernel can be sending for seconds before it takes another chunk.
    fn note_sending(&mut self, now: Instant) {
        if self.chunks > 0 && self.stuck_for(now) >= STUCK {
            let moved_at = self.silence().and_then(|silence| now.checked_sub(silence));
            self.progressed = moved_at.map_or(self.progressed, |it| it.max(self.progressed));
        }
    }

    fn yields_at(&self) -> Instant {
        let is_awaiting = self.waits > 0 || self.waits_for_others();
        self.progressed + if is_awaiting { QUIET_AWAITING } else { QUIET_IDLE }
    }
}

impl Ledger {
    /// Enters a new connection, if one of `places` is free or can be freed.
    pub fn admit(&mut self, places: usize, source: IpAddr, evicted: &Arc<Notify>) -> Option<u64> {
        if self.balances.len() >= places {
            let (yields_at, id) = self.next_to_yield()?;
            (yields_at <= Instant::now()).then(|| self.close(id))?;
        }
        let balance = Balance {
            evicted: evicted.clone(),
            source,
            socket: None,
            admitted: Instant::now(),
            progressed: Instant::now(),
            read_at: Instant::now(),
            pause: Duration::ZERO,
            shown: Vec::new(),
            waits: 0,
            backlog: 0,
            in_line: 0,
            chunks: 0,
            is_queued: false,
            is_greedy: false,
            bytes: 0,
            views: Vec::new(),
            average: (0.0, Instant::now()),
        };
        self.next_id += 1;
        self.balances.insert(self.next_id, balance);
        self.strangers.entry(source).or_default().insert(self.next_id);
        Some(self.next_id)
    }

    /// Forgets a connection whose memory has been freed.
    pub fn remove(&mut self, id: u64) {
        self.close(id);
        self.closing_bytes -= self.closing.remove(&id).unwrap_or(0);
    }

    /// Notes a request with these rights.
    pub fn show(&mut self, id: u64, rights: Rights) {
        if rights > Rights::None {
            self.forget_stranger(id);
            if self.known_sources.len() > KNOWN_SOURCES_MAX {
                self.known_sources.clear();
            }
            self.known_sources.extend(self.balances.get(&id).map(|balance| balance.source));
        }
        self.edit(id, |balance| {
            if !balance.shown.contains(&rights) {
                balance.shown.push(rights);
            }
        });
    }

    /// The most rights that any of a connection's requests had, if it has made one.
    pub fn rights(&self, id: u64) -> Option<Rights> {
        self.balances.get(&id)?.shown.iter().copied().max()
    }

    /// Whether a connection from there has shown a token.
    pub fn is_known(&self, source: IpAddr) -> bool {
        self.known_sources.contains(&source)
    }

    pub fn is_open(&self, id: u64) -> bool {
        self.balances.contains_key(&id)
    }

    pub fn is_greedy(&self, id: u64) -> bool {
        self.balances.get(&id).is_some_and(|balance| balance.is_greedy)
    }

    pub fn set_greedy(&mut self, id: u64, is_greedy: bool) {
        self.edit(id, |balance| balance.is_greedy = is_greedy);
    }

    /// It must be taken back before the socket is closed.
    pub fn set_socket(&mut self, id: u64, socket: Option<RawFd>) {
        self.edit(id, |balance| balance.socket = socket);
    }

    /// Whether the client has taken anything from the kernel in the last `span`, or waits for the node.
    pub fn has_read_within(&self, id: u64, span: Duration) -> bool {
        let has_read = |it: &Balance| it.is_queued || it.silence().is_some_and(|it| it < span);
        self.balances.get(&id).is_some_and(has_read)
    }

    /// No answer can be read in less than the connection's round trip.
    pub fn note_round_trip(&mut self, id: u64, trip: Duration) {
        self.edit(id, |balance| balance.pause = balance.pause.max(trip).min(STUCK));
    }

    /// Closes every connection that has made a request with these rights.
    pub fn revoke(&mut self, rights: Rights) {
        let holders = self.balances.iter().filter(|(_, balance)| balance.shown.contains(&rights));
        holders.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.close(id));
    }

    /// Whether a connection may do work that takes more memory.
    pub fn has_room(&self, id: u64) -> bool {
        self.closing_bytes <= CLOSING_BYTES_MAX && self.is_open(id)
    }

    /// Whether a connection must go unread for now, because it sends faster than the driver takes.
    pub fn is_held_back(&self, id: u64) -> bool {
        self.held() > HELD_BYTES_SOFT / 2 && self.balances.get(&id).is_some_and(|it| it.backlog > 0)
    }

    /// What all but strangers hold.
    fn held(&self) -> usize {
        self.held + self.views.bytes()
    }

    /// Whether answers that have yet to begin may go on holding their views.
    pub fn has_room_to_wait(&self) -> bool {
        let over = self.held().checked_sub(HELD_BYTES_WAITING_MAX);
        over.is_none_or(|over| over <= 2 * self.unusual_bytes())
    }

    /// One large view is no shortage, or it would always be sent in the smallest chunks.
    pub fn is_short(&self) -> bool {
        self.held().checked_sub(HELD_BYTES_SOFT).is_some_and(|over| over > self.unusual_bytes())
    }

    /// How much larger than usual the largest view is.
    fn unusual_bytes(&self) -> usize {
        self.views.size_max().saturating_sub(VIEW_BYTES_USUAL)
    }

    pub fn add(&mut self, id: u64, item: Item) {
        self.add_sharing(id, item, None);
    }

    /// Returns the item to release.
    pub fn add_view(&mut self, id: u64, snapshot: &Arc<Snapshot>) -> Item {
        let item = Item::View(key_of(snapshot));
        self.add_sharing(id, item, Some(snapshot));
        item
    }

    fn add_sharing(&mut self, id: u64, item: Item, snapshot: Option<&Arc<Snapshot>>) {
        let is_open = self.edit(id, |balance| {
            if balance.held() == 0 {
                balance.progressed = Instant::now();
            }
            if !balance.has_answer() {
                balance.read_at = Instant::now();
            }
            match item {
                Item::Wait => balance.waits += 1,
                Item::Backlog => balance.backlog += 1,
                Item::InLine => balance.in_line += 1,
                Item::Turn => balance.is_queued = true,
                Item::Bytes(bytes) => balance.bytes += bytes,
                Item::Chunk(bytes) => {
                    balance.bytes += bytes;
                    balance.chunks += 1;
                }
                Item::View(view) => balance.views.push(view),
            }
        });
        if let (true, Item::View(view)) = (is_open, item) {
            self.views.hold(view, snapshot);
        }
        self.trim();
    }

    /// Counts as progress.
    pub fn release(&mut self, id: u64, item: Item) {
        let is_open = self.edit(id, |balance| {
            balance.progressed = Instant::now();
            match item {
                Item::Wait => balance.waits -= 1,
                Item::Backlog => balance.backlog -= 1,
                Item::InLine => balance.in_line -= 1,
                Item::Turn => balance.is_queued = false,
                Item::Bytes(bytes) => balance.bytes -= bytes,
                Item::Chunk(bytes) => {
                    balance.bytes -= bytes;
                    balance.chunks -= 1;
                    let last = std::mem::replace(&mut balance.read_at, balance.progressed);
                    balance.pause = balance.pause.max(balance.progressed - last).min(STUCK);
                }
                Item::View(view) => {
                    let place = balance.views.iter().position(|held| *held == view);
                    balance.views.swap_remove(place.expect("a charge is released once"));
                }
            }
        });
        if let (true, Item::View(view)) = (is_open, item) {
            self.views.release(view);
        }
    }

    /// Changes a balance and keeps the totals true, unless the connection has been closed.
    fn edit(&mut self, id: u64, change: impl FnOnce(&mut Balance)) -> bool {
        let Some(balance) = self.balances.get_mut(&id) else { return false };
        let before = (balance.rights(), balance.counted());
        let now = Instant::now();
        balance.average = (balance.average_at(now), now);
        change(balance);
        let after = (balance.rights(), balance.counted());
        *self.total(before.0) -= before.1;
        *self.total(after.0) += after.1;
        true
    }

    fn total(&mut self, rights: Rights) -> &mut usize {
        if rights == Rights::None { &mut self.held_by_strangers } else { &mut self.held }
    }

    fn forget_stranger(&mut self, id: u64) {
        let Some(Balance { source, .. }) = self.balances.get(&id) else { return };
        let Some(crowd) = self.strangers.get_mut(source) else { return };
        if crowd.remove(&id) && crowd.is_empty() {
            self.strangers.remove(source);
        }
    }

    pub fn close(&mut self, id: u64) {
        self.forget_stranger(id);
        let Some(balance) = self.balances.remove(&id) else { return };
        let before = self.held() + self.held_by_strangers;
        *self.total(balance.rights()) -= balance.counted();
        balance.views.into_iter().for_each(|view| self.views.release(view));
        let freed = before.saturating_sub(self.held() + self.held_by_strangers);
        self.closing.insert(id, freed);
        self.closing_bytes += freed;
        balance.evicted.notify_one();
    }

    /// Closes those that have held the most for the longest, until the rest fit.
    fn trim(&mut self) {
        while self.held_by_strangers > STRANGERS_BYTES_MAX {
            self.close_costliest(|balance| balance.rights() == Rights::None);
        }
        while self.is_short() {
            let held = self.held().saturating_sub(2 * self.unusual_bytes());
            let now = Instant::now();
            if held <= HELD_BYTES_MAX && self.searched_at.is_some_and(|it| now < it + SEARCH_GAP) {
                return;
            }
            self.balances.values_mut().for_each(|balance| balance.note_sending(now));
            let is_stuck = |balance: &Balance| {
                balance.stuck_for(now) >= STUCK && balance.rights() > Rights::None
            };
            let has_closed = held > HELD_BYTES_SOFT && self.close_costliest(is_stuck)
                || held > HELD_BYTES_MAX && self.close_one_of_a_crowd();
            if !has_closed {
                self.searched_at = Some(now);
                return;
            }
        }
    }

    /// For when none has been stuck for long. It closes one of the kind that holds most, among the
    /// fewest rights that hold much, and first from a source that holds much of that. So a crowd costs no
    /// other kind or source a connection.
    fn close_one_of_a_crowd(&mut self) -> bool {
        let mut kinds = BTreeMap::<Kind, BTreeMap<IpAddr, usize>>::new();
        for balance in self.balances.values().filter(|balance| balance.rights() > Rights::None) {
            let share = |view: &ViewKey| self.views.share_of(*view, VIEW_BYTES_USUAL);
            let held = balance.counted() + balance.views.iter().map(share).sum::<usize>();
            *kinds.entry(balance.kind()).or_default().entry(balance.source).or_default() += held;
        }
        let blame = |(kind, sources): &(Kind, BTreeMap<_, usize>)| {
            let held = sources.values().sum::<usize>();
            (held > CROWD_BYTES_MIN, Reverse(kind.0), held)
        };
        let Some((kind, sources)) = kinds.into_iter().max_by_key(blame) else { return false };
        let now = Instant::now();
        let crowd = self.balances.iter().filter(|(_, balance)| balance.kind() == kind);
        let cost = |it: &Balance| (sources[&it.source] > CROWD_BYTES_MIN, it.cost_in_crowd(now));
        let costliest = crowd.map(|(id, balance)| (cost(balance), *id)).max();
        costliest.inspect(|(_, id)| self.close(*id)).is_some()
    }

    /// One that keeps sending goes before one that has a larger answer on its way.
    fn close_costliest(&mut self, among: impl Fn(&Balance) -> bool) -> bool {
        let now = Instant::now();
        let costs = self
            .balances
            .iter()
            .filter(|(_, balance)| among(balance))
            .map(|(id, held)| ((Reverse(held.rights()), held.is_greedy), held.cost(now), *id));
        let costliest = costs.filter(|(_, cost, _)| *cost > 0).max();
        costliest.inspect(|(.., id)| self.close(*id)).is_some()
    }

    /// The connection to close for a newcomer, and from when. Strangers or readers that hold over a
    /// quarter of the places displace only their own kind.
    fn next_to_yield(&self) -> Option<(Instant, u64)> {
        let with = |rights| self.balances.iter().filter(move |(_, held)| held.rights() == rights);
        let floods = |count| count > self.balances.len() / 4;
        if floods(self.strangers.values().map(BTreeSet::len).sum()) {
            let crowds = self.strangers.values();
            let id = *crowds.min_by_key(|crowd| (Reverse(crowd.len()), crowd.first()))?.first()?;
            Some((self.balances[&id].admitted + TENURE_MIN, id))
        } else if floods(with(Rights::Read).count()) {
            with(Rights::Read).map(|(id, held)| (held.admitted + TENURE_MIN, *id)).min()
        } else {
            self.balances.iter().map(|(id, held)| (held.yields_at(), *id)).min()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connect(ledger: &mut Ledger, item: Item) -> u64 {
        let id = ledger.admit(1024, [127, 0, 0, 1].into(), &Arc::default()).unwrap();
        ledger.show(id, Rights::Write);
        ledger.add(id, item);
        id
    }

    #[test]
    fn one_large_view_is_no_shortage_but_a_crowd_that_reads_it_is() {
        let mut ledger = Ledger::default();
        connect(&mut ledger, Item::View((1, 40 << 20)));
        assert!(!ledger.is_short());
        (0..100).for_each(|_| _ = connect(&mut ledger, Item::Chunk(192 << 10)));
        assert!(ledger.is_short());
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_has_just_stopped_reading_costs_no_writer_its_connection() {
        for is_greedy in [false, true] {
            let mut ledger = Ledger::default();
            let writer = connect(&mut ledger, Item::Bytes(64 << 10));
            ledger.set_greedy(writer, is_greedy);
            (0..500).for_each(|_| _ = connect(&mut ledger, Item::Chunk(192 << 10)));
            assert!(ledger.is_open(writer) && ledger.held <= HELD_BYTES_MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_calls_once_a_second_gives_way_to_a_newcomer() {
        let mut ledger = Ledger::default();
        let id = connect(&mut ledger, Item::Bytes(0));
        for _ in 0..3 {
            ledger.add(id, Item::Wait);
            ledger.release(id, Item::Wait);
            tokio::time::advance(Duration::from_millis(900)).await;
        }
        assert!(ledger.admit(1, [127, 0, 0, 1].into(), &Arc::default()).is_some());
    }

    /// Whether a new reader outlasts a crowd from host 1 that comes just after it.
    async fn is_spared(host: u8, trip_ms: u64) -> bool {
        let (mut ledger, chunk) = (Ledger::default(), Item::Chunk(192 << 10));
        let reader = ledger.admit(1024, [127, 0, 0, host].into(), &Arc::default()).unwrap();
        ledger.note_round_trip(reader, Duration::from_millis(trip_ms));
        ledger.show(reader, Rights::Write);
        ledger.add(reader, chunk);
        for _ in 0..300 {
            tokio::time::advance(Duration::from_millis(1)).await;
            (0..2).for_each(|_| _ = connect(&mut ledger, chunk));
        }
        assert!(ledger.held <= HELD_BYTES_MAX);
        ledger.is_open(reader)
    }

    #[tokio::test(start_paused = true)]
    async fn nor_one_in_its_first_round_trip() {
        assert!(is_spared(1, 300).await, "from afar");
        assert!(is_spared(2, 0).await, "from another host");
    }

    /// As behind a proxy, where all have one address and one distance.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the reader was closed")]
    async fn known_issue_a_crowd_just_like_a_new_reader_has_it_closed() {
        assert!(is_spared(1, 0).await, "the reader was closed");
    }

    #[tokio::test(start_paused = true)]
    async fn nor_a_distant_reader() {
        let (mut ledger, chunk) = (Ledger::default(), Item::Chunk(192 << 10));
        let reader = connect(&mut ledger, chunk);
        for step in 0..10 {
            for _ in 0..200 {
                tokio::time::advance(Duration::from_millis(1)).await;
                (0..step / 5 * 2).for_each(|_| _ = connect(&mut ledger, chunk));
            }
            ledger.release(reader, chunk);
            ledger.add(reader, chunk);
        }
        assert!(ledger.is_open(reader) && ledger.held <= HELD_BYTES_MAX);
    }
}
