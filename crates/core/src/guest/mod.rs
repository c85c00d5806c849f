//! A light site or an observer: which gateway to ask for what, and when to ask one more.
//!
//! The [`GuestKernel`] checks all that comes back. ARCHITECTURE.md says what is trusted here.

mod coming;
mod follower;
mod job;
mod links;
mod pace;
mod status;
#[cfg(all(test, feature = "stand-in"))]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use stillframe_kernel::{Chosen, DATE_HOLDS_FOR, Effect, Filled, GuestKernel, Held, Nonce, Taken};

use self::coming::Ended;
pub(crate) use self::coming::{add_shown, can_hold};
use self::follower::Loan;
pub(crate) use self::follower::{Context as FollowerContext, Follower, Host};
pub use self::follower::{UnpackedView, ViewUnpacking};
use self::job::Job;
pub(crate) use self::links::{BUSY_EVERY, Links, distance, order_of};
pub use self::links::{DIAL_EVERY, DIALLED_MAX, LinkId, UNLISTED_PAUSE_MAX};
pub(crate) use self::pace::poll_gathering;
use self::pace::{Pace, WAIT_MAX};
pub use self::status::STATUS_POLL_MAX;
use crate::context::Budget;
use crate::crypto::SecretKeys;
use crate::io::Halt;
use crate::lattice::{Certificate, Equivocation, Height, Round, Seq, has_seq, slot_of};
use crate::message::Tags;
use crate::message::guest::{Errand, MARKS_MAX, Padded, ToGateway, ToGuest};
use crate::stall::Wait;
use crate::timing::SUSPECT_FOR;
use crate::{NodeId, RequestId, Roster, Snapshot, Time};

/// [`Errand::lane`] of each kind of request.
const SCANS: usize = 0;
const UPDATES: usize = 1;
const WATCHES: usize = 2;

/// With no client, a guest polls this often, to keep its way through NAT open and to follow rosters.
const IDLE_POLL_EVERY: Duration = Duration::from_secs(60);
/// With no link either, no gateway can tell it of a change, so it polls sooner.
const UNLINKED_POLL_EVERY: Duration = Duration::from_secs(5);
/// Several hubs may report one voter. A liar must not keep the guest hashing for longer than that takes.
pub(crate) const TAGS_PER_VOTER_MAX: usize = 16;
/// A light site may save up this many entries. Voters allow more, so that delays do not cost it one.
const ENTRIES_SAVED: u32 = 3;

#[derive(Debug)]
pub enum GuestOutput {
    /// Connect to this voter, or to this follower. Call [`Guest::handle_opened`] if that works, and [`Guest::handle_closed`] at its end.
    Dial {
        link: LinkId,
        voter: NodeId,
    },
    /// Send it in order, once the link is open.
    Send {
        link: LinkId,
        message: ToGateway,
    },
    Close(LinkId),
    Scanned {
        request: RequestId,
        snapshot: Arc<Snapshot>,
    },
    Updated {
        request: RequestId,
        seq: Seq,
        superseded: bool,
        snapshot: Arc<Snapshot>,
    },
    /// The next view for watches.
    Advanced(Arc<Snapshot>),
    /// As [`Output::Expected`](crate::Output::Expected): values that the next view will probably have.
    Expected(Arc<Filled>),
    /// It has a view of this round, which is above all that it showed before it started.
    Rejoined(Round),
    /// The view of this round has another folder's value, and the values that waited are dropped (R24).
    Overtaken(Round),
    /// This roster is in force. If it does not list the guest's key, the guest does nothing more.
    Roster(Arc<Roster>, Box<Certificate>),
    /// All the proofs that it now holds. It comes before any view that they mark.
    Marks(Vec<Equivocation>),
    Halt(Halt),
}

