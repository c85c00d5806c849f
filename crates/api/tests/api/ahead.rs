//! Values that are handed over while a scan waits, and watches that send only changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use stillframe_client::{Client, Error, FloorKeeping, View};
use stillframe_core::crypto::Digest;
use stillframe_core::kernel::{Filled, Held};
use stillframe_core::lattice::{Body, Published};
use stillframe_core::roster::{GuestEdit, GuestKeys, Limits};
use stillframe_core::{Roster, Snapshot};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::fixture::{Served, ask, assert_shows, equivocation, healthy};
use crate::snapshots::{after, random, refilled};

const SLOTS: usize = 100;
pub const VALUE_BYTES: usize = 6000;
pub const VIEW_BYTES: usize = SLOTS * VALUE_BYTES;
/// More than an end takes, which names every slot.
pub const END_BYTES: usize = 10_000;

/// A client whose one connection is metered.
pub struct Metered {
    pub client: Client,
    received: Arc<AtomicUsize>,
}

impl Metered {
    async fn to(node: &Served) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
        let (received, address) = (Arc::<AtomicUsize>::default(), node.address);
        let count = received.clone();
        tokio::spawn(async move {
            let (mut requests, mut client) = listener.accept().await.unwrap().0.into_split();
            let (mut answers, mut node) = TcpStream::connect(address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut node).await });
            let mut buffer = vec![0; 50_000];
            while let Ok(length @ 1..) = answers.read(&mut buffer).await {
                count.fetch_add(length, Ordering::SeqCst);
                client.write_all(&buffer[..length]).await.ok();
            }
        });
        let client = client.with_floors(FloorKeeping::InMemory);
        Self { client: client.with_timeout(Duration::from_secs(60)), received }
    }

    /// It has floors of its own, so it reaches the node however many are open.
    pub fn begin_scan(&self) -> JoinHandle<View> {
        let client = self.client.clone().with_floors(FloorKeeping::InMemory);
        tokio::spawn(async move { client.scan().await.unwrap() })
    }

    /// The bytes that have come since this was last asked.
    pub fn take(&self) -> usize {
        self.received.swap(0, Ordering::SeqCst)
    }

    /// Gives the node the chance to send what it has.
    pub async fn settle(&self) {
        for _ in 0..20 {
            self.client.metrics().await.unwrap();
        }
    }

    /// Waits until the values of so many views have come.
    pub async fn receive(&self, views: usize) {
        self.receive_bytes(views * (VIEW_BYTES + 39 * SLOTS)).await;
        assert!(self.take() < views * (VIEW_BYTES + END_BYTES));
    }

    async fn receive_bytes(&self, bytes: usize) {
        let arrival = async {
            while self.received.load(Ordering::SeqCst) < bytes {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), arrival).await.expect("they must come ahead");
    }
}

pub async fn with_a_view() -> (Served, Metered, Arc<Snapshot>) {
    let node = Served::start(SLOTS).await;
    let (metered, first) = (Metered::to(&node).await, refilled(&node.genesis, VALUE_BYTES));
    node.inbox.advanced(first.clone());
    (node, metered, first)
}

pub fn batch_of(snapshot: &Snapshot) -> Arc<Filled> {
    let held = |(slot, seq, value): (_, _, Option<&Bytes>)| {
        Held::new(Published { slot, seq, signature: [0; 64], value: value?.clone() })
    };
    Arc::new(Filled::new(snapshot.slots().flat_map(held).collect()).unwrap())
}

#[tokio::test]
async fn values_come_once_and_only_during_a_scan_whose_end_names_them() {
    let (mut node, metered, first) = with_a_view().await;
    let second = refilled(&first, VALUE_BYTES);
    let (scan, request) = (metered.begin_scan(), node.next_scan().await);
    metered.receive(1).await;
    (0..2).for_each(|_| node.inbox.expect(batch_of(&second)));
    metered.receive(1).await;
    assert!(!scan.is_finished());
    node.inbox.scanned(request, first.clone());
    assert_shows(&scan.await.unwrap(), &first);
    assert_shows(&node.showing(&second, metered.client.scan()).await.unwrap(), &second);
    node.inbox.advanced(second.clone());
    assert!(metered.take() < 2 * END_BYTES);

    let third = refilled(&second, VALUE_BYTES);
    node.inbox.expect(batch_of(&third));
    node.inbox.advanced(third);
    metered.client.metrics().await.unwrap();
    assert!(metered.take() < 1000);
}

