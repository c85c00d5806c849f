//! The seam between the HTTP server and whatever drives the protocol core.

mod ages;
mod bell;
mod guests;
mod invitation;
mod runs;
mod scans;
mod surveys;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::kernel::Filled;
use stillframe_core::lattice::{Body, Certificate, Equivocation, Height, Round, Seq};
use stillframe_core::members::Members;
use stillframe_core::roster::{GuestKeys, SignedChange, SigningKey, number_at};
use stillframe_core::{NodeId, RequestId, Roster, Snapshot, Status, Time};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

pub(crate) use self::ages::is_no_news;
use self::ages::{Ages, Fresh};
use self::bell::{Bell, Ear, bell};
pub(crate) use self::guests::Interest;
pub use self::guests::Purpose;
pub use self::invitation::Invitation;
pub(crate) use self::runs::Run;
pub(crate) use self::surveys::Word;
use crate::chosen;
use crate::clock::since_boot;
use crate::shown::Shown;

/// Caps the queue: a request holds a place until the driver answers it or takes its cancellation.
/// Further requests wait their turn.
const REQUESTS_MAX: usize = 16_384;
/// Caps the values that the driver has not taken yet.
const QUEUED_BYTES_MAX: usize = 4 << 20;

/// How many batches are kept for the sake of scans, until a view has their values.
const EXPECTED_MAX: usize = 3;

/// A site that is turned away dials again well within this time.
const CALLS_WITHIN: Time = Time::from_secs(5);

/// What clients ask of the driver, in order of arrival.
#[derive(Debug)]
pub enum Command {
    /// Answer with [`Inbox::updated`].
    Update { request: RequestId, value: Bytes },
    /// Answer with [`Inbox::scanned`].
    Scan { request: RequestId },
    /// Only a light site or an observer is asked this: it needs these slots, or all.
    Choose { request: RequestId, purpose: Purpose, slots: Option<Members> },
    /// The client gave up or timed out.
    Cancel { request: RequestId },
    /// Answer with [`Inbox::status`].
    Status { request: RequestId },
    /// The operator's next roster, which has been checked. It needs no answer.
    Submit(SignedChange),
}

pub(crate) struct Saved {
    pub seq: Seq,
    pub superseded: bool,
    pub snapshot: Arc<Snapshot>,
}

/// The node's newest certified view, which may not be fresh.
pub(crate) struct Newest {
    pub snapshot: Arc<Snapshot>,
    pub ages: Ages,
    /// One proof for each slot whose present key has signed two values for one seq.
    pub evidence: Vec<Equivocation>,
    roster: Arc<Roster>,
    /// A round that the node has reached, and that no earlier process has shown.
    pub own_round: Option<Round>,
    /// A light site signs no entry before this, on the clock of [`since_boot`].
    paused_until: Time,
}

impl Newest {
    pub fn shown(&self) -> Shown {
        Shown::new(self.snapshot.clone(), &self.evidence, &self.roster)
    }

    /// Until the node has caught up an empty view stands in, which would undo what a client saw before a restart.
    pub fn is_known(&self) -> bool {
        !self.ages.is_empty()
    }

    fn advance(&mut self, snapshot: Arc<Snapshot>, fresh: &Fresh) {
        self.ages.note_newest(&self.snapshot, &snapshot, fresh);
        self.snapshot = snapshot;
    }
}

/// The core's status, and what only the driver knows.
pub(crate) struct Condition {
    pub status: Status,
    pub findings: Findings,
}

#[derive(Clone, Default)]
pub(crate) struct Findings {
    /// A warning that the node's storage would not outlast a blackout.
    pub volatile: Option<String>,
    /// What keeps the node from serving, if the core cannot know that.
    pub hindrance: Option<String>,
    pub other_versions: Vec<(NodeId, u16)>,
    pub hidden: Members,
    pub unlisted_in: Option<u32>,
}

enum Reply {
    Update(oneshot::Sender<Saved>),
    Scan(oneshot::Sender<(Arc<Snapshot>, std::time::Instant)>),
    Status(oneshot::Sender<Condition>),
}