/// One guest, through every roster that lists its key. It is driven like a [`Machine`](crate::Machine).
pub struct Guest {
    kernel: GuestKernel,
    me: NodeId,
    links: Links,
    /// One that is fed has this in place of jobs.
    follower: Option<Box<Follower>>,
    loan: Loan,
    jobs: [Option<Job>; Errand::LANES],
    paces: [Pace; Errand::LANES],
    /// The last entry that it has seen certified in each slot, which no gateway need send again.
    held: BTreeMap<NodeId, Arc<Held>>,
    /// When it last began a poll that also serves watches, and the last poll that was served.
    own_poll_at: Option<Time>,
    served_at: Option<Time>,
    /// How long that poll took.
    poll_took: Duration,
    wants_poll: bool,
    /// Until then, it polls only for a call that waits.
    rests_until: Time,
    /// When the first poll began that has gone stale since one was served.
    unserved_since: Option<Time>,
    /// Whether an update has been acknowledged under this roster. If not, the errand for one that has just been won late.
    has_saved: bool,
    late_win: Option<Job>,
    /// The slots of the last view that it gave up, and how many it has given up since those last came.
    given_up: (Chosen, u32),
    singly_until: Time,
    hard_until: Time,
    entries: Budget,
    /// The request that allows one entry beyond that budget.
    credit: Option<RequestId>,
    /// How long updates have waited, by which time, and how many of their errands gateways have met.
    stall: (Wait, Time),
    errands_met: u64,
    /// The slots and the height of the last view that came for watches.
    watched: Option<(Chosen, Height)>,
    has_rejoined: bool,
    is_retired: bool,
    rng: ChaCha20Rng,
    outputs: VecDeque<GuestOutput>,
    deadline: Time,
}

impl Guest {
    /// `roster` must list guest `me`, and `entropy` be fresh at every start.
    pub fn new(roster: Arc<Roster>, me: NodeId, keys: SecretKeys, entropy: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(entropy);
        Self {
            links: Links::new(&roster, me),
            follower: Follower::of_guest(&roster, me),
            loan: Loan::default(),
            kernel: GuestKernel::new(roster, me, keys, Nonce::draw(&mut rng)),
            me,
            jobs: Default::default(),
            paces: [Pace::FOR_POLLS, Pace::FOR_ROUNDS, Pace::FOR_POLLS],
            held: BTreeMap::new(),
            own_poll_at: None,
            served_at: None,
            poll_took: Duration::ZERO,
            wants_poll: false,
            rests_until: Time::ZERO,
            unserved_since: None,
            has_saved: false,
            late_win: None,
            given_up: Default::default(),
            singly_until: Time::ZERO,
            hard_until: Time::ZERO,
            entries: Budget::default(),
            credit: None,
            stall: Default::default(),
            errands_met: 0,
            watched: None,
            has_rejoined: false,
            is_retired: false,
            rng,
            outputs: VecDeque::new(),
            deadline: Time::ZERO,
        }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        self.kernel.roster()
    }

    /// Whether a gateway has shown a later roster in which this site votes. That may never come into force.
    pub fn may_be_promoted(&self) -> bool {
        self.links.rosters_ahead().any(|it| it.voters().contains(self.me))
    }

    /// The round of its highest view, and the seq of its value there, once it has had a scan.
    pub fn scanned_seq(&self) -> Option<(Round, Seq)> {
        let view = self.kernel.floor().and(self.kernel.highest())?;
        Some((view.round(), view.view.version(self.me).seq))
    }

    /// [`GuestKernel::set_note`].
    pub fn set_note(&mut self, note: Option<stillframe_kernel::SlotNote>, now: Time) {
        self.kernel.set_note(note, now);
    }

    /// [`GuestKernel::note`].
    pub fn note(&self) -> Option<stillframe_kernel::SlotNote> {
        self.kernel.note()
    }

    /// The `chosen` slots must be the roster's, here and below.
    pub fn handle_scan(&mut self, request: RequestId, chosen: Chosen) {
        self.kernel.handle_scan(request, chosen);
    }

    /// `value` must be within the roster's limit for this site.
    pub fn handle_update(&mut self, request: RequestId, value: Bytes, chosen: Chosen) {
        self.kernel.handle_update(request, value, chosen);
    }

    /// Until it is cancelled, the guest follows the `chosen` slots.
    pub fn handle_watch(&mut self, request: RequestId, chosen: Chosen) {
        let is_fit =
            |it: &_| !matches!(it, GuestOutput::Advanced(view) if !view.has(chosen.as_ref()));
        self.outputs.retain(is_fit);
        self.kernel.handle_watch(request, chosen);
    }

