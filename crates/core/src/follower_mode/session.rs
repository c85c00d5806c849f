//! Runs a [`Follower`] at a voter that is away, with tunnels to other voters as its links.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use super::STARVED_FOR;
use super::host::{HostState, Voter};
use super::link_delay::{LinkDelay, OpenPings, PING_EVERY};
use super::ordering::Receiver;
use super::roll_call::RollCall;
use super::sponsored::Sponsored;
use super::upstream::{ping, send};
use crate::base::{Base, Chore};
use crate::context::Budget;
use crate::guest::{Follower, FollowerContext, Links};
use crate::lattice::{Height, Round};
use crate::members::Members;
use crate::message::feed::{Down, Up};
use crate::message::guest::ToGateway;
use crate::message::{Frame, Tunnel, Way};
use crate::read::Board;
use crate::timing::RETRY_GAP_MAX;
use crate::{GuestOutput, LinkId, NodeId, Time};

/// The rounds' last messages may still fill the link, so it asks a voter for a tunnel this often.
const OPEN_TRIES: u32 = 3;
const OPEN_COSTS: Duration = Duration::from_millis(200);
/// A reset or a slow handshake can lose a request in the stream, so that is made once a second, this often.
const STREAM_TRIES: u32 = 6;
const PINGS_MAX: usize = 16;
/// A view waits for an entry for at most this part of its own time.
const PAUSE_SHARE: u32 = 6;

#[derive(Default)]
struct Link {
    voter: NodeId,
    /// When it last asked for the tunnel, and how often it has.
    dialled: (Time, u32),
    /// How many of those requests went in the stream.
    stream_tries: u32,
    /// What waits for the voter to accept.
    waiting: Option<Vec<Up>>,
    sent: u32,
    receiver: Receiver<Down>,
    /// What the voter last said that its snapshot is.
    height: Height,
    /// When each ping left that has no pong yet, and whether it is the follower's. And when the last did.
    pings: VecDeque<(Time, bool)>,
    pinged_at: Time,
    /// Its quickest round trip.
    least_trip: Duration,
    /// The last tags came in the stream, so datagrams may be stuck.
    streams_polls: bool,
}

pub(super) struct Session {
    follower: Follower,
    dialler: Links,
    links: BTreeMap<LinkId, Link>,
    /// A tunnel's id is its link's, plus this.
    first_id: u64,
    openings: Budget,
    host: HostState,
    pub link_delay: LinkDelay,
    /// When the last view came and its round, and how long the next may wait for an entry.
    last_view: Option<(Time, Round)>,
    pause: Duration,
    /// The receipt that lets that view leave, and when it is due.
    held: Option<(Time, LinkId, Up)>,
    roll_call: RollCall,
    /// When it last had a tunnel, or began.
    linked_at: Time,
    /// When it last asked for one in the stream, and how often it has.
    streamed: (Time, u32),
    /// The voters whose tunnels have lost a message, and that have had their second try.
    redialled: Members,
    /// The voter of the last such try, and until when others wait for it to accept.
    second_try: Option<(NodeId, Time)>,
    sponsored: Sponsored,
    /// When values, or a quorum's answers, last came.
    pub progress_at: Option<Time>,
}

impl Session {
    /// `signers` have just voted in time, so they are up and on good links. The public among them need no relay.
    pub fn new(
        base: &mut Base,
        board: &Board,
        signers: &Members,
        away: &Members,
        clear_trip: Duration,
    ) -> Self {
        let (first_id, cx) = (base.cx.rng.next_u64(), &base.cx);
        let mut dialler = Links::new(&cx.roster, cx.me);
        let is_far = |id| cx.grid.region_of(id) != cx.grid.region_of(cx.me);
        let mut counts = BTreeMap::new();
        dialler.rank(|id| {
            let rank = (away.contains(id), !signers.contains(id), base.hidden().contains(id));
            // Every third is of another region, in case its own goes down.
            let count: &mut usize = counts.entry((rank, is_far(id))).or_default();
            *count += 1 + usize::from(is_far(id));
            (rank, *count, is_far(id))
        });
        Self {
            follower: Follower::with_view(cx.roster.clone(), base.kernel.snapshot()),
            sponsored: Sponsored::new(dialler.order(), first_id),
            dialler,
            links: BTreeMap::new(),
            first_id,
            openings: Budget::default(),
            host: HostState::default(),
            link_delay: LinkDelay::new(clear_trip),
            last_view: None,
            pause: Duration::ZERO,
            held: None,
            roll_call: RollCall::new(board),
            linked_at: cx.now,
            streamed: Default::default(),
            redialled: Members::default(),
            second_try: None,
            progress_at: None,
        }
    }

