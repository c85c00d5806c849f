//! The task that joins a site's [`Desk`] to its node's updates and views.
//!
//! It starts at the first call, so a fleet that reserves nothing pays nothing.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use stillframe_core::roster::number_at;
use stillframe_core::{NodeId, Snapshot};
use stillframe_reserve::{
    CallId, Desk, Edition, Haste, Holding, Name, Outcome, Remainder, Request, Seen,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::departed::DepartedFile;
use super::patience::{self, Patience};
use super::receipts::Receipts;
use super::visit::now_seconds;
use crate::handle::{Purpose, Stopped};
use crate::{Handle, chosen};

/// Further calls wait their turn.
const CALLS_MAX: usize = 4096;
/// While no quorum answers, a new write takes the place of the last from here on.
const WRITES_MAX: usize = 64;

/// A view, and the claims in it.
pub(super) struct Sight {
    pub snapshot: Arc<Snapshot>,
    pub seen: Seen,
}

impl Sight {
    /// `None` if the view has overtaken the driver's word of its roster.
    pub fn of(handle: &Handle, snapshot: Arc<Snapshot>, earlier: Option<&Seen>) -> Option<Self> {
        let (mut roster, number) = (handle.roster(), number_at(snapshot.round()));
        if roster.number() > number {
            roster = Arc::new(roster.earlier(number)?);
        }
        let mut seen = Seen::of(roster, &snapshot, earlier)?;
        handle.evidence_for(&snapshot).iter().for_each(|proof| seen.disbelieve(proof.0.entry.slot));
        Some(Self { snapshot, seen })
    }
}

pub(super) struct Answer {
    pub outcome: Outcome,
    /// What that view shows after a give-back.
    pub remainder: Remainder,
    pub sight: Arc<Sight>,
    /// The view that had room for a new grant, which rivals may have filled by the time its mark is saved.
    pub ground: Arc<Sight>,
}

enum Letter {
    /// A view that the caller has scanned.
    Show(Arc<Snapshot>),
    Call(CallId, Request, oneshot::Sender<Answer>, OwnedSemaphorePermit),
    Hurry(CallId, Name, Haste),
    Cancel(CallId, Name),
    /// Asks what the site holds, by that scan or a later view.
    List(Arc<Sight>, oneshot::Sender<Option<Vec<Holding>>>),
}

/// The server's end.
pub(super) struct Clerk {
    slot: NodeId,
    letters: mpsc::UnboundedSender<Letter>,
    places: Arc<Semaphore>,
    next_call: AtomicU64,
}

impl Clerk {
    /// `fresh` is a scan.
    pub(super) fn start(handle: Handle, fresh: Sight, receipts: Arc<Receipts>) -> Self {
        let ((letters, inbox), slot) = (mpsc::unbounded_channel(), handle.slot());
        tokio::spawn(
            async move { handle.while_member(run(&handle, fresh, &receipts, inbox)).await },
        );
        Self {
            slot,
            letters,
            places: Arc::new(Semaphore::new(CALLS_MAX)),
            next_call: AtomicU64::new(0),
        }
    }

    /// The call has no effect until this returns. It begins from the last view shown, or a later one.
    pub(super) async fn call(&self, request: Request) -> Call<'_> {
        let place = self.places.clone().acquire_owned().await.expect("nothing closes it");
        let (id, (reply, answer)) =
            (self.next_call.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let call = Call { clerk: self, id, name: request.name, answer };
        self.send(Letter::Call(id, request, reply, place));
        call
    }

    /// Passes on a view that was scanned.
    pub(super) fn show(&self, scanned: Arc<Snapshot>) {
        self.send(Letter::Show(scanned));
    }

    /// What the site holds and may sell, after a `fresh` scan of its slot. `None` if its claims cannot be
    /// believed.
    pub(super) async fn holdings(&self, fresh: Arc<Sight>) -> Option<Vec<Holding>> {
        let (reply, answer) = oneshot::channel();
        self.send(Letter::List(fresh.clone(), reply));
        // A site that has been retired has no desk.
        answer.await.unwrap_or_else(|_| fresh.seen.holdings(self.slot, now_seconds()))
    }

    fn send(&self, letter: Letter) {
        self.letters.send(letter).ok();
    }
}

/// Dropping it unanswered cancels it.
pub(super) struct Call<'a> {
    clerk: &'a Clerk,
    id: CallId,
    name: Name,
    /// It fails if the node has stopped.
    pub answer: oneshot::Receiver<Answer>,
}

impl Call<'_> {
    pub fn hurry(&self, haste: Haste) {
        self.clerk.send(Letter::Hurry(self.id, self.name, haste));
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if !self.answer.is_terminated() {
            self.clerk.send(Letter::Cancel(self.id, self.name));
        }
    }
}

