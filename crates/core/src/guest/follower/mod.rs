//! A guest that is fed every view, and so asks for none. `journal/followers.md` has the design.
//!
//! It keeps links to two voters. One is its **gateway**, which polls for it and takes its entries. Its **upstream**
//! pushes it views, and is the other voter or another follower. So no answer to a poll queues behind a view,
//! and each link is ready to do the work of the other. While the other voter has room it polls too, so that no scan
//! waits for one paused machine.
//!
//! | Module | Job |
//! |---|---|
//! | `host` | what it needs of the guest or the voter that runs it |
//! | `gateways` | keeps the two links, and replaces one that fails |
//! | `news` | keeps dials out of the way of a long change of the roster |
//! | `upstreams` | whom it takes views from, and when it moves |
//! | `unpacking` | the work on a view that another thread can do |
//! | `gauge` | whether a late upstream leaves a long link idle |
//! | `scope` | which slots it is fed |
//! | `standard` | how long it expects either to take |
//! | `polls` | when it polls, through which voters, and when it asks again |
//! | `heats` | which of its two voters keeps answering late |
//! | `aim` | when it signs |
//! | `entries` | sends its entries, and repeats those that are left out |

mod aim;
mod entries;
mod gateways;
mod gauge;
mod heats;
mod host;
mod news;
mod polls;
mod scope;
mod standard;
#[cfg(all(test, feature = "stand-in"))]
mod tests;
mod unpacking;
mod upstreams;

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use rand_chacha::rand_core::Rng;
use stillframe_kernel::{Chosen, Contents, DATE_HOLDS_FOR};

use self::entries::Entries;
use self::gateways::Gateways;
pub(crate) use self::host::Host;
use self::polls::Polls;
use self::scope::Scope;
pub(super) use self::unpacking::Loan;
pub use self::unpacking::{UnpackedView, ViewUnpacking};
use self::upstreams::Upstreams;
use super::links::Links;
use super::{Guest, GuestOutput, IDLE_POLL_EVERY, LinkId};
use crate::feed::{Feeder, Received, SharedTray, draft_of};
use crate::lattice::Certificate;
use crate::message::Position;
use crate::message::feed::{Beat, Down, Up};
use crate::message::guest::ToGateway;
use crate::{NodeId, Roster, Snapshot, Time, Tuning};

/// What the follower's components share during one call.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub kernel: &'a mut dyn Host,
    pub links: &'a mut Links,
    pub deadline: &'a mut Time,
}

impl Context<'_> {
    /// Whether `at` has come. If not, the follower will be woken then.
    fn is_due(&mut self, at: Time) -> bool {
        *self.deadline = (*self.deadline).min(if at > self.now { at } else { Time::MAX });
        at <= self.now
    }

    /// Has another turn follow, in which what has changed sets its timers.
    fn go_on_soon(&mut self) {
        self.is_due(self.now + Duration::from_micros(1));
    }

    fn send(&mut self, link: LinkId, message: Up) {
        self.links.outputs.push_back(GuestOutput::Send { link, message: ToGateway::Feed(message) });
    }
}

pub(crate) struct Follower {
    gateways: Gateways,
    upstreams: Upstreams,
    scope: Scope,
    polls: Polls,
    entries: Entries,
    /// The links that have ended since the last turn.
    closed: Vec<LinkId>,
    /// It has had use for a poll since it last had a gateway.
    wants_poll: bool,
    /// What it offers to the followers below it.
    tray: SharedTray,
    /// When its next timer is due.
    due_at: Time,
}

impl Follower {
    fn new(roster: Arc<Roster>) -> Self {
        Self::with(SharedTray::at_follower(roster))
    }

    /// A guest is fed unless it is a light site. Under wire version 8 its voters may have no feed, so an observer
    /// then asks as a light site does.
    pub fn of_guest(roster: &Arc<Roster>, id: NodeId) -> Option<Box<Self>> {
        let is_observer = roster.limits(id).is_none() && roster.has_takes();
        (roster.is_follower(id) || is_observer).then(|| Self::new(roster.clone()).into())
    }

    /// For a voter, which holds `snapshot` already, and needs every slot.
    pub fn with_view(roster: Arc<Roster>, snapshot: &Snapshot) -> Self {
        let (scope, upstreams) = (Scope::default(), Upstreams::new(None));
        let mut follower = Self { scope, upstreams, ..Self::new(roster) };
        follower.upstreams.set_base(Contents::of(snapshot).into());
        follower
    }

    /// The voter or the follower that feeds it.
    pub fn upstream(&self) -> Option<NodeId> {
        self.upstreams.member()
    }

    /// Whether that link brings views, or is racing the one that does.
    pub fn is_feeding(&self, link: LinkId) -> bool {
        self.upstreams.is_feeding(link)
    }

    fn with(tray: SharedTray) -> Self {
        let (gateways, polls, entries, closed, wants_poll) = Default::default();
        let scope = Scope::new(&tray.lock().offer.roster);
        let upstreams = Upstreams::new(scope.chosen());
        Self {
            gateways,
            upstreams,
            scope,
            polls,
            entries,
            closed,
            wants_poll,
            tray,
            due_at: Time::MAX,
        }
    }

