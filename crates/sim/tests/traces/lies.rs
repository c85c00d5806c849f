//! The messages that scripts forge. Nothing else in these tests builds one.

use bytes::Bytes;
use stillframe_core::crypto::{Digest, Statement};
use stillframe_core::lattice::{Ballot, Batch, Certificate, Coding, Height, Published, Round, Seq};
use stillframe_core::message::{Addressee, Ask, Body, Call, Route, Tags};
use stillframe_core::{Machine, Message, NodeId, Output, RequestId, Status, Time};
use stillframe_sim::process::Pid;
use stillframe_sim::{World, wire};

use crate::script::sent_by;

fn ids(pids: &[Pid]) -> Vec<NodeId> {
    pids.iter().map(|pid| *pid as NodeId).collect()
}

/// What any node may do: asks the lead for a certificate of `round`.
pub fn ask_for_round(world: &mut World, asker: Pid, lead: Pid, round: Round) {
    let ask = Message::Ask(Ask { round, ..Ask::default() }, Addressee::Lead);
    world.send(asker, &[lead as NodeId], ask);
}

pub fn entry(world: &World, liar: Pid, seq: Seq, value: Bytes) -> Published {
    Published::sign(&world.roster, &world.keys[liar], liar as NodeId, seq, value)
}

pub fn offer(world: &mut World, liar: Pid, to: Pid, entry: Published) {
    world.send(liar, &[to as NodeId], Message::Offer(Box::new(entry)));
}

pub fn outweighs(weight: u64) -> impl Fn(&Message) -> bool + Copy {
    move |message| wire::proposal(message).is_some_and(|ballot| ballot.weight > weight)
}

pub fn last_call(world: &World, pid: Pid, picks: impl Fn(&Message) -> bool) -> Call {
    let calls = sent_by(world, pid).filter(|message| picks(message)).filter_map(wire::call);
    calls.filter(|call| usize::from(call.proposer) == pid).last().unwrap().clone()
}

/// Sends the last call by `liar` that `picks` again, changed and signed anew.
pub fn recall(
    world: &mut World,
    liar: Pid,
    to: &[Pid],
    picks: impl Fn(&Message) -> bool,
    change: impl FnOnce(&mut Call),
) {
    let mut call = last_call(world, liar, picks);
    call.serial = call.serial.wrapping_add(1);
    change(&mut call);
    let message = Message::Call(call.sign(&world.roster, &world.keys[liar]).into(), Route::Direct);
    world.send(liar, &ids(to), message);
}

pub fn set_round(call: &mut Call, round: Round) {
    if let Body::Propose { ballot, .. } = &mut call.body {
        ballot.round = round;
    }
}

pub fn spoil_seals(call: &mut Call) {
    if let Body::Propose { seals, .. } = &mut call.body {
        seals.iter_mut().for_each(|seal| seal.vouchers.sum[0] ^= 1);
    }
}

/// Proposes the view of `base` with nothing joined in.
pub fn propose_only(call: &mut Call, base: Ballot) {
    if let Body::Propose { ballot, seals, .. } = &mut call.body {
        (ballot.view, ballot.weight) = (base.view, base.weight);
        seals.clear();
    }
}

/// As the lead, `liar` hands out an entry and asks for it to be vouched for.
pub fn call_for_vouchers(world: &mut World, liar: Pid, to: &[Pid], entry: &Published) {
    call_for_batch(world, liar, to, std::slice::from_ref(entry), |_| {});
}

fn batch(entries: &[Published]) -> Batch {
    let mut entries: Vec<_> = entries.iter().map(|entry| entry.signed_entry().entry).collect();
    entries.sort();
    Batch::new(entries).unwrap()
}

