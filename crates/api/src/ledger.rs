//! Caps on clients' connections and on the memory that they hold.
//!
//! A cap that refused newcomers would let stuck clients lock out working ones. So at either cap
//! the connection that has gone longest without progress is closed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use stillframe_core::Snapshot;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Above this, connections that have been stuck for [`STUCK`] are closed.
const HELD_BYTES_SOFT: usize = 16 << 20;
/// Above this, connections are closed however briefly they have been stuck.
const HELD_BYTES_MAX: usize = 64 << 20;
const STUCK: Duration = Duration::from_secs(1);

/// A view counts for no more than this, so that even the largest can be sent to a few slow readers.
const VIEW_BYTES_MAX: usize = HELD_BYTES_SOFT / 4;
/// About what the server keeps for a request that awaits its answer, or for a watch.
const REQUEST_BYTES: usize = 4096;

/// How many answers one connection is sent at a time, so that a burst of them stays under the caps.
const ANSWERS_MAX: usize = 32;
/// Chunks are small while memory is short.
const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_BYTES_SHORT: usize = 8 << 10;

/// How long a connection must be quiet before it gives its place to a new one.
const QUIET_IDLE: Duration = Duration::from_millis(250);
const QUIET_AWAITING: Duration = Duration::from_secs(6);

pub(crate) struct Ledger {
    connections_max: usize,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    next_id: u64,
    balances: HashMap<u64, Balance>,
    /// How many charges hold each view, which counts once however many do.
    views: HashMap<ViewKey, usize>,
    held: usize,
}

/// A view's address in memory, and its size.
type ViewKey = (usize, usize);

struct Balance {
    evicted: Arc<Notify>,
    progressed: Instant,
    has_asked: bool,
    requests: usize,
    bytes: usize,
    views: Vec<ViewKey>,
}

#[derive(Clone, Copy)]
enum Item {
    Request,
    Bytes(usize),
    View(ViewKey),
}

impl Balance {
    fn held(&self) -> usize {
        self.bytes + self.views.iter().map(|(_, size)| size).sum::<usize>()
    }

    fn yields_at(&self) -> Instant {
        self.progressed + if self.requests > 0 { QUIET_AWAITING } else { QUIET_IDLE }
    }
}

impl Book {
    fn add(&mut self, id: u64, item: Item) {
        let Some(balance) = self.balances.get_mut(&id) else { return };
        if balance.held() == 0 {
            balance.progressed = Instant::now();
        }
        match item {
            Item::Request => (balance.has_asked, balance.requests) = (true, balance.requests + 1),
            Item::Bytes(_) => {}
            Item::View(view) => {
                balance.views.push(view);
                let holders = self.views.entry(view).or_default();
                self.held += if *holders == 0 { view.1 } else { 0 };
                *holders += 1;
            }
        }
        balance.bytes += item.own_bytes();
        self.held += item.own_bytes();
    }

    fn release(&mut self, id: u64, item: Item) {
        let Some(balance) = self.balances.get_mut(&id) else { return };
        balance.progressed = Instant::now();
        balance.bytes -= item.own_bytes();
        self.held -= item.own_bytes();
        match item {
            Item::Request => balance.requests -= 1,
            Item::Bytes(_) => {}
            Item::View(view) => {
                let place = balance.views.iter().position(|held| *held == view);
                balance.views.swap_remove(place.expect("a charge is released once"));
                self.release_view(view);
            }
        }
    }

    fn release_view(&mut self, view: ViewKey) {
        let holders = self.views.get_mut(&view).expect("a held view is listed");
        *holders -= 1;
        if *holders == 0 {
            self.views.remove(&view);
            self.held -= view.1;
        }
    }

    fn close(&mut self, id: u64) {
        let Some(balance) = self.balances.remove(&id) else { return };
        self.held -= balance.bytes;
        balance.views.into_iter().for_each(|view| self.release_view(view));
        balance.evicted.notify_one();
    }

    /// Closes those that have held the most for the longest, until the rest fit.
    fn trim(&mut self) {
        while self.held > HELD_BYTES_SOFT {
            let now = Instant::now();
            let grace = if self.held > HELD_BYTES_MAX { Duration::ZERO } else { STUCK };
            let stuck =
                self.balances.iter().filter(|(_, balance)| now - balance.progressed >= grace);
            let cost = |balance: &Balance| {
                balance.held() as u128 * (now - balance.progressed + STUCK).as_millis()
            };
            let worst = stuck.map(|(id, balance)| (cost(balance), *id)).max();
            let Some((1.., id)) = worst else { return };
            self.close(id);
        }
    }