    /// Those whose connections it uses.
    pub fn voters(&self) -> Members {
        self.accepted().map(|(_, it)| it.voter).chain(self.sponsored.sponsor()).collect()
    }

    /// Those, and the ones whose handshakes may be under way.
    pub fn connected(&self) -> Members {
        let is_dialled = |it: &&Link| it.stream_tries > 0 || self.redialled.contains(it.voter);
        let dialled = self.links.values().filter(is_dialled).map(|it| it.voter);
        dialled.chain(self.voters().iter()).collect()
    }

    fn accepted(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.links.iter().filter(|(_, it)| it.waiting.is_none()).map(|(id, it)| (*id, it))
    }

    /// The highest view that any of those says that it has.
    pub fn offered(&self) -> Height {
        self.accepted().map(|(_, it)| it.height).max().unwrap_or_default()
    }

    /// How long it lately waits from one quorum's answers to the next, beyond the usual.
    pub fn poll_takes(&self) -> Duration {
        self.roll_call.takes().max(self.sponsored.takes)
    }

    /// The round trip to the nearest voter, with no queue. The link may have become longer since the rounds.
    pub fn clear_trip(&self) -> Duration {
        let least = self.accepted().map(|(_, it)| it.least_trip).min();
        self.link_delay.clear_trip().max(least.unwrap_or_default())
    }

    pub fn upstream(&self) -> Option<NodeId> {
        self.follower.upstream()
    }

    /// Has the follower do without `voter`.
    pub fn leave(&mut self, voter: NodeId) {
        let links = self.links.iter().filter(|(_, it)| it.voter == voter);
        links.for_each(|(link, _)| self.dialler.close(*link));
    }

    pub fn end(self, base: &mut Base) {
        for (link, it) in self.accepted() {
            send(&mut base.cx, it.voter, self.first_id.wrapping_add(link), Frame::Close);
        }
    }

    fn run(
        &mut self,
        base: &mut Base,
        board: &Board,
        act: impl FnOnce(&mut Follower, &mut FollowerContext),
    ) {
        let (now, mut deadline) = (base.cx.now, Time::MAX);
        let (kernel, links) =
            (&mut Voter { base, board, state: &mut self.host }, &mut self.dialler);
        act(
            &mut self.follower,
            &mut FollowerContext { now, kernel, links, deadline: &mut deadline },
        );
        base.cx.is_due(deadline);
    }

