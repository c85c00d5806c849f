//! Whom a follower takes its views from, and when it moves.
//!
//! There is one judgment of an upstream: whether it delivers a view soon after a poll has shown that the view exists.
//! If not, the other voter **races** it, and takes its place on delivering. So does a follower that the upstream
//! has referred to. A false word therefore costs some bytes and no wait, and nothing that an upstream does can
//! teach the follower to wait longer: only its rivals are timed.
//!
//! On a very long link a race takes seconds. So one that leaves such a link idle is left at once.

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Chosen, Contents};

use super::gateways::Gateways;
use super::gauge::Gauge;
use super::standard::Standard;
use super::unpacking::{UnpackedView, ViewUnpacking};
use super::{Context, GuestOutput, LinkId, Links};
use crate::context::{Budget, doubled};
use crate::feed::{Received, Room, Stream, bytes_of};
use crate::guest::coming::{UNPROVEN_BYTES_MAX, VOID_BYTES};
use crate::guest::pace::WAIT_MAX;
use crate::lattice::{Height, Round};
use crate::message::Nonce;
use crate::message::feed::{Beat, Cell, Up};
use crate::samples::{SLOW_BY, Samples};
use crate::{NodeId, Time};

/// The time in which a view is arriving may be the link's, and a rival would only share that. Thin links are
/// long ones, so this many round trips of it are no lag. A view of one piece cannot be seen to arrive, but
/// skipped rounds tell the same.
const ARRIVING_TRIPS_MAX: u32 = 4;
/// When the whole fleet is slow, races must not slow it further.
const RACE_COSTS: Duration = Duration::from_secs(2);
const RACES_SAVED: u32 = 6;
/// Every second rival that fails leaves the next twice as long, so that any view can come in the end.
const RACE_MAX: Duration = Duration::from_secs(600);
/// After two followers have failed it, it stays with voters for about this long.
const BAD_FOLLOWER_COSTS: Duration = Duration::from_secs(60);
/// One that never began may be behind NAT, and has cost no wait.
const VAIN_DIAL_COSTS: Duration = Duration::from_secs(5);

/// A view is unpacked once it has all come, which takes one hand-over between threads, or after this many pieces.
const PIECES_MAX: usize = 8;
/// Or once they take this much memory, since nothing has checked them and a liar's can have megabytes each.
const PIECES_BYTES_MAX: usize = 1 << 20;

/// A view takes more work than an answer does.
fn lag_slack(gateways: &Gateways) -> Duration {
    gateways.slack() * 5 / 2
}

struct Upstream {
    link: LinkId,
    member: NodeId,
    is_voter: bool,
    number: u32,
    /// What it has said that it holds, until the upstream has begun.
    base: Option<Arc<Contents>>,
    stream: Option<Stream>,
    /// The pieces of a view that have yet to be unpacked, and the stream's views while an [`ViewUnpacking`] has that.
    pieces: Vec<Vec<Cell>>,
    lent: Vec<Arc<Contents>>,
    has_delivered: bool,
    /// That of the last certificate that it has shown ahead of its view.
    ahead: Height,
    /// For how long views have been arriving in all, up to their last piece, and when that came if more are to follow.
    arriving: (Duration, Option<Time>),
}

/// A voter's word that a certificate exists.
#[derive(Clone, Copy)]
struct Claim {
    link: LinkId,
    /// That of its own snapshot, and the poll that it has answered.
    height: Height,
    poll: Option<Nonce>,
    at: Time,
    /// [`Upstream::arriving`] then.
    arriving: Duration,
}

impl Claim {
    /// A gateway can understate its own height, to cover for the upstream, but not a quorum's votes. Those prove a
    /// certificate of the round before. Further answers may lower that.
    fn height(&self, cx: &Context) -> Height {
        let voted = self.poll.and_then(|nonce| cx.kernel.fresh_from(nonce)).unwrap_or_default();
        self.height.max(Height { round: voted.round.saturating_sub(1), weight: 0 })
    }
}

struct Rival {
    upstream: Upstream,
    /// It wins with a certificate that is this high.
    goal: Height,
    began_at: Time,
    /// It would have won by then on a free link, so it is given up if the upstream delivers later than that.
    fair_at: Time,
    ends_at: Time,
}