/// The time is when the request was made.
type Waiter = (Reply, Time, OwnedSemaphorePermit);

enum Letter {
    /// The permit is for the command's bytes.
    Ask(RequestId, Command, Waiter, OwnedSemaphorePermit),
    Cancel(RequestId),
    Submit(SignedChange, OwnedSemaphorePermit),
}

/// Joins a server to the driver of the node that owns `slot`. `metrics` makes the Prometheus text.
pub fn channel(
    slot: NodeId,
    roster: Arc<Roster>,
    metrics: impl Fn() -> String + Send + Sync + 'static,
) -> (Handle, Inbox) {
    let (outbox, letters) = mpsc::unbounded_channel();
    let (bell, ear) = bell();
    let newest = watch::Sender::new(Newest {
        snapshot: Arc::new(Snapshot::genesis(&roster)),
        ages: Ages::default(),
        evidence: Vec::new(),
        roster: roster.clone(),
        own_round: None,
        paused_until: Time::ZERO,
    });
    let halted = Arc::<OnceLock<String>>::default();
    let (keys, listed) = (roster.contact(slot), roster.number());
    let is_guest = roster.guest(slot).is_some();
    let (roster, in_force) = (watch::Sender::new(roster), watch::Sender::new(None));
    let (caller, expected) = (watch::Sender::new(None), watch::Sender::default());
    let invitation = Invitation::default();
    let (surveys, run) = (surveys::Surveys::default(), watch::Sender::new(0));
    let handle = Handle(Arc::new(Shared {
        slot,
        keys,
        secret_keys: OnceLock::new(),
        data_folder: OnceLock::new(),
        is_guest,
        listed,
        outbox,
        bell,
        scans: OnceLock::new(),
        places: Arc::new(Semaphore::new(REQUESTS_MAX)),
        room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)),
        next_request: AtomicU64::new(0),
        own_scan: Arc::new(Semaphore::new(1)),
        scanned: Mutex::default(),
        refusals: guests::Refusals::default(),
        newest: newest.subscribe(),
        expected: expected.subscribe(),
        roster: roster.subscribe(),
        in_force: in_force.subscribe(),
        caller: caller.subscribe(),
        invitation: invitation.clone(),
        run: run.subscribe(),
        metrics: Box::new(metrics),
        halted: halted.clone(),
        surveys: surveys.clone(),
    }));
    let (waiters, findings, fresh) = Default::default();
    (
        handle,
        Inbox {
            letters,
            ear,
            waiters,
            newest,
            expected,
            roster,
            in_force,
            caller,
            invitation,
            run,
            halted,
            findings,
            surveys,
            fresh,
            is_guest,
        },
    )
}

/// The driver's end. Dropping it fails every request, now and later.
pub struct Inbox {
    letters: mpsc::UnboundedReceiver<Letter>,
    ear: Ear,
    waiters: HashMap<RequestId, Waiter>,
    newest: watch::Sender<Newest>,
    expected: watch::Sender<Vec<Arc<Filled>>>,
    halted: Arc<OnceLock<String>>,
    roster: watch::Sender<Arc<Roster>>,
    in_force: watch::Sender<Option<Certificate>>,
    invitation: Invitation,
    caller: watch::Sender<Option<(SigningKey, Time)>>,
    run: watch::Sender<Run>,
    findings: Findings,
    surveys: surveys::Surveys,
    fresh: Fresh,
    /// A guest's watch begins with a scan, and only its core knows which views watches may get.
    is_guest: bool,
}

impl Inbox {
    /// The next command, or `None` once every [`Handle`] is gone. Safe to cancel.
    pub async fn recv(&mut self) -> Option<Command> {
        loop {
            if let Some(command) = self.try_recv() {
                return Some(command);
            }
            if !self.ear.hear().await {
                return self.try_recv();
            }
        }
    }

