//! Members that can only dial out. Each runs behind its router and a model of its NAT.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::members::Members;
use stillframe_core::message::Read;
use stillframe_core::nat::{Errand, Nat, Router, margin};
use stillframe_core::{Machine, Message, NodeId, Output, RequestId, Site, Status, Time};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms};

const NAT_FORGETS_AFTER: Duration = Duration::from_secs(30);

/// Those that a member counts as hidden.
type Found = Arc<Mutex<Members>>;

/// What the daemon does with a router. Connections take no time.
struct Routed {
    site: Site,
    router: Router,
    me: NodeId,
    hidden: Members,
    found: Found,
    now: Time,
    sent_at: BTreeMap<NodeId, Time>,
    met: Members,
    outputs: VecDeque<Output>,
}

impl Routed {
    fn send(&mut self, mut to: Vec<NodeId>, message: Message) {
        to.retain(|id| !(self.hidden.contains(self.me) && self.hidden.contains(*id)));
        self.sent_at.extend(to.iter().map(|id| (*id, self.now)));
        self.outputs.extend((!to.is_empty()).then_some(Output::Send { to, message }));
    }
}

impl Machine for Routed {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        let is_open = self.sent_at.get(&from).is_some_and(|at| now < *at + NAT_FORGETS_AFTER);
        let is_hidden = self.hidden.contains(self.me);
        if is_hidden && !is_open {
            return;
        }
        if !self.met.contains(from) {
            self.met.insert(from);
            self.router.handle_meeting(now, from);
        }
        let nat = match Nat::of(message) {
            Ok(nat) => nat,
            Err(message) => return self.site.handle_message(now, from, message),
        };
        if nat == Nat::Testing && !is_hidden {
            self.router.handle_dialled(now, from);
        }
        if let Some((writer, message)) = self.router.handle_message(now, from, nat) {
            self.site.handle_message(now, writer, message);
        }
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.site.handle_link(now, peer, up);
        if up && !self.hidden.contains(peer) {
            self.router.handle_meeting(now, peer);
        }
    }

    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        self.site.handle_update(now, request, value);
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.site.handle_scan(now, request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.site.handle_cancel(request);
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.site.handle_synced(now, number);
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        self.site.advance(now);
        while let Some(output) = self.site.poll_output() {
            let Output::Send { to, message } = output else {
                self.outputs.push_back(output);
                continue;
            };
            let (far, near): (Vec<_>, _) =
                to.into_iter().partition(|id| self.router.indirect().contains(*id));
            self.router.forward(&far, &message, |_| false);
            self.send(near, message);
        }
        self.router.advance(now);
        while let Some(errand) = self.router.poll_errand() {
            match errand {
                Errand::Send(to, message) => self.send(to, message),
                Errand::Dial(..) => {}
                Errand::Routes { hidden, .. } => {
                    *self.found.lock().unwrap() = hidden.clone();
                    self.site.handle_message(now, self.me, Nat::Hidden(hidden).into())
                }
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn deadline(&self) -> Time {
        self.site.deadline().min(self.router.deadline())
    }

    fn status(&self, now: Time) -> Status {
        self.site.status(now)
    }
}

fn fleet(setup: Setup, hidden: &Members) -> (World, Vec<Found>) {
    let all_found = Vec::from_iter((0..setup.members).map(|_| Found::default()));
    let mut world = World::new(setup);
    for (me, found) in (0..).zip(all_found.clone()) {
        let (keys, hidden) = (world.keys[usize::from(me)].clone(), hidden.clone());
        let tuning = world.setup.tuning.clone();
        let wrap = move |site: Site| {
            let roster = site.roster().clone();
            let router = Router::new(roster, me, keys.clone(), tuning.clone(), [me as u8; 32]);
            let (now, sent_at, met, outputs) = Default::default();
            Routed {
                site,
                router,
                me,
                hidden: hidden.clone(),
                found: found.clone(),
                now,
                sent_at,
                met,
                outputs,
            }
        };
        world.corrupt(me, Box::new(move |site| Box::new(wrap(site))));
    }
    world.watch.dishonest = Members::default();
    world.start_all();
    world.run_for(ms(6000)).unwrap();
    (world, all_found)
}

/// Whether an update and a scan at each of `members` finish within `limit`.
fn serves(world: &mut World, members: std::ops::Range<usize>, limit: Duration) -> bool {
    let asked = Vec::from_iter(members.flat_map(|pid| [world.update(pid), world.scan(pid)]));
    let is_done = |world: &World| asked.iter().all(|it| world.clients.answer(*it).is_some());
    world.run_until(limit, is_done).unwrap()
}

#[test]
fn two_public_sites_carry_eleven_hidden_ones_and_the_margin_says_so() {
    let (mut world, found) = fleet(Setup::new(13), &(2..13).collect());
    let margin = |world: &World, pid: usize| {
        margin(&world.status(pid).unwrap(), &world.roster, &found[pid].lock().unwrap())
    };
    assert!((0..13).all(|pid| margin(&world, pid) == 1));
    world.run_for(NAT_FORGETS_AFTER * 3).unwrap();
    assert!(serves(&mut world, 0..13, ms(1000)));

    (0..13).for_each(|pid| world.crash(pid));
    world.start_all();
    assert!(serves(&mut world, 0..13, ms(8000)));

    world.crash(0);
    assert!(serves(&mut world, 1..13, ms(30_000)));
    world.run_for(ms(5000)).unwrap();
    assert!((1..13).all(|pid| margin(&world, pid) <= 0));
    world.crash(1);
    assert!(!serves(&mut world, 2..3, ms(5000)));
    assert!((2..13).all(|pid| margin(&world, pid) < 0));
}

#[test]
fn a_relay_can_neither_alter_a_message_nor_give_it_another_writer_or_reader() {
    let (mut world, _) = fleet(Setup::new(4), &(1..4).collect());
    world.transport.log = Some(Vec::new());
    assert!(serves(&mut world, 0..4, ms(1000)));
    let (from, to, message) = (world.transport.log.iter().flatten())
        .find_map(|parcel| match Nat::of(parcel.message.clone()) {
            Ok(Nat::Forward { to, message, .. }) => Some((parcel.from, to[0], message)),
            _ => None,
        })
        .unwrap();
    let writer_at = |reader: NodeId, from, message: &Bytes| {
        let keys = world.keys[usize::from(reader)].clone();
        let mut router =
            Router::new(world.roster.clone(), reader, keys, Default::default(), [0; 32]);
        let nat = Nat::Forwarded { from, tag: to.1, is_bulk: false, message: message.clone() };
        router.handle_message(Time::ZERO, 0, nat).map(|(writer, _)| writer)
    };
    let (to, third) = (to.0, 6 - from - to.0);
    assert_eq!(writer_at(to, from, &message), Some(from));
    assert_eq!(writer_at(to, from, &Message::Skipping.encode().into()), None);
    for (reader, writer) in [(to, third), (third, from), (from, to), (to, 77)] {
        assert_eq!(writer_at(reader, writer, &message), None);
    }
}

/// The p99 of scans and of updates, and the members that worked for others.
fn under_load(hidden: &Members) -> ([Duration; 2], BTreeMap<String, Members>) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let setup = Setup { geography, measuring: true, grain: ms(1) / 4, ..Setup::new(100) };
    let (mut world, _) = fleet(setup, hidden);
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 20.0, scans_per_second: 5.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (0..100).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(2000)).unwrap();
    let began = world.now();
    world.transport.log = Some(Vec::new());
    let recipients = Rc::new(RefCell::new(BTreeMap::<*const Parcel, usize>::new()));
    let counts = recipients.clone();
    world.filter(move |parcel, _| {
        *counts.borrow_mut().entry(parcel).or_default() += 1;
        Verdict::Pass
    });
    world.run_for(ms(4000)).unwrap();
    let p99s = [false, true].map(|is_update| {
        let operations = world.clients.operations.iter().filter(|it| {
            it.value.is_some() == is_update && (began..began + ms(3000)).contains(&it.start)
        });
        let waits = operations.map(|it| it.answer.as_ref().unwrap().at - it.start);
        let mut waits = Vec::from_iter(waits);
        waits.sort();
        waits[waits.len() * 99 / 100]
    });
    let mut workers = BTreeMap::<_, Members>::new();
    for parcel in world.transport.log.iter().flatten() {
        let is_for_others = match &parcel.message {
            Message::Cut(_) | Message::Read(Read::Question { .. }) => true,
            // Any member shows a seal to one peer that lacks it.
            Message::Seal(_) => recipients.borrow()[&Arc::as_ptr(parcel)] > 1,
            _ => false,
        };
        let workers = workers.entry(parcel.kind.clone()).or_default();
        workers.extend(is_for_others.then_some(parcel.from));
    }
    (p99s, workers)
}

#[test]
fn two_thirds_of_a_hundred_sites_only_dial_out_and_carry_nothing_and_are_hardly_slower() {
    let hidden = (0..100).filter(|id| id % 3 > 0).collect();
    let ((plain, _), (p99s, workers)) = (under_load(&Members::default()), under_load(&hidden));
    println!("p99s of scans and updates: {plain:?} without NAT, {p99s:?} with it");
    for (kind, members) in workers {
        assert!(members.is_disjoint(&hidden), "a hidden member sent others a {kind}");
    }
    assert!((0..2).all(|at| p99s[at] < plain[at] * 5 / 4));
}