    /// Returns the bytes of each piece of a view that has come, and whether it is the last.
    pub fn handle_frame(
        &mut self,
        base: &mut Base,
        board: &Board,
        (from, Tunnel { id, frame }): (NodeId, Tunnel),
    ) -> Vec<(usize, bool)> {
        let (link, now, mut pieces) = (id.wrapping_sub(self.first_id), base.cx.now, Vec::new());
        let is_its = |it: &&mut Link| it.voter == from && self.dialler.is_open(link);
        let Some(it) = self.links.get_mut(&link).filter(is_its) else {
            matches!(frame, Frame::Open(_) | Frame::Down(Some(_), _))
                .then(|| send(&mut base.cx, from, id, Frame::Close));
            return pieces;
        };
        if matches!(frame, Frame::Accept(_) | Frame::Down(..))
            && let Some(waiting) = it.waiting.take()
        {
            it.least_trip = now - it.dialled.0;
            waiting.into_iter().for_each(|message| it.send(base, id, message));
            self.dialler.note_answered(link);
            // The stream's handshake begins only now, and must have its time.
            self.dialler.note_heard(now, link);
        }
        if let Frame::Down(number, Down::Tags { .. }) = frame {
            it.streams_polls = number.is_some();
        }
        let messages = match frame {
            Frame::Down(number, message) => it.receiver.take(now, number, message),
            Frame::Close => None,
            Frame::Ahead(certificate)
                if certificate.height() > base.kernel.snapshot().height()
                    && base.allows(from, Chore::LowerCertificate) =>
            {
                it.height = certificate.height();
                Voter { base, board, state: &mut self.host }.check(&certificate).map(|_| Vec::new())
            }
            _ => Some(Vec::new()),
        };
        let Some(mut messages) = messages else {
            self.dialler.close(link);
            return pieces;
        };
        let needs_ack = messages.iter().any(|it| matches!(it, Down::Cells { .. } | Down::Pong(_)));
        messages.retain(|message| {
            self.dialler.note_heard(now, link);
            match message {
                Down::Pong(height) => {
                    it.height = *height;
                    let Some((at, is_followers)) = it.pings.pop_front() else { return false };
                    it.least_trip = it.least_trip.min(now - at);
                    let at = at + self.link_delay.distance(it.least_trip);
                    (!self.follower.is_feeding(link)).then(|| self.link_delay.note_pong(now, at));
                    return is_followers;
                }
                Down::Tags { height, .. } => it.height = *height,
                Down::Cells { cells, receipt } => {
                    self.link_delay.note_piece(now);
                    pieces.push((cells.iter().map(|it| it.bytes()).sum(), receipt.is_some()))
                }
                _ => {}
            }
            true
        });
        if needs_ack {
            send(&mut base.cx, from, id, Frame::Ack(it.receiver.taken));
        }
        messages.into_iter().for_each(|message| self.take(base, board, link, message));
        pieces
    }

    fn take(&mut self, base: &mut Base, board: &Board, link: LinkId, message: Down) {
        let is_progress = match &message {
            Down::Tags { nonce, parts, .. } => {
                self.roll_call.handle_tags(&base.cx, board, *nonce, parts)
            }
            // Only followers have an address for that.
            Down::Refer(_) => return,
            other => Some(matches!(other, Down::Cells { .. })),
        };
        self.progress_at = self.progress_at.max((is_progress == Some(true)).then_some(base.cx.now));
        self.run(base, board, |it, cx| it.handle_message(cx, link, message));
    }

    pub fn handle_sponsor(&mut self, base: &mut Base, board: &Board, from: NodeId, packed: &[u8]) {
        if self.sponsored.handle_answer(
            &mut Voter { base, board, state: &mut self.host },
            from,
            packed,
        ) {
            self.progress_at = Some(base.cx.now);
        }
    }

    /// `needs_rounds` is as in [`HostState`].
    pub fn advance(&mut self, base: &mut Base, board: &Board, needs_rounds: bool, away: &Members) {
        self.host.needs_rounds = needs_rounds;
        let open = self.ping(base);
        self.host.link_delay = self.link_delay.at(base.cx.now, open);
        for (link, it) in &self.links {
            if !it.receiver.lost_at().is_some_and(|at| base.cx.is_due(at)) {
                continue;
            }
            // A slow handshake outlasts the first messages. That connection is up by now, and another would take as long.
            if self.redialled.contains(it.voter) {
                self.dialler.close(*link);
            } else {
                self.redialled.insert(it.voter);
                self.dialler.redial(base.cx.now, *link);
                self.second_try = Some((it.voter, base.cx.now + RETRY_GAP_MAX));
            }
        }
        // The follower's own polls find out which gateway is to blame.
        let wants_poll = self.call_roll(base) && self.roll_call.is_late();
        let may_write = !base.kernel.equivocations().contains_key(&base.cx.me);
        self.run(base, board, |it, cx| {
            it.take_served(cx);
            it.advance(cx, may_write, wants_poll);
        });
        self.note_view(base);
        self.carry_out(base);
        self.open(base, away);
        self.open_in_stream(base);
    }

