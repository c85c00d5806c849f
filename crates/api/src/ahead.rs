//! Hands a client values while its scan waits for a quorum, so that the scan's end only names them.
//!
//! The node cannot know yet which view the scan will return. It sends what the client lacks of its
//! newest view, and then of the batches that the next view will probably hold. Those may never be
//! certified, and a liar may have two values for one seq, so the end names each value by its digest.

mod holdings;
mod items;

use std::sync::{Arc, Weak};

use axum::extract::OptionalFromRequestParts;
use axum::http::request::Parts;
use futures_util::{FutureExt, Stream, stream};
use stillframe_client::wire::{HELD_HEADER, HOLDS_NOTHING};
use stillframe_core::crypto::Digest;
use stillframe_core::kernel::Filled;
use stillframe_core::lattice::{Entry, Round};
use stillframe_core::{NodeId, Snapshot};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub(crate) use self::holdings::Holdings;
use self::holdings::{Base, Holding, Token};
use crate::account::{Account, Charge};
use crate::app::App;
use crate::body::Part;
use crate::chosen::{self, Chosen};
use crate::failure::Failure;
use crate::handle::Newest;
use crate::operations::{Detail, describe};
use crate::outflow::Place;
use crate::request::ViewId;
use crate::sent::Held;
use crate::shown::{Row, Shown, value_in};

/// A value that is no longer than a digest goes in the scan's end.
const INLINE_BYTES_MAX: usize = 32;
/// About what it adds to a value to hand it over and then name it.
const NAMING_BYTES: usize = 128;
/// A view that would gain less goes in one write anyway.
const GAIN_BYTES_MIN: usize = 48 << 10;

/// Whether a scan of the `chosen` slots is quicker with its values handed over ahead, to judge by those
/// that the `newest` view has.
pub(crate) fn pays_for(newest: &Shown, chosen: &Chosen) -> bool {
    let (mut gain, some) = (0, newest.clone().only(chosen));
    let rows = some.as_ref().unwrap_or(newest).slots().filter(|it| chosen::has(chosen, it.slot));
    values_of(rows).any(|(_, value)| {
        gain += value.len().saturating_sub(NAMING_BYTES);
        gain >= GAIN_BYTES_MIN
    })
}

/// A client's wish for values ahead, with the token of those that it holds.
pub(crate) struct Wish {
    token: Option<Token>,
    since: Option<Digest>,
}

impl Wish {
    /// The client also holds that view. It counts only if the token came with it.
    pub fn since(self, view: Option<ViewId>) -> Self {
        Self { since: view.map(|id| id.0), ..self }
    }
}

impl<S: Sync> OptionalFromRequestParts<S> for Wish {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Option<Self>, Failure> {
        let Some(held) = parts.headers.get(HELD_HEADER) else { return Ok(None) };
        let token = (held != HOLDS_NOTHING).then(|| hex::FromHex::from_hex(held)).transpose();
        let advice = "or the `held` of an earlier answer";
        let wrong = |_| format!("the {HELD_HEADER} header must be `{HOLDS_NOTHING}`, {advice}");
        Ok(Some(Self { token: token.map_err(wrong).map_err(Failure::bad_request)?, since: None }))
    }
}

/// What the client has asked for.
pub(crate) struct Terms {
    pub wish: Wish,
    pub chosen: Chosen,
    pub has_proof: bool,
    pub deadline: Instant,
}

/// A scan's view, which is charged for from the moment that it is known.
type Outcome = Result<(Arc<Snapshot>, Charge), Failure>;

