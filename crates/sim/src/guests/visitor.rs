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
use stillframe_core::{Guest, GuestOutput, LinkId, NodeId, RequestId, Roster, Time};
use stillframe_liars::guests::GuestLie;

use super::{Guests, TICK, length_of};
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
    /// What its clients ask at its next turn.
    pub wishes: Vec<Wish>,
    /// Each answered request's kind, start and wait.
    pub waits: Vec<(Wish, Time, Duration)>,
    /// The messages that it has sent and received, and their bytes.
    pub traffic: (usize, usize),
    pub dials: usize,
    pub paused_until: Time,
    pub(super) lie: Option<GuestLie>,
    pub(super) machine: Guest,
    /// The last roster among its outputs.
    pub roster: Arc<Roster>,
    pub(super) open: BTreeMap<RequestId, Request>,
    /// The last view that its watches were given, in any life.
    pub(super) shown: Height,
    keys: SecretKeys,
    last_request: RequestId,
    pub(super) has_news: bool,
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
            wishes: Vec::new(),
            waits: Vec::new(),
            traffic: (0, 0),
            dials: 0,
            paused_until: Time::ZERO,
            lie,
            roster: roster.clone(),
            machine: Guest::new(roster, id, keys.clone(), std::array::from_fn(|_| rng.u8(..))),
            open: BTreeMap::new(),
            shown: Height::default(),
            keys,
            last_request: 0,
            has_news: true,
        }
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
            .find(|it| it.began_at <= at && is_owed(self, it) && self.lie.is_none())?;
        Some(format!("guest {} has not finished {request:?}", self.id))
    }

    pub(super) fn hear(&mut self, now: Time, link: LinkId, message: Option<ToGuest>) {
        self.has_news = true;
        let Some(message) = message else { return self.machine.handle_closed(link) };
        self.traffic = (self.traffic.0 + 1, self.traffic.1 + length_of(&message));
        self.machine.handle_message(now, link, message);
    }

    /// An update's value begins with its request's number.
    fn ask(&mut self, world: &mut World, wish: Wish, chosen: Chosen, value_bytes: usize) {
        let request = self.last_request + 1;
        match wish {
            Wish::Scan => self.machine.handle_scan(request, chosen.clone()),
            Wish::Watch => self.machine.handle_watch(request, chosen.clone()),
            Wish::Update if world.roster.limits(self.id).is_none() => return,
            Wish::Update => {
                let mut value = request.to_le_bytes().to_vec();
                value.resize(value_bytes.max(value.len()), 0);
                world.watch.updated(self.id, Digest::of(&value));
                self.machine.handle_update(request, Bytes::from(value), chosen.clone());
            }
        }
        (self.last_request, self.has_news) = (request, true);
        let (began_at, floor) = (world.now, world.watch.height());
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
        let visitor = &mut self.visitors[at];
        if std::mem::take(&mut visitor.has_news) || visitor.machine.deadline() <= world.now {
            visitor.machine.advance(world.now);
        }
        while let Some(output) = self.visitors[at].machine.poll_output() {
            let visitor = &mut self.visitors[at];
            world.note(&[visitor.id], "guest", format_args!("{output:?}"));
            match output {
                GuestOutput::Dial { link, voter } => {
                    visitor.dials += 1;
                    self.connect(at, Some(link), voter);
                }
                GuestOutput::Close(link) => {
                    self.disconnect(|wire| (wire.visitor, wire.link) == (at, Some(link)));
                }
                GuestOutput::Send { link, message } => self.send(world, at, link, message),
                answer => {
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
        wishes.extend(kinds.filter(|_| self.happens(rate)));
        for wish in wishes {
            let chosen = self.choose(world, at as NodeId, wish);
            self.visitors[at].ask(world, wish, chosen, self.crowd.value_bytes);
        }
        if self.happens(self.crowd.faults_per_second)
            && let Some((request, _)) = self.visitors[at].open.pop_last()
        {
            self.visitors[at].machine.handle_cancel(request);
        }
    }

    fn choose(&mut self, world: &World, at: NodeId, wish: Wish) -> Chosen {
        let (slots, share) = (world.roster.slots() as NodeId, self.rng.f64() * 1.25);
        match self.crowd.adjacent {
            None => (share < 1.0).then(|| (0..slots).filter(|_| self.rng.f64() < share).collect()),
            Some(_) if wish == Wish::Update => Some(Default::default()),
            Some(count) if self.crowd.are_scattered => {
                let step = self.crowd.light / count;
                Some((slots - self.crowd.light + at % step..slots).step_by(step.into()).collect())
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
                visitor.machine =
                    Visitor::new(roster.clone(), visitor.id, None, &mut self.rng).machine;
                visitor.machine.set_note(note);
                visitor.roster = visitor.machine.roster().clone();
                visitor.open.clear();
                self.disconnect(|wire| wire.visitor == at);
            }
        }
    }

    fn send(&mut self, world: &mut World, at: usize, link: LinkId, message: ToGateway) {
        let visitor = &mut self.visitors[at];
        let (arrives_at, roster) = (world.now + visitor.one_way, visitor.machine.roster().clone());
        visitor.traffic = (visitor.traffic.0 + 1, visitor.traffic.1 + length_of(&message));
        if let ToGateway::Ask(ask) = &message {
            if let Errand::Publish(padded) = &ask.errand {
                world.watch.signed(&roster, &padded.entry);
            }
            for (lie, voter) in visitor.lie.into_iter().cycle().zip(roster.voters().iter()) {
                let twisted = lie.twist(ask, &roster, &self.visitors[at].keys, &mut self.rng);
                let ends = (at, None, usize::from(voter));
                let open =
                    self.wires.iter().find(|(_, it)| (it.visitor, it.link, it.voter) == ends);
                let seat = match open.map(|(seat, _)| *seat).filter(|_| self.rng.u8(..8) > 0) {
                    Some(seat) => seat,
                    None => {
                        self.disconnect(|it| (it.visitor, it.link, it.voter) == ends);
                        self.connect(at, None, voter)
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
        wire.into_iter().zip([message]).for_each(|(wire, it)| wire.up.push_back((arrives_at, it)));
    }
}
