//! Signs a follower's entries when its [`Aim`] says, and sends them again while they are left out.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Held;

use super::aim::{Aim, Sighting};
use super::gateways::{Gateways, STRIKES_MAX};
use super::{Context, LinkId};
use crate::Time;
use crate::context::doubled;
use crate::guest::pace::WAIT_MAX;
use crate::lattice::{Round, Seq, has_seq, may_cut};
use crate::message::feed::Up;
use crate::samples::Samples;
use crate::spread::FREE_BYTES_MIN;
use crate::timing::CALL_TIMEOUT;

const SLACK: Duration = Duration::from_millis(130);
const FIRST_GUESS: Duration = Duration::from_millis(300);
/// If this many views that could have its entry come without it, the fault is the gateway's, and not the fleet's or the link's.
/// A far follower allows one more.
const PASSED_OVER_AFTER: u32 = 4;

/// A wait for the slot to rise, or else for the round to end.
#[derive(Clone, Copy)]
struct Wait {
    /// The slot's seq and the round when it began.
    seq: Seq,
    round: Round,
    began_at: Time,
    /// How many views of new rounds have come since, leaving out those that were on their way as it was sent.
    /// One counts twice if no round was skipped, since it cannot then have been long in coming.
    views: u32,
    repeated_at: Time,
    repeats: u32,
    link: LinkId,
}

#[derive(Default)]
pub(super) struct Entries {
    aim: Aim,
    /// That of its highest view, at its last turn.
    round: Round,
    /// Its gateway at its last turn, until that is used to sign early.
    gateway: Option<LinkId>,
    /// Its last entry, until a view covers that.
    uncovered: Option<Arc<Held>>,
    /// The gateways that have it, and since when.
    sent: BTreeMap<LinkId, Time>,
    /// How many takes it has signed since its last write.
    takes: u32,
    wait: Option<Wait>,
    /// When the last wait began for which it has polled.
    polled_for: Option<Time>,
    /// When the newest poll began that a view has settled.
    pub fresh_at: Time,
    to_end: Samples<9>,
    ended: u64,
}

impl Entries {
    pub fn work(&self) -> (bool, u64) {
        (self.wait.is_some(), self.ended)
    }

    /// A higher certificate is about to be taken.
    pub fn sign_early(&mut self, cx: &mut Context) {
        let link =
            self.gateway.take().filter(|it| cx.links.is_open(*it) && self.uncovered.is_some());
        if let Some(link) =
            link.filter(|_| self.aim.must_sign_before_view() && cx.kernel.has_unsigned_update())
        {
            self.sign(cx).then(|| self.send(cx, link));
        }
    }

    /// A certificate has been taken, with word of the next wave.
    pub fn note_beat(
        &mut self,
        cx: &Context,
        (wave_in, period): (Duration, Duration),
        trip: Duration,
    ) {
        let Some(view) = cx.kernel.highest() else { return };
        let (round, shown) = (view.round(), view.view.seq(cx.kernel.id()));
        let has_entry_out = self.uncovered.as_ref().is_some_and(|it| it.entry().seq > shown);
        self.aim.note_view(cx.now, Sighting { round, wave_in, period, shown, has_entry_out }, trip);
    }

    /// Says whether it is time for a poll, which shows whether the upstream lags.
    pub fn advance(&mut self, cx: &mut Context, gateways: &mut Gateways, link: LinkId) -> bool {
        let me = cx.kernel.id();
        let Some(view) = cx.kernel.highest().filter(|_| cx.kernel.is_owner()) else { return false };
        let (seq, round) = (view.view.seq(me), view.round());
        let had_entry = self.uncovered.is_some();
        self.uncovered.take_if(|it| it.entry().seq <= seq || !may_cut(it.entry().seq, round + 1));
        let has_ended =
            |it: &mut Wait| seq > it.seq || self.uncovered.is_none() && round > it.round;
        if let Some(wait) = self.wait.take_if(has_ended) {
            had_entry.then(|| self.to_end.add(cx.now - wait.began_at));
            (had_entry && wait.repeats == 0).then(|| gateways.note_entry(wait.link, true));
            self.ended += 1;
        }
        let rounds = round.saturating_sub(std::mem::replace(&mut self.round, round));
        if let Some(wait) =
            self.wait.as_mut().filter(|it| cx.now > it.repeated_at + gateways.trip())
        {
            wait.views += u32::from(rounds > 0) + u32::from(rounds == 1);
        }
        let has_rejoined = cx.kernel.is_past_earlier_lives();
        if has_rejoined && !cx.kernel.has_updates() || !has_seq(round + 1) {
            self.wait = None;
            return false;
        }
        // R17: an overdue entry needs a poll, and no round.
        let awaits_poll = cx.kernel.overdue().is_some();
        let has_reason = cx.kernel.has_unsigned_update() || self.uncovered.is_none();
        let is_time = cx.is_due(self.aim.sign_at);
        self.gateway = Some(link);
        if has_reason && is_time && self.sign(cx) {
            self.send(cx, link);
        }
        is_time.then(|| self.aim.note_turn(None));
        if self.wait.is_none() && (self.uncovered.is_some() || is_time && !awaits_poll) {
            self.uncovered.is_none().then(|| self.send(cx, link));
            let (began_at, repeated_at) = (cx.now, cx.now);
            self.wait =
                Some(Wait { seq, round, began_at, views: 0, repeated_at, repeats: 0, link });
        }
        self.is_overdue(cx, gateways.slack()) | self.repeat(cx, gateways, link)
    }

