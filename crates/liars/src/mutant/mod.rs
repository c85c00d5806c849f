//! Changes the fields of any kind of message, and then signs it. It also sends changed copies of what it has
//! heard, makes messages up, offers changed batches, and writes changed claims.
//!
//! A liar that is caught is no longer listened to. So in each life, and under each roster, it picks a few
//! **habits**, and leaves the other kinds of message alone.

mod batches;
mod bodies;
mod fields;
mod signing;

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_core::crypto::{encode, preimages_in};
use stillframe_core::lattice::{Published, Seq};
use stillframe_core::message::guest::ToGuest;
use stillframe_core::message::{Enclosed, Goods, Lifeline, Nonce, Pushed, Read};
use stillframe_core::{Machine, Message, NodeId, Output};

use self::batches::Batches;
pub use self::fields::Mutator;
use crate::context::{Context, pushed};
use crate::liar::Lie;

/// The number of a kind of message, and that of the kind inside it.
type Kind = [u8; 2];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Habit {
    /// Changes its node's messages of this kind.
    Change(Kind),
    /// Sends a changed copy of the last one that it has heard or said.
    Repeat(Kind),
    MakeUp,
    Cut,
    Write,
}

pub(crate) struct Mutant {
    mutator: Mutator,
    /// The chance that it has any one habit.
    breadth: Option<f64>,
    /// The chance that it follows each habit, when it could.
    habits: BTreeMap<Habit, f64>,
    last: BTreeMap<Kind, Message>,
    /// The scanners in each hub's last question.
    questions: BTreeMap<NodeId, Vec<(NodeId, Nonce)>>,
    batches: Batches,
    signed: Seq,
}

impl Default for Mutant {
    fn default() -> Self {
        let (breadth, habits, last, questions, batches, signed) = Default::default();
        let mutator = Mutator::new(fastrand::Rng::with_seed(0));
        Self { mutator, breadth, habits, last, questions, batches, signed }
    }
}

fn kind_of(message: &Message) -> Kind {
    let bytes = message.encode();
    match message {
        Message::Handover(_) | Message::Read(_) | Message::Lifeline(_) | Message::Nat(_) => {
            [bytes[0], bytes[1]]
        }
        Message::Tunnel(_) => [bytes[0], bytes[1 + size_of::<u64>()]],
        Message::Want { job, .. } | Message::Supply { job, .. } => {
            [bytes[0], bytes[1 + job.0.len()]]
        }
        _ => [bytes[0], 0],
    }
}

impl Mutant {
    fn follows(&mut self, cx: &mut Context, habit: Habit) -> bool {
        let rng = &mut self.mutator.rng;
        let breadth = *self.breadth.get_or_insert_with(|| {
            // The plot's seed is the same in every life, and the clock is not.
            cx.rng.seed(cx.rng.get_seed() ^ cx.now.as_nanos() as u64);
            *rng = cx.rng.fork();
            [0.05, 0.15, 0.4][rng.usize(..3)]
        });
        let chance = *self.habits.entry(habit).or_insert_with(|| {
            let is_of_one_kind = matches!(habit, Habit::Change(_) | Habit::Repeat(_));
            let has_it = rng.f64() < if is_of_one_kind { breadth } else { 0.5 };
            if has_it { [0.05, 0.3, 1.0][rng.usize(..3)] } else { 0.0 }
        });
        rng.f64() < chance
    }

    fn learn(&mut self, message: &Message) {
        self.mutator.learn(message);
        self.last.insert(kind_of(message), message.clone());
        let entries: Vec<_> = match message {
            Message::Light(entries) => entries.iter().map(|it| it.entry.clone()).collect(),
            Message::Bundle(entries) => {
                let whole = |Pushed { slot, seq, signature, bytes, .. }| Published {
                    slot,
                    seq,
                    signature,
                    value: bytes,
                };
                entries.iter().filter(|it| it.base == 0).cloned().map(whole).collect()
            }
            _ => return,
        };
        self.batches.entries.extend(entries.into_iter().map(|it| (it.slot, it)));
    }

