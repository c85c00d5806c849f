//! A guest that is fed every view, and so asks for none. `journal/followers.md` has the design.
//!
//! It keeps links to two voters. One is its **gateway**, which polls for it and takes its entries. Its **upstream**
//! pushes it views, and is the other voter or another follower. So no answer to a poll queues behind a view,
//! and each link is ready to do the work of the other.
//!
//! | Module | Job |
//! |---|---|
//! | `gateways` | keeps the two links, and replaces one that fails |
//! | `upstreams` | whom it takes views from, and when it moves |
//! | `polls` | when it polls, and when it asks again |
//! | `entries` | when it signs, and when it sends again |

mod entries;
mod gateways;
mod polls;
mod upstreams;

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use rand_chacha::rand_core::Rng;
use stillframe_kernel::{DATE_HOLDS_FOR, GuestKernel, Taken};

use self::entries::Entries;
use self::gateways::Gateways;
use self::polls::Polls;
use self::upstreams::Upstreams;
use super::links::Links;
use super::{Guest, GuestOutput, IDLE_POLL_EVERY, LinkId};
use crate::feed::{Feeder, Received, SharedTray, draft_of};
use crate::lattice::Certificate;
use crate::message::feed::{Beat, Down, Up};
use crate::message::guest::ToGateway;
use crate::{NodeId, Roster, Time, Tuning};

/// What the follower's components share during one call.
struct Context<'a> {
    now: Time,
    kernel: &'a mut GuestKernel,
    links: &'a mut Links,
    deadline: &'a mut Time,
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

pub(super) struct Follower {
    gateways: Gateways,
    upstreams: Upstreams,
    polls: Polls,
    entries: Entries,
    /// The links that have ended since the last turn.
    closed: Vec<LinkId>,
    /// What it offers to the followers below it.
    tray: SharedTray,
}

