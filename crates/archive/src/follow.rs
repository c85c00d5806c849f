//! Reads the node's views, and asks whether the last is still the newest when none comes.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use stillframe_api::cells::{Cell, Cells, Piece};
use stillframe_client::{Choice, Client, FloorKeeping};
use stillframe_core::Roster;
use stillframe_core::crypto::Digest;
use stillframe_core::kernel::budget;
use stillframe_core::lattice::{BODY_BYTES_MAX, CLAIMS_BYTES_MAX, Equivocation, is_annex};
use stillframe_core::roster::number_at;
use tokio::time::{Instant, sleep, sleep_until};

use crate::clock;
use crate::cursor::Kept;
use crate::dater::{Dater, Lag};
use crate::segment::Cause;
use crate::store::Store;

/// Three of the node's heartbeats.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// After so long with no view, it scans.
const QUIET: Duration = Duration::from_millis(750);
/// Enough for the keys, names and labels of the largest fleet.
const ROSTER_BYTES_MAX: usize = 64 << 20;
/// Enough for a scan of one slot, which lists every retired and lost slot of the largest fleet.
const SCAN_BYTES_MAX: usize = 3 << 20;
/// The first byte of a roster's piece.
const ROSTER_TAG: u8 = 1;

#[derive(Clone)]
pub struct Sighting {
    /// By the steady clock, as are all times in events.
    pub time: u64,
    pub view: Kept,
    /// That of the view, by the node's word.
    pub roster: Arc<Roster>,
}

pub enum Event {
    View(Sighting),
    /// A scan that began at that time has returned the last view.
    Unchanged(u64),
    /// The connection has ended, for this reason.
    Lost(Cause, String),
}

/// The last view's hash, and when it came or was confirmed.
type Last = RefCell<Option<(Digest, Instant)>>;

pub async fn run(connect: impl Fn() -> Result<Client>, store: &Store, events: SyncSender<Event>) {
    loop {
        let Err(error) = converse(&connect, store, &events).await;
        let cause = if error.is::<Lag>() { Cause::Slow } else { Cause::Node };
        if events.send(Event::Lost(cause, format!("{error:#}"))).is_err() {
            return;
        }
        sleep(RETRY_GAP).await;
    }
}

/// The recorder refuses views that go back, so the client needs no floors.
async fn converse(
    connect: &impl Fn() -> Result<Client>,
    store: &Store,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let client = connect()?.with_floors(FloorKeeping::Off).with_timeout(PATIENCE);
    let last = Last::default();
    tokio::select! {
        ended = read_views(&client, &last, store, events) => ended,
        ended = confirm_when_quiet(client.clone(), &last, store, events) => ended,
    }
}

async fn read_views(
    client: &Client,
    last: &Last,
    store: &Store,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let mut stream = client.watch_cells().await?;
    let (mut unread, mut cells, mut dater) = (BytesMut::new(), Cells::default(), Dater::default());
    // The node's newest roster, and that of its last view.
    let (mut newest, mut current) = (None::<Roster>, None::<Arc<Roster>>);
    while let Some(bytes) = stream.next().await? {
        unread.extend_from_slice(&bytes);
        while let Some(piece) = take_piece(&mut unread, newest.as_ref().map_or(0, Roster::slots))? {
            let (certificate, slots, evidence, sent_ms) = match piece {
                Piece::View { certificate, slots, evidence, sent_ms } => {
                    (certificate, slots, evidence, sent_ms)
                }
                Piece::Heartbeat => continue,
                Piece::Cell(cell) => {
                    let fits = newest.as_ref().is_some_and(|roster| fits(&cell, roster.slots()));
                    ensure!(fits, "the node sent a cell that its roster has no room for");
                    cells.set(cell);
                    continue;
                }
                Piece::Roster(history) => {
                    // It bounds the cells that are held, so it is checked before any view is.
                    (newest, current) = (Some(store.build_roster(*history)?), None);
                    continue;
                }
            };
            let time = dater.date(sent_ms, clock::steady())?;
            let number = number_at(certificate.ballot.round);
            let roster = current.take().filter(|it| it.number() == number);
            let roster = roster.or_else(|| newest.as_ref()?.earlier(number).map(Arc::new));
            let roster = current.insert(roster.context("the node sent a view with no roster")?);
            last.replace(Some((certificate.ballot.view, Instant::now())));
            let snapshot = cells.snapshot(certificate, slots);
            let snapshot =
                snapshot.context("the node sent a view that its certificate is not for")?;
            let view = Kept { snapshot: snapshot.into(), evidence };
            events.send(Event::View(Sighting { time, view, roster: roster.clone() }))?;
        }
    }
    bail!("the node ended the watch")
}

