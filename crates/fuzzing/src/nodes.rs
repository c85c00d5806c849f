//! Damaged messages and records, given to real nodes in a simulated cluster.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use stillframe_core::lattice::Published;
use stillframe_core::message::{Goods, Share};
use stillframe_core::{Message, NodeId};
use stillframe_liars::mutate;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, Violation, World, ms};

use crate::script::Script;

/// The fewest that have rows, with collectors and hubs.
const MEMBERS: usize = 13;
const STEPS_MAX: usize = 64;
const DECODE_TRIES: usize = 8;

/// A sender, a recipient and a message.
type Sample = (NodeId, NodeId, Message);

pub(crate) struct Testbed {
    pub world: World,
    /// The last message of each kind, so that rare kinds are picked as often as common ones.
    last: Rc<RefCell<BTreeMap<String, Sample>>>,
}

impl Testbed {
    fn new(members: usize) -> Self {
        let setup = Setup::new(members);
        let (mut world, last) = (World::new(setup), Rc::<RefCell<BTreeMap<_, _>>>::default());
        let seen = last.clone();
        world.filter(move |parcel, to| {
            seen.borrow_mut()
                .insert(parcel.kind.clone(), (parcel.from, to, parcel.message.clone()));
            Verdict::Pass
        });
        let values = ValueKind::Telemetry;
        let load = Load { updates_per_second: 8.0, scans_per_second: 4.0, values, impatience: 0.0 };
        world.clients.loads.fill(load);
        world.start_all();
        world.run_for(ms(900)).expect("nothing has gone wrong yet");
        Self { world, last }
    }

    /// A cluster that has come through a blackout, and so has sent most kinds of message.
    pub fn eventful() -> Self {
        let mut testbed = Self::new(MEMBERS);
        testbed.black_out();
        testbed.world.run_for(ms(1500)).expect("a blackout breaks no promise");
        testbed
    }

    pub fn samples(&self) -> Vec<Sample> {
        self.last.borrow().values().cloned().collect()
    }

    fn black_out(&mut self) {
        (0..self.world.setup.members).for_each(|pid| self.world.crash(pid));
        self.world.start_all();
    }

    /// Has `liar`, or else the message's own sender, send a damaged copy of a recent message.
    fn inject(&mut self, script: &mut Script, liar: Option<NodeId>) {
        let (samples, members) = (self.samples(), self.world.setup.members);
        let (from, to, message) = &samples[script.below(samples.len())];
        let (from, bytes, mut rng) = (liar.unwrap_or(*from), message.encode(), script.rng());
        let damaged = (0..DECODE_TRIES).find_map(|_| {
            let mut bytes = bytes.clone();
            mutate(&mut rng, &mut bytes);
            Message::decode(&bytes).ok()
        });
        let Some(mut message) = damaged else { return };
        self.sign_again(&mut message, from);
        let to = if rng.bool() { vec![*to] } else { (0..members as NodeId).collect() };
        self.world.send(
            from as usize,
            &Vec::from_iter(to.into_iter().filter(|to| *to != from)),
            message,
        );
    }

    /// Damage that a signature would catch goes no deeper, so the sender signs what it can.
    fn sign_again(&self, message: &mut Message, from: NodeId) {
        let (roster, keys) = (&self.world.roster, &self.world.keys[from as usize]);
        let sign = |entry: &mut Published| {
            if entry.slot == from {
                *entry = Published::sign(roster, keys, from, entry.seq, entry.value.clone());
            }
        };
        match message {
            Message::Share(share) => **share = Share::forge(roster, keys, from, share.subject),
            Message::Bundle(entries) => {
                // A difference would have to be undone before it could be signed.
                for pushed in entries.iter_mut().filter(|it| it.slot == from && it.base == 0) {
                    let value = pushed.bytes.clone();
                    pushed.signature =
                        Published::sign(roster, keys, from, pushed.seq, value).signature;
                }
            }
            Message::Supply { goods: Goods::Entries(entries), .. } => {
                entries.iter_mut().for_each(sign)
            }
            Message::Plea(entry) => sign(entry),
            _ => {}
        }
    }

    fn play(&mut self, script: &mut Script, liar: Option<NodeId>) -> Result<(), Violation> {
        for _ in 0..STEPS_MAX {
            let pid = script.below(self.world.setup.members);
            match script.byte() {
                _ if script.is_over() => break,
                0..4 => self.black_out(),
                4..12 => {
                    self.world.crash(pid);
                    self.world.start(pid);
                }
                12..80 => self.world.run_for(ms(script.below(100) as u64))?,
                _ => self.inject(script, liar),
            }
        }
        self.world.run_for(ms(100))
    }
}

/// With one liar, the next cutter or another, every promise must hold. With all lying, no node may panic.
pub fn messages_to_nodes(input: &[u8]) {
    let mut script = Script(input);
    let mut testbed = Testbed::new([4, 4, 4, MEMBERS][script.below(4)]);
    let world = &mut testbed.world;
    let members = world.setup.members;
    let liar = match script.below(3) {
        0 => world.status(0).map(|status| status.lead),
        1 => Some(script.below(members) as NodeId),
        _ => None,
    };
    let is_correct = |pid: &usize| liar.is_some_and(|liar| liar as usize != *pid);
    let (correct, liars): (Vec<_>, Vec<_>) = (0..members).partition(is_correct);
    world.watch.dishonest.extend(liars.into_iter().map(|pid| pid as NodeId));
    let outcome = testbed.play(&mut script, liar);
    if liar.is_some() {
        let world = &mut testbed.world;
        outcome.and_then(|()| world.serve(&correct)).and_then(|()| world.check_history()).unwrap();
    }
}

/// A node whose records are damaged in spite of their checksums is faulty, but must not panic, and
/// the others must go on.
pub fn records_to_node(input: &[u8]) {
    let (mut script, Testbed { mut world, .. }) = (Script(input), Testbed::new(4));
    world.watch.dishonest.insert(0);
    world.crash(0);
    let records = &mut world.processes[0].disk.durable;
    for _ in 0..=script.below(3) {
        // The last records hold the state that counts.
        let (at, other) = (
            records.len() - 1 - script.below(4).min(records.len() - 1),
            script.below(records.len()),
        );
        match script.below(8) {
            0 => records.swap(at, other),
            1 => records[other] = records[at].clone(),
            _ => {
                records[at] =
                    Script(&script.rng().u64(..).to_le_bytes()).damaged(&[&records[at]]).into()
            }
        }
    }
    world.start(0);
    world.run_for(ms(600)).and_then(|()| world.serve(&[1, 2, 3])).unwrap();
}