    /// The connection to close for a newcomer, if one has been quiet for long enough. A flood of
    /// connections that never ask anything displaces only its own kind.
    fn quietest(&self) -> Option<u64> {
        let silent = self.balances.values().filter(|balance| !balance.has_asked).count();
        let flooded = silent > self.balances.len() / 4;
        let balances = self.balances.iter().filter(|(_, balance)| !(flooded && balance.has_asked));
        let (yields_at, id) = balances.map(|(id, balance)| (balance.yields_at(), *id)).min()?;
        (yields_at <= Instant::now()).then_some(id)
    }
}

impl Item {
    fn own_bytes(self) -> usize {
        match self {
            Self::Request => REQUEST_BYTES,
            Self::Bytes(bytes) => bytes,
            Self::View(_) => 0,
        }
    }
}

impl Ledger {
    pub fn new(connections_max: usize) -> Arc<Self> {
        Arc::new(Self { connections_max, book: Mutex::default() })
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("nothing panics under this lock")
    }

    /// Waits until a new connection has a place.
    pub async fn admit(self: &Arc<Self>) -> Account {
        loop {
            if let Some(account) = self.try_admit() {
                return account;
            }
            tokio::time::sleep(QUIET_IDLE / 25).await;
        }
    }

    fn try_admit(self: &Arc<Self>) -> Option<Account> {
        let mut book = self.book();
        if book.balances.len() >= self.connections_max {
            let quietest = book.quietest()?;
            book.close(quietest);
        }
        let (id, evicted) = (book.next_id, Arc::new(Notify::new()));
        book.next_id += 1;
        let balance = Balance {
            evicted: evicted.clone(),
            progressed: Instant::now(),
            has_asked: false,
            requests: 0,
            bytes: 0,
            views: Vec::new(),
        };
        book.balances.insert(id, balance);
        let [answers, free_watch] = [ANSWERS_MAX, 1].map(Semaphore::new).map(Arc::new);
        Some(Account { ledger: self.clone(), id, evicted, answers, free_watch })
    }
}

/// One connection's entry in the ledger.
#[derive(Clone)]
pub(crate) struct Account {
    ledger: Arc<Ledger>,
    id: u64,
    evicted: Arc<Notify>,
    answers: Arc<Semaphore>,
    free_watch: Arc<Semaphore>,
}

impl Account {
    /// Runs `connection` until it ends or must be closed.
    pub async fn run(&self, connection: impl Future) {
        tokio::select! {
            biased;
            () = self.evicted.notified() => {}
            _ = connection => self.ledger.book().close(self.id),
        }
    }

    /// Waits until the connection can take one more answer.
    pub fn turn_to_answer(&self) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        self.answers.clone().acquire_owned().map(Result::ok)
    }

    /// How large the next chunk should be.
    pub fn chunk_bytes(&self) -> usize {
        if self.ledger.book().held > HELD_BYTES_SOFT { CHUNK_BYTES_SHORT } else { CHUNK_BYTES }
    }

    pub fn charge_request(&self) -> Charge {
        self.charge(Item::Request)
    }

    /// One watch a connection is free, so that a quiet one is not closed for others' views.
    pub fn charge_watch(&self) -> impl Send + use<> {
        self.free_watch.clone().try_acquire_owned().map_err(|_| self.charge_bytes(REQUEST_BYTES))
    }

    pub fn charge_bytes(&self, bytes: usize) -> Charge {
        self.charge(Item::Bytes(bytes))
    }

    pub fn charge_view(&self, snapshot: &Arc<Snapshot>) -> Charge {
        let size = snapshot.values.iter().map(|value| value.len() + 100).sum::<usize>();
        self.charge(Item::View((Arc::as_ptr(snapshot).addr(), size.min(VIEW_BYTES_MAX))))
    }

    /// `chunk`, charged for until it has been sent.
    pub fn charged(&self, chunk: Vec<u8>) -> Bytes {
        struct Charged {
            chunk: Vec<u8>,
            _charge: Charge,
        }
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.chunk
            }
        }
        Bytes::from_owner(Charged { _charge: self.charge_bytes(chunk.capacity()), chunk })
    }

    fn charge(&self, item: Item) -> Charge {
        let mut book = self.ledger.book();
        book.add(self.id, item);
        book.trim();
        Charge { ledger: self.ledger.clone(), id: self.id, item }
    }
}

/// Memory that a connection holds. Dropping it counts as progress.
pub(crate) struct Charge {
    ledger: Arc<Ledger>,
    id: u64,
    item: Item,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.ledger.book().release(self.id, self.item);
    }
}