/// The items of the answer to `scan`. Each is made only when the socket can take it.
pub(crate) fn answer(
    app: Arc<App>,
    account: Account,
    Terms { wish, chosen, has_proof, deadline }: Terms,
    scan: impl Future<Output = Result<Arc<Snapshot>, Failure>> + Send + 'static,
) -> impl Stream<Item = Part> {
    let payer = account.clone();
    let charged = move |snapshot| (Arc::clone(&snapshot), payer.charge_view(&snapshot));
    let mut scan = Box::pin(scan.map(|outcome| outcome.map(charged)));
    // The scan must begin before any value is copied. It then runs as a task of its own, or a client
    // that has stopped reading would keep its view with no charge.
    let early = (&mut scan).now_or_never();
    let mut task = JoinSet::new();
    task.spawn(async move { if let Some(outcome) = early { outcome } else { scan.await } });

    let (newest, expected) = (app.handle.newest(), app.handle.expected());
    let guesses_until = Some(newest.borrow().snapshot.round() + 1);
    let wait =
        Wait { task, deadline, guesses_until, newest, expected, searched: Default::default() };
    let _open = (account.open_scan(), app.holdings.claim(wish.token));
    let (holding, base, next_slot) = Default::default();
    let taker = Taker { app, account, wish, chosen, has_proof, holding, base, next_slot, _open };
    stream::unfold(Some((taker, Stage::Waiting(wait))), |state| async {
        let (mut taker, stage) = state?;
        let (item, next) = taker.next_item(stage).await?;
        Some(((item.into(), next.is_none()), next.map(|stage| (taker, stage))))
    })
}

enum Stage {
    Waiting(Wait),
    /// The client still lacks values of the view that the scan returns.
    Ending((Arc<Snapshot>, Charge), Place),
}

/// A scan that has no view yet.
struct Wait {
    task: JoinSet<Outcome>,
    deadline: Instant,
    /// The last round whose values it is sent ahead, which is the last that a prompt scan returns. `None`
    /// once it is late or in a crowd, so scans that pile up make no more work than plain ones.
    guesses_until: Option<Round>,
    newest: watch::Receiver<Newest>,
    expected: watch::Receiver<Vec<Arc<Filled>>>,
    /// The view and the batches in which the last search found nothing more to send.
    searched: (Option<Digest>, Vec<Weak<Filled>>),
}

/// The client of one scan.
struct Taker {
    app: Arc<App>,
    account: Account,
    wish: Wish,
    chosen: Chosen,
    has_proof: bool,
    /// It is looked up only once the scan has a turn, so that one which waits holds no memory.
    holding: Option<(Holding, Charge)>,
    /// It is looked up with the holding.
    base: Option<Base>,
    /// The search for values that the client lacks goes on from here, and then once more from slot 0. If
    /// each item's began there, a scan's time would grow with the square of its size.
    next_slot: NodeId,
    /// Its count among the connection's scans, and its claim on the wish's token.
    _open: (Arc<()>, Option<Arc<()>>),
}

impl Taker {
    /// The next item, and the stage that follows unless it is the last.
    async fn next_item(&mut self, stage: Stage) -> Option<(Vec<u8>, Option<Stage>)> {
        let (view, place) = match stage {
            Stage::Ending(view, place) => (view, place),
            Stage::Waiting(mut wait) => {
                let ended = loop {
                    if let Some(ended) = wait.task.try_join_next() {
                        break ended;
                    }
                    if let Some(item) = self.guess(&mut wait) {
                        return Some((item, Some(Stage::Waiting(wait))));
                    }
                    tokio::select! {
                        biased;
                        ended = wait.task.join_next() => break ended?,
                        Ok(()) = wait.expected.changed(), if wait.guesses_until.is_some() => {}
                        Ok(()) = wait.newest.changed(), if wait.guesses_until.is_some() => {}
                    }
                };
                let (outcome, outflow) = (ended.ok()?, self.account.outflow());
                match async { Ok((outcome?, outflow.join_by(wait.deadline).await?)) }.await {
                    Ok(ending) => ending,
                    Err(failure) => return Some((items::failure(failure), None)),
                }
            }
        };
        place.note_progress();
        let (mut preamble, shown, base) = loop {
            // Only a search of all the slots can end the scan.
            let (first, size) = (self.next_slot, self.account.slice_bytes());
            let detail = Detail { has_proof: self.has_proof && first == 0, ..Detail::default() };
            let (preamble, shown) = match describe(&self.app, &view.0, &self.chosen, detail) {
                Ok(described) => described,
                Err(failure) => return Some((items::failure(failure), None)),
            };
            let base = self.base_for(&shown);
            let rows = Held::changes_from(first, base.as_ref().map(|base| &base.held), &shown);
            let lacking = self.holding().take(values_of(rows), size);
            if let Some(item) = self.item_of(&lacking) {
                return Some((item, Some(Stage::Ending(view, place))));
            }
            if first == 0 {
                break (preamble, shown, base);
            }
        };
        let rows = Held::changes(base.as_ref().map(|base| &base.held), &shown);

        // The client may pass this view as `since` without a token too.
        let held = self.app.sent.remember(&shown);
        let (holding, rows) = (std::mem::take(self.holding()), Vec::from_iter(rows));
        let listed = rows.iter().map(|row| row.slot).collect();
        preamble.held = Some(hex::encode(self.app.holdings.keep(
            self.wish.token,
            holding,
            (&shown, held),
            &listed,
        )));
        preamble.since = base.as_ref().map(|base| hex::encode(base.held.id.0));
        Some((items::end(&preamble, &rows), None))
    }