    /// G4: begins again under `roster`. The first view there can come as its difference from the last.
    pub fn move_to(&mut self, roster: Arc<Roster>, links: &mut Links) {
        self.tray.lock().move_to(roster);
        let old = std::mem::replace(self, Self::with(self.tray.clone()));
        self.scope.carry_on(&old.scope);
        self.upstreams = old.upstreams.begin_again(self.scope.chosen(), links);
    }

    pub fn note_closed(&mut self, link: LinkId) {
        self.closed.push(link);
    }

    pub fn note_part_of_change(&mut self, now: Time, link: LinkId, links: &Links) {
        self.gateways.news.note_part(now, link, links);
    }

    /// When its oldest open poll began.
    pub fn polling_since(&self) -> Option<Time> {
        self.polls.open_since()
    }

    /// Whether an entry or a round is awaited, and how many have come.
    pub fn work(&self) -> (bool, u64) {
        self.entries.work()
    }
}

impl Guest {
    pub fn is_fed(&self) -> bool {
        self.follower.is_some()
    }

    /// Whether a further update would only replace one that is not to be signed yet. If so, it need not be handled
    /// until just before the next message or turn.
    pub fn can_updates_wait(&self) -> bool {
        self.is_fed() && self.kernel.has_updates() && self.kernel.has_unsigned_update()
    }

    /// The voter or the follower that feeds it.
    pub fn upstream(&self) -> Option<NodeId> {
        self.follower.as_ref()?.upstream()
    }

    /// How it is fed, if it takes the feed.
    pub fn position(&self) -> Option<Position> {
        self.follower.as_ref().map(|it| it.gateways.position(&it.upstreams))
    }

    /// The slots that it is fed, if those are not all (F2).
    pub fn chosen_slots(&self) -> Chosen {
        self.follower.as_ref()?.scope.chosen()
    }

    /// What feeds other followers from this one, on any thread and on the same clock.
    pub fn feeder(&mut self, tuning: &Tuning, waker: Waker) -> Option<Feeder> {
        let (tray, mut entropy) = (self.follower.as_ref()?.tray.clone(), [0; 32]);
        self.rng.fill_bytes(&mut entropy);
        Some(Feeder::at_follower(tray, tuning, waker, entropy))
    }

    /// Lends the follower this guest as its host.
    fn follow(&mut self, now: Time, act: impl FnOnce(&mut Follower, &mut Context)) -> Option<()> {
        let mut follower = self.follower.take()?;
        let (mut links, mut deadline) = (std::mem::take(&mut self.links), self.deadline);
        let cx = &mut Context { now, kernel: self, links: &mut links, deadline: &mut deadline };
        act(&mut follower, cx);
        (self.follower, self.links, self.deadline) = (Some(follower), links, deadline);
        Some(())
    }

    pub(super) fn take_fed(&mut self, now: Time, link: LinkId, message: Down) {
        if self.follow(now, |it, cx| it.handle_message(cx, link, message)).is_none() {
            self.links.close(link);
        }
        // A status may wait for this, and no timer need follow.
        self.note_served(now);
    }

    /// R17: `link` shows a certificate ahead of its view, so that the view's time does not count. `None` if it is false.
    pub(super) fn take_ahead(
        &mut self,
        now: Time,
        link: LinkId,
        certificate: &Certificate,
    ) -> Option<()> {
        let is_due = self
            .follower
            .as_mut()
            .is_some_and(|it| it.upstreams.expects(link, certificate.height()));
        if is_due && certificate.height() > self.kernel.height() {
            self.kernel.check_certificate(now, certificate)?;
        }
        Some(())
    }

    fn note_served(&mut self, now: Time) {
        let mut began_at = None;
        self.follow(now, |it, cx| began_at = it.take_served(cx));
        self.date_status(now, began_at);
    }

    pub(super) fn advance_fed(&mut self, now: Time) {
        self.note_served(now);
        self.note_rejoined();
        // R17: watches get only what a recent poll dates.
        let idle = if self.kernel.has_watches() { DATE_HOLDS_FOR / 2 } else { IDLE_POLL_EVERY };
        let is_idle = self.is_due(now, self.served_at.map_or(Time::ZERO, |at| at + idle));
        let wants_poll = std::mem::take(&mut self.wants_poll) || is_idle;
        let may_write = !self.is_convicted();
        self.follow(now, |it, cx| it.advance(cx, may_write, wants_poll));
    }
}

impl Follower {
    /// A link that has lied is closed.
    pub fn handle_message(&mut self, cx: &mut Context, link: LinkId, message: Down) {
        if self.take(cx, link, message).is_none() {
            self.leave_liar(cx, link);
        }
    }

    fn leave_liar(&mut self, cx: &mut Context, link: LinkId) {
        self.upstreams.leave(cx, link);
        cx.links.close(link);
    }