    /// True once for a wait that is half as long again as usual. A poll costs far less than a repeat, and a site
    /// that only writes has no other way to find that its upstream lags.
    fn is_overdue(&mut self, cx: &mut Context, slack: Duration) -> bool {
        let began_at = self.wait.map(|it| it.began_at).filter(|_| !self.to_end.is_empty());
        let is_due = |at: &Time| cx.is_due(*at + self.to_end.usual() * 3 / 2 + slack);
        let overdue = began_at.filter(|_| began_at != self.polled_for).filter(is_due);
        self.polled_for = overdue.or(self.polled_for);
        overdue.is_some()
    }

    fn sign(&mut self, cx: &mut Context) -> bool {
        let Some(held) = cx.kernel.sign_update(cx.now) else { return false };
        crate::trace::event(crate::trace::Work::Round, "entry", &[held.entry().seq]);
        crate::trace::step("xsign", cx.kernel.id(), &[held.entry().seq]);
        self.aim.note_turn(Some(held.entry().seq));
        self.takes = if held.entry().is_take() { self.takes.saturating_add(1) } else { 0 };
        (self.uncovered, self.sent) = (Some(held), BTreeMap::new());
        true
    }

    /// With no entry to send, it needs a later round in which to sign one. An entry that is sent again travels whole
    /// among the voters, so a gateway gets it again only once a call would have timed out.
    fn send(&mut self, cx: &mut Context, link: LinkId) {
        let Some(held) = &self.uncovered else { return cx.send(link, Up::CallRound) };
        let held_for = CALL_TIMEOUT * u32::from(cx.kernel.has_reliable_links());
        self.sent.retain(|_, at| cx.now < *at + held_for);
        if let Entry::Vacant(place) = self.sent.entry(link) {
            place.insert(cx.now);
            cx.send(link, Up::Publish(held.published().into()));
        }
    }

    /// Has the other voter take it too. Says whether it was late.
    fn repeat(&mut self, cx: &mut Context, gateways: &mut Gateways, gateway: LinkId) -> bool {
        let usual = if self.to_end.is_empty() { FIRST_GUESS } else { self.to_end.usual() };
        let usual = usual.max(cx.kernel.link_delay().min(WAIT_MAX * 2));
        let patience = usual * 2 + SLACK + gateways.slack();
        let late_at = |it: &Wait| it.repeated_at + doubled(patience, it.repeats, WAIT_MAX);
        let Some(wait) = &mut self.wait else { return false };
        let is_lost = !cx.links.is_open(wait.link);
        let is_passed_over = wait.views >= PASSED_OVER_AFTER + 2 * u32::from(gateways.is_far());
        // Only a large value may have to wait for its turn. For others, no gateway can teach a longer wait.
        let is_small = self.uncovered.as_ref().is_some_and(|it| it.value().len() <= FREE_BYTES_MIN);
        if !(is_lost || is_passed_over && is_small || cx.is_due(late_at(wait))) {
            return false;
        }
        let may_rest = self.uncovered.is_some() && !is_small;
        (is_passed_over && !may_rest).then(|| gateways.note_entry(wait.link, false));
        if wait.repeats >= STRIKES_MAX {
            gateways.strike(wait.link, STRIKES_MAX);
            // While no one else writes, no view comes to show that it was passed over. But a poll does.
            (self.fresh_at >= wait.repeated_at).then(|| gateways.dismiss(wait.link));
        }
        let (views, repeats) =
            (if is_passed_over { 0 } else { wait.views }, wait.repeats + u32::from(!is_lost));
        *wait = Wait { views, repeated_at: cx.now, repeats, link: gateway, ..*wait };
        cx.is_due(late_at(wait));
        // A relay passes each seq on only once. But only the last take counts (R23), so each gets twice the time of
        // the one before. Otherwise a follower whose entries always land late would never write.
        let is_take = self.uncovered.as_ref().is_some_and(|it| it.entry().is_take());
        let may_land = is_take && repeats < 2_u32.saturating_pow(self.takes);
        (is_passed_over && self.uncovered.is_some() && !may_land).then(|| self.sign(cx));
        for link in gateways.links() {
            self.send(cx, *link);
            self.uncovered.is_some().then(|| cx.send(*link, Up::CallRound));
        }
        true
    }
}