/// Whether a view of so many `slots` can have the cell. Any site may have been a voter when it wrote.
fn fits(cell: &Cell, slots: usize) -> bool {
    let most = if is_annex(cell.number) { 2 * CLAIMS_BYTES_MAX } else { BODY_BYTES_MAX };
    (cell.slot() as usize) < slots && cell.body.as_ref().is_none_or(|it| it.len() <= most)
}

/// A piece that is longer than any true one of a fleet with so many `slots` is refused before it is held.
fn take_piece(unread: &mut BytesMut, slots: usize) -> Result<Option<Piece>> {
    let Some((length, rest @ [tag, ..])) = unread.split_first_chunk() else { return Ok(None) };
    let most = match *tag {
        ROSTER_TAG => ROSTER_BYTES_MAX,
        _ => 2 * BODY_BYTES_MAX + slots * size_of::<Equivocation>(),
    };
    let bytes = u32::from_le_bytes(*length) as usize;
    ensure!(bytes <= most, "the node's answer has a piece of {bytes} bytes, which no true one has");
    let Some(piece) = rest.get(..bytes) else { return Ok(None) };
    let (taken, piece) = (length.len() + piece.len(), budget::decode(piece));
    unread.advance(taken);
    piece.map(Some).context("the node's answer makes no sense: it may be of another release")
}

async fn until_quiet(last: &Last) {
    loop {
        sleep(RETRY_GAP).await;
        let Some((_, since)) = *last.borrow() else { continue };
        sleep_until(since + QUIET).await;
        if last.borrow().is_none_or(|(_, newer)| newer <= since) {
            return;
        }
    }
}