#[tokio::test]
async fn scans_of_a_few_slots_can_overlap_among_very_many() {
    let keys = (0..100_000_u32).map(|at| Digest::plain(&at.to_le_bytes()).0);
    let keys = keys.map(|key| GuestKeys { signing: key, exchange: key }).collect();
    let roster = Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(keys, Some(Limits::default()))]);
    let address = ([127, 0, 0, 1], 0).into();
    let mut node = Served::of(0, roster.0.into(), address, Default::default()).await;
    let mut view = after(&node.genesis, (0..4).map(|slot| (slot, random(30_000))));
    node.inbox.advanced(view.clone());
    let mut metered = Metered::to(&node).await;
    metered.client = metered.client.with_slots("0-3".parse().unwrap());
    let mut open = Vec::new();
    for count in 1..=6 {
        open.push((metered.begin_scan(), node.next_scan().await));
        // Two scans get values ahead, unless the ledger takes memory to be short.
        metered.receive_bytes(count.min(2) * 4 * 30_000).await;
        metered.settle().await;
    }
    for (scan, request) in open {
        view = after(&view, [(0, random(30_000))]);
        node.inbox.scanned(request, view.clone());
        assert_eq!(scan.await.unwrap().round, view.round());
    }
}

#[tokio::test]
async fn a_scan_shows_no_rival_that_came_ahead_with_the_same_seq() {
    let (mut node, metered, first) = with_a_view().await;
    let (scan, request) = (metered.begin_scan(), node.next_scan().await);
    metered.receive(1).await;
    for cut in 0..10 {
        node.inbox.expect(batch_of(&refilled(&first, VALUE_BYTES)));
        if cut < 3 {
            metered.receive(1).await;
        }
        metered.client.metrics().await.unwrap();
    }
    assert!(metered.take() < END_BYTES, "a liar's cuts must cost a bounded amount");
    let certified = refilled(&first, VALUE_BYTES);
    node.inbox.scanned(request, certified.clone());
    assert_shows(&scan.await.unwrap(), &certified);
}

#[tokio::test]
async fn scans_that_overlap_or_are_dropped_each_return_their_own_view() {
    let (mut node, metered, mut view) = with_a_view().await;
    let (mut dice, mut open) = (fastrand::Rng::with_seed(1), Vec::new());
    let repeated = [0, 32, 33, 3000, 65_536].map(random);
    for _ in 0..300 {
        let mut writes = || {
            let write = |_| (dice.usize(..SLOTS), dice.choice(&repeated).unwrap().clone());
            Vec::from_iter((0..20).map(write))
        };
        let (next, rival) = (after(&view, writes()), after(&view, writes()));
        node.inbox.expect(batch_of(if dice.bool() { &next } else { &rival }));
        open.push((metered.begin_scan(), node.next_scan().await));
        view = next;
        if dice.bool() {
            node.inbox.advanced(view.clone());
        }
        while open.len() > dice.usize(..12) {
            let (scan, request) = open.swap_remove(dice.usize(..open.len()));
            if dice.u8(..10) == 0 {
                scan.abort();
                node.inbox.recv().await.unwrap();
            } else {
                node.inbox.scanned(request, view.clone());
                assert_shows(&scan.await.unwrap(), &view);
            }
        }
    }
}

