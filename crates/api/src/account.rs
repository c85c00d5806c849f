//! One connection's entry in the [ledger](crate::ledger), and the charges that it runs up.

use std::net::{IpAddr, Ipv6Addr};
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use stillframe_core::Snapshot;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::backlog::{Arrival, Backlog};
use crate::clock::since_boot;
use crate::guard::Rights;
use crate::ledger::{Item, Ledger, TENURE_MIN};
use crate::outflow::{Crowds, Outflow, SharedLine};
use crate::prepared::Encoded;

/// How many totals one connection has in hand at a time, so that a burst of them stays under the caps.
const TOTALS_MAX: usize = 32;
/// A connection with more scans open is behind, and each would be sent its own copy of every guess.
const GUESSERS_MAX: usize = 2;
/// Chunks are small while memory is short.
const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_BYTES_SHORT: usize = 8 << 10;
/// Fewer writes are quicker, so a slice is as large as this many chunks.
const SLICE_CHUNKS: usize = 4;
/// Loopback's packets are a little under 64 KiB, and a slice that spills into one more is slower.
const SLICE_SLACK: usize = 512;

pub fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        // One machine has a whole /64 to choose from.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

pub(crate) struct Accounts {
    connections_max: usize,
    ledger: Mutex<Ledger>,
    backlog: Backlog,
    crowds: Crowds,
}

impl Accounts {
    pub fn new(connections_max: usize) -> Arc<Self> {
        let (ledger, backlog, crowds) = Default::default();
        Arc::new(Self { connections_max, ledger, backlog, crowds })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("nothing panics under this lock")
    }

    /// Waits until a new connection from `source` has a place.
    pub async fn admit(self: &Arc<Self>, source: IpAddr) -> Account {
        let evicted = Arc::new(Notify::new());
        loop {
            let id = self.ledger().admit(self.connections_max, source, &evicted);
            if let Some(id) = id {
                return Account(Arc::new(Entry {
                    all: self.clone(),
                    id,
                    evicted,
                    source,
                    own_line: OnceLock::new(),
                    has_been_answered: false.into(),
                    totals: Arc::new(Semaphore::new(TOTALS_MAX)),
                    open_scans: Arc::default(),
                    may_be_mid_request: true.into(),
                    unread_millis: 0.into(),
                }));
            }
            tokio::time::sleep(TENURE_MIN / 20).await;
        }
    }
}

#[derive(Clone)]
pub(crate) struct Account(Arc<Entry>);

struct Entry {
    all: Arc<Accounts>,
    id: u64,
    evicted: Arc<Notify>,
    source: IpAddr,
    own_line: OnceLock<SharedLine>,
    /// Whether it has taken an answer that had to pass a line.
    has_been_answered: AtomicBool,
    totals: Arc<Semaphore>,
    /// Each scan whose values come ahead holds a copy.
    open_scans: Arc<()>,
    may_be_mid_request: AtomicBool,
    /// For at least so long, the bytes that were last read had waited for that.
    unread_millis: AtomicU32,
}