    fn take_unpacked(&mut self, cx: &mut Context, unpacked: UnpackedView) {
        let (link, _) = unpacked.source;
        let Some(view) = self.upstreams.take_unpacked(unpacked) else {
            return self.leave_liar(cx, link);
        };
        let Some(Received { contents, difference, values }) = view else { return };
        cx.kernel.expect(values);
        self.serve_scans(cx);
        let mut tray = self.tray.lock();
        if tray.is_wanted() {
            tray.offer.received = Some(difference.into());
            tray.offer_draft(draft_of(&contents));
        }
    }

    fn take(&mut self, cx: &mut Context, link: LinkId, message: Down) -> Option<()> {
        match message {
            Down::Begin { number, has_base, receipt } => {
                cx.send(link, Up::Received(receipt));
                self.upstreams.begin(link, number, has_base)?;
            }
            Down::Path(path) => {
                self.upstreams.stream(link).map_or(Some(()), |it| it.set_path(*path))?
            }
            Down::Cells { cells, receipt } => {
                receipt.inspect(|receipt| cx.send(link, Up::Received(*receipt)));
                let work = self.upstreams.add(cx, link, cells, receipt.is_some());
                if let Some(work) = work.and_then(|it| cx.kernel.lend(it)) {
                    self.take_unpacked(cx, work.run());
                }
            }
            Down::Certified(certificate, beat) => {
                self.take_certificate(cx, link, &certificate, beat)?
            }
            Down::Refer(other) => self.upstreams.handle_referral(cx, link, other),
            _ if !cx.links.is_open(link) => {}
            Down::Pong(height) => {
                let lead = height.round.saturating_sub(cx.kernel.height().round);
                self.gateways.handle_pong(cx.now, link, lead);
                cx.links.note_listed();
                self.upstreams.note_height(cx, link, height, None);
            }
            room if room == Down::ROOM => self.gateways.note_room(link),
            Down::Tags { nonce, parts, height } => {
                self.polls.handle_tags(cx, &mut self.gateways, link, nonce, &parts);
                self.upstreams.note_height(cx, link, height, Some(nonce));
                self.serve_scans(cx);
            }
            Down::Marks(proofs) => cx.kernel.take_marks(proofs)?,
        }
        Some(())
    }

    fn take_certificate(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        certificate: &Certificate,
        beat: Beat,
    ) -> Option<()> {
        let Some(stream) = self.upstreams.stream(link) else { return Some(()) };
        let contents = stream.certify(&certificate.ballot)?;
        // An idle fleet has no higher view to show the slots that it has just chosen.
        let is_awaited =
            certificate.height() == cx.kernel.height() && self.upstreams.has_chosen_anew();
        if certificate.height() > cx.kernel.height() || is_awaited {
            self.entries.sign_early(cx);
            let snapshot = cx.kernel.adopt(cx.now, certificate, &contents)?;
            let (wave_in, period) =
                self.upstreams.note_higher(cx, contents, beat, self.gateways.clear_trip());
            self.tray.lock().offer_snapshot(snapshot, (cx.now + wave_in, period));
            self.entries.note_beat(cx, (wave_in, period), self.gateways.trip());
        }
        self.upstreams.note_certificate(cx, link, certificate.height());
        Some(())
    }

    fn serve_scans(&self, cx: &mut Context) {
        cx.kernel.serve_scans(cx.now, &mut self.upstreams.views());
    }

    /// When the newest poll began that a view has settled since the last call. Call it before each turn.
    pub fn take_served(&mut self, cx: &Context) -> Option<Time> {
        let began_at = self.polls.take_served(cx.now, cx.kernel, self.gateways.slack());
        began_at.inspect(|at| self.entries.fresh_at = *at)
    }

    /// `wants_poll`: there is use for a poll, though no scan may wait.
    pub fn advance(&mut self, cx: &mut Context, may_write: bool, wants_poll: bool) {
        if self.scope.advance(cx) {
            self.upstreams.choose(cx, self.scope.chosen());
            self.tray.lock().move_to(cx.kernel.roster().clone());
        }
        let Self { gateways, upstreams, polls, entries, closed, .. } = self;
        self.wants_poll |= wants_poll;
        cx.now.checked_sub(self.due_at).into_iter().for_each(|it| gateways.lateness.note_timer(it));
        gateways.advance(cx, upstreams);
        upstreams.advance(cx, gateways, std::mem::take(closed), cx.kernel.has_lent());
        if let Some(gateway) = gateways.choose(cx, upstreams) {
            self.wants_poll |= may_write && entries.advance(cx, gateways, gateway);
            // Only a poll shows whether the upstream withholds the view that has its entry.
            self.wants_poll |= entries.work().0
                && !upstreams.is_skipping()
                && upstreams.take_overdue(cx, gateways);
            let is_arriving = cx.kernel.has_reliable_links() && upstreams.is_receiving();
            polls.advance(
                cx,
                gateways,
                gateway,
                (std::mem::take(&mut self.wants_poll), is_arriving),
            );
        }
        self.due_at = *cx.deadline;
    }
}