#[tokio::test]
async fn a_scan_that_fails_after_its_values_came_says_why() {
    let (mut node, metered, first) = with_a_view().await;
    let hasty = metered.client.clone().with_timeout(Duration::from_secs(3));
    let outcome = node.stalled(&healthy(), hasty.scan()).await.map(drop);
    let is_right =
        matches!(&outcome, Err(Error::Refused { status: 504, code, .. }) if code == "timeout");
    assert!(is_right && metered.take() > VIEW_BYTES, "{outcome:?}");

    node.showing(&after(&first, []), hasty.scan()).await.unwrap();
    let outcome = node.showing(&first, hasty.scan()).await.map(drop);
    assert!(matches!(&outcome, Err(Error::Refused { status: 503, .. })), "{outcome:?}");
    assert_eq!(ask(node.address, "GET /v1/scan\nStillframe-Held: x", b"").await.0, 400);
}

#[tokio::test]
async fn a_client_whose_token_is_forgotten_gets_every_value_again() {
    let (mut node, metered, first) = with_a_view().await;
    node.showing(&first, metered.client.scan()).await.unwrap();
    for (is_one_client, views) in [(true, 0), (false, 1)] {
        for _ in 0..300 {
            let new = || Client::new(&node.address.to_string()).unwrap();
            let other = if is_one_client { node.client.clone() } else { new() };
            node.showing(&first, other.scan()).await.unwrap();
        }
        metered.take();
        assert_shows(&node.showing(&first, metered.client.scan()).await.unwrap(), &first);
        assert_eq!(metered.take() / VIEW_BYTES, views);
    }
}

#[tokio::test]
async fn a_watch_is_sent_only_the_slots_that_changed() {
    let (mut node, metered, mut view) = with_a_view().await;
    let mut watch = node.watch(metered.client.clone()).await;
    assert_shows(&watch.next().await.unwrap(), &view);
    for slot in 0..10 {
        metered.take();
        view = after(&view, [(slot, random(VALUE_BYTES))]);
        node.inbox.advanced(view.clone());
        assert_shows(&watch.next().await.unwrap(), &view);
        assert_eq!(metered.take() / VALUE_BYTES, 1);
    }
}

#[tokio::test]
async fn a_value_comes_ahead_without_its_sites_claims() {
    let (mut node, metered, first) = with_a_view().await;
    let value = random(VALUE_BYTES);
    let body = Body { value: Some(&value), claims: b"claims", ..Body::default() }.encode();
    let second = after(&first, [(0, body.clone())]);
    let third = after(&second, [(1, body)]);
    node.inbox.expect(batch_of(&second));
    let (scan, request) = (metered.begin_scan(), node.next_scan().await);
    node.inbox.scanned(request, third);
    assert!(scan.await.unwrap().slots[..2].iter().all(|slot| slot.value.as_ref() == Some(&value)));
}

#[tokio::test]
async fn an_end_lists_only_what_has_changed_and_marks_come_and_go() {
    let (mut node, metered, mut view) = with_a_view().await;
    node.showing(&view, metered.client.scan()).await.unwrap();
    for slot in 0..10 {
        let is_marked = slot % 4 == 1;
        node.inbox.set_evidence(Vec::from_iter(is_marked.then(|| equivocation(50))));
        metered.take();
        // The node's newest view stays behind, and its older values must not be sent.
        view = after(&view, [(slot, random(100))]);
        let scanned = node.showing(&view, metered.client.scan()).await.unwrap();
        assert!(scanned.slots.iter().all(|it| it.value.as_deref() == view.value(it.slot)));
        assert_eq!(scanned.slots[50].equivocated, is_marked);
        assert!(metered.take() < 1000 + usize::from(is_marked) * VALUE_BYTES);
    }
}

#[tokio::test]
async fn a_head_that_leaves_before_its_view_gives_the_nodes_round_as_the_floor() {
    let (node, ..) = with_a_view().await;
    for head in ["GET /v1/scan\nAccept: application/cbor\nStillframe-Held: none", "GET /v1/watch"] {
        let mut stream = crate::fixture::send(node.address, head, b"").await;
        let mut answer = String::new();
        while !answer.ends_with("\r\n\r\n") {
            answer.push(stream.read_u8().await.unwrap().into());
        }
        assert!(answer.contains(&format!("stillframe-floor: {:032}.1\r", 0)), "{answer}");
    }
}