/// Of two that are as high, the later has the slots that are wanted now.
fn higher(earlier: Arc<Snapshot>, later: Arc<Snapshot>) -> Arc<Snapshot> {
    std::cmp::max_by_key(earlier, later, |it| it.height())
}

type Write<'a> = BoxFuture<'a, Result<(Edition, Arc<Snapshot>), Stopped>>;

async fn run(
    handle: &Handle,
    fresh: Sight,
    receipts: &Receipts,
    mut inbox: mpsc::UnboundedReceiver<Letter>,
) -> Result<(), Stopped> {
    let (mut desk, mut highest) = (Desk::open(handle.slot(), &fresh.seen), fresh.snapshot.clone());
    let mut departed = DepartedFile::open(handle.data_folder().cloned(), &mut desk).await;
    let (mut sight, mut newest) = (Arc::new(fresh), handle.newest());
    let (mut replies, mut letters, mut writes) =
        (HashMap::new(), Vec::new(), VecDeque::<Write>::new());
    let mut saved = 0;
    // For each bid whose mark is being saved, the view that had room for it.
    let (mut grounds, mut credit) = (HashMap::<Name, Arc<Sight>>::new(), None);
    loop {
        tokio::select! {
            count = inbox.recv_many(&mut letters, CALLS_MAX) => if count == 0 { return Ok(()) },
            Some(write) = OptionFuture::from(writes.front_mut()) => {
                let snapshot;
                (saved, snapshot) = write?;
                highest = higher(highest, snapshot);
                writes.pop_front();
            }
            Some(()) = departed.finish_job(&mut desk) => {}
            // C1: a new roster voids a write that is under way, and the desk then needs two more.
            Ok(()) = newest.changed(), if !replies.is_empty() || !writes.is_empty() => {}
        }
        let mut lists = Vec::new();
        for letter in letters.drain(..) {
            match letter {
                Letter::Call(call, request, reply, place) => {
                    replies.insert(call, (reply, request.name, Patience::default(), place));
                    desk.handle_call(call, request);
                }
                Letter::Show(view) => highest = higher(highest, view),
                Letter::List(fresh, reply) => lists.push((fresh, reply)),
                Letter::Hurry(call, name, haste) => {
                    replies.entry(call).and_modify(|it| it.2.haste = haste);
                    let calls = replies.values_mut().filter(|it| it.1 == name).map(|it| &mut it.2);
                    desk.hurry(name, patience::shared(calls.collect()));
                }
                Letter::Cancel(call, name) => {
                    replies.remove(&call);
                    grounds.get(&name).inspect(|it| receipts.note_unanswered(Arc::clone(it)));
                    desk.cancel(call, name);
                }
            }
        }
        if let Some(shown) =
            Some(newest.borrow_and_update()).filter(|it| it.is_known() && it.snapshot.has(None))
        {
            highest = higher(highest, shown.snapshot.clone());
        }
        if !Arc::ptr_eq(&highest, &sight.snapshot) {
            sight = Sight::of(handle, highest.clone(), Some(&sight.seen)).map_or(sight, Arc::new);
        }
        // C2: the desk must not take a view from before a write for one from after it.
        if sight.snapshot.height() == highest.height() {
            desk.handle_saved(saved);
        }
        desk.set_time(now_seconds());
        desk.advance(&sight.seen);
        for (fresh, reply) in lists {
            let later = std::cmp::max_by_key(&fresh, &sight, |it| it.snapshot.height());
            reply.send(desk.holdings(&later.seen)).ok();
        }
        while let Some(stillframe_reserve::Answer { call, outcome, remainder }) = desk.poll_answer()
        {
            let Some((reply, name, ..)) = replies.remove(&call) else { continue };
            let ground = grounds.get(&name).unwrap_or(&sight).clone();
            reply.send(Answer { outcome, remainder, sight: sight.clone(), ground }).ok();
        }
        let ground = |name| (name, grounds.remove(&name).unwrap_or_else(|| sight.clone()));
        grounds = desk.marking().map(ground).collect();
        desk.nudge();
        departed.save(&mut desk).await;
        if let Some((edition, update)) = desk.poll_write() {
            let answer = handle.write(update).await?.answer();
            writes.truncate(WRITES_MAX - 1);
            writes.push_back(async move { Ok((edition, answer.await?.snapshot)) }.boxed());
        }
        // A light site admitted the call on the wait for one entry. A value would use a credit that came first.
        if grounds.is_empty() || replies.is_empty() {
            credit = None;
        } else if credit.is_none() {
            credit = handle.choose(Purpose::Credit, &chosen::none()).await?;
        }
    }
}
