//! Reads the node's views, and asks whether the last is still the newest when none comes.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Buf, BytesMut};
use stillframe_api::cells::{Cells, Piece};
use stillframe_client::history::Time;
use stillframe_client::{Choice, Client, FloorKeeping};
use stillframe_core::Roster;
use stillframe_core::crypto::Digest;
use stillframe_core::roster::number_at;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cursor::Kept;
use crate::dater::{Dater, Lag};
use crate::segment::Cause;

/// Three of the node's heartbeats.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// After so long with no view, it scans.
const QUIET: Duration = Duration::from_millis(750);

#[derive(Clone)]
pub struct Sighting {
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

pub async fn run(connect: impl Fn() -> Result<Client>, asked: &Notify, events: SyncSender<Event>) {
    loop {
        let Err(error) = converse(&connect, asked, &events).await;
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
    asked: &Notify,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let client = connect()?.with_floors(FloorKeeping::Off).with_timeout(PATIENCE);
    let last = Last::default();
    tokio::select! {
        ended = read_views(&client, &last, events) => ended,
        ended = confirm_when_quiet(client.clone(), &last, asked, events) => ended,
    }
}

async fn read_views(
    client: &Client,
    last: &Last,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let mut stream = client.watch_cells().await?;
    let (mut unread, mut cells, mut dater) = (BytesMut::new(), Cells::default(), Dater::default());
    // The node's newest roster, and that of its last view.
    let (mut newest, mut current) = (None, None::<Arc<Roster>>);
    while let Some(bytes) = stream.next().await? {
        unread.extend_from_slice(&bytes);
        while let Some(piece) = take_piece(&mut unread)? {
            let (certificate, slots, evidence, sent_ms) = match piece {
                Piece::View { certificate, slots, evidence, sent_ms } => {
                    (certificate, slots, evidence, sent_ms)
                }
                Piece::Heartbeat => continue,
                Piece::Cell(cell) => {
                    cells.set(cell);
                    continue;
                }
                Piece::Roster(history) => {
                    (newest, current) = (Some(history.into_roster()?), None);
                    continue;
                }
            };
            let time = dater.date(sent_ms, Time::now().0)?;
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

fn take_piece(unread: &mut BytesMut) -> Result<Option<Piece>> {
    let Some((length, rest)) = unread.split_first_chunk() else { return Ok(None) };
    let Some(piece) = rest.get(..u32::from_le_bytes(*length) as usize) else { return Ok(None) };
    let (taken, piece) = (length.len() + piece.len(), borsh::from_slice(piece));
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
    asked: &Notify,
    events: &SyncSender<Event>,
) -> Result<Infallible> {
    let client = client.with_slots(Choice::from_iter([0])).with_values_ahead(false);
    loop {
        tokio::select! {
            () = until_quiet(last) => {}
            () = asked.notified() => {}
        }
        let began = Time::now().0;
        let Ok(scanned) = client.scan().await else { continue };
        let same = last.borrow().filter(|(id, _)| hex::encode(id.0) == scanned.id);
        if let Some((id, _)) = same {
            last.replace(Some((id, Instant::now())));
            events.send(Event::Unchanged(began))?;
        }
    }
}