    /// Says whether the next few updates can wait for the driver's next turn. If so they do not end
    /// a wait in [`Inbox::recv`]. Returns whether a command is queued that cannot wait.
    pub fn let_updates_wait(&self, can_wait: bool) -> bool {
        self.ear.let_updates_wait(can_wait);
        !can_wait && !self.letters.is_empty()
    }

    /// How many commands are waiting.
    pub fn queued(&self) -> usize {
        self.letters.len()
    }

    /// The next command, if one is waiting.
    pub fn try_recv(&mut self) -> Option<Command> {
        let letter = self.letters.try_recv().ok()?;
        Some(self.open(letter))
    }

    fn open(&mut self, letter: Letter) -> Command {
        match letter {
            Letter::Ask(request, command, waiter, _room) => {
                self.waiters.insert(request, waiter);
                command
            }
            Letter::Submit(next, _place) => Command::Submit(next),
            Letter::Cancel(request) => {
                self.waiters.remove(&request);
                Command::Cancel { request }
            }
        }
    }

    /// How long ago the request was made, if it is still open.
    pub fn age_of(&self, request: RequestId) -> Option<Time> {
        self.waiters.get(&request).map(|(_, began, _)| since_boot() - *began)
    }

    /// Passes on `Output::Updated`.
    pub fn updated(
        &mut self,
        request: RequestId,
        seq: Seq,
        superseded: bool,
        snapshot: Arc<Snapshot>,
    ) {
        if let Some((Reply::Update(reply), began, _)) = self.waiters.remove(&request) {
            self.fresh.note(began, &snapshot);
            // A watch that follows the acknowledgment must have its view.
            let is_higher = self.newest.borrow().snapshot.height() < snapshot.height();
            if is_higher && !self.is_guest {
                self.advanced(snapshot.clone());
            }
            reply.send(Saved { seq, superseded, snapshot }).ok();
        }
    }

    /// Passes on `Output::Scanned`.
    pub fn scanned(&mut self, request: RequestId, snapshot: Arc<Snapshot>) {
        if let Some((Reply::Scan(reply), began, _)) = self.waiters.remove(&request) {
            self.fresh.note(began, &snapshot);
            reply.send((snapshot, std::time::Instant::now())).ok();
        }
    }

    /// Adds a warning to every status, that the node's storage would not outlast a blackout.
    pub fn set_volatile(&mut self, warning: Option<String>) {
        self.findings.volatile = warning;
    }

    /// While there is one, the node is not ready, and this is the summary of its status.
    pub fn set_hindrance(&mut self, hindrance: Option<String>) {
        self.findings.hindrance = hindrance;
    }

    /// Names the members that speak another wire version, each with that version.
    pub fn set_other_versions(&mut self, members: Vec<(NodeId, u16)>) {
        self.findings.other_versions = members;
    }

    /// Names the members that can only dial out.
    pub fn set_hidden(&mut self, members: Members) {
        self.findings.hidden = members;
    }

    /// Names the roster of a voter that did not know this guest's key.
    pub fn set_unlisted(&mut self, roster: Option<u32>) {
        self.findings.unlisted_in = roster;
    }

    /// Answers [`Command::Status`].
    pub fn status(&mut self, request: RequestId, status: Status) {
        if let Some((Reply::Status(reply), ..)) = self.waiters.remove(&request) {
            reply.send(Condition { status, findings: self.findings.clone() }).ok();
        }
    }

    /// Passes on `Output::Advanced`, once the node has caught up.
    pub fn advanced(&self, snapshot: Arc<Snapshot>) {
        self.expected.send_if_modified(|batches| {
            batches.retain(|batch| batch.raises(&snapshot.view));
            false
        });
        self.newest.send_modify(|newest| newest.advance(snapshot, &self.fresh));
    }

    /// Passes on `Output::Expected`.
    pub fn expect(&self, batch: Arc<Filled>) {
        self.expected.send_modify(|batches| {
            batches.push(batch);
            batches.drain(..batches.len().saturating_sub(EXPECTED_MAX));
        });
    }