    /// Until it is cancelled, the site may be one entry ahead of its rate. Later entries wait the longer.
    pub fn handle_credit(&mut self, request: RequestId) {
        self.credit = Some(request);
    }

    pub fn handle_cancel(&mut self, request: RequestId) {
        use GuestOutput::{Scanned, Updated};
        self.outputs.retain(|it| !matches!(it, Scanned { request: of, .. } | Updated { request: of, .. } if *of == request));
        self.credit.take_if(|it| *it == request);
        self.kernel.cancel(request);
    }

    /// The link's handshake has ended.
    pub fn handle_opened(&mut self, link: LinkId) {
        self.links.note_answered(link);
    }

    pub fn handle_closed(&mut self, link: LinkId) {
        self.links.note_closed(link);
        self.follower.iter_mut().for_each(|it| it.note_closed(link));
    }

    /// A handshake has begun, or more of a message has come. On a thin link one value can take many seconds.
    pub fn handle_part(&mut self, now: Time, link: LinkId) {
        match self.is_fed() {
            // A follower waits in no crowd's line, so a voter that hangs must not slow its search.
            true => self.links.extend(now, link),
            false => self.links.note_heard(now, link),
        }
    }

    /// So many more bytes of a [`ToGuest::Change`] have come. On a thin link one can take many seconds.
    pub fn handle_part_of_change(&mut self, now: Time, link: LinkId, bytes: usize) {
        self.links.note_heard(now, link);
        self.jobs.iter_mut().flatten().for_each(|job| job.add_news(now, link, bytes));
        self.follower.iter_mut().for_each(|it| it.note_part_of_change(now, link, &self.links));
    }

    /// `now` must have been read after the message came.
    pub fn handle_message(&mut self, now: Time, link: LinkId, message: ToGuest) {
        self.links.note_heard(now, link);
        if let ToGuest::Feed(message) = message {
            self.take_fed(now, link, message);
        } else if self.links.is_open(link) && self.take(now, link, message).is_none() {
            self.links.close(link);
        }
        self.take_effects();
    }