    /// Pongs show a queue at the link, and a message that was lost.
    fn ping(&mut self, base: &mut Base) -> OpenPings {
        for (link, it) in self.links.iter_mut().filter(|(_, it)| it.waiting.is_none()) {
            if it.pings.len() < PINGS_MAX && base.cx.is_due(it.pinged_at + PING_EVERY) {
                let ping = ping(&base.cx);
                it.send(base, self.first_id.wrapping_add(*link), ping);
                it.pings.back_mut().into_iter().for_each(|it| it.1 = false);
            }
        }
        let gateway = self.accepted().find(|(link, _)| !self.follower.is_feeding(*link));
        let upstream = self.accepted().find(|(_, it)| Some(it.voter) == self.upstream());
        let oldest = |link: Option<(_, &Link)>| {
            let (_, it) = link?;
            Some(it.pings.front()?.0 + self.link_delay.distance(it.least_trip))
        };
        let (open, witness) = (
            OpenPings { gateway: oldest(gateway), upstream: oldest(upstream) },
            gateway.map(|it| it.0),
        );
        if let Some(link) = witness.filter(|_| self.link_delay.needs_witness(base.cx.now, &open)) {
            self.dialler.close(link);
        }
        open
    }

    /// Asks each link in turn. Says whether it was time.
    fn call_roll(&mut self, base: &mut Base) -> bool {
        let links = Vec::from_iter(self.accepted().map(|(link, _)| link));
        let Some(nonce) = links.first().and_then(|_| self.roll_call.begin(&mut base.cx)) else {
            return false;
        };
        let effort = self.roll_call.is_late().into();
        let poll = ToGateway::Feed(Up::Poll { nonce, effort, singly: true });
        self.dialler.send(links[self.roll_call.count % links.len()], poll);
        true
    }

    /// An entry is signed when a view has come. If it can be certified in a small part of the next view's time, that
    /// view had better wait for it, so its receipt is held back.
    fn note_view(&mut self, base: &Base) {
        let (now, round) = (base.cx.now, base.round());
        let (last_at, last) = *self.last_view.get_or_insert((now, round));
        if round > last {
            let gap = (now - last_at).min(STARVED_FOR * PAUSE_SHARE);
            let to_certify = self.link_delay.clear_trip()
                + gap * 3 / (round - last).try_into().unwrap_or(u32::MAX);
            self.pause = gap / PAUSE_SHARE * u32::from(to_certify <= gap / PAUSE_SHARE);
            self.last_view = Some((now, round));
            self.link_delay.note_view(now);
        }
    }

    fn carry_out(&mut self, base: &mut Base) {
        let has_next = |it: &GuestOutput| {
            matches!(it, GuestOutput::Send { message: ToGateway::Feed(Up::Received(_)), .. })
        };
        let has_next = self.dialler.outputs.iter().any(has_next);
        if let Some((_, link, receipt)) = self.held.take_if(|it| has_next || base.cx.is_due(it.0)) {
            self.send(base, link, receipt);
        }
        while let Some(output) = self.dialler.outputs.pop_front() {
            match output {
                GuestOutput::Dial { link, voter } => {
                    let (dialled, waiting) = ((base.cx.now, 0), Some(Vec::new()));
                    self.links.insert(link, Link { voter, dialled, waiting, ..Link::default() });
                }
                GuestOutput::Send { link, message: ToGateway::Feed(it) } => {
                    let is_awaited =
                        matches!(it, Up::Received(_)) && base.kernel.waiting_bytes().is_some();
                    let wait = self.pause * u32::from(is_awaited);
                    let due = match wait.is_zero() {
                        true => Some((base.cx.now, link, it)),
                        false => self.held.replace((base.cx.after(wait), link, it)),
                    };
                    due.into_iter().for_each(|(_, link, it)| self.send(base, link, it));
                }
                GuestOutput::Close(link) => {
                    let Some(it) = self.links.remove(&link) else { continue };
                    (it.dialled.1 > 0).then(|| {
                        send(&mut base.cx, it.voter, self.first_id.wrapping_add(link), Frame::Close)
                    });
                }
                _ => {}
            }
        }
    }