    /// Passes on `Output::Rejoined`. The first counts.
    pub fn rejoined(&self, round: Round) {
        self.newest.send_if_modified(|newest| {
            let is_first = newest.own_round.is_none();
            newest.own_round.get_or_insert(round);
            is_first
        });
    }

    /// Replaces the proofs of equivocation, whose slots are marked in every view from now on.
    pub fn set_evidence(&self, mut evidence: Vec<Equivocation>) {
        // `verify` expects them in the order of the slots.
        evidence.sort_by_key(|proof| proof.0.entry.slot);
        self.newest.send_modify(|newest| newest.evidence = evidence);
    }

    /// Like dropping the inbox, but clients are told `cause`.
    pub fn halt(self, cause: impl ToString) {
        self.halted.set(cause.to_string()).ok();
    }

    /// Names the roster under which later snapshots are certified.
    pub fn set_roster(&self, roster: Arc<Roster>) {
        self.invitation.end();
        self.newest.send_modify(|newest| newest.roster = roster.clone());
        self.roster.send_replace(roster);
    }

    /// The holder of this key, which the roster does not list, has connected with a file that agrees.
    pub fn note_caller(&self, key: SigningKey) {
        self.caller.send_replace(Some((key, since_boot())));
    }

    /// It proves the newest roster that the node has seen in force.
    pub fn set_in_force(&self, certificate: Certificate) {
        self.in_force.send_replace(Some(certificate));
    }
}

/// The server's end.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

struct Shared {
    slot: NodeId,
    keys: Option<GuestKeys>,
    secret_keys: OnceLock<SecretKeys>,
    data_folder: OnceLock<PathBuf>,
    is_guest: bool,
    /// The number of the last roster in the file that the node started with.
    listed: u32,
    outbox: mpsc::UnboundedSender<Letter>,
    bell: Bell,
    scans: OnceLock<scans::Scans>,
    places: Arc<Semaphore>,
    room: Arc<Semaphore>,
    next_request: AtomicU64,
    own_scan: Arc<Semaphore>,
    /// The highest view that a scan has returned, which may have overtaken `newest`.
    scanned: Mutex<Height>,
    refusals: guests::Refusals,
    newest: watch::Receiver<Newest>,
    expected: watch::Receiver<Vec<Arc<Filled>>>,
    halted: Arc<OnceLock<String>>,
    roster: watch::Receiver<Arc<Roster>>,
    in_force: watch::Receiver<Option<Certificate>>,
    invitation: Invitation,
    caller: watch::Receiver<Option<(SigningKey, Time)>>,
    run: watch::Receiver<Run>,
    surveys: surveys::Surveys,
    metrics: Box<dyn Fn() -> String + Send + Sync>,
}

impl Shared {
    /// Waits for a place in the queue.
    async fn place(&self) -> Result<OwnedSemaphorePermit, Stopped> {
        self.places.clone().acquire_owned().await.map_err(|_| self.stopped())
    }

    fn send(&self, letter: Letter) -> Result<(), Stopped> {
        let is_update = matches!(letter, Letter::Ask(_, Command::Update { .. }, ..));
        self.outbox.send(letter).map_err(|_| self.stopped())?;
        if is_update {
            self.bell.ring_for_update()
        } else {
            self.bell.ring()
        }
        Ok(())
    }

    /// Whether `roster` has dropped this node's key, or has made the voter a light site.
    fn is_dropped_by(&self, roster: &Roster) -> bool {
        roster.contact(self.slot) != self.keys || roster.guest(self.slot).is_some() != self.is_guest
    }

    fn stopped(&self) -> Stopped {
        Stopped(self.halted.get().map_or("it is shutting down", String::as_str).into())
    }
}

/// Why the driver is gone.
#[derive(Debug, thiserror::Error)]
#[error("the node has stopped: {0}")]
pub(crate) struct Stopped(String);

/// A request that the driver has been given. Dropping it unanswered cancels it.
pub(crate) struct Pending<'a, T> {
    shared: &'a Shared,
    unanswered: Option<RequestId>,
    answer: oneshot::Receiver<T>,
}

