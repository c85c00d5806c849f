//! A reader that forges echoes, to make a correct relay look slow.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::crypto::{Digest, SecretKeys, encode};
use stillframe_core::ids::Id;
use stillframe_core::nat::{Echo, Label, Letter, Nat, Probe};
use stillframe_core::{Message, NodeId, Roster, Time};

const STEP_GAP: Duration = Duration::from_millis(15);
const STEPS: u32 = 20;

pub struct Framer {
    me: NodeId,
    keys: SecretKeys,
    /// Each writer's life, and how far its clock is ahead.
    writers: BTreeMap<NodeId, (u64, i64)>,
    step: u32,
    pub step_at: Option<Time>,
}

impl Framer {
    pub fn new(me: NodeId, keys: SecretKeys) -> Self {
        Self { me, keys, writers: BTreeMap::new(), step: 0, step_at: None }
    }

    pub fn note_letter(&mut self, now: Time, from: NodeId, letter: &Letter) {
        let ahead = letter.at_micros as i64 - now.as_micros() as i64;
        self.writers.insert(from, (letter.writer, ahead));
        self.step_at.get_or_insert(now);
    }

    /// Draws each writer's way to this member through `relay`, and then has the direct way outrun it.
    pub fn advance(&mut self, now: Time, roster: &Roster, relay: NodeId) -> Vec<(NodeId, Message)> {
        if self.step_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        (self.step, self.step_at) = ((self.step + 1) % STEPS, Some(now + STEP_GAP));
        let (via, lag_micros) = match self.step {
            0 => (self.me, 9_000_000),
            1 => (relay, 0),
            2 => (relay, 9_000_000),
            3 => (self.me, 0),
            // Having been reached through a relay, it would otherwise count as hidden.
            4 => return self.writers.keys().map(|to| (*to, Nat::Open(None).into())).collect(),
            _ => return Vec::new(),
        };
        let forge = |(&to, &(life, ahead)): (&NodeId, &(u64, i64))| {
            let at_micros = (now.as_micros() as i64 + ahead - 2000).max(0) as u64;
            let probe = Probe { life, at_micros, via, is_bulk: false, numbers: 0..0 };
            let echo =
                Nat::Echo(Echo { probe, life: 0, highest: 0, missing: 0, lag_micros }).into();
            if via == self.me { (to, echo) } else { (via, self.enclose(roster, to, &echo)) }
        };
        self.writers.iter().map(forge).collect()
    }

    fn enclose(&self, roster: &Roster, to: NodeId, message: &Message) -> Message {
        let message = message.encode().into();
        let letter = Letter { writer: 0, at_micros: 0, is_bulk: false, message };
        let label = label(roster, &self.keys, (self.me, to), None, &letter);
        Nat::Forward { to: vec![(to, label)], letter }.into()
    }
}

/// The label that the holder of `keys` can put on any letter.
pub fn label(
    roster: &Roster,
    keys: &SecretKeys,
    (from, to): (NodeId, NodeId),
    place: Option<(u64, u64)>,
    letter: &Letter,
) -> Label {
    let material = encode(&(roster.listing().cluster, keys.shared_with(roster.keys(to).unwrap())));
    let key = blake3::derive_key("stillframe forwarding key", &material);
    let tag = blake3::keyed_hash(&key, &encode(&(Id(from), Id(to), place, letter.digest())));
    Label { place, tag: Digest(tag.into()) }
}