/// Hands out only the first of `entries`. `change` may alter the request.
pub fn call_for_batch(
    world: &mut World,
    liar: Pid,
    to: &[Pid],
    entries: &[Published],
    change: impl FnOnce(&mut Body),
) {
    let batch = batch(entries);
    let mut body = Body::Vouch { batch: batch.name(), wave: false, claims: None };
    change(&mut body);
    recall(world, liar, to, |_| true, |call| call.body = body);
    for message in
        [Message::Batch(batch.entries().to_vec()), Message::Entries(entries[..1].to_vec())]
    {
        world.run_for(stillframe_sim::ms(1)).unwrap();
        world.send(liar, &ids(to), message);
    }
}

/// Says that the owner has claimed the batch of `entry`, with a signature that `signer` made.
pub fn claimed(world: &World, entry: &Published, signer: Pid) -> impl FnOnce(&mut Body) + use<> {
    let topic = Statement::Claim(batch(std::slice::from_ref(entry)).id()).topic(&world.roster);
    let share = world.keys[signer].share(entry.slot, topic);
    move |body| {
        if let Body::Vouch { claims, .. } = body {
            *claims = Some(share);
        }
    }
}

pub fn call_for_claim(world: &mut World, liar: Pid, to: Pid, entry: &Published) {
    let batch = batch(std::slice::from_ref(entry));
    let body = Body::Claim { batch: batch.name(), parts: batch.parts() };
    recall(world, liar, &[to], |_| true, |call| call.body = body);
}

/// Commits to shards that are not the batch's.
pub fn miscoded(round: Round) -> impl FnOnce(&mut Body) {
    move |body| {
        if let Body::Vouch { batch, .. } = body {
            batch.coding = Some(Coding { round, root: Digest::of(b"other shards") });
        }
    }
}

/// Tells a scanner that polls, in everyone's name, that no one has ever voted. It gives one sum of
/// tags, or `singly` one tag a voter.
pub fn answer_poll(world: &World, message: &Message, singly: bool) -> Option<Message> {
    let Message::Poll { nonce, .. } = message else { return None };
    let voters = world.roster.voters().clone();
    let tags = vec![0; if singly { voters.len() } else { 1 }];
    let parts = vec![Tags { voted: Height::default(), voters, tags }];
    Some(Message::PollResult { nonces: vec![*nonce], parts })
}

/// What a liar with a lock from long ago says to `message`. It takes no part in a muster.
pub fn answer_from_the_past(world: &World, liar: Pid, message: &Message) -> Option<Message> {
    if let Message::Plea(plea) = message {
        let certificate = Box::new(Certificate::genesis(&world.roster));
        return Some(Message::Answer { nonce: plea.nonce?, voted: Height::default(), certificate });
    }
    wire::proposal(message)?;
    let topic = wire::call(message)?.body.topic(&world.roster)?;
    Some(Message::Sum { topic, sum: world.keys[liar].share(liar as NodeId, topic), checked: true })
}

/// Leaves in a message only what asks for scans to be served.
pub fn only_scans(mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Ask(ask, _) => ask.round = 0,
        Message::Plea(plea) => (plea.round, plea.entry) = (0, None),
        _ => {}
    }
    wire::entries(&message).is_empty().then_some(message)
}

/// An honest node whose incoming messages are changed first.
pub struct Tampered<F>(pub Box<dyn Machine + Send>, pub F);

impl<F: Fn(Message) -> Option<Message>> Machine for Tampered<F> {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        if let Some(message) = self.1(message) {
            self.0.handle_message(now, from, message);
        }
    }
    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.0.handle_link(now, peer, up);
    }
    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        self.0.handle_update(now, request, value);
    }
    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.0.handle_scan(now, request);
    }
    fn handle_cancel(&mut self, request: RequestId) {
        self.0.handle_cancel(request);
    }
    fn handle_synced(&mut self, now: Time, number: u64) {
        self.0.handle_synced(now, number);
    }
    fn advance(&mut self, now: Time) {
        self.0.advance(now);
    }
    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }
    fn deadline(&self) -> Time {
        self.0.deadline()
    }
    fn status(&self, now: Time) -> Status {
        self.0.status(now)
    }
}
