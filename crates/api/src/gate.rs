//! Keeps an update that arrives late from undoing a newer one.
//!
//! The core takes the last update that it is given for the newest. So every update passes this
//! gate, which refuses it, queues it, or queues the newest value again in its place.
//!
//! All of this is in memory, and a request can outlive the process. So the gate refuses whatever an
//! earlier process may have overruled: a ticket of another run, a fence that it can have shown, a
//! writer that this process did not give out, and an opening whose scan may lack an earlier run's value.
//! It forgets all and does the same if a standby has written the slot, which begins a new [`Run`].

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use stillframe_core::Snapshot;
use stillframe_core::crypto::{Digest, hash_of};
use stillframe_core::lattice::{Body, Round, Seq, has_seq};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::{Instant, timeout_at};

use crate::Handle;
use crate::chosen::{self, Chosen};
use crate::failure::Failure;
use crate::fence::{Fence, Fences};
use crate::handle::{Pending, Purpose, Run, Saved, Stopped};
use crate::line::Turn;
use crate::stamp::{Inherited, Stamp, Stamps, Verdict};
use crate::sweeps::Sweeps;
use crate::ticket::{Position, Ticket, Tickets, stale};

/// Time for a refused opening's client to scan, take a ticket and come again.
const OPENING_GAP: Duration = Duration::from_secs(2);
/// The gap doubles each time that a client has come again too late, up to so many times its length.
const GAPS_MAX: u32 = 16;

/// Where an update says that it stands among the others.
#[derive(Clone, Copy)]
pub(crate) struct Rank {
    pub ticket: Option<Ticket>,
    pub fence: Option<Round>,
    pub stamp: Option<Stamp>,
    /// If it is an opening, it leaves a value of this run in place.
    pub keeps: bool,
}

impl Rank {
    /// How much of its `limit` the update may wait for a light site's rate. An opening must then be saved
    /// twice, and one that times out has spent two entries.
    pub fn time_to_begin(self, limit: Duration) -> Duration {
        let opens = self.stamp.is_some_and(Stamp::opens);
        if opens { limit - OPENING_GAP.min(limit / 2) } else { limit }
    }
}

pub(crate) struct Gate {
    handle: Handle,
    pub tickets: Tickets,
    fences: Fences,
    /// A stamped update holds this until it is queued, and an opening until it is answered. One that
    /// needs a scan lets go meanwhile, or a stream of refusals would hold up the slot's writer.
    stamps: Mutex<Stamps>,
    /// Held until an update is queued, so that the queue's order is the ranks' order.
    queued: Mutex<Queued>,
    inherited: Inherited,
    gap_ended: Notify,
    sweeps: Sweeps,
    /// Told of each update that is saved while the site has claims.
    pub saved_beside_claims: Notify,
}

#[derive(Default)]
struct Queued {
    run: Run,
    /// How many values have been queued that an opening must keep.
    values: Arc<AtomicUsize>,
    /// Of the updates whose own value was queued.
    highest: Position,
    highest_unstamped: Position,
    /// Also of overtaken steps, if they had a ticket.
    highest_stamped: Position,
    /// Steps wait until then, or a fast writer's would pass every opening on its way.
    gap_until: Option<Instant>,
    /// The last gap's length in [`OPENING_GAP`]s, and the highest stamped position before it.
    last_gap: (u32, Position),
    value: Bytes,
    /// The value's update was refused after all, so nothing may queue it again.
    is_refused: bool,
    /// At a light site, the lengths of the values that updates wait for.
    awaited: Vec<Weak<usize>>,
    /// The value's digest, once it has been queued again.
    repeated: Arc<OnceLock<Digest>>,
    /// The last update that was queued only saves the value again, so it must renew no value's age.
    is_repeat: bool,
    /// The [number](Body::repeated_write) of the write that gave the value, or 0 if an opening kept it.
    write: u8,
}

/// Dropping it notes that an update has failed. If the node has not caught up by then, a standby may
/// save a newer value unnoticed, so no opening may bring this one back.
struct Unsaved<'a> {
    handle: &'a Handle,
    values: Option<Arc<AtomicUsize>>,
}

impl Drop for Unsaved<'_> {
    fn drop(&mut self) {
        if let Some(values) = self.values.as_ref().filter(|_| !self.handle.has_rejoined()) {
            values.fetch_sub(1, Ordering::SeqCst);
        }
    }
}