    /// `None` if the gateway is of no more use, because it has lied or does not know the guest.
    fn take(&mut self, now: Time, link: LinkId, message: ToGuest) -> Option<()> {
        let number = match &message {
            busy if *busy == ToGuest::BUSY => {
                self.links.note_busy(now, link);
                return Some(());
            }
            ToGuest::Change(change) => {
                return self.links.follow(link, self.kernel.roster(), change);
            }
            ToGuest::InForce(certificate) => return self.enter(now, link, certificate),
            ToGuest::Unlisted(number) => {
                self.links.note_unlisted(now, link, *number, self.kernel.roster());
                return None;
            }
            ToGuest::Feed(_) => return None,
            ToGuest::Tags { number, .. }
            | ToGuest::View { number, .. }
            | ToGuest::Slots { number, .. } => *number,
        };
        let Some(job) = self.jobs.iter_mut().flatten().find(|job| job.awaits(link, number)) else {
            return Some(());
        };
        let lane = job.errand.lane();
        match message {
            ToGuest::Tags { parts, .. } if lane == SCANS => self.take_tags(now, link, &parts),
            ToGuest::View { certificate, path, marks, .. } => {
                job.begin_view(now, link, self.kernel.check_certificate(now, &certificate)?, path)?;
                self.take_marks(marks)?;
            }
            ToGuest::Slots { slots, is_last, .. } => {
                job.add_slots(link, self.kernel.roster(), slots)?;
                if is_last
                    && let Ended::Whole(certified, items, part) =
                        job.end_view(now, link, self.kernel.roster(), &mut self.links)?
                {
                    let Some(taken) = self.kernel.take_view(&certified, &items, part) else {
                        job.note_misfit(self.kernel.roster());
                        return None;
                    };
                    self.keep(&taken.snapshot, items);
                    self.conclude(now, lane, link, taken)?;
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn take_tags(&mut self, now: Time, link: LinkId, parts: &[Tags]) {
        let mut left = self.roster().voters().len() * TAGS_PER_VOTER_MAX;
        for Tags { voted, voters, tags } in parts {
            let voters = Vec::from_iter(voters.iter().take(left));
            left -= voters.len();
            if self.kernel.take_tags(*voted, &voters, tags).len() < voters.len() {
                self.singly_until = now + SUSPECT_FOR;
            }
        }
        if self.jobs[SCANS].as_ref().is_some_and(|job| job.has_shown(link)) {
            let taken = self.kernel.release();
            self.conclude(now, SCANS, link, taken);
        }
    }

    /// [`GuestKernel::marks_polls`].
    pub fn marks_polls(&self) -> stillframe_kernel::MarksPolls {
        self.kernel.marks_polls()
    }

    /// The voters that have answered its open links.
    pub fn gateways(&self) -> impl Iterator<Item = NodeId> {
        let answered = self.links.ids().filter(|link| self.links.is_answered(*link));
        answered
            .flat_map(|link| self.links.voter(link))
            .filter(|it| self.roster().voters().contains(*it))
    }

    /// Takes in those of its saved proofs that hold under this roster.
    pub fn recall(&mut self, marks: Vec<Equivocation>) {
        marks.into_iter().for_each(|proof| _ = self.kernel.convict(proof));
        self.give_marks();
    }

    fn take_marks(&mut self, marks: Vec<Equivocation>) -> Option<()> {
        let known = self.kernel.equivocations().len();
        let are_true = marks.into_iter().take(MARKS_MAX).all(|proof| self.kernel.convict(proof));
        if self.kernel.equivocations().len() > known {
            self.give_marks();
        }
        are_true.then_some(())
    }

    fn give_marks(&mut self) {
        let all = self.kernel.equivocations().values().copied().collect();
        self.outputs.push_back(GuestOutput::Marks(all));
    }

    fn keep(&mut self, snapshot: &Snapshot, items: BTreeMap<NodeId, Arc<Held>>) {
        // A view that came with all its values leaves out the cells that are no longer written.
        let is_shown = |cell| snapshot.part.iter().all(|it| it.slots.contains(slot_of(cell)));
        self.held.retain(|cell, _| !is_shown(*cell) || snapshot.view.version(*cell).seq > 0);
        for (slot, item) in items {
            match snapshot.view.holds(item.entry()) {
                true => self.held.insert(slot, item),
                false => self.held.remove(&slot),
            };
        }
    }

    /// `link` has brought a true view for the job in `lane`. `None` if it is not one that was asked for.
    fn conclude(&mut self, now: Time, lane: usize, link: LinkId, taken: Taken) -> Option<()> {
        let Taken { snapshot, scans } = taken;
        let scanned = |request| GuestOutput::Scanned { request, snapshot: snapshot.clone() };
        self.take_effects();
        self.outputs.extend(scans.into_iter().map(scanned));
        if lane != SCANS {
            let job = self.jobs[lane].as_ref()?;
            if !(job.errand.is_met_by(&snapshot) || lane == UPDATES && self.is_convicted()) {
                return job.is_crossed_in(&snapshot).then_some(());
            }
            let is_late = job.is_late_at(now, link);
            let job = self.finish(now, lane, Some(link))?;
            self.errands_met += u64::from(lane == UPDATES);
            match lane {
                WATCHES => self.watched = Some((job.chosen, snapshot.height())),
                _ => self.late_win = (is_late && !self.has_saved).then_some(job),
            }
        }
        if self.kernel.poll().is_none() {
            let poll = self.finish(now, SCANS, (lane == SCANS).then_some(link));
            if poll.as_ref().is_some_and(|job| job.chosen == self.given_up.0) {
                self.given_up.1 = 0;
            }
            self.unserved_since.take_if(|_| poll.is_some());
            self.date_status(now, poll.map(|job| job.began_at));
        } else if let Some(job) = self.jobs[SCANS].as_mut().filter(|_| lane == SCANS) {
            job.ask_singly(now, &mut self.links, link);
        }
        Some(())
    }

    /// R5: its key has signed two values for one seq, so voters take no more of its entries.
    fn is_convicted(&self) -> bool {
        self.kernel.equivocations().contains_key(&self.me)
    }

    fn finish(&mut self, now: Time, lane: usize, winner: Option<LinkId>) -> Option<Job> {
        let job = self.jobs[lane].take()?;
        self.links.keep(now, Job::leader(self.jobs.iter().flatten()));
        job.end(now, winner, &mut self.links, &mut self.paces[lane]);
        Some(job)
    }

    /// G4.
    fn enter(&mut self, now: Time, link: LinkId, certificate: &Certificate) -> Option<()> {
        // Another gateway may have brought the same news first.
        let Some(later) = self.links.take_ahead(link, self.kernel.roster()) else {
            return self.take_ahead(now, link, certificate);
        };
        if !self.kernel.enter(later.clone(), certificate, Nonce::draw(&mut self.rng)) {
            self.kernel.is_in_force(&later, certificate).then(|| self.is_retired = true)?;
        }
        (self.jobs, self.watched, self.entries) = Default::default();
        (self.has_saved, self.late_win) = (false, None);
        self.wants_poll |= self.is_fed() || self.kernel.has_watches();
        self.follower.iter_mut().for_each(|it| it.move_to(later.clone(), &mut self.links));
        let follower = Follower::of_guest(&later, self.me);
        // A link is for the feed or for asks, from its first bytes on.
        let keeps_link = !self.is_retired && follower.is_some() == self.is_fed();
        if !keeps_link && !self.is_retired {
            (self.follower, self.unserved_since) = (follower, None);
        }
        self.links.move_to(&later, self.me, keeps_link.then_some(link));
        self.give_marks();
        self.outputs.push_back(GuestOutput::Roster(later, certificate.clone().into()));
        Some(())
    }

    fn take_effects(&mut self) {
        while let Some(effect) = self.kernel.poll_effect() {
            self.outputs.push_back(match effect {
                Effect::Updated { request, seq, superseded, snapshot } => {
                    self.has_saved = true;
                    GuestOutput::Updated { request, seq, superseded, snapshot }
                }
                Effect::Advanced { snapshot, .. } => GuestOutput::Advanced(snapshot),
                // No peer compares a light site's copies, so both would go on.
                Effect::Displaced { seq, .. } => {
                    GuestOutput::Halt(Halt::Twin { slot: self.me, seq })
                }
                Effect::Overtaken { round } => GuestOutput::Overtaken(round),
                Effect::Halt(halt) => GuestOutput::Halt(halt),
                _ => unreachable!("a guest neither votes nor stores"),
            });
        }
    }

    /// Does all the work that events and time have made due.
    pub fn advance(&mut self, now: Time) {
        self.deadline = Time::MAX;
        if self.is_retired {
            return;
        }
        self.stall = (self.wait_by(now), now);
        if self.is_fed() {
            return self.advance_fed(now);
        }
        self.give_up_poll(now);
        self.end_stale_poll(now);
        self.plan_poll(now);
        let is_idle = !self.has_calls() && self.unserved_since.is_none();
        self.jobs[SCANS].iter_mut().for_each(|job| job.is_idle = is_idle);
        self.plan_update(now);
        // A first update takes four errands. A liar that dawdles would win each, if each raced it anew with silent ones.
        if let Some((last, job)) = self.late_win.take().zip(self.jobs[UPDATES].as_mut()) {
            job.take_over(now, last, &mut self.links);
        }
        self.plan_watch(now);
        self.links.keep(now, Job::leader(self.jobs.iter().flatten()));
        for lane in 0..Errand::LANES {
            let spare = Job::least_useful(&self.jobs, &self.links);
            if let Some(job) = &mut self.jobs[lane] {
                let (pace, height) = (&self.paces[lane], self.kernel.height());
                let due_at = job.advance(now, &mut self.links, spare, pace, height);
                self.deadline = self.deadline.min(due_at);
            }
        }
        // While the fleet is slow every job is raced, and a handshake for each would slow it further.
        if !self.paces.iter().any(Pace::has_raced_lately) {
            let jobs = &self.jobs;
            self.links.close_spares(|link| jobs.iter().flatten().any(|job| job.uses(link)));
        }
    }

    fn is_due(&mut self, now: Time, at: Time) -> bool {
        self.deadline = self.deadline.min(if at > now { at } else { Time::MAX });
        at <= now
    }

    fn begin(&mut self, now: Time, errand: Errand, chosen: Chosen) {
        let (lane, number) = (errand.lane(), self.links.next_number());
        self.jobs[lane] = Some(Job::new(now, number, errand, chosen, &self.kernel, &self.held));
    }

    /// Stops a poll's view once no client has wanted its slots for a while. A client that asks again at once
    /// keeps it coming, so that a view which takes longer than one call is not begun again from nothing.
    /// Each further view gets eight times as long, so a client that pauses between its calls is served too.
    /// But that client may never return, so only a short pause may hold up one that waits for the next poll.
    fn give_up_poll(&mut self, now: Time) {
        let Some(job) = &mut self.jobs[SCANS] else { return };
        let both = self.kernel.chosen_by_scans().zip(self.kernel.chosen_by_watches());
        let is_wanted = both.is_none_or(|(scanned, watched)| {
            let is_in = |slot| scanned.contains(slot) || watched.contains(slot);
            job.chosen.as_ref().is_some_and(|slots| slots.iter().all(is_in))
        });
        job.unwanted_since = (!is_wanted).then(|| job.unwanted_since.unwrap_or(now));
        let since = job.unwanted_since.filter(|_| job.is_receiving());
        let is_in_the_way = self.kernel.has_scans() || self.kernel.has_watches();
        let most = if is_in_the_way { 4 } else { u32::MAX };
        let grace = WAIT_MAX * 8_u32.saturating_pow(self.given_up.1).min(most);
        if since.is_some_and(|since| self.is_due(now, since + grace))
            && let Some(job) = self.finish(now, SCANS, None)
        {
            self.given_up = (job.chosen, self.given_up.1 + 1);
            self.wants_poll = true;
        }
    }

    /// R17: a poll that has waited so long dates no view. Left in a crowd's lines, such polls would take every turn, and the
    /// lines would never shorten. So a fresh one takes its place if a call waits, and otherwise the guest comes back later.
    /// With no crowd, the wait is its own link's fault, and a late answer is the only kind that it can get.
    fn end_stale_poll(&mut self, now: Time) -> Option<()> {
        let job = self.jobs[SCANS].as_ref().filter(|job| Job::leader([*job]).is_none())?;
        let is_crowded = self.links.is_crowded() || job.are_all_busy(now, &self.links);
        (is_crowded && self.is_due(now, job.began_at + DATE_HOLDS_FOR)).then_some(())?;
        // One that has reached no gateway stands in no line, and must go on dialling.
        let is_in_line = self.links.ids().any(|link| self.links.is_answered(link));
        let share = f64::from(self.rng.next_u32()) / f64::from(u32::MAX);
        let rest = self.spread().mul_f64(share) * u32::from(is_in_line);
        (self.rests_until, self.wants_poll) = (now + rest, true);
        let spare = Job::least_useful(&self.jobs, &self.links);
        let job = self.finish(now, SCANS, None)?;
        self.unserved_since.get_or_insert(job.began_at);
        // The next may get no further than this one, and all its gateways may lie.
        if job.has_tried_all(&self.links) && self.links.may_dial_at() <= now {
            self.links.dial(now, spare);
        }
        Some(())
    }

    fn has_calls(&self) -> bool {
        self.kernel.has_scans() || self.kernel.has_updates() || self.kernel.has_watches()
    }

    /// The time over which the idle guests of a crowd spread their polls.
    fn spread(&self) -> Duration {
        IDLE_POLL_EVERY.min(self.links.crowd * 4)
    }

    /// One poll is out at a time. Scans that begin meanwhile share the next.
    fn plan_poll(&mut self, now: Time) {
        if self.jobs[SCANS].is_some() || !self.has_calls() && !self.is_due(now, self.rests_until) {
            return;
        }
        // R17: watches get only what a recent poll dates, so no gateway can freeze one unnoticed.
        // In a large crowd an idle guest keeps to its rhythm, so that those with calls are served first.
        let spread = self.spread();
        let own_at = match self.kernel.has_watches() {
            true => self.own_poll_at.map(|at| at + DATE_HOLDS_FOR / 2),
            false if self.kernel.floor().is_none() => self.served_at.map(|at| at + spread),
            false if self.links.gateway().is_none() => {
                self.served_at.map(|at| at + UNLINKED_POLL_EVERY.max(spread))
            }
            false => self.served_at.map(|at| at + IDLE_POLL_EVERY),
        };
        let is_own = self.is_due(now, own_at.unwrap_or_default());
        self.wants_poll |= self.kernel.awaits_poll() && self.is_entry_due(now);
        let kernel = &mut self.kernel;
        let needs_floor =
            kernel.floor().is_none() && (kernel.has_updates() || kernel.has_watches());
        let is_needed = kernel.has_scans() || needs_floor || kernel.overdue().is_some();
        if !(std::mem::take(&mut self.wants_poll) || is_own || is_needed) {
            return;
        }
        let mut chosen = kernel.chosen_by_scans();
        if is_own {
            let both = chosen.zip(kernel.chosen_by_watches());
            chosen = both.map(|(scanned, watched)| scanned.iter().chain(watched.iter()).collect());
            self.own_poll_at = Some(now);
        }
        let nonce = kernel.begin_poll(now, &mut self.rng);
        let (effort, singly) = ((now < self.hard_until).into(), now < self.singly_until);
        self.begin(now, Errand::Poll { nonce, effort, singly }, chosen);
        if self.paces[SCANS].is_troubled() {
            self.hard_until = now + SUSPECT_FOR;
        }
    }

    /// One entry is out at a time, at the roster's rate. Updates that come meanwhile share the next.
    fn is_entry_due(&mut self, now: Time) -> bool {
        let Some(gap) = self.roster().light_gap(self.me) else { return false };
        let saved = ENTRIES_SAVED + u32::from(self.credit.is_some());
        self.jobs[UPDATES].is_none()
            && self.kernel.overdue().is_none()
            && has_seq(self.kernel.height().round + 1)
            && self.is_due(now, self.entries.ready_at(gap * saved))
    }

    fn note_rejoined(&mut self) {
        let is_owner = self.roster().limits(self.me).is_some();
        let is_past = is_owner && self.kernel.is_past_earlier_lives();
        if is_past && !std::mem::replace(&mut self.has_rejoined, true) {
            self.outputs.push_back(GuestOutput::Rejoined(self.kernel.height().round));
        }
    }

    fn plan_update(&mut self, now: Time) {
        let Some(gap) = self.kernel.floor().and(self.roster().light_gap(self.me)) else { return };
        let round = self.kernel.height().round;
        self.note_rejoined();
        if self.has_rejoined && (!self.kernel.has_updates() || self.is_convicted()) {
            self.finish(now, UPDATES, None);
        } else if !(self.has_rejoined && self.kernel.awaits_poll()) && self.is_entry_due(now) {
            let entry = self.kernel.sign_update(now);
            // The entries that take the slot count as one, or a slow site's call would time out.
            if entry.is_some() && !self.kernel.needs_second_entry() {
                self.entries.spend(now, gap);
            }
            let (errand, chosen) = match entry {
                Some(entry) => {
                    let padded = Padded::for_gateway(entry.published(), self.kernel.roster());
                    (Errand::Publish(padded), self.kernel.chosen_by_updates())
                }
                None => (Errand::Reach(round + 1), Some(self.kernel.own_slot())),
            };
            self.begin(now, errand, chosen);
        }
    }

    fn plan_watch(&mut self, now: Time) {
        let chosen = self.kernel.has_watches().then(|| self.kernel.chosen_by_watches());
        if self.jobs[WATCHES].as_ref().map(|job| &job.chosen) != chosen.as_ref() {
            self.finish(now, WATCHES, None);
            let Some(chosen) = chosen else { return };
            let last = self.watched.as_ref().filter(|(slots, _)| *slots == chosen);
            let above = last.map(|(_, it)| Height { weight: it.weight.saturating_add(1), ..*it });
            let from = above.unwrap_or_default().max(self.kernel.height());
            self.begin(now, Errand::Watch(from), chosen);
        }
    }

    pub fn poll_output(&mut self) -> Option<GuestOutput> {
        self.outputs.pop_front().or_else(|| self.links.outputs.pop_front())
    }

    /// When to call [`Guest::advance`] if nothing happens first.
    pub fn deadline(&self) -> Time {
        self.deadline
    }
}