#[derive(Default)]
pub(super) struct Upstreams {
    /// The slots that it subscribes to.
    chosen: Chosen,
    /// Its highest view is from before it chose those.
    has_chosen_anew: bool,
    /// The follower's highest view, and what its values take.
    base: Option<Arc<Contents>>,
    base_bytes: usize,
    current: Option<Upstream>,
    rival: Option<Rival>,
    /// The oldest that the follower has yet to reach.
    claim: Option<Claim>,
    /// The goal of the last rival and how long it had, if it failed and the upstream is still behind that.
    lost_race: Option<(Height, Duration)>,
    /// How long voters have taken in their races.
    standard: Standard<2>,
    gauge: Gauge,
    races: Budget,
    failed_rivals: u32,
    /// How many upstreams have needed more room, since the last certificate.
    overflows: u32,
    /// The last round that has ended and when, and how long the last few took.
    round: (Round, Time),
    periods: Samples<5>,
    is_skipping: bool,
    overdue_after: Round,
    bad_followers: Budget,
}

impl Upstreams {
    pub fn new(chosen: Chosen) -> Self {
        Self { chosen, ..Self::default() }
    }

    /// Begins again with other slots, which only a voter is sure to have.
    pub fn choose(&mut self, cx: &mut Context, chosen: Chosen) {
        let all = self.current.take().into_iter().chain(self.rival.take().map(|it| it.upstream));
        all.for_each(|upstream| self.unsubscribe(cx, upstream, false));
        self.has_chosen_anew |= self.base.take().is_some();
        self.chosen = chosen;
    }

    pub fn has_chosen_anew(&self) -> bool {
        self.has_chosen_anew
    }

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

    /// Whether to close that link now would waste a part of a view, or a subscription that has brought none yet.
    pub fn is_arriving(&self, link: LinkId) -> bool {
        self.all().any(|it| it.link == link && (it.arriving.1.is_some() || !it.has_delivered))
    }

    pub fn piece_at(&self) -> Time {
        self.gauge.piece_at
    }

    /// Whether a part of a view has come, and the rest has yet to.
    pub fn is_receiving(&self) -> bool {
        self.all().any(|it| it.arriving.1.is_some())
    }

    /// Whether a certificate of that height may be for the next view from `link`. Each can be so only once.
    pub fn expects(&mut self, link: LinkId, height: Height) -> bool {
        let upstream = self.find(link).filter(|it| it.stream.is_some() && it.ahead < height);
        upstream.map(|it| it.ahead = height).is_some()
    }

    /// Whether its last view has skipped a round, as on a link that is full.
    pub fn is_skipping(&self) -> bool {
        self.is_skipping
    }

    /// Says once that the next round's view is overdue.
    pub fn take_overdue(&mut self, cx: &mut Context, gateways: &Gateways) -> bool {
        let (round, ended_at) = self.round;
        cx.is_due(ended_at + self.periods.usual() * 3 / 2 + lag_slack(gateways))
            && std::mem::replace(&mut self.overdue_after, round) < round
    }

