use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::Value;
use stillframe_api::{Command, Inbox, ServeError, Settings, channel, serve};
use stillframe_client::{Client, FloorKeeping, Slot, View};
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Body, Entry, Equivocation, SignedEntry};
use stillframe_core::{RequestId, Roster, Snapshot, Status};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::snapshots::roster;

pub struct Served {
    pub address: SocketAddr,
    pub client: Client,
    pub inbox: Inbox,
    pub genesis: Snapshot,
    server: JoinHandle<Result<Infallible, ServeError>>,
}

impl Served {
    pub async fn start(slots: usize) -> Self {
        Self::with(slots, Settings::default()).await
    }

    pub async fn with(slots: usize, settings: Settings) -> Self {
        Self::at(([127, 0, 0, 1], 0).into(), slots, settings).await
    }

    /// A new server at the same address.
    pub async fn restarted(self) -> Self {
        self.server.abort();
        self.server.await.ok();
        Self::at(self.address, self.genesis.view.slots(), Settings::default()).await
    }

    async fn at(address: SocketAddr, slots: usize, settings: Settings) -> Self {
        Self::of(0, roster(slots), address, settings).await
    }

    pub async fn of(
        slot: NodeId,
        roster: Arc<Roster>,
        address: SocketAddr,
        settings: Settings,
    ) -> Self {
        let genesis = Snapshot::genesis(&roster);
        let (handle, inbox) = channel(slot, roster, || "up 1\n".into());
        handle.set_secret_keys(SecretKeys::stand_in(slot, 0));
        let listener = TcpListener::bind(address).await.unwrap();
        let address = listener.local_addr().unwrap();
        let server = tokio::spawn(serve(listener, handle, settings));
        // Tests show views in any order, and must see all that the server gives out.
        let client = Client::new(&address.to_string()).unwrap().with_floors(FloorKeeping::Off);
        Self {
            address,
            client: client.with_timeout(Duration::from_secs(60)),
            inbox,
            genesis,
            server,
        }
    }

    pub async fn next_update(&mut self) -> (RequestId, Bytes) {
        match self.inbox.recv().await {
            Some(Command::Update { request, value }) => (request, without_flag(value)),
            other => panic!("expected an update, and got {other:?}"),
        }
    }

    pub async fn next_scan(&mut self) -> RequestId {
        match self.inbox.recv().await {
            Some(Command::Scan { request }) => request,
            other => panic!("expected a scan, and got {other:?}"),
        }
    }

    /// Runs `call`, and answers its one scan with `snapshot`.
    pub async fn showing<T>(
        &mut self,
        snapshot: &Arc<Snapshot>,
        call: impl Future<Output = T>,
    ) -> T {
        let answer = async {
            let request = self.next_scan().await;
            self.inbox.scanned(request, snapshot.clone());
        };
        tokio::join!(call, answer).0
    }

    /// Opens a watch, and answers its first scan with the empty view.
    pub async fn watch(&mut self, client: Client) -> stillframe_client::Watch {
        let watch = client.watch(Duration::ZERO);
        self.showing(&self.genesis.clone().into(), watch).await.unwrap()
    }

    /// Runs `call`, and answers every scan with `snapshot`.
    pub async fn serving<T>(
        &mut self,
        snapshot: &Arc<Snapshot>,
        call: impl Future<Output = T>,
    ) -> T {
        let answer = async {
            loop {
                if let Some(Command::Scan { request }) = self.inbox.recv().await {
                    self.inbox.scanned(request, snapshot.clone());
                }
            }
        };
        tokio::select! { outcome = call => outcome, never = answer => never }
    }

    /// Runs `call`, and answers nothing but `status`.
    pub async fn stalled<T>(&mut self, status: &Status, call: impl Future<Output = T>) -> T {
        let answer = async {
            loop {
                if let Some(Command::Status { request }) = self.inbox.recv().await {
                    self.inbox.status(request, status.clone());
                }
            }
        };
        tokio::select! {
            outcome = call => outcome,
            never = answer => never,
        }
    }
}

/// An update that only saves a value again, as that value.
pub fn without_flag(update: Bytes) -> Bytes {
    if Body::is_repeat(&update) { update.slice_ref(Body::split(&update).0) } else { update }
}

pub fn healthy() -> Status {
    Status {
        standing: Standing::Voting,
        settling: false,
        is_copy: false,
        round: 7,
        snapshot: Snapshot::genesis(&roster(1)).into(),
        salvage: Default::default(),
        lead: 0,
        quorum_heard_ago: Some(Duration::from_millis(20)),
        ready: true,
        stalled: false,
        disk_hangs: false,
        served_past_end: None,
        unheard: Vec::new(),
        silences: Vec::new(),
        not_voting: Vec::new(),
        quick: Default::default(),
        slow: Vec::new(),
        equivocations: Vec::new(),
        shunned: Vec::new(),
        unread: Vec::new(),
        round_trip: Duration::from_millis(1),
    }
}

/// Nobody signed it.
pub fn equivocation(slot: NodeId) -> Equivocation {
    let signed = |value: &[u8]| SignedEntry {
        entry: Entry { slot, seq: 4, digest: Digest::of(value) },
        signature: [0; 64],
    };
    Equivocation(signed(b"a"), signed(b"b"))
}

#[track_caller]
pub fn assert_shows(view: &View, snapshot: &Snapshot) {
    let slots = snapshot.slots().map(|(slot, seq, value)| Slot {
        slot,
        seq,
        value: value.cloned(),
        void: snapshot.is_void(slot),
        ..Slot::default()
    });
    assert_eq!(view.round, snapshot.round());
    assert!(view.slots.iter().cloned().eq(slots), "the slots of round {} differ", view.round);
}

/// Sends one HTTP/1.1 request, given as its method and target and then any headers, a line each.
pub async fn send(address: SocketAddr, head: &str, body: &[u8]) -> TcpStream {
    let (line, headers) = head.split_once('\n').unwrap_or((head, ""));
    let mut lines = vec![format!("{line} HTTP/1.1"), "Connection: close".into()];
    lines.extend(headers.lines().map(String::from));
    if !headers.contains("Host:") {
        lines.push(format!("Host: {address}"));
    }
    if !headers.contains("Content-Length:") && !headers.contains("Transfer-Encoding:") {
        lines.push(format!("Content-Length: {}", body.len()));
    }
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&[lines.join("\r\n").as_bytes(), b"\r\n\r\n", body].concat()).await.unwrap();
    stream
}

/// The status and JSON body of the answer to [`send`].
pub async fn ask(address: SocketAddr, head: &str, body: &[u8]) -> (u16, Value) {
    let mut answer = String::new();
    send(address, head, body).await.read_to_string(&mut answer).await.unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap_or_else(|_| body.into()))
}