impl<T> Pending<'_, T> {
    pub async fn answer(mut self) -> Result<T, Stopped> {
        let answer = (&mut self.answer).await;
        self.unanswered = None;
        answer.map_err(|_| self.shared.stopped())
    }
}

impl<T> Drop for Pending<'_, T> {
    fn drop(&mut self) {
        if let Some(request) = self.unanswered {
            self.shared.send(Letter::Cancel(request)).ok();
        }
    }
}

impl Handle {
    async fn ask<T>(
        &self,
        command: impl FnOnce(RequestId) -> Command,
        reply: fn(oneshot::Sender<T>) -> Reply,
    ) -> Result<Pending<'_, T>, Stopped> {
        let shared = &*self.0;
        let place = shared.place().await?;
        let request = shared.next_request.fetch_add(1, Ordering::Relaxed);
        let (sender, answer) = oneshot::channel();
        let command = command(request);
        let bytes = if let Command::Update { value, .. } = &command { value.len() } else { 0 };
        let room = shared.room.clone().acquire_many_owned(bytes as u32).await;
        let room = room.map_err(|_| shared.stopped())?;
        let letter = Letter::Ask(request, command, (reply(sender), since_boot(), place), room);
        shared.send(letter)?;
        Ok(Pending { shared, unanswered: Some(request), answer })
    }

    /// The update has no effect unless this returns `Ok`. A value that `repeats` a write is no news to totals.
    pub(crate) async fn update(
        &self,
        value: Bytes,
        repeats: Option<u8>,
    ) -> Result<Pending<'_, Saved>, Stopped> {
        self.write(match repeats {
            Some(write) => Body::repeating_value(&value, write),
            None => Body::setting_value(value),
        })
        .await
    }

    /// `value` is a [`Body`] that sets either the slot's value or its claims.
    pub(crate) async fn write(&self, value: Bytes) -> Result<Pending<'_, Saved>, Stopped> {
        self.check_membership()?;
        self.while_member(self.ask(|request| Command::Update { request, value }, Reply::Update))
            .await
    }

    /// Begins a scan for the sake of the values' ages, unless such a scan is under way.
    pub(crate) fn refresh_ages(&self) {
        if let Ok(turn) = self.0.own_scan.clone().try_acquire_owned() {
            let handle = self.clone();
            tokio::spawn(async move { drop((handle.scan_of(&chosen::none()).await, turn)) });
        }
    }

    pub(crate) async fn status(&self) -> Result<Condition, Stopped> {
        self.ask(|request| Command::Status { request }, Reply::Status).await?.answer().await
    }

    pub(crate) async fn submit(&self, next: SignedChange) -> Result<(), Stopped> {
        let letter = Letter::Submit(next, self.0.place().await?);
        self.0.send(letter)
    }

    /// Waits until this node has seen a certificate of the roster with that number or a later one,
    /// and either holds its view or has been retired.
    pub(crate) async fn reach_roster(&self, number: u32) {
        let mut newest = self.newest();
        let holds = |newest: &Newest| number_at(newest.snapshot.round()) >= number;
        let proves =
            |it: &Option<Certificate>| it.iter().any(|it| number_at(it.ballot.round) >= number);
        let is_certified = self.0.in_force.clone().wait_for(proves).await.is_ok();
        tokio::select! {
            true = async { newest.wait_for(holds).await.is_ok() }, if is_certified => {}
            () = self.retired(), if is_certified => {}
            else => std::future::pending().await,
        }
    }

    pub fn invitation(&self) -> &Invitation {
        &self.0.invitation
    }

    pub(crate) fn was_called_by(&self, key: &SigningKey) -> bool {
        self.0
            .caller
            .borrow()
            .is_some_and(|(by, at)| by == *key && since_boot() < at + CALLS_WITHIN)
    }

    pub(crate) fn in_force(&self) -> Option<Certificate> {
        self.0.in_force.borrow().clone()
    }

    /// Waits until a roster has dropped this node's key.
    pub(crate) async fn retired(&self) {
        let drops = |roster: &Arc<Roster>| self.0.is_dropped_by(roster);
        if self.0.roster.clone().wait_for(drops).await.is_err() {
            std::future::pending().await
        }
    }

    /// Ends `call` once a roster has dropped this node's key, since no quorum will answer it.
    pub(crate) async fn while_member<T>(
        &self,
        call: impl Future<Output = Result<T, Stopped>>,
    ) -> Result<T, Stopped> {
        tokio::select! {
            biased;
            outcome = call => outcome,
            () = self.retired() => Err(Stopped(self.retirement().unwrap_or_default())),
        }
    }

    /// The proofs of equivocation that hold under the roster of `snapshot`, which may have ended.
    pub(crate) fn evidence_for(&self, snapshot: &Snapshot) -> Vec<Equivocation> {
        let mut evidence = self.0.newest.borrow().evidence.clone();
        let (roster, number) = (self.roster(), number_at(snapshot.round()));
        if number < roster.number() && !evidence.is_empty() {
            let earlier = roster.earlier(number);
            evidence.retain(|proof| earlier.as_ref().is_some_and(|it| proof.is_valid(it)));
        }
        evidence
    }

    /// Why the node serves no client, if a roster has dropped its key.
    pub(crate) fn retirement(&self) -> Option<String> {
        let roster = self.0.roster.borrow();
        let number = roster.number();
        self.0.is_dropped_by(&roster).then(|| match roster.contact(self.0.slot) == self.0.keys {
            true => format!("roster {number} changes its role, so start it again with that file"),
            false => format!("its key is retired, and is not in roster {number}"),
        })
    }

    /// What holds up a start, if the node's file is ahead of its disk (H6).
    pub(crate) fn doubt(&self) -> Option<String> {
        let (listed, own) = (self.0.listed, self.0.roster.borrow().number());
        (listed > own).then(|| {
            format!(
                "Its roster.toml ends at roster {listed} and its data at roster {own}. If those \
                 changes have been submitted, it also needs word from members of the later rosters: \
                 start them, or give it the file that ends at the roster in force."
            )
        })
    }

    pub(crate) fn check_membership(&self) -> Result<(), Stopped> {
        self.retirement().map_or(Ok(()), |why| Err(Stopped(why)))
    }

    /// Lets the server sign the receipts of reservations.
    pub fn set_secret_keys(&self, keys: SecretKeys) {
        self.0.secret_keys.get_or_init(|| keys);
    }

    pub(crate) fn secret_keys(&self) -> Option<&SecretKeys> {
        self.0.secret_keys.get()
    }

    /// Lets the server save the ids that the site's list has no room for.
    pub fn set_data_folder(&self, folder: PathBuf) {
        self.0.data_folder.get_or_init(|| folder);
    }

    pub(crate) fn data_folder(&self) -> Option<&PathBuf> {
        self.0.data_folder.get()
    }

    pub(crate) fn slot(&self) -> NodeId {
        self.0.slot
    }

    pub(crate) fn newest(&self) -> watch::Receiver<Newest> {
        self.0.newest.clone()
    }

    /// The batches that the next views will probably hold, the oldest first.
    pub(crate) fn expected(&self) -> watch::Receiver<Vec<Arc<Filled>>> {
        self.0.expected.clone()
    }

    /// Waits for [`Newest::own_round`].
    pub(crate) async fn own_round(&self) -> Result<Round, Stopped> {
        let mut newest = self.newest();
        let known = async {
            let newest = newest.wait_for(|newest| newest.own_round.is_some()).await;
            newest.ok().and_then(|newest| newest.own_round).ok_or_else(|| self.0.stopped())
        };
        self.while_member(known).await
    }

    pub(crate) fn rosters(&self) -> watch::Receiver<Arc<Roster>> {
        self.0.roster.clone()
    }

    pub(crate) fn roster(&self) -> Arc<Roster> {
        self.0.roster.borrow().clone()
    }

    pub(crate) fn metrics(&self) -> String {
        (self.0.metrics)()
    }
}