    /// Some of the values that the scan is likely to return, if the client lacks any.
    fn guess(&mut self, wait: &mut Wait) -> Option<Vec<u8>> {
        wait.guesses_until?;
        let newest = wait.newest.borrow_and_update().shown();
        let round = newest.snapshot.round();
        wait.guesses_until.take_if(|last| round > *last || !self.account.has_room_for_guesses());
        let (last, newest) = (wait.guesses_until?, newest.only(&self.chosen).ok()?);
        let base = self.base_for(&newest);
        // A scan can return a view before the node takes it for its newest.
        if base.as_ref().is_some_and(|base| base.height > newest.snapshot.height()) {
            return None;
        }
        let batches = wait.expected.borrow_and_update().clone();
        let batches = if round < last { &batches[..] } else { &[] };
        // What the client holds only grows, so nothing need be searched twice.
        let (view, searched) = &wait.searched;
        let is_new =
            |batch: &&Arc<Filled>| !searched.iter().any(|it| it.as_ptr() == Arc::as_ptr(batch));
        loop {
            let (first, size) = (self.next_slot, self.account.slice_bytes());
            let expected = batches.iter().filter(is_new).flat_map(|batch| batch.entries());
            let expected = expected
                .filter(|(entry, _)| {
                    entry.slot >= first && chosen::has(newest.chosen(), entry.slot)
                })
                .filter(|(entry, _)| newest.snapshot.view.is_raised_by(entry))
                .map(|(entry, held)| {
                    (*entry, value_in(held.value(), entry.digest).unwrap_or_default())
                })
                .filter(|(_, value)| is_named(value));
            let changes = Held::changes_from(first, base.as_ref().map(|base| &base.held), &newest);
            let changes =
                (*view != Some(newest.id())).then(|| values_of(changes)).into_iter().flatten();
            let lacking = self.holding().take_guesses(changes.chain(expected), size);
            let item = self.item_of(&lacking);
            if item.is_some() {
                return item;
            }
            if first == 0 {
                wait.searched = (Some(newest.id()), batches.iter().map(Arc::downgrade).collect());
                return None;
            }
        }
    }

    /// The item that hands over `lacking`, if there is any. The next search begins after them.
    fn item_of(&mut self, lacking: &[(Entry, &[u8])]) -> Option<Vec<u8>> {
        self.next_slot = lacking.last().map_or(0, |(entry, _)| entry.slot.wrapping_add(1));
        (!lacking.is_empty()).then(|| items::values(lacking))
    }

    fn holding(&mut self) -> &mut Holding {
        let look_up = || {
            let (holding, base) = self.app.holdings.look_up(self.wish.token);
            self.base = base.filter(|base| Some(base.held.id) == self.wish.since);
            let slots =
                self.chosen.as_ref().map_or(self.app.handle.roster().slots(), |it| it.len());
            let bytes = holding.bytes_max(slots);
            (holding, self.account.charge_bytes(bytes))
        };
        &mut self.holding.get_or_insert_with(look_up).0
    }

    /// The client's view, if `shown` can be sent as changes to it.
    fn base_for(&mut self, shown: &Shown) -> Option<Base> {
        self.holding();
        self.base.clone().filter(|base| base.chosen == self.chosen && base.held.fits(shown))
    }
}

fn is_named(value: &[u8]) -> bool {
    value.len() > INLINE_BYTES_MAX
}

/// The values that an end with these slots names.
fn values_of<'a>(rows: impl Iterator<Item = Row<'a>>) -> impl Iterator<Item = (Entry, &'a [u8])> {
    rows.filter_map(|Row { slot, seq, digest, value, .. }| {
        Some((Entry { slot, seq, digest: *digest }, value.filter(|value| is_named(value))?))
    })
}