impl Account {
    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.all.ledger()
    }

    /// Runs `connection` until it ends or must be closed.
    pub async fn run(&self, connection: impl Future) {
        tokio::select! {
            biased;
            () = self.0.evicted.notified() => {}
            _ = connection => {}
        }
        self.ledger().remove(self.0.id);
    }

    pub fn evict(&self) {
        self.ledger().close(self.0.id);
    }

    pub fn is_evicted(&self) -> bool {
        !self.ledger().is_open(self.0.id)
    }

    /// Lets other tasks go first while some of them must end to make room.
    pub fn poll_room(&self, context: &mut Context) -> Poll<()> {
        if self.ledger().has_room(self.0.id) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// It must be taken back before the socket is closed.
    pub fn set_socket(&self, socket: Option<RawFd>) {
        self.ledger().set_socket(self.0.id, socket);
    }

    /// Whether the client has taken anything from the kernel in the last `span`, or waits for the node.
    pub fn has_read_within(&self, span: Duration) -> bool {
        self.ledger().has_read_within(self.0.id, span)
    }

    /// Whether answers that have yet to begin may go on holding their views.
    pub fn has_room_to_wait(&self) -> bool {
        self.ledger().has_room_to_wait()
    }

    pub fn is_memory_short(&self) -> bool {
        self.ledger().is_short()
    }

    pub fn note_round_trip(&self, trip: Duration) {
        self.ledger().note_round_trip(self.0.id, trip);
    }

    /// Notes a request with these rights.
    pub fn show(&self, rights: Rights) {
        self.ledger().show(self.0.id, rights);
    }

    /// The most rights that any request has had, if there has been one.
    pub fn rights(&self) -> Option<Rights> {
        self.ledger().rights(self.0.id)
    }

    pub fn is_stranger(&self) -> bool {
        self.rights() <= Some(Rights::None)
    }

    /// Whether the client had sent more than its last turn could read.
    pub fn is_greedy(&self) -> bool {
        self.ledger().is_greedy(self.0.id)
    }

    pub fn set_greedy(&self, is_greedy: bool) {
        self.ledger().set_greedy(self.0.id, is_greedy);
    }

    /// Whether the client may have sent only part of a request. Only HTTP/2's frames say that it has not.
    pub fn may_be_mid_request(&self) -> bool {
        self.0.may_be_mid_request.load(Ordering::Relaxed)
    }

    pub fn set_mid_request(&self, is_mid_request: bool) {
        self.0.may_be_mid_request.store(is_mid_request, Ordering::Relaxed);
    }

    pub fn note_read(&self, unread_for: Duration) {
        self.0.unread_millis.store(unread_for.as_millis() as u32, Ordering::Relaxed);
    }

    /// When the request came that has just been read.
    pub fn arrival(&self) -> Arrival {
        let millis = self.0.unread_millis.load(Ordering::Relaxed);
        self.0
            .all
            .backlog
            .arrival(since_boot().saturating_sub(Duration::from_millis(millis.into())))
    }

    /// For a connection that can have many requests at a time.
    pub fn open_own_line(&self) {
        self.0.own_line.get_or_init(SharedLine::default);
    }

    /// The line that its next large answer must pass.
    pub fn outflow(&self) -> Outflow {
        let line = self.0.own_line.get().cloned().unwrap_or_else(|| {
            let has_been_answered = self.0.has_been_answered.load(Ordering::Relaxed);
            self.0.all.crowds.line_of((self.0.source, self.rights(), has_been_answered))
        });
        Outflow::new(line, self.clone())
    }

    pub fn note_answered(&self) {
        self.0.has_been_answered.store(true, Ordering::Relaxed);
    }

    /// Waits until the connection can take one more total.
    pub async fn turn_to_add_up(&self) -> Option<OwnedSemaphorePermit> {
        self.0.totals.clone().acquire_owned().await.ok()
    }

    /// Counts a scan whose values come ahead as open, until this is dropped.
    pub fn open_scan(&self) -> Arc<()> {
        self.0.open_scans.clone()
    }

    /// Whether its open scans may be sent values that they may never return.
    pub fn has_room_for_guesses(&self) -> bool {
        Arc::strong_count(&self.0.open_scans) - 1 <= GUESSERS_MAX && !self.is_memory_short()
    }

    /// How large the next slice of an encoded view, or the next item of values, should be.
    pub fn slice_bytes(&self) -> usize {
        SLICE_CHUNKS * (self.chunk_bytes() - SLICE_SLACK)
    }

    /// How large the next chunk should be.
    pub fn chunk_bytes(&self) -> usize {
        if self.is_memory_short() { CHUNK_BYTES_SHORT } else { CHUNK_BYTES }
    }

    pub fn charge_wait(&self) -> Charge {
        self.charge(Item::Wait)
    }

    pub fn charge_backlog(&self) -> Charge {
        self.charge(Item::Backlog)
    }

    pub fn is_held_back(&self) -> bool {
        self.ledger().is_held_back(self.0.id)
    }

    pub fn charge_line(&self) -> Charge {
        self.charge(Item::InLine)
    }

    pub fn charge_turn(&self) -> Charge {
        self.charge(Item::Turn)
    }

    pub fn charge_bytes(&self, bytes: usize) -> Charge {
        self.charge(Item::Bytes(bytes))
    }

    pub fn charge_chunk(&self, bytes: usize) -> Charge {
        self.charge(Item::Chunk(bytes))
    }

    pub fn charge_view(&self, snapshot: &Arc<Snapshot>) -> Charge {
        let item = self.ledger().add_view(self.0.id, snapshot);
        Charge { account: self.clone(), item }
    }

    /// For what a salvage has beside its view, which may be as large. The `Arc` tells it from others.
    pub fn charge_beyond(&self, bytes: usize) -> (Charge, Arc<()>) {
        let name = Arc::new(());
        (self.charge(Item::View((Arc::as_ptr(&name).addr(), bytes))), name)
    }

    pub fn charge_encoded(&self, encoded: &Arc<Encoded>) -> Charge {
        self.charge(Item::View((Arc::as_ptr(encoded).addr(), encoded.slots.len())))
    }

    fn charge(&self, item: Item) -> Charge {
        self.ledger().add(self.0.id, item);
        Charge { account: self.clone(), item }
    }
}

/// Memory that a connection holds. Dropping it counts as progress.
pub(crate) struct Charge {
    account: Account,
    item: Item,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.ledger().release(self.account.0.id, self.item);
    }
}
