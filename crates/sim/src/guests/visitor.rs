//! One guest's process, and its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::kernel::Chosen;
use stillframe_core::lattice::Height;
use stillframe_core::message::guest::{Errand, ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use stillframe_core::{Guest, GuestOutput, LinkId, NodeId, RequestId, Roster, Time, ViewUnpacking};
use stillframe_liars::guests::{GatewayLie, GuestLie};

use super::hostile::Hostile;
use super::{Guests, Line, Port, TICK, length_of};
use crate::load::Load;
use crate::{World, any_ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    Scan,
    Update,
    /// It ends with the first view that is as high as any that had been certified when it began.
    Watch,
}

impl Wish {
    pub const ALL: [Self; 3] = [Self::Scan, Self::Update, Self::Watch];
}

#[derive(Debug)]
pub(super) struct Request {
    pub wish: Wish,
    pub chosen: Chosen,
    pub began_at: Time,
    /// The highest certificate at that time.
    pub floor: Height,
}

pub struct Visitor {
    pub id: NodeId,
    /// The time that a message takes to or from any voter.
    pub one_way: Duration,
    pub uplink: Line,
    /// In place of the load that the other followers have.
    pub load: Option<Load>,
    pub downlink: Line,
    /// What its clients ask at its next turn.
    pub wishes: Vec<Wish>,
    /// Each answered request's kind, start and wait.
    pub waits: Vec<(Wish, Time, Duration)>,
    /// The kind and start of each that has timed out.
    pub timeouts: Vec<(Wish, Time)>,
    /// The messages that it has sent and received, and their bytes.
    pub traffic: (usize, usize),
    pub dials: usize,
    pub asks: usize,
    pub paused_until: Time,
    pub(super) lie: Option<GuestLie>,
    /// What it tells the followers that it feeds.
    pub(super) feed_lie: Option<GatewayLie>,
    pub(super) hostile: Option<Hostile>,
    pub(super) machine: Guest,
    pub(super) life: u32,
    /// The last roster among its outputs.
    pub roster: Arc<Roster>,
    pub(super) open: BTreeMap<RequestId, Request>,
    /// The last view that its watches were given, in any life.
    pub(super) shown: Height,
    pub(super) keys: SecretKeys,
    last_request: RequestId,
    pub(super) has_news: bool,
    /// What its other thread is at work on, and when that ends.
    unpacking: Option<(Time, ViewUnpacking)>,
}

impl Visitor {
    pub(super) fn new(
        roster: Arc<Roster>,
        id: NodeId,
        lie: Option<GuestLie>,
        rng: &mut Rng,
    ) -> Self {
        let keys = SecretKeys::stand_in(id, 0);
        Self {
            id,
            one_way: any_ms(rng, 0.5, 150.0),
            uplink: Line::default(),
            load: None,
            downlink: Line::default(),
            wishes: Vec::new(),
            waits: Vec::new(),
            timeouts: Vec::new(),
            traffic: (0, 0),
            dials: 0,
            asks: 0,
            paused_until: Time::ZERO,
            lie,
            feed_lie: None,
            hostile: None,
            life: 0,
            roster: roster.clone(),
            machine: Guest::new(roster, id, keys.clone(), std::array::from_fn(|_| rng.u8(..))),
            open: BTreeMap::new(),
            shown: Height::default(),
            keys,
            last_request: 0,
            has_news: true,
            unpacking: None,
        }
    }

    /// Nothing is promised to its clients.
    pub fn is_hostile(&self) -> bool {
        self.lie.is_some() || self.hostile.is_some()
    }

    pub fn upstream(&self) -> Option<NodeId> {
        self.machine.upstream()
    }

    pub fn holds_whole_views(&self) -> bool {
        self.machine.chosen_slots().is_none()
    }

    /// When each request of that kind began that is still open.
    pub fn open_since(&self, wish: Wish) -> impl Iterator<Item = Time> {
        self.open.values().filter(move |it| it.wish == wish).map(|it| it.began_at)
    }

    pub(super) fn key(&self) -> SigningKey {
        self.keys.public().signing
    }

    /// Describes a request of a correct guest that began by `at`, and is still open.
    pub fn unfinished(&self, at: Time) -> Option<String> {
        self.first_owed(at, |_, _| true)
    }

    pub(super) fn first_owed(
        &self,
        at: Time,
        is_owed: fn(&Self, &Request) -> bool,
    ) -> Option<String> {
        let request = self
            .open
            .values()
            .find(|it| it.began_at <= at && is_owed(self, it) && !self.is_hostile())?;
        Some(format!("guest {} has not finished {request:?}", self.id))
    }

    pub(super) fn hear(&mut self, now: Time, link: LinkId, message: Option<ToGuest>) {
        self.has_news = true;
        let Some(message) = message else { return self.machine.handle_closed(link) };
        self.traffic = (self.traffic.0 + 1, self.traffic.1 + length_of(&message));
        self.machine.handle_message(now, link, message);
    }

    fn unpack(&mut self, now: Time, takes: Duration) {
        self.machine.lend_unpacking();
        if let Some(work) = self.machine.poll_unpacking() {
            self.unpacking = Some((now + takes, work));
        }
        if let Some((_, work)) = self.unpacking.take_if(|(at, _)| *at <= now) {
            self.machine.handle_unpacked(now, work.run(), Duration::ZERO);
            self.has_news = true;
        }
    }

    /// An update's value is its request's number, and then `rest`.
    fn ask(
        &mut self,
        world: &mut World,
        (wish, chosen): (Wish, Chosen),
        floor: Height,
        rest: &[u8],
    ) {
        let request = self.last_request + 1;
        match wish {
            Wish::Scan => self.machine.handle_scan(request, chosen.clone()),
            Wish::Watch => self.machine.handle_watch(request, chosen.clone()),
            Wish::Update if world.roster.limits(self.id).is_none() => return,
            Wish::Update => {
                let value = [&request.to_le_bytes(), rest].concat();
                world.watch.updated(self.id, Digest::of(&value));
                self.machine.handle_update(request, Bytes::from(value), chosen.clone());
            }
        }
        (self.last_request, self.has_news) = (request, true);
        let (began_at, mut floor) = (world.now, world.watch.height().max(floor));
        if wish == Wish::Scan && self.machine.is_fed() {
            floor = floor.max(world.watch.highest_confirmed);
        }
        self.open.insert(request, Request { wish, chosen, began_at, floor });
    }
}

impl Guests {
    fn happens(&mut self, per_second: f64) -> bool {
        self.rng.f64() < per_second * TICK.as_secs_f64()
    }

    pub(super) fn turn_visitor(&mut self, world: &mut World, at: usize) {
        if self.happens(self.crowd.faults_per_second) {
            self.strike(world, at);
        }
        if world.now < self.visitors[at].paused_until {
            return;
        }
        self.add_requests(world, at);
        self.turn_hostile(world, at);
        let visitor = &mut self.visitors[at];
        self.crowd.unpacks_in.inspect(|takes| visitor.unpack(world.now, *takes));
        if std::mem::take(&mut visitor.has_news) || visitor.machine.deadline() <= world.now {
            visitor.machine.advance(world.now);
        }
        while let Some(output) = self.visitors[at].machine.poll_output() {
            let visitor = &mut self.visitors[at];
            world.note(&[visitor.id], "guest", format_args!("{output:?}"));
            match output {
                GuestOutput::Dial { link, voter } => {
                    visitor.dials += 1;
                    self.connect(world, at, Some(link), voter);
                }
                GuestOutput::Close(link) => {
                    self.disconnect(|wire| (wire.visitor, wire.link) == (at, Some(link)));
                }
                GuestOutput::Send { link, message } => self.send(world, at, link, message),
                answer => {
                    if let GuestOutput::Scanned { snapshot, .. } = &answer
                        && snapshot.is_confirmed_only()
                    {
                        let (count, highest) = self.confirmed;
                        self.confirmed = (count + 1, highest.max(snapshot.height()));
                    }
                    visitor.judge(world, answer);
                    visitor.has_news = true;
                }
            }
        }
    }

    fn add_requests(&mut self, world: &mut World, at: usize) {
        let (rate, is_wild) = (self.crowd.per_second, self.crowd.adjacent.is_none());
        let mut wishes = std::mem::take(&mut self.visitors[at].wishes);
        let kinds = Wish::ALL.into_iter().filter(|wish| is_wild || *wish != Wish::Watch);
        let (id, load) =
            (self.visitors[at].id, self.visitors[at].load.unwrap_or(self.crowd.followers_load));
        let is_follower = world.roster.has_followed(id);
        let rate_of = |wish: Wish| match wish {
            Wish::Scan if is_follower && rate > 0.0 => load.scans_per_second,
            Wish::Update if is_follower && rate > 0.0 => load.updates_per_second,
            _ => rate,
        };
        wishes.extend(kinds.filter(|wish| self.happens(rate_of(*wish))));
        for wish in wishes {
            let share = self.crowd.main_share;
            let chosen = match is_follower {
                true if share > 0.0 && self.rng.f64() < share => Some(world.roster.main_slots()),
                true if !is_wild => None,
                _ => self.choose(world, at as NodeId, wish),
            };
            let rest = match wish {
                Wish::Update if is_follower => self.values.next(id as usize, 0, load.values),
                _ => vec![0; self.crowd.value_bytes.saturating_sub(size_of::<RequestId>())].into(),
            };
            self.visitors[at].ask(world, (wish, chosen), self.confirmed.1, &rest);
        }
        if self.happens(self.crowd.faults_per_second)
            && let Some((request, _)) = self.visitors[at].open.pop_last()
        {
            self.visitors[at].machine.handle_cancel(request);
        }
        let Visitor { open, machine, timeouts, has_news, .. } = &mut self.visitors[at];
        let Some(timeout) = self.crowd.timeout else { return };
        for (request, it) in open.extract_if(.., |_, it| it.began_at + timeout <= world.now) {
            machine.handle_cancel(request);
            timeouts.push((it.wish, it.began_at));
            *has_news = true;
        }
    }

    fn choose(&mut self, world: &World, at: NodeId, wish: Wish) -> Chosen {
        let (slots, share) = (world.roster.slots() as NodeId, self.rng.f64() * 1.25);
        match self.crowd.adjacent {
            None => (share < 1.0).then(|| (0..slots).filter(|_| self.rng.f64() < share).collect()),
            Some(_) if wish == Wish::Update => Some(Default::default()),
            Some(count) if self.crowd.are_scattered => {
                let step = self.crowd.light / count;
                Some((slots - self.crowd.light + at % step..slots).step_by(step as usize).collect())
            }
            Some(count) => {
                let first = slots - self.crowd.light + at / count * count;
                (at < self.crowd.light).then(|| (first..slots.min(first + count)).collect())
            }
        }
    }

    fn strike(&mut self, world: &mut World, at: usize) {
        let visitor = &mut self.visitors[at];
        match self.rng.u8(..4) {
            0 => visitor.paused_until = world.now + any_ms(&mut self.rng, 10.0, 8000.0),
            1 => self.disconnect(|wire| wire.visitor == at),
            _ => {
                world.note(&[visitor.id], "fault", format_args!("STARTS"));
                let roster = if self.rng.bool() { visitor.machine.roster() } else { &world.roster };
                let note = visitor.machine.note();
                let new = Visitor::new(roster.clone(), visitor.id, None, &mut self.rng);
                (visitor.machine, visitor.unpacking) = (new.machine, None);
                visitor.machine.set_note(note, world.now);
                visitor.life += 1;
                visitor.roster = visitor.machine.roster().clone();
                visitor.open.clear();
                self.disconnect(|wire| wire.visitor == at);
                self.open_feeder(at, &world.setup.tuning);
            }
        }
    }

    fn send(&mut self, world: &mut World, at: usize, link: LinkId, message: ToGateway) {
        let visitor = &mut self.visitors[at];
        let (arrives_at, roster) = (world.now + visitor.one_way, visitor.machine.roster().clone());
        visitor.traffic = (visitor.traffic.0 + 1, visitor.traffic.1 + length_of(&message));
        visitor.asks += usize::from(matches!(message, ToGateway::Ask(_)));
        if message.entry().is_some()
            && visitor.hostile.as_ref().is_some_and(|it| it.liar.lie.signs())
        {
            return;
        }
        message.entry().inspect(|entry| world.watch.signed(&roster, entry));
        if let ToGateway::Ask(ask) = &message {
            for (lie, voter) in visitor.lie.into_iter().cycle().zip(roster.voters().iter()) {
                let twisted = lie.twist(ask, &roster, &self.visitors[at].keys, &mut self.rng);
                let ends = (at, None, Port::Gateway(voter as usize));
                let open = self.wires.iter().find(|(_, it)| (it.visitor, it.link, it.port) == ends);
                let seat = match open.map(|(seat, _)| *seat).filter(|_| self.rng.u8(..8) > 0) {
                    Some(seat) => seat,
                    None => {
                        self.disconnect(|it| (it.visitor, it.link, it.port) == ends);
                        self.connect(world, at, None, voter)
                    }
                };
                let twisted = (arrives_at, ToGateway::Ask(twisted.into()));
                self.wires.entry(seat).and_modify(|wire| wire.up.push_back(twisted));
            }
        }
        // Its true entry would be a second value for a seq that it has signed ahead.
        let is_entry =
            matches!(&message, ToGateway::Ask(ask) if matches!(ask.errand, Errand::Publish(_)));
        if is_entry && self.visitors[at].lie == Some(GuestLie::Hurry) {
            return;
        }
        let wire = self.wires.values_mut().find(|it| (it.visitor, it.link) == (at, Some(link)));
        if let Some(wire) = wire {
            let (uplink, bytes) = (&mut self.visitors[at].uplink, length_of(&message));
            let repair = uplink.repair(&mut self.rng, bytes, wire.one_way * 2);
            wire.up.push_back((uplink.send(world.now, bytes) + wire.one_way + repair, message));
        }
    }
}
