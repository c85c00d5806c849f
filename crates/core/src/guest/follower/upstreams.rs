//! Whom a follower takes its views from, and when it moves.
//!
//! It leaves an upstream that still answers only for a **rival** that has done better. A rival is a voter that says
//! that it is ahead, or a follower that the upstream has referred to. So a false word costs some bytes and no wait.

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Contents;

use super::gateways::Gateways;
use super::{Context, GuestOutput, LinkId, Links};
use crate::context::{Budget, doubled};
use crate::feed::{Received, Stream};
use crate::guest::pace::WAIT_MAX;
use crate::lattice::Height;
use crate::message::feed::{Cell, Up};
use crate::samples::Samples;
use crate::{NodeId, Time};

const LAG_SLACK: Duration = Duration::from_millis(100);
/// The time in which a view is arriving may be the link's, and a rival would only share that. So this much of it is no lag.
const ARRIVING_MAX: Duration = Duration::from_secs(3);
/// Each rival that fails leaves the next twice as long, so that any view can come in the end.
const RACE_MAX: Duration = Duration::from_secs(600);
/// After two followers have failed it, it stays with voters for about this long.
const BAD_FOLLOWER_COSTS: Duration = Duration::from_secs(60);

struct Upstream {
    link: LinkId,
    member: NodeId,
    is_voter: bool,
    number: u32,
    /// What it has said that it holds, until the upstream has begun.
    base: Option<Arc<Contents>>,
    stream: Option<Stream>,
    /// For how long views have been arriving in all, up to their last piece, and when that came if more are to follow.
    arriving: (Duration, Option<Time>),
}

/// That a voter's snapshot is of `height`.
#[derive(Clone, Copy)]
struct Claim {
    link: LinkId,
    height: Height,
    at: Time,
    /// [`Upstream::arriving`] then.
    arriving: Duration,
}

struct Rival {
    upstream: Upstream,
    /// It wins with a certificate that is this high.
    goal: Height,
    ends_at: Time,
}

#[derive(Default)]
pub(super) struct Upstreams {
    /// The follower's highest view.
    pub base: Option<Arc<Contents>>,
    current: Option<Upstream>,
    rival: Option<Rival>,
    /// The oldest that the follower has yet to reach, and how long the last few took.
    claim: Option<Claim>,
    lags: Samples<9>,
    failed_rivals: u32,
    bad_followers: Budget,
}

impl Upstreams {
    fn all(&self) -> impl Iterator<Item = &Upstream> {
        self.current.iter().chain(self.rival.as_ref().map(|it| &it.upstream))
    }

    fn find(&mut self, link: LinkId) -> Option<&mut Upstream> {
        let rival = self.rival.as_mut().map(|it| &mut it.upstream);
        self.current.iter_mut().chain(rival).find(|it| it.link == link)
    }

    fn arriving(&self) -> Duration {
        self.current.as_ref().map(|it| it.arriving.0).unwrap_or_default()
    }

    pub fn member(&self) -> Option<NodeId> {
        self.current.as_ref().map(|it| it.member)
    }

    pub fn is_feeding(&self, link: LinkId) -> bool {
        self.all().any(|it| it.link == link)
    }