    pub fn stream(&mut self, link: LinkId) -> Option<&mut Stream> {
        self.find(link)?.stream.as_mut()
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<Contents>> {
        self.all().flat_map(|it| it.stream.iter().flat_map(Stream::views).chain(&it.lent))
    }

    /// `None` if the upstream has lied.
    pub fn begin(&mut self, link: LinkId, number: u32, has_base: bool) -> Option<()> {
        let chosen = self.chosen.clone();
        if let Some(it) = self.find(link).filter(|it| it.number == number) {
            it.stream.is_none().then_some(())?;
            it.stream = Some(Stream::from_base(it.base.take().filter(|_| has_base), chosen));
        }
        Some(())
    }

    /// Returns the work of unpacking these cells and those before them, once that is due.
    pub fn add(
        &mut self,
        cx: &Context,
        link: LinkId,
        cells: Vec<Cell>,
        is_last: bool,
    ) -> Option<ViewUnpacking> {
        // Nothing proves a view until it has all come. Each upstream that needs more room leaves the next twice as much.
        let roster = cx.kernel.roster();
        let light = roster.light_wave_bytes() * usize::from(self.chosen.is_none());
        let slack = UNPROVEN_BYTES_MAX << self.overflows.min(16);
        let room = Room { bytes: self.base_bytes * 2 + light + slack, voids: slack / VOID_BYTES };
        if self.current.as_ref().is_some_and(|it| it.link == link) {
            self.gauge.note_piece(cx.now, cells.iter().map(Cell::bytes).sum(), is_last);
        }
        let Upstream { stream, pieces, lent, arriving, number, .. } = self.find(link)?;
        let stream = stream.as_mut()?;
        *arriving =
            (arriving.0 + cx.now - arriving.1.unwrap_or(cx.now), (!is_last).then_some(cx.now));
        pieces.push(cells);
        let bytes: usize = pieces.iter().flatten().map(|it| size_of::<Cell>() + it.bytes()).sum();
        (is_last || pieces.len() == PIECES_MAX || bytes > PIECES_BYTES_MAX).then_some(())?;
        *lent = stream.views().cloned().collect();
        let (stream, cells) = (std::mem::take(stream), pieces.drain(..).flatten().collect());
        Some(ViewUnpacking {
            source: (link, *number),
            roster: roster.clone(),
            stream,
            cells,
            room,
            is_last,
        })
    }

    /// Returns the view that the cells have ended, if they have. `None` if the upstream has lied.
    pub fn take_unpacked(&mut self, unpacked: UnpackedView) -> Option<Option<Received>> {
        let UnpackedView { source: (link, number), stream, view, needs_more_room } = unpacked;
        let Some(it) = self.find(link).filter(|it| it.number == number) else { return Some(None) };
        (it.stream, it.lent) = (Some(stream), Vec::new());
        self.overflows += u32::from(needs_more_room && view.is_none());
        view
    }

    /// The voter at `link` says that its snapshot is of this height, and may have answered a poll.
    pub fn note_height(&mut self, cx: &Context, link: LinkId, height: Height, poll: Option<Nonce>) {
        let height = if self.is_feeding(link) { Height::default() } else { height };
        let claim = Claim { link, height, poll, at: cx.now, arriving: self.arriving() };
        if claim.height(cx) > cx.kernel.height() {
            self.claim.get_or_insert(claim);
        }
    }

    pub fn set_base(&mut self, contents: Arc<Contents>) {
        (self.base_bytes, self.base, self.overflows) = (bytes_of(&contents), Some(contents), 0);
    }

    /// The follower has taken `contents` as its highest view. Returns when the next wave leaves and how far apart
    /// waves are, but no more of `beat` than the last rounds bear out.
    pub fn note_higher(
        &mut self,
        cx: &Context,
        contents: Arc<Contents>,
        beat: Beat,
        clear_trip: Option<Duration>,
    ) -> (Duration, Duration) {
        self.gauge.note_certificate(cx.now, clear_trip.unwrap_or_default());
        self.set_base(contents);
        self.has_chosen_anew = false;
        let (round, (last, ended_at)) = (cx.kernel.height().round, self.round);
        if round > last {
            self.periods.add((cx.now - ended_at) / (round - last).try_into().unwrap_or(u32::MAX));
            (self.round, self.is_skipping) = ((round, cx.now), round > last + 1);
        }
        let believe = |micros: u32| Duration::from_micros(micros.into()).min(self.periods.usual());
        (believe(beat.wave_in_micros), believe(beat.period_micros))
    }

    /// `link` has brought a certificate of this height. It is true, or no higher than the follower's.
    pub fn note_certificate(&mut self, cx: &mut Context, link: LinkId, height: Height) {
        self.find(link).into_iter().for_each(|it| it.has_delivered = true);
        let met = self.claim.take_if(|it| it.height(cx) <= cx.kernel.height());
        // A follower must keep up with the upstream, besides.
        let has_won = |it: &mut Rival| {
            it.upstream.link == link
                && it.goal <= height
                && (it.upstream.is_voter || height == cx.kernel.height())
        };
        if let Some(rival) = self.rival.take_if(has_won) {
            let has_lagged = rival.upstream.is_voter;
            if has_lagged {
                self.standard.add(cx.now, cx.now - rival.began_at);
                (self.failed_rivals, self.claim, self.lost_race) = (0, None, None);
            }
            let old = self.current.replace(rival.upstream);
            self.gauge.note_move(false);
            return old.into_iter().for_each(|old| self.unsubscribe(cx, old, has_lagged));
        }
        // A rival that has had its chance shows that the link or the fleet is slow.
        let has_lost = |it: &mut Rival| it.goal <= height && it.fair_at <= cx.now;
        self.rival.take_if(has_lost).into_iter().for_each(|rival| self.give_up(cx, rival));
        if let Some((_, took)) = self.lost_race.take_if(|(goal, _)| *goal <= height) {
            self.standard.add(cx.now, took);
        } else if met.is_some() && self.rival.is_none() {
            self.failed_rivals = self.failed_rivals.saturating_sub(1);
        }
    }

    fn give_up(&mut self, cx: &mut Context, Rival { upstream, goal, began_at, .. }: Rival) {
        if upstream.is_voter {
            // Its claim may have been false.
            (self.claim, self.lost_race) = (None, Some((goal, cx.now - began_at)));
            self.failed_rivals += 1;
        }
        self.unsubscribe(cx, upstream, true);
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
            let (roster, position) = (cx.kernel.roster().number(), Default::default());
            cx.send(link, Up::Ping { roster, position });
            let (upstream, goal) = (self.subscribe(cx, link, other), cx.kernel.height());
            let (began_at, ends_at) = (cx.now, cx.now + WAIT_MAX * 2);
            self.rival = Some(Rival { upstream, goal, began_at, fair_at: ends_at, ends_at });
        }
    }