    fn send(&mut self, base: &mut Base, link: LinkId, message: Up) {
        matches!(message, Up::Subscribe { .. }).then(|| self.link_delay.note_piece(base.cx.now));
        if let Some(it) = self.links.get_mut(&link) {
            it.send(base, self.first_id.wrapping_add(link), message);
        }
    }

    /// The follower dials ever more voters until one answers. On a full link, their answers would only fill it further.
    /// Those that have said that they are `away` come last.
    fn open(&mut self, base: &mut Base, away: &Members) {
        let is_open = |it: &Link| it.waiting.is_some() && it.dialled.1 < OPEN_TRIES;
        // A stranger's datagram would overtake a second try's acceptance and take its place, with a handshake still to make.
        let is_awaited = |voter| self.links.values().any(|it| it.voter == voter && is_open(it));
        self.second_try.take_if(|(voter, until)| !is_awaited(*voter) || base.cx.is_due(*until));
        for (link, it) in self.links.iter_mut().rev().filter(|(_, it)| is_open(it)) {
            if self.second_try.is_some() && !self.redialled.contains(it.voter) {
                continue;
            }
            let (at, tries) = it.dialled;
            let paid_at = self.openings.ready_at(Budget::SAVED);
            let turns = tries + OPEN_TRIES * u32::from(away.contains(it.voter));
            if base.cx.is_due(paid_at.max(at + RETRY_GAP_MAX * turns)) {
                self.openings.spend(base.cx.now, OPEN_COSTS);
                let is_connected = tries == 0 && self.redialled.contains(it.voter);
                let way = if is_connected { Way::Stream } else { Way::Datagram };
                it.ask(base, self.first_id.wrapping_add(*link), way);
            }
        }
    }

    /// While no datagram has brought a tunnel, it asks in the stream too. Handshakes are dear, so it adds only one
    /// voter every second time, and the follower must leave each its time.
    fn open_in_stream(&mut self, base: &mut Base) {
        let (at, count) = self.streamed;
        let is_served = self.accepted().next().is_some() || self.sponsored.is_serving();
        if is_served || !base.cx.is_due(self.linked_at.max(at) + STARVED_FOR) {
            return;
        }
        self.streamed = (base.cx.now, count + 1);
        let mut may_add = count.is_multiple_of(2);
        for (link, it) in self.links.iter_mut().filter(|(_, it)| it.stream_tries < STREAM_TRIES) {
            if it.stream_tries > 0 || std::mem::take(&mut may_add) {
                it.stream_tries += 1;
                self.dialler.note_heard(base.cx.now, *link);
                it.ask(base, self.first_id.wrapping_add(*link), Way::Stream);
            }
        }
    }

    /// Voters of 0.4.1 accept no tunnel. Until `drained_at`, an acceptance may only have been in a queue.
    pub fn fall_back(&mut self, base: &mut Base, board: &Board, drained_at: Time) {
        if self.accepted().next().is_some() {
            self.linked_at = base.cx.now;
            self.sponsored.stop();
        } else if !base.cx.roster.has_takes()
            && base.cx.is_due(self.linked_at.max(drained_at) + RETRY_GAP_MAX * OPEN_TRIES)
        {
            self.sponsored.advance(&mut Voter { base, board, state: &mut self.host });
        }
    }
}

impl Link {
    fn ask(&mut self, base: &mut Base, id: u64, way: Way) {
        self.dialled = (base.cx.now, self.dialled.1 + 1);
        send(&mut base.cx, self.voter, id, Frame::Open(way));
    }

    fn send(&mut self, base: &mut Base, id: u64, message: Up) {
        if let Some(waiting) = &mut self.waiting {
            return waiting.push(message);
        }
        if matches!(message, Up::Ping { .. }) {
            self.pings.push_back((base.cx.now, true));
            self.pinged_at = base.cx.now;
        }
        // Roll calls show when datagrams pass again.
        let is_datagram =
            matches!(message, Up::Poll { effort: 0, singly, .. } if singly || !self.streams_polls);
        let number = (!is_datagram).then_some(self.sent);
        self.sent = self.sent.wrapping_add(number.is_some().into());
        send(&mut base.cx, self.voter, id, Frame::Up(number, message));
    }
}
