//! One connection's entry in the [ledger](crate::ledger), and the charges that it runs up.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use stillframe_core::Snapshot;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::backlog::{Backlog, Wait};
use crate::clock::since_boot;
use crate::guard::Rights;
use crate::ledger::{Item, Ledger, TENURE_MIN};
use crate::outflow::Outflow;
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
}

impl Accounts {
    pub fn new(connections_max: usize) -> Arc<Self> {
        Arc::new(Self { connections_max, ledger: Mutex::default(), backlog: Backlog::default() })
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
                    outflow: Outflow::default(),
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
    outflow: Outflow,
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

    /// How the request that has just been read has waited for that.
    pub fn note_request(&self) -> Wait {
        let millis = self.0.unread_millis.load(Ordering::Relaxed);
        self.0.all.backlog.note(since_boot(), Duration::from_millis(millis.into()))
    }

    pub fn outflow(&self) -> Outflow {
        self.0.outflow.clone()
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
        Arc::strong_count(&self.0.open_scans) - 1 <= GUESSERS_MAX && !self.ledger().is_short()
    }

    /// How large the next slice of an encoded view, or the next item of values, should be.
    pub fn slice_bytes(&self) -> usize {
        SLICE_CHUNKS * (self.chunk_bytes() - SLICE_SLACK)
    }

    /// How large the next chunk should be.
    pub fn chunk_bytes(&self) -> usize {
        if self.ledger().is_short() { CHUNK_BYTES_SHORT } else { CHUNK_BYTES }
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
        let size = snapshot.values.bytes() + 100 * snapshot.view.slots();
        self.charge(Item::View((Arc::as_ptr(snapshot).addr(), size)))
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