    fn subscribe(&self, cx: &mut Context, link: LinkId, member: NodeId) -> Upstream {
        let (number, base) = (cx.links.next_number(), self.base.clone());
        let is_whole = self.chosen.is_none();
        cx.send(link, Up::Subscribe { number, base: base.as_ref().map(|it| it.hash()), is_whole });
        Upstream {
            link,
            member,
            is_voter: cx.links.is_open(link),
            number,
            base,
            stream: None,
            pieces: Vec::new(),
            lent: Vec::new(),
            has_delivered: false,
            ahead: Height::default(),
            arriving: Default::default(),
        }
    }

    fn unsubscribe(&mut self, cx: &mut Context, upstream: Upstream, is_to_blame: bool) {
        if !upstream.is_voter {
            let cost = if upstream.stream.is_some() { BAD_FOLLOWER_COSTS } else { VAIN_DIAL_COSTS };
            is_to_blame.then(|| self.bad_followers.spend(cx.now, cost));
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
        // A rival that hangs up on its own false claim must not leave that to the next.
        self.claim.take_if(|it| it.link == link && rival.is_some());
        if let Some(upstream) = self.current.take_if(|it| it.link == link).or(rival) {
            self.unsubscribe(cx, upstream, true);
        }
    }

    /// Leaves every upstream. It keeps only its view, and that only if it has the `chosen` slots.
    pub fn begin_again(self, chosen: Chosen, links: &mut Links) -> Self {
        let to_followers = self.all().filter(|it| !it.is_voter);
        links.outputs.extend(to_followers.map(|it| GuestOutput::Close(it.link)));
        let mut next = Self::new(chosen);
        self.base
            .filter(|_| self.chosen == next.chosen)
            .into_iter()
            .for_each(|it| next.set_base(it));
        next
    }

    /// `closed` are the links that have ended since the last call.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        gateways: &mut Gateways,
        closed: Vec<LinkId>,
        is_unpacking: bool,
    ) {
        let gone = self.all().filter(|it| it.is_voter && !cx.links.is_open(it.link));
        let gone = Vec::from_iter(gone.map(|it| it.link).chain(closed));
        gone.into_iter().for_each(|link| self.leave(cx, link));
        let own = cx.kernel.height();
        self.claim.take_if(|it| it.height(cx) <= own);
        if let Some(rival) = self.rival.take_if(|it| cx.is_due(it.ends_at + cx.kernel.link_delay()))
        {
            self.give_up(cx, rival);
            return cx.go_on_soon();
        }
        // The view that it is behind by may be the one that it has yet to unpack.
        if !is_unpacking {
            self.leave_if_idle(cx, gateways);
        }
        if self.current.is_none() {
            self.gauge.note_move(false);
            let spare =
                gateways.links().iter().rev().find_map(|it| Some((*it, cx.links.voter(*it)?)));
            self.current = match self.rival.take() {
                Some(rival) => Some(rival.upstream),
                None => spare.map(|(link, voter)| self.subscribe(cx, link, voter)),
            };
            (self.claim, self.lost_race) = (None, None);
        }
        // A search for further voters must not end the upstream's slow handshake.
        cx.links.keep(cx.now, self.current.as_ref().map(|it| it.link));
        (!is_unpacking).then(|| self.race(cx, gateways));
    }