impl Follower {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self::with(SharedTray::at_follower(roster))
    }

    fn with(tray: SharedTray) -> Self {
        let (gateways, upstreams, polls, entries, closed) = Default::default();
        Self { gateways, upstreams, polls, entries, closed, tray }
    }

    /// G4: begins again under `roster`.
    pub fn move_to(&mut self, roster: Arc<Roster>, links: &mut Links) {
        self.tray.lock().move_to(roster);
        let old = std::mem::replace(self, Self::with(self.tray.clone()));
        old.upstreams.close_all(links);
    }

    pub fn note_closed(&mut self, link: LinkId) {
        self.closed.push(link);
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
    /// Has an observer take the feed, as a follower always does.
    pub fn fed(mut self) -> Self {
        self.follower.get_or_insert_with(|| Follower::new(self.kernel.roster().clone()).into());
        self
    }

    pub fn is_fed(&self) -> bool {
        self.follower.is_some()
    }

    /// The voter or the follower that feeds it.
    pub fn upstream(&self) -> Option<NodeId> {
        self.follower.as_ref()?.upstreams.member()
    }

    /// What feeds other followers from this one, on any thread and on the same clock.
    pub fn feeder(&mut self, tuning: &Tuning, waker: Waker) -> Option<Feeder> {
        let (tray, mut entropy) = (self.follower.as_ref()?.tray.clone(), [0; 32]);
        self.rng.fill_bytes(&mut entropy);
        Some(Feeder::at_follower(tray, tuning, waker, entropy))
    }

    fn context(&mut self, now: Time) -> Context<'_> {
        let Self { kernel, links, deadline, .. } = self;
        Context { now, kernel, links, deadline }
    }

    /// A link that has lied is closed.
    pub(super) fn take_fed(&mut self, now: Time, link: LinkId, message: Down) {
        let Some(mut follower) = self.follower.take() else { return self.links.close(link) };
        if self.try_fed(&mut follower, now, link, message).is_none() {
            follower.upstreams.leave(&mut self.context(now), link);
            self.links.close(link);
        }
        self.follower = Some(follower);
    }

    fn try_fed(&mut self, it: &mut Follower, now: Time, link: LinkId, message: Down) -> Option<()> {
        let (is_voters, cx) = (self.links.is_open(link), &mut self.context(now));
        match message {
            Down::Begin { number, has_base, receipt } => {
                cx.send(link, Up::Received(receipt));
                it.upstreams.begin(link, number, has_base)?;
            }
            Down::Cells { cells, receipt } => {
                receipt.inspect(|receipt| cx.send(link, Up::Received(*receipt)));
                let view = it.upstreams.add(cx, link, cells, receipt.is_some())?;
                if let Some(Received { contents, difference, values }) = view {
                    self.outputs.push_back(GuestOutput::Expected(values.into()));
                    self.serve_scans(it, now);
                    let mut tray = it.tray.lock();
                    if tray.is_wanted() {
                        tray.offer.received = Some(difference.into());
                        tray.offer_draft(draft_of(&contents));
                    }
                }
            }
            Down::Certified(certificate, beat) => {
                self.take_certificate(it, now, link, &certificate, beat)?
            }
            Down::Refer(other) => it.upstreams.handle_referral(cx, link, other),
            _ if !is_voters => {}
            Down::Pong(height) => {
                it.gateways.handle_pong(now, link);
                it.upstreams.note_height(cx, link, height);
            }
            Down::Tags { nonce, parts, height } => {
                it.upstreams.note_height(cx, link, height);
                it.polls.handle_tags(cx, &mut it.gateways, link, nonce, &parts);
                self.serve_scans(it, now);
            }
            Down::Marks(proofs) => self.take_marks(proofs)?,
        }
        Some(())
    }

    fn take_certificate(
        &mut self,
        it: &mut Follower,
        now: Time,
        link: LinkId,
        certificate: &Certificate,
        beat: Beat,
    ) -> Option<()> {
        let Some(stream) = it.upstreams.stream(link) else { return Some(()) };
        let contents = stream.certify(&certificate.ballot)?;
        if certificate.height() > self.kernel.height() {
            let certified = self.kernel.check_certificate(now, certificate)?;
            let taken = self.kernel.take_contents(&certified, &contents)?;
            let [wave_in, period] = [beat.wave_in_micros, beat.period_micros]
                .map(|it| Duration::from_micros(it.into()));
            it.tray.lock().offer_snapshot(taken.snapshot.clone(), (now + wave_in, period));
            it.entries.note_beat(now, (wave_in, period), it.gateways.trip());
            it.upstreams.base = Some(contents);
            self.answer(taken);
        }
        it.upstreams.note_certificate(&mut self.context(now), link, certificate.height());
        Some(())
    }

    /// G2, and then F1 for each view that has yet to be certified.
    fn serve_scans(&mut self, it: &Follower, now: Time) {
        let taken = self.kernel.release();
        self.answer(taken);
        for contents in it.upstreams.views() {
            self.kernel.confirm(now, contents).into_iter().for_each(|taken| self.answer(taken));
        }
    }

    fn answer(&mut self, Taken { snapshot, scans }: Taken) {
        self.take_effects();
        let scanned = |request| GuestOutput::Scanned { request, snapshot: snapshot.clone() };
        self.outputs.extend(scans.into_iter().map(scanned));
    }

    pub(super) fn advance_fed(&mut self, now: Time) {
        let Some(mut follower) = self.follower.take() else { return };
        let Follower { gateways, upstreams, polls, entries, closed, .. } = &mut *follower;
        self.served_at = self.served_at.max(polls.take_served(now, &self.kernel));
        self.note_rejoined();
        // R17: watches get only what a recent poll dates.
        let idle = if self.kernel.has_watches() { DATE_HOLDS_FOR / 2 } else { IDLE_POLL_EVERY };
        let is_idle = self.is_due(now, self.served_at.map_or(Time::ZERO, |at| at + idle));
        let is_convicted = self.is_convicted();
        let Self { kernel, links, deadline, rng, wants_poll, .. } = self;
        let cx = &mut Context { now, kernel, links, deadline };
        gateways.advance(cx, upstreams);
        upstreams.advance(cx, gateways, std::mem::take(closed));
        if let Some(gateway) = gateways.choose(upstreams) {
            *wants_poll |= !is_convicted && entries.advance(cx, gateways, gateway);
            polls.advance(cx, rng, gateways, gateway, std::mem::take(wants_poll) || is_idle);
        }
        self.follower = Some(follower);
    }
}
