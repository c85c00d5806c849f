//! Keeps links to two voters, and replaces one that falls silent or keeps failing the follower.

use std::time::Duration;

use super::upstreams::Upstreams;
use super::{Context, LinkId};
use crate::Time;
use crate::context::doubled;
use crate::message::feed::Up;
use crate::samples::Samples;

const KEPT: usize = 2;
/// Pings time the way to a voter, keep it open through NAT, and show whether the upstream lags.
const PING_EVERY: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_secs(8);
/// More voters are dialled after this long. With one link, the follower looks for a second ever more rarely.
const DIAL_AFTER: Duration = Duration::from_millis(250);
/// A gateway is replaced once it has failed this many times more than it has served.
pub(super) const STRIKES_MAX: u32 = 3;
/// When the whole fleet is slow, handshakes must not slow it further.
const REPLACE_EVERY: Duration = Duration::from_secs(1);

struct Gateway {
    link: LinkId,
    pinged_at: Time,
    awaits_pong: bool,
    /// The first ping waits for the handshake, so it times nothing.
    has_answered: bool,
    strikes: u32,
}

#[derive(Default)]
pub(super) struct Gateways {
    /// Oldest first.
    all: Vec<Gateway>,
    /// The links of those whose handshakes have ended.
    ready: Vec<LinkId>,
    trips: Samples<5>,
    dial_at: Time,
    dials: u32,
    replace_at: Time,
}

impl Gateways {
    pub fn links(&self) -> &[LinkId] {
        &self.ready
    }

    /// The link for polls and entries: if possible, one that carries no views.
    pub fn choose(&self, upstreams: &Upstreams) -> Option<LinkId> {
        self.ready.iter().copied().min_by_key(|link| upstreams.is_feeding(*link))
    }

    /// The usual round trip to a gateway.
    pub fn trip(&self) -> Duration {
        self.trips.usual()
    }

    /// A busy machine has some quick ones, and a slow link has none.
    pub fn least_trip(&self) -> Duration {
        self.trips.least()
    }

    fn find(&mut self, link: LinkId) -> Option<&mut Gateway> {
        self.all.iter_mut().find(|it| it.link == link)
    }

    pub fn handle_pong(&mut self, now: Time, link: LinkId) {
        let Some(gateway) = self.find(link).filter(|it| it.awaits_pong) else { return };
        let trip = gateway.has_answered.then(|| now - gateway.pinged_at);
        (gateway.awaits_pong, gateway.has_answered) = (false, true);
        trip.into_iter().for_each(|trip| self.trips.add(trip));
    }

    pub fn strike(&mut self, link: LinkId, strikes: u32) {
        self.find(link)
            .into_iter()
            .for_each(|it| it.strikes = (it.strikes + strikes).min(STRIKES_MAX));
    }

    pub fn note_served(&mut self, link: LinkId) {
        self.find(link).into_iter().for_each(|it| it.strikes = it.strikes.saturating_sub(1));
    }

    pub fn advance(&mut self, cx: &mut Context, upstreams: &Upstreams) {
        self.close_failed(cx, upstreams);
        let answered = Vec::from_iter(cx.links.ids().filter(|link| cx.links.is_answered(*link)));
        if answered.len() > self.ready.len() {
            (self.dial_at, self.dials) = Default::default();
        }
        self.ready.retain(|link| answered.contains(link));
        let new = Vec::from_iter(answered.into_iter().filter(|link| !self.ready.contains(link)));
        self.ready.extend(new.into_iter().take(KEPT - self.ready.len()));
        if self.ready.len() >= KEPT.min(cx.kernel.roster().voters().len()) {
            let spare = Vec::from_iter(cx.links.ids().filter(|link| !self.ready.contains(link)));
            spare.into_iter().for_each(|link| cx.links.close(link));
        } else if cx.is_due(self.dial_at.max(cx.links.may_dial_at())) {
            cx.links.dial(cx.now, None);
            self.dials += u32::from(!self.ready.is_empty());
            self.dial_at = cx.now + doubled(DIAL_AFTER, self.dials / 4, SILENCE_MAX);
            cx.is_due(self.dial_at);
        }
        self.ping(cx);
    }

    /// One that feeds is left to the [`Upstreams`], since a view can take long on a thin link.
    fn close_failed(&mut self, cx: &mut Context, upstreams: &Upstreams) {
        for Gateway { link, pinged_at, awaits_pong, strikes, .. } in &self.all {
            let Some(heard_at) = cx.links.heard_at(*link) else { continue };
            let has_failed = *strikes >= STRIKES_MAX && !upstreams.is_feeding(*link);
            if *awaits_pong && cx.is_due(heard_at.max(*pinged_at) + SILENCE_MAX) {
                cx.links.close(*link);
            } else if has_failed && cx.is_due(self.replace_at) {
                self.replace_at = cx.now + REPLACE_EVERY;
                cx.links.close(*link);
            }
        }
    }

    fn ping(&mut self, cx: &mut Context) {
        self.all.retain(|it| cx.links.is_open(it.link));
        for link in Vec::from_iter(cx.links.ids()) {
            let old = self.find(link);
            if old
                .as_ref()
                .is_some_and(|it| it.awaits_pong || !cx.is_due(it.pinged_at + PING_EVERY))
            {
                continue;
            }
            let (pinged_at, awaits_pong) = (cx.now, true);
            match old {
                Some(old) => *old = Gateway { pinged_at, awaits_pong, ..*old },
                None => self.all.push(Gateway {
                    link,
                    pinged_at,
                    awaits_pong,
                    has_answered: false,
                    strikes: 0,
                }),
            }
            cx.send(link, Up::Ping { roster: cx.kernel.roster().number() });
            cx.is_due(cx.now + SILENCE_MAX);
        }
    }
}