    /// Whether it is behind on a very long link. A voter gauges its own.
    pub fn needs_gauge(&self, cx: &Context, gateways: &Gateways) -> bool {
        self.claim.is_some()
            && gateways.clear_trip() > Some(SLOW_BY * 2)
            && cx.kernel.has_reliable_links()
    }

    fn leave_if_idle(&mut self, cx: &mut Context, gateways: &Gateways) {
        let (is_behind, trip) = (self.needs_gauge(cx, gateways), gateways.clear_trip());
        let from = self.gauge.idle_from(cx.now, is_behind, trip.unwrap_or_default());
        let Some(link) = self.current.as_ref().map(|it| it.link) else { return };
        if from.is_some_and(|at| cx.is_due(at + gateways.slack()))
            && gateways.is_link_clear(cx.now)
            && gateways.links().iter().any(|it| *it != link)
        {
            self.gauge.note_move(true);
            self.leave(cx, link);
            // The next voter is then dialled while this one's successor is tried.
            cx.go_on_soon();
        }
    }

    /// Has the other voter race the upstream, once that is late.
    fn race(&mut self, cx: &mut Context, gateways: &mut Gateways) {
        let is_racing = self.rival.as_ref().is_some_and(|it| it.upstream.is_voter);
        let Some(claim) = self.claim.filter(|_| !is_racing) else { return };
        // A claim that it cannot meet is then held against the voter that made it.
        let others = gateways.links().iter().copied().filter(|it| !self.is_feeding(*it));
        let Some(link) = others.min_by_key(|link| *link != claim.link) else { return };
        let (trip, expected) =
            (gateways.least_trip(), self.standard.expected(cx.now, Duration::ZERO));
        let (slack, earned_max) = (lag_slack(gateways), trip * ARRIVING_TRIPS_MAX);
        // On a very long link a view takes as long again to begin, for the last one's receipt and TCP's slow start.
        let to_begin =
            if trip > SLOW_BY * 2 { earned_max.min(WAIT_MAX / 3) } else { Duration::ZERO };
        let patience = slack + (trip + expected) * 2;
        let arrived_for = self.arriving().saturating_sub(claim.arriving);
        let earned =
            (to_begin + arrived_for.min(earned_max)).max(earned_max * u32::from(self.is_skipping));
        let was_late = self.lost_race.is_some();
        let due_at =
            (claim.at + cx.kernel.link_delay() + (patience + earned) * u32::from(!was_late))
                .max(self.races.ready_at(RACE_COSTS * RACES_SAVED));
        let Some(voter) = cx.links.voter(link).filter(|_| cx.is_due(due_at)) else { return };
        if cx.kernel.has_reliable_links() && gateways.is_queued(cx.now, link) {
            return gateways.note_excuse(cx, link);
        }
        // A referral, perhaps to the dead, must not stand in the way.
        self.rival.take().into_iter().for_each(|it| self.unsubscribe(cx, it.upstream, false));
        self.lost_race = None;
        self.races.spend(cx.now, RACE_COSTS);
        let allowed = slack + patience.max(self.standard.newest() * 2) + to_begin + earned_max;
        let (began_at, ends_at) =
            (cx.now, cx.now + doubled(allowed, self.failed_rivals / 2, RACE_MAX));
        let (upstream, goal) = (self.subscribe(cx, link, voter), claim.height(cx));
        let fair_at = cx.now + slack + trip * 2;
        self.rival = Some(Rival { upstream, goal, began_at, fair_at, ends_at });
        cx.is_due(ends_at);
    }
}