    fn mutate(&mut self, mut message: Message) -> Message {
        let repacked = match &mut message {
            _ if self.mutator.rng.u8(..8) == 0 => None,
            Message::Supply { goods: Goods::Packed(it), .. } => self.repack::<Vec<Published>>(it),
            Message::Lifeline(lifeline) => match &mut **lifeline {
                Lifeline::Answer(it) => self.repack::<(u16, Vec<ToGuest>)>(it),
                _ => None,
            },
            _ => None,
        };
        if repacked.is_some() { message } else { self.mutator.mutate(message) }
    }

    /// Changes the `T` that `packed` holds compressed.
    fn repack<T: BorshSerialize + BorshDeserialize>(&mut self, packed: &mut Bytes) -> Option<()> {
        let item: T = borsh::from_slice(&zstd::decode_all(&**packed).ok()?).ok()?;
        *packed = zstd::bulk::compress(&encode(&self.mutator.mutate(item)), 1).ok()?.into();
        Some(())
    }

    /// Signs `lie` for each of `to`, and sends it unless a transport would refuse it.
    fn tell(&mut self, cx: &mut Context, to: Vec<NodeId>, lie: &Message) {
        let number = match cx.rng.u8(..32) {
            0 => self.mutator.mutate(cx.roster.number()),
            _ => cx.roster.number(),
        };
        for id in to {
            if id == cx.me || !cx.roster.peers().contains(id) {
                continue;
            }
            let mut lie = lie.bare().clone();
            signing::sign(cx, id, self.questions.entry(id).or_default(), &mut lie);
            let bytes = match cx.rng.u8(..16) {
                // Some kinds never travel in an envelope.
                0 => Message::Under(number, Enclosed(lie.into())).encode(),
                _ => lie.under(number).encode(),
            };
            if bytes.len() <= Message::bytes_max(&cx.roster)
                && let Ok(message) = Message::decode(&bytes)
            {
                cx.told.add();
                cx.outputs.push_back(Output::Send { to: vec![id], message });
            }
        }
    }

    /// All of `to` get the same changes, or each gets its own.
    fn tell_changed(&mut self, cx: &mut Context, to: Vec<NodeId>, message: &Message) {
        for group in to.chunks(if cx.rng.bool() { 1 } else { usize::MAX }) {
            let lie = self.mutate(message.clone());
            self.tell(cx, group.into(), &lie);
        }
    }

    fn write(&mut self, cx: &mut Context) {
        self.signed = cx.seq();
        let body = self.mutator.body(&cx.snapshot.values);
        let entry = Published::sign(&cx.roster, &cx.keys, cx.me, self.signed, body);
        self.say(cx, cx.listeners(), Message::Bundle(vec![pushed(&entry)]));
    }
}

impl Lie for Mutant {
    fn turn(&mut self, cx: &mut Context, node: &mut dyn Machine) {
        self.mutator.learn_preimages(preimages_in(|| node.advance(cx.now)));
    }

    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if !cx.liars.contains(from) {
            self.learn(&message);
        }
        if let Message::Read(Read::Question { scanners, .. }) = &message {
            self.questions.insert(from, scanners.clone());
        }
        let Some((to, answer)) = self.batches.answer(cx, from, &message) else {
            return Some(message);
        };
        self.say(cx, to, answer);
        None
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        self.learn(&message);
        let is_changed = self.follows(cx, Habit::Change(kind_of(&message)));
        if is_changed {
            self.tell_changed(cx, to.clone(), &message);
        }
        if !is_changed || cx.rng.u8(..4) == 0 {
            cx.send(to, message);
        }
    }

    fn act(&mut self, cx: &mut Context) {
        if !cx.every(Duration::from_millis(40)) {
            return;
        }
        if self.signed < cx.seq() && self.follows(cx, Habit::Write) {
            self.write(cx);
        }
        // A voter keeps one cut of each cutter, and needs time to come to it.
        if cx.rng.u8(..4) == 0
            && self.follows(cx, Habit::Cut)
            && let Some(offer) = self.batches.offer(cx, &mut self.mutator)
        {
            self.say(cx, cx.everyone(), offer);
        }
        if self.follows(cx, Habit::MakeUp)
            && let Some(message) = self.mutator.make_up::<Message>()
        {
            self.last.entry(kind_of(&message)).or_insert(message);
        }
        for kind in Vec::from_iter(self.last.keys().copied()) {
            if self.follows(cx, Habit::Repeat(kind)) {
                self.tell_changed(cx, cx.everyone(), &self.last[&kind].clone());
            }
        }
    }
}