/// An update that has had no effect yet.
pub(crate) struct Admitted<'a> {
    gate: &'a Gate,
    position: Position,
    ticket: Option<Ticket>,
    fence: Option<Round>,
    stamp: Option<(Stamp, MutexGuard<'a, Stamps>)>,
    keeps: bool,
}

/// An update that may take effect.
pub(crate) struct Passed<'a> {
    gate: &'a Gate,
    run: Run,
    pending: Pending<'a, Saved>,
    unsaved: Unsaved<'a>,
    /// That of the value which it waits for.
    length: Arc<usize>,
    /// Present if its own value was queued.
    repeated: Option<Arc<OnceLock<Digest>>>,
    fence: Option<Fence<'a>>,
    opening: Option<(Stamp, MutexGuard<'a, Stamps>)>,
}

impl Gate {
    pub fn new(handle: Handle) -> Self {
        let (fences, stamps, queued, inherited, gap_ended, sweeps) = Default::default();
        let tickets = Tickets::new(handle.clone());
        Self {
            handle,
            tickets,
            fences,
            stamps,
            queued,
            inherited,
            gap_ended,
            sweeps,
            saved_beside_claims: Notify::new(),
        }
    }

    async fn stamps(&self) -> MutexGuard<'_, Stamps> {
        let mut stamps = self.stamps.lock().await;
        stamps.enter(self.handle.run());
        stamps
    }

    async fn queued(&self) -> MutexGuard<'_, Queued> {
        let (mut queued, run) = (self.queued.lock().await, self.handle.run());
        if queued.run != run {
            *queued = Queued { run, ..Queued::default() };
        }
        queued
    }

    /// A fresh scan, whose seq is good for a stamp from then on.
    pub async fn scan(&self, chosen: &Chosen) -> Result<Arc<Snapshot>, Stopped> {
        self.handle.scan_of(chosen).await.inspect(|snapshot| self.note_fresh(snapshot))
    }

    /// The same, once the node has ended that round. An update that is let in on a view which runs ahead
    /// could be saved in that view's own round, and its client's next fence would be no higher.
    async fn certified_scan(&self) -> Result<Arc<Snapshot>, Stopped> {
        let fresh = self.handle.scan_of(&chosen::none()).await?;
        self.handle.certified(fresh).await.inspect(|snapshot| self.note_fresh(snapshot))
    }

    fn note_fresh(&self, snapshot: &Snapshot) {
        self.inherited.note(snapshot.round(), self.seq_in(snapshot));
    }

    fn seq_in(&self, snapshot: &Snapshot) -> Seq {
        snapshot.view.version(self.handle.slot()).seq
    }

    /// Where an update stands. No wait may come between its arrival and this.
    pub fn date(&self, rank: &mut Rank, turn: &Turn) -> Result<Position, Failure> {
        let is_ranked = rank.stamp.is_some() || rank.fence.is_some();
        match &mut rank.ticket {
            Some(ticket) => self.tickets.check(ticket, is_ranked),
            None => Ok(turn.date(&self.tickets)),
        }
    }

    /// The checks that may have to wait for other nodes. A step that waits for an opening gives up
    /// its `turn`.
    pub async fn admit(
        &self,
        rank: Rank,
        position: Position,
        turn: &mut Option<Turn>,
    ) -> Result<Admitted<'_>, Failure> {
        if rank.keeps && !rank.stamp.is_some_and(Stamp::opens) {
            return Err(fenced("only an opening, a stamp with step 0, can `keep` a value".into()));
        }
        if !has_seq(self.handle.newest().borrow().snapshot.round() + 1) {
            let message =
                "this roster has used up its seqs: any change of the roster gives it new ones";
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "out_of_seqs", message));
        }
        if let Some(fence) = rank.fence
            && fence < self.handle.own_round().await?
        {
            return Err(fenced(format!(
                "fence {fence} may have been used before the node restarted: scan, and use the \
                 new view's round"
            )));
        }
        if rank.stamp.is_some_and(|stamp| !stamp.opens()) {
            let ended = self.gap_ended.notified();
            let gap_until = self.queued().await.gap_until;
            if let Some(end) = gap_until.filter(|end| Instant::now() < *end) {
                // Through a proxy, the opening may be behind it. Its position and its stamp keep it
                // from undoing whatever passes it.
                *turn = None;
                timeout_at(end, ended).await.ok();
            }
        }
        let mut stamp = match rank.stamp {
            Some(stamp) => Some((stamp, self.stamps().await)),
            None => None,
        };
        // Its value is the one that it scanned, and an earlier process's last entry may have landed since.
        let replaces = rank.keeps && !self.queued().await.has_value();
        let is_plain = stamp.as_ref().is_none_or(|(stamp, stamps)| {
            matches!(stamps.judge(*stamp), Verdict::Newest | Verdict::Overtaken)
        });
        let newest = Arc::clone(&self.handle.newest().borrow().snapshot);
        if !is_plain || replaces || self.within(rank, &newest).is_err() {
            let before = stamp.take().map(|(stamp, stamps)| (stamp, stamps.reached()));
            if replaces {
                self.handle.own_round().await?;
            }
            // With no takes a sweep is only a barrier, which a voter's catching up makes needless.
            let can_sweep = self.handle.is_guest() || self.handle.roster().has_takes();
            let lacks_sweep = can_sweep && !self.sweeps.is_done();
            // The node may know less than its client, or more than still holds.
            let mut fresh = self.certified_scan().await?;
            self.within(rank, &fresh)?;
            // A slow or lying voter may still hold an earlier process's last entry. After a sweep it has landed,
            // or never will. That stops any running copy, so no stale opening makes one.
            let is_current = rank.stamp.is_some_and(|it| it.writer == self.seq_in(&fresh));
            if replaces && is_current && lacks_sweep {
                self.sweeps.finish(&self.handle).await?;
                fresh = self.certified_scan().await?;
            }
            if let Some((own, reached)) = before {
                if replaces && own.writer < self.seq_in(&fresh) && !self.queued().await.has_value()
                {
                    return Err(forgotten(own.writer));
                }
                stamp = Some((own, self.check_writer(own, reached, self.seq_in(&fresh)).await?));
            }
        }
        let is_used = rank.fence.is_some_and(|fence| self.fences.check(fence).is_err());
        if is_used && self.fences.is_stuck_in(newest.round()) {
            // This update will be refused, and the next scan must show a fence that is free.
            self.save_again(position.run, true).await?;
        }
        let Rank { fence, keeps, .. } = rank;
        Ok(Admitted { gate: self, position, ticket: rank.ticket, fence, stamp, keeps })
    }

    /// Refuses a number that an earlier process may have overruled, and one that no scan has shown,
    /// which would shut out all that scans can show.
    fn within(&self, rank: Rank, snapshot: &Snapshot) -> Result<(), Failure> {
        let (round, seq) = (snapshot.round(), self.seq_in(snapshot));
        let opens = rank.stamp.is_some_and(Stamp::opens);
        match (rank.fence, rank.stamp.map(|stamp| stamp.writer)) {
            (Some(fence), _) if fence > round => Err(fenced(format!(
                "fence {fence} is ahead of the node's round, {round}: scan, and use the view's round"
            ))),
            (_, Some(writer)) if writer > seq => Err(fenced(format!(
                "writer {writer} is ahead of the slot's seq, {seq}: scan, and use that seq"
            ))),
            (_, Some(writer)) if opens && !self.inherited.is_shown_by(writer, round, seq) => {
                Err(forgotten(writer))
            }
            _ => Ok(()),
        }
    }

    /// `seq` is of a scan that began once the slot had had seq `reached`.
    async fn check_writer(
        &self,
        stamp: Stamp,
        reached: Seq,
        mut seq: Seq,
    ) -> Result<MutexGuard<'_, Stamps>, Failure> {
        let (writer, mut stamps) = (stamp.writer, self.stamps().await);
        if seq < reached.min(stamps.reached()) {
            // The seq has gone back, but a program may have opened since that scan.
            seq = self.seq_in(&*self.certified_scan().await?);
            stamps.observe(seq);
        }
        match stamps.judge(stamp) {
            Verdict::Newest | Verdict::Overtaken => Ok(stamps),
            // docs/api.md promises the words "has written".
            Verdict::Replaced(other) if stamps.has_written_after(writer) => Err(fenced(format!(
                "writer {other} has taken over from writer {writer}: another program writes this slot, \
                 and has written since it opened"
            ))),
            Verdict::Replaced(other) => Err(fenced(format!(
                "writer {other} has taken over from writer {writer}: another program writes this slot"
            ))),
            Verdict::Unknown => Err(forgotten(writer)),
            Verdict::Ambiguous => {
                Err(fenced(format!("writer {writer} is in use: scan, and use the slot's new seq")))
            }
        }
    }

    /// A light site may hear of a lower limit only once it has queued a value. This then refuses the update,
    /// or gives `None` if it may yet have an effect.
    pub fn refusal_of(&self, length: usize) -> impl Future<Output = Option<Failure>> {
        let before = self.seq_in(&self.handle.newest().borrow().snapshot);
        async move {
            self.handle.limit_below(length).await;
            let fresh = self.certified_scan().await.ok()?;
            let (mut queued, roster) = (self.queued().await, self.handle.roster());
            let check = |length| self.handle.check_length(&roster, length);
            // An update that goes on waiting would have the newest value signed if the limit rose again.
            let is_awaited =
                queued.awaited.iter().flat_map(Weak::upgrade).any(|it| check(*it).is_ok());
            let is_unsaved = fresh.round() >= roster.first_round() && self.seq_in(&fresh) == before;
            let refusal = check(length).err().filter(|_| is_unsaved && !is_awaited)?;
            if check(queued.value.len()).is_err() {
                (queued.is_refused, queued.values) = (true, Arc::default());
            }
            Some(refusal)
        }
    }

    /// Unless it `is_repeat`, this is as much news as the last update was, which readers may not get to see.
    async fn save_again(&self, run: Run, is_repeat: bool) -> Result<Saved, Stopped> {
        let (handle, mut queued) = (&self.handle, self.queued().await);
        queued.is_repeat |= is_repeat;
        let pending = handle.during(run, queued.repeat(handle)).await?;
        drop(queued);
        handle.during(run, pending.answer()).await
    }
}