    pub fn stream(&mut self, link: LinkId) -> Option<&mut Stream> {
        self.find(link)?.stream.as_mut()
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<Contents>> {
        self.all().flat_map(|it| &it.stream).flat_map(Stream::views)
    }

    /// `None` if the upstream has lied.
    pub fn begin(&mut self, link: LinkId, number: u32, has_base: bool) -> Option<()> {
        if let Some(it) = self.find(link).filter(|it| it.number == number) {
            it.stream.is_none().then_some(())?;
            it.stream = Some(Stream::from_base(it.base.take().filter(|_| has_base)));
        }
        Some(())
    }

    /// Returns the view that the cells end, if they do. `None` if the upstream has lied.
    pub fn add(
        &mut self,
        cx: &Context,
        link: LinkId,
        cells: Vec<Cell>,
        is_last: bool,
    ) -> Option<Option<Received>> {
        let Some(Upstream { stream: Some(stream), arriving, .. }) = self.find(link) else {
            return Some(None);
        };
        *arriving =
            (arriving.0 + cx.now - arriving.1.unwrap_or(cx.now), (!is_last).then_some(cx.now));
        stream.add(cx.kernel.roster(), cells)?;
        if is_last { stream.end_view(cx.kernel.roster()).map(Some) } else { Some(None) }
    }

    /// The voter at `link` says that its snapshot is of this height.
    pub fn note_height(&mut self, cx: &Context, link: LinkId, height: Height) {
        if height > cx.kernel.height() && !self.is_feeding(link) {
            let arriving = self.arriving();
            self.claim.get_or_insert(Claim { link, height, at: cx.now, arriving });
        }
    }

    /// `link` has brought a certificate of this height. It is true, or no higher than the follower's.
    pub fn note_certificate(&mut self, cx: &mut Context, link: LinkId, height: Height) {
        let met = self.claim.take_if(|it| it.height <= height);
        if let Some(rival) = self.rival.take_if(|it| it.upstream.link == link && it.goal <= height)
        {
            (self.failed_rivals, self.claim) = (0, None);
            let has_lagged = rival.upstream.is_voter;
            if let Some(old) = self.current.replace(rival.upstream) {
                self.unsubscribe(cx, old, has_lagged);
            }
        } else if let Some(Claim { at, .. }) = met {
            self.lags.add(cx.now - at);
            if let Some(needless) = self.rival.take_if(|it| it.upstream.is_voter) {
                self.unsubscribe(cx, needless.upstream, false);
            }
        }
    }

    pub fn handle_referral(&mut self, cx: &mut Context, link: LinkId, other: NodeId) {
        let has_address =
            cx.kernel.roster().location(other).is_some_and(|it| !it.address.is_empty());
        if self.current.as_ref().is_some_and(|it| it.link == link && it.member != other)
            && self.rival.is_none()
            && has_address
            && other != cx.kernel.id()
            && self.bad_followers.ready_at(BAD_FOLLOWER_COSTS) <= cx.now
        {
            let link = cx.links.next_id();
            cx.links.outputs.push_back(GuestOutput::Dial { link, voter: other });
            cx.send(link, Up::Ping { roster: cx.kernel.roster().number() });
            let (upstream, goal) = (self.subscribe(cx, link, other), cx.kernel.height());
            self.rival = Some(Rival { upstream, goal, ends_at: cx.now + WAIT_MAX * 2 });
        }
    }

    fn subscribe(&self, cx: &mut Context, link: LinkId, member: NodeId) -> Upstream {
        let (number, base) = (cx.links.next_number(), self.base.clone());
        cx.send(link, Up::Subscribe { number, base: base.as_ref().map(|it| it.hash()) });
        Upstream {
            link,
            member,
            is_voter: cx.links.is_open(link),
            number,
            base,
            stream: None,
            arriving: Default::default(),
        }
    }

    fn unsubscribe(&mut self, cx: &mut Context, upstream: Upstream, is_to_blame: bool) {
        if !upstream.is_voter {
            is_to_blame.then(|| self.bad_followers.spend(cx.now, BAD_FOLLOWER_COSTS));
            cx.links.outputs.push_back(GuestOutput::Close(upstream.link));
        } else if is_to_blame || upstream.arriving.1.is_some() {
            // Nothing else stops the rest of a view.
            cx.links.close(upstream.link);
        } else {
            cx.send(upstream.link, Up::Unsubscribe);
        }
    }

    /// The upstream at `link`, if it is one, has lied or has gone.
    pub fn leave(&mut self, cx: &mut Context, link: LinkId) {
        let rival = self.rival.take_if(|it| it.upstream.link == link).map(|it| it.upstream);
        if let Some(upstream) = self.current.take_if(|it| it.link == link).or(rival) {
            self.unsubscribe(cx, upstream, true);
        }
    }

    pub fn close_all(self, links: &mut Links) {
        let to_followers = self.all().filter(|it| !it.is_voter);
        links.outputs.extend(to_followers.map(|it| GuestOutput::Close(it.link)));
    }

    /// `closed` are the links that have ended since the last call.
    pub fn advance(&mut self, cx: &mut Context, gateways: &Gateways, closed: Vec<LinkId>) {
        let gone = self.all().filter(|it| it.is_voter && !cx.links.is_open(it.link));
        let gone = Vec::from_iter(gone.map(|it| it.link).chain(closed));
        gone.into_iter().for_each(|link| self.leave(cx, link));
        self.claim.take_if(|it| !cx.links.is_open(it.link));
        if let Some(Rival { upstream, .. }) = self.rival.take_if(|it| cx.is_due(it.ends_at)) {
            self.failed_rivals += u32::from(upstream.is_voter);
            self.unsubscribe(cx, upstream, true);
            return cx.go_on_soon();
        }
        if self.current.is_none() {
            let spare =
                gateways.links().iter().rev().find_map(|it| Some((*it, cx.links.voter(*it)?)));
            self.current = match self.rival.take() {
                Some(rival) => Some(rival.upstream),
                None => spare.map(|(link, voter)| self.subscribe(cx, link, voter)),
            };
            self.claim = None;
        }
        self.race(cx, gateways);
    }

    /// Has the voter that says that it is ahead race the upstream, once that has lagged for long.
    fn race(&mut self, cx: &mut Context, gateways: &Gateways) {
        let (Some(Claim { link, height, at, arriving }), None) = (self.claim, &self.rival) else {
            return;
        };
        let earned = self.arriving().saturating_sub(arriving).min(ARRIVING_MAX);
        let patience =
            LAG_SLACK + (gateways.trip() + self.lags.usual().max(self.lags.newest())) * 2;
        if let Some(voter) = cx.links.voter(link).filter(|_| cx.is_due(at + patience + earned)) {
            let ends_at = cx.now + doubled(WAIT_MAX, self.failed_rivals, RACE_MAX);
            self.rival =
                Some(Rival { upstream: self.subscribe(cx, link, voter), goal: height, ends_at });
            cx.is_due(ends_at);
        }
    }
}