/// To a watch, a node that is cut off looks like a fleet in which nothing happens.
async fn confirm_when_quiet(
    client: Client,
    last: &Last,
    store: &Store,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let client = client.with_slots(Choice::from_iter([0])).with_values_ahead(false);
    let client = client.with_answer_bytes_max(SCAN_BYTES_MAX);
    loop {
        tokio::select! {
            () = until_quiet(last) => {}
            () = store.asked.notified() => {}
        }
        let began = clock::steady();
        let Ok(scanned) = client.scan().await else { continue };
        let same = last.borrow().filter(|(id, _)| hex::encode(id.0) == scanned.id);
        if let Some((id, _)) = same {
            last.replace(Some((id, Instant::now())));
            events.send(Event::Unchanged(began))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::http::{Response, StatusCode};
    use bytes::Bytes;
    use futures_util::stream::{self, StreamExt};
    use hyper::server::conn::http2;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use stillframe_core::crypto::{SecretKeys, encode};
    use stillframe_core::lattice::annex_of;
    use stillframe_core::roster::{Edit, GuestEdit, Listing, Member};
    use tokio::net::TcpListener;
    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

    use super::*;

    const FLOOD_MIB: usize = 256;

    /// Reports how many MiB of an answer were taken, once that has ended.
    struct Taken(usize, UnboundedSender<usize>);

    impl Taken {
        fn add_one(&mut self) {
            self.0 += 1;
        }
    }

    impl Drop for Taken {
        fn drop(&mut self) {
            _ = self.1.send(self.0);
        }
    }

    /// How many MiB `ask` takes of an answer with that `status` and [`FLOOD_MIB`].
    async fn taken_by(status: StatusCode, ask: impl AsyncFnOnce(Client)) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let (report, mut reports) = unbounded_channel();
        let service = hyper::service::service_fn(move |_| {
            let (mut taken, part) = (Taken(0, report.clone()), Bytes::from(vec![0; 1 << 20]));
            let parts = stream::iter(0..FLOOD_MIB).map(move |_| {
                taken.add_one();
                Ok::<_, Infallible>(part.clone())
            });
            async move { Response::builder().status(status).body(Body::from_stream(parts)) }
        });
        tokio::spawn(async move {
            loop {
                let line = TokioIo::new(listener.accept().await.unwrap().0);
                let server = http2::Builder::new(TokioExecutor::new());
                tokio::spawn(server.serve_connection(line, service.clone()));
            }
        });
        let client = client.with_floors(FloorKeeping::Off).with_timeout(Duration::from_secs(600));
        tokio::select! {
            _ = async { ask(client).await; std::future::pending::<()>().await } => unreachable!(),
            taken = reports.recv() => taken.unwrap(),
        }
    }

    #[tokio::test]
    async fn it_takes_little_of_a_long_error() {
        let ask = async |client: Client| assert!(client.watch_cells().await.is_err());
        assert!(taken_by(StatusCode::INTERNAL_SERVER_ERROR, ask).await < FLOOD_MIB / 2);
    }

    #[tokio::test]
    async fn it_takes_little_of_a_long_scan() {
        let dir = tempfile::tempdir().unwrap();
        let (store, last) = (Store::open(dir.path()).unwrap(), Last::default());
        let (events, _unread) = std::sync::mpsc::sync_channel(1);
        store.asked.notify_one();
        let ask = async |client| _ = confirm_when_quiet(client, &last, &store, &events).await;
        assert!(taken_by(StatusCode::OK, ask).await < FLOOD_MIB / 2);
    }

    fn first(cluster: u8, operator: &SecretKeys) -> Roster {
        let keys = SecretKeys::from_seed(&[9; 32]).public();
        let member = Member { keys, address: "site.example.net:1".into(), region: String::new() };
        let (cluster, members) = ([cluster; 16], [member].into_iter().collect());
        let listing = Listing { cluster, number: 0, faults: 0, members, guests: vec![] };
        Roster::new(listing, Some(operator.public().signing)).unwrap()
    }

    /// That of [`first`] and one change, encoded.
    fn history(cluster: u8, operator: &SecretKeys, edits: Vec<Edit>) -> Vec<u8> {
        let roster = first(cluster, operator);
        let changes = vec![roster.propose(edits).sign(operator)];
        let (guests, founding) = (Vec::<GuestEdit>::new(), None::<()>);
        encode(&(roster.first(), guests, roster.first_operator(), founding, changes))
    }

    #[test]
    fn a_history_with_another_beginning_is_refused_before_any_edit_is_applied() {
        let [operator, liar] = [1, 2].map(|seed| SecretKeys::from_seed(&[seed; 32]));
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path()).unwrap();
        store.save_roster(first(1, &operator).into()).unwrap();
        // The edit's own error shows that it was read.
        let refusal = |cluster, key| {
            let history = budget::decode(&history(cluster, key, vec![Edit::Retire(7)])).unwrap();
            store.build_roster(history).unwrap_err().to_string()
        };
        assert!(refusal(1, &operator).contains("slot 7 has no member"));
        assert!(refusal(1, &liar).contains("another cluster"));
        assert!(refusal(2, &operator).contains("another cluster"));
    }

    #[test]
    #[should_panic(expected = "times its length")]
    fn known_issue_a_dense_history_fills_a_new_archive() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path()).unwrap();
        let sent = history(1, &SecretKeys::from_seed(&[2; 32]), vec![Edit::Version(8); 20_000]);
        let Ok(roster) = store.build_roster(budget::decode(&sent).unwrap()) else { return };
        let times = size_of_val(&roster.changes()[0].change.edits[..]) / sent.len();
        assert!(times <= 8, "a history takes {times} times its length");
    }

    #[test]
    fn it_holds_no_cell_or_piece_that_no_view_has_room_for() {
        let cell = |number, bytes| Cell { number, seq: 2, body: Some(vec![0; bytes].into()) };
        let cells =
            [(3, BODY_BYTES_MAX), (4, 1), (3, BODY_BYTES_MAX + 1), (annex_of(3), BODY_BYTES_MAX)];
        assert_eq!(cells.map(|it| fits(&cell(it.0, it.1), 4)), [true, false, false, false]);

        let piece = encode(&Piece::Cell(cell(3, BODY_BYTES_MAX)));
        let framed = |length: u32, bytes: &[u8]| {
            BytesMut::from(&[&length.to_le_bytes(), bytes].concat()[..])
        };
        assert!(take_piece(&mut framed(piece.len() as u32, &piece), 4).unwrap().is_some());
        assert!(take_piece(&mut framed(1 << 20, &[ROSTER_TAG]), 4).unwrap().is_none());
        assert!(take_piece(&mut framed(1 << 20, &piece[..1]), 4).is_err());
        assert!(take_piece(&mut framed(u32::MAX, &[ROSTER_TAG]), 4).is_err());
    }
}