impl Queued {
    /// An opening from `position` has been refused.
    fn begin_gap(&mut self, position: Position) {
        let (now, (gaps, before)) = (Instant::now(), self.last_gap);
        // Openings that were held up together do not show that a client is still there.
        let is_retry = position > before
            && self.gap_until.is_some_and(|end| now < end + OPENING_GAP * GAPS_MAX);
        let gaps = if is_retry { GAPS_MAX.min(2 * gaps) } else { 1 };
        (self.gap_until, self.last_gap) =
            (Some(now + OPENING_GAP * gaps), (gaps, self.highest_stamped));
    }

    fn has_value(&self) -> bool {
        self.values.load(Ordering::SeqCst) > 0
    }

    async fn repeat<'a>(&self, handle: &'a Handle) -> Result<Pending<'a, Saved>, Stopped> {
        self.repeated.get_or_init(|| digest(&self.value));
        handle.update(self.value.clone(), self.is_repeat.then_some(self.write)).await
    }
}

impl<'a> Admitted<'a> {
    /// Queues the update. If a later one has overtaken it, the newest value is queued in its place,
    /// so that its answer too waits until that value is saved.
    pub async fn pass(self, value: Bytes) -> Result<Passed<'a>, Failure> {
        let Self { gate, position, ticket, fence, mut stamp, keeps } = self;
        let (handle, run, mut queued) = (&gate.handle, position.run, gate.queued().await);
        if run != queued.run {
            return Err(match (ticket, &stamp) {
                (Some(_), _) => stale(),
                (None, Some((stamp, _))) => forgotten(stamp.writer),
                (None, None) => Stopped::displaced().into(),
            });
        }
        if position == queued.highest && value != queued.value {
            return Err(fenced("another update has used this ticket: take one for each".into()));
        }
        if let Some(fence) = fence {
            gate.fences.check(fence).map_err(|highest| {
                fenced(format!(
                    "the node has taken an update with fence {highest}, so this one's {fence} is \
                     out of date: scan, and use the new view's round"
                ))
            })?;
        }
        // A late opening may have been given up on. An update that only an overtaken step has
        // passed can neither follow that step nor give way to an older value.
        let cannot_give_way = match &stamp {
            Some((stamp, _)) => stamp.opens(),
            None => position > queued.highest,
        };
        let is_stale = cannot_give_way && position < queued.highest_stamped;
        if stamp.as_ref().is_some_and(|(stamp, _)| stamp.opens()) {
            if is_stale {
                queued.begin_gap(position);
            } else {
                queued.gap_until = None;
                gate.gap_ended.notify_waiters();
            }
        }
        if is_stale {
            let message = "a stamped update that was begun later has arrived first: try again \
                           with a new ticket, and scan first if this one opens";
            return Err(Failure::new(StatusCode::CONFLICT, "stale_ticket", message));
        }
        // Among stamped updates, the stamps decide.
        let is_overtaken = match &stamp {
            // Its scan showed all that earlier runs acknowledged, but may lack any value of this one.
            Some(_) if keeps => queued.has_value(),
            Some((stamp, stamps)) => {
                stamps.judge(*stamp) == Verdict::Overtaken || position < queued.highest_unstamped
            }
            None => position < queued.highest,
        };
        if ticket.is_some_and(|it| it.has_lapsed) && !(is_overtaken && queued.has_value()) {
            return Err(stale());
        }
        let (pending, repeated) = if is_overtaken {
            match handle.check_length(&handle.roster(), queued.value.len()) {
                Err(too_long) if keeps => return Err(too_long),
                Ok(()) if !queued.is_refused => {}
                _ => return Err(stale()),
            }
            queued.is_repeat = true;
            (handle.during(run, queued.repeat(handle)).await?, None)
        } else {
            let pending =
                handle.during(run, handle.update(value.clone(), keeps.then_some(0))).await?;
            queued.write = if keeps { 0 } else { queued.write % Body::WRITE_NUMBER_MAX + 1 };
            queued.is_repeat = keeps;
            (queued.value, queued.repeated, queued.is_refused) = (value, Arc::default(), false);
            queued.highest = queued.highest.max(position);
            queued.values.fetch_add(1, Ordering::SeqCst);
            (pending, Some(queued.repeated.clone()))
        };
        let fence = fence.map(|fence| gate.fences.take(fence));
        match &mut stamp {
            Some((stamp, stamps)) => {
                stamps.take(*stamp);
                // An overtaken step is known to be older than its arrival.
                if ticket.is_some() || keeps || !is_overtaken {
                    queued.highest_stamped = queued.highest_stamped.max(position);
                }
            }
            None => queued.highest_unstamped = queued.highest_unstamped.max(position),
        }
        let opening = stamp.filter(|(stamp, _)| stamp.opens());
        let unsaved = Unsaved { handle, values: (!is_overtaken).then(|| queued.values.clone()) };
        let length = Arc::new(queued.value.len());
        if handle.is_guest() {
            queued.awaited.retain(|it| it.strong_count() > 0);
            queued.awaited.push(Arc::downgrade(&length));
        }
        Ok(Passed { gate, run, pending, unsaved, length, repeated, fence, opening })
    }
}

impl Passed<'_> {
    pub fn length(&self) -> usize {
        *self.length
    }

    pub async fn answer(self) -> Result<Saved, Stopped> {
        let Self { gate, run, pending, mut unsaved, length: _awaited, repeated, fence, opening } =
            self;
        let mut saved = gate.handle.during(run, pending.answer()).await?;
        unsaved.values.take();
        gate.note_fresh(&saved.snapshot);
        if !Body::of(saved.snapshot.claims(gate.handle.slot()).1).claims.is_empty() {
            gate.saved_beside_claims.notify_one();
        }
        if let Some(fence) = fence {
            fence.saved();
        }
        // The core takes a repeat for a newer update, but a value does not supersede itself.
        let held = || saved.snapshot.value(gate.handle.slot()).map(digest);
        saved.superseded = repeated.is_none_or(|repeated| {
            saved.superseded && repeated.get().is_none_or(|own| held() != Some(*own))
        });
        if let Some((stamp, mut stamps)) = opening {
            stamps.open(stamp, saved.seq);
            // A light site admitted the opening on the wait for one entry.
            let _credit = gate.handle.choose(Purpose::Credit, &chosen::none()).await?;
            stamps.reach(gate.save_again(run, false).await?.seq);
            stamps.give_out(stamp, saved.seq);
        }
        Ok(saved)
    }
}

fn digest(value: &[u8]) -> Digest {
    hash_of("repeat", value)
}

fn forgotten(writer: Seq) -> Failure {
    let message = format!(
        "the node cannot tell whether writer {writer} still has the slot, as after a restart: scan, \
         and open again with the slot's seq and step 0"
    );
    Failure::new(StatusCode::CONFLICT, "writer_forgotten", message)
}

fn fenced(message: String) -> Failure {
    Failure::new(StatusCode::CONFLICT, "fenced", message)
}
