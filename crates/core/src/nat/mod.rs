//! Finds a way to each member, also to those that can only dial out. See `journal/nat.md`.
//!
//! Such a member is **hidden**, and any other is **public**. A hidden member finds that out by
//! asking peers to dial it (`test`). It then **knocks** at every public member, which keeps a path
//! open each way (`knocks`). What it has for other hidden members goes through a public one, as
//! does what any member has for a peer that it cannot reach (`ways`, `letters`, `tolls`).
//!
//! A [`Router`] stands between a site and its transport. The site only learns who is hidden, and
//! gives those no work for others.

mod fan;
mod knocks;
mod letters;
mod test;
mod tolls;
mod ways;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use stillframe_wire::nat::{Echo, Label, Letter, Nat, Probe};

use self::knocks::Knocks;
use self::letters::Letters;
use self::test::Test;
use self::tolls::Tolls;
use self::ways::Ways;
use crate::context::Context;
use crate::crypto::SecretKeys;
use crate::members::Members;
use crate::message::{DecodeError, Lane};
use crate::{Message, NodeId, Output, Roster, Status, Time, Tuning};

/// How long a relay is to drop a writer's letters after one that no correct writer sends.
const HUSH_FOR_RUBBISH: Duration = Duration::from_secs(5);

/// [`Status::margin`], given that the `hidden` reach each other only while a public member is left.
pub fn margin(status: &Status, roster: &Roster, hidden: &Members) -> i64 {
    let has_lied = |id| status.equivocations.iter().any(|proof| proof.0.entry.slot == id);
    let is_lost =
        |id: &NodeId| status.unheard.contains(id) || status.shunned.contains(id) || has_lied(*id);
    let relays = roster.voters().iter().filter(|id| !hidden.contains(*id) && !is_lost(id));
    status.margin(roster).min(relays.count().saturating_sub(1) as i64)
}

/// What a router needs of its driver.
#[derive(Debug)]
pub enum Errand {
    /// Send this as it is.
    Send(Vec<NodeId>, Message),
    /// Make a new connection, even if there is one.
    Dial(NodeId, Lane),
    /// The site is to be told that these are hidden.
    Hidden(Members),
    /// From now on, small messages for these must pass through [`Router::route`].
    Indirect(Members),
}

pub struct Router {
    cx: Context,
    test: Test,
    knocks: Knocks,
    ways: Ways,
    letters: Letters,
    tolls: Tolls,
    /// As last given by [`Knocks::verdicts`].
    verdicts: (Members, Members),
    /// As last given in [`Errand::Indirect`].
    indirect: Members,
    away: Members,
    errands: VecDeque<Errand>,
}

impl Router {
    /// `entropy` must be new for each process.
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        tuning: Tuning,
        entropy: [u8; 32],
    ) -> Self {
        let (test, knocks, ways, tolls, verdicts, indirect, away, errands) = Default::default();
        let mut cx = Context::new(roster, me, tuning, entropy, Time::ZERO);
        let letters = Letters::new(&mut cx, keys);
        Self { cx, test, knocks, ways, letters, tolls, verdicts, indirect, away, errands }
    }

    /// `roster` must list this member.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let cx = &mut self.cx;
        let (old, new) = (&cx.roster.listing().members, &roster.listing().members);
        for (id, (old, new)) in (0..).zip(old.iter().zip(new.iter())) {
            let is_replaced = old.keys != new.keys || !roster.peers().contains(id);
            if is_replaced || old.address != new.address {
                self.knocks.forget(id);
                self.ways.forget(cx.now, id);
            }
            // The last holder may have lied, and used up every number.
            if is_replaced {
                self.ways.remove(id);
                self.letters.forget(id);
                self.verdicts.1.remove(id);
            }
        }
        *cx = Context::new(roster, cx.me, cx.tuning.clone(), cx.entropy(), cx.now);
    }

    /// A handshake with `peer` has succeeded, by TCP or by UDP.
    pub fn handle_meeting(&mut self, now: Time, peer: NodeId) {
        if self.begin(now, peer) {
            self.test.note_met(&self.cx, peer);
            self.knocks.note_met(&mut self.cx, peer);
            self.ways.note_heard((peer, false), peer);
        }
    }

    /// `peer` has dialled this node.
    pub fn handle_dialled(&mut self, now: Time, peer: NodeId) {
        if self.begin(now, peer) {
            self.test.note_dialled(&self.cx, peer);
        }
    }

    /// The transport has begun to dial `peer`. `is_barred`: that has failed, though the peer is up.
    pub fn handle_dialling(&mut self, now: Time, peer: NodeId, lane: Lane, is_barred: bool) {
        if (is_barred || self.hidden().contains(peer)) && self.begin(now, peer) {
            self.cx.send(peer, Nat::Call { is_bulk: lane == Lane::Bulk });
        }
    }

    /// Something suggests that this node is now on another link.
    pub fn handle_upheaval(&mut self, now: Time) {
        (self.cx.now, self.cx.deadline) = (now, now);
        self.test.note_unreached();
    }

    /// Sets the time, and says whether `peer` is another member.
    fn begin(&mut self, now: Time, peer: NodeId) -> bool {
        (self.cx.now, self.cx.deadline) = (now, now);
        self.is_peer(peer)
    }

    fn is_peer(&self, id: NodeId) -> bool {
        id != self.cx.me && self.cx.roster.peers().contains(id)
    }

    /// `from` must be authenticated. Returns a message for the site, and who wrote it.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        nat: Nat,
    ) -> Option<(NodeId, Message)> {
        self.begin(now, from).then_some(())?;
        let cx = &mut self.cx;
        match nat {
            Nat::Test => {
                self.errands.push_back(Errand::Dial(from, Lane::Control));
                cx.send(from, Nat::Testing);
            }
            Nat::Testing => self.test.note_promise(cx, from),
            Nat::Knock { lists } => self.knocks.handle_knock(cx, from, lists),
            Nat::Open(hidden) => {
                self.knocks.handle_open(cx, from, hidden);
                self.ways.note_heard((from, false), from);
            }
            Nat::Call { is_bulk } => {
                self.errands.push_back(Errand::Dial(from, Lane::of(is_bulk)));
                self.test.note_unreached();
            }
            Nat::Forward { to, letter } => {
                for (to, label) in to {
                    if self.is_peer(to) && self.tolls.allows(&self.cx, from, to, &letter) {
                        self.cx.send(to, Nat::Forwarded { from, label, letter: letter.clone() });
                    }
                }
            }
            Nat::Forwarded { from: writer, label, letter } => {
                return self.open(writer, from, label, &letter).map(|message| (writer, message));
            }
            Nat::Hush { member, is_bulk, millis } if cx.roster.peers().contains(member) => {
                self.tolls.hush(cx, member, from, is_bulk, Duration::from_millis(millis.into()))
            }
            Nat::Probe(probe) => self.handle_probe(from, from, probe),
            Nat::Echo(echo) => self.handle_echo(from, from, &echo),
            Nat::Hush { .. } | Nat::Hidden(_) => {}
        }
        None
    }

    fn open(&mut self, from: NodeId, via: NodeId, label: Label, it: &Letter) -> Option<Message> {
        (self.is_peer(from) && from != via).then_some(())?;
        let is_genuine = self.letters.is_genuine(&self.cx, from, label, it);
        let message = match is_genuine.then(|| Message::decode(&it.message)) {
            Some(Err(DecodeError::UnknownKind)) => {
                // It counts as having arrived, or its writer would blame the relay for a loss.
                self.letters.take(self.cx.now, from, it, label.place?);
                return None;
            }
            decoded => decoded.and_then(Result::ok),
        };
        let message = message.filter(|message| (message.lane() == Lane::Bulk) == it.is_bulk);
        match (message.map(Nat::of), label.place) {
            (Some(Err(message)), Some(place)) => {
                if self.letters.take(self.cx.now, from, it, place)? {
                    self.ways.note_life(from, it.writer);
                }
                return Some(message);
            }
            (Some(Ok(Nat::Probe(probe))), None) => self.handle_probe(from, via, probe),
            (Some(Ok(Nat::Echo(echo))), None) => self.handle_echo(from, via, &echo),
            _ => self.hush(via, from, Lane::of(it.is_bulk), HUSH_FOR_RUBBISH),
        }
        None
    }

    /// Has `relay` drop what `writer` sends this node in `lane`, for `wait`.
    pub fn hush(&mut self, relay: NodeId, writer: NodeId, lane: Lane, wait: Duration) {
        let (is_bulk, millis) = (lane == Lane::Bulk, wait.as_millis().min(60_000) as u16);
        if self.tolls.may_answer(&self.cx, writer, relay) {
            self.cx.send(relay, Nat::Hush { member: writer, is_bulk, millis });
        }
    }

    /// `via` is `from` itself for a probe that came directly.
    fn handle_probe(&mut self, from: NodeId, via: NodeId, probe: Probe) {
        let is_by_its_way = probe.via == if via == from { self.cx.me } else { via };
        if is_by_its_way && self.tolls.may_answer(&self.cx, from, via) {
            self.ways.note_heard((from, probe.is_bulk), via);
            let echo = self.letters.echo(self.cx.now, from, probe);
            self.signal(from, via, Nat::Echo(echo));
        }
    }

    fn handle_echo(&mut self, from: NodeId, via: NodeId, echo: &Echo) {
        let id @ (_, is_bulk) = (from, echo.probe.is_bulk);
        if (echo.probe.life, echo.probe.via) != (self.letters.life, via) {
            return;
        }
        let held = self.ways.handle_echo(&self.cx, from, echo);
        let relay = self.ways.relay(id);
        if relay == Some(via) && !is_bulk {
            self.knocks.note_unreached(from);
        }
        for held in held.into_iter().flatten() {
            match relay {
                Some(relay) => self.forward(relay, &[from], is_bulk, &held, false),
                None => Message::decode(&held).into_iter().for_each(|it| self.cx.send(from, it)),
            }
        }
    }

    /// Sends a probe or an echo by way of `via`, which may be `to` itself.
    fn signal(&mut self, to: NodeId, via: NodeId, nat: Nat) {
        if via == to {
            return self.cx.send(to, nat);
        }
        let letter = self.letter(nat.lane() == Lane::Bulk, Message::from(nat).encode().into());
        let to = Vec::from_iter(self.letters.label(&self.cx, to, None, letter.digest()));
        self.cx.send(via, Nat::Forward { to, letter });
    }

    fn letter(&self, is_bulk: bool, message: Bytes) -> Letter {
        let at_micros = self.cx.now.as_micros() as u64;
        Letter { writer: self.letters.life, at_micros, is_bulk, message }
    }

    /// Takes out of `to` those whose way leads through a relay, and sends them `message` by it.
    pub fn route(&mut self, now: Time, to: &mut Vec<NodeId>, message: &Message) {
        let (is_bulk, mut relays) = (message.lane() == Lane::Bulk, BTreeMap::<_, Vec<_>>::new());
        to.retain(|&peer| {
            let relay = self.ways.relay((peer, is_bulk));
            relay.map(|relay| relays.entry(relay).or_default().push(peer)).is_none()
        });
        if !relays.is_empty() {
            self.cx.now = now;
            let is_lifeline = matches!(message.bare(), Message::Lifeline(_) | Message::Tunnel(_));
            let message = Bytes::from(message.encode());
            for (relay, to) in relays {
                self.forward(relay, &to, is_bulk, &message, is_lifeline);
            }
        }
    }

    fn forward(
        &mut self,
        relay: NodeId,
        to: &[NodeId],
        is_bulk: bool,
        message: &Bytes,
        is_lifeline: bool,
    ) {
        let letter = self.letter(is_bulk, message.clone());
        let digest = letter.digest();
        let to = Vec::from_iter(to.iter().filter_map(|&to| {
            if is_lifeline || !self.away.contains(to) {
                self.ways.note_used(&mut self.cx, (to, is_bulk));
            }
            let place = self.ways.place((to, is_bulk), message)?;
            self.letters.label(&self.cx, to, Some(place), digest)
        }));
        if !to.is_empty() {
            self.cx.send(relay, Nat::Forward { to, letter });
        }
    }

    /// Whether [`Router::handle_unvouched`] is for such a message. What a router says unasked, or
    /// passes on for others, is not worth a search.
    pub fn needs_way(message: &Message) -> bool {
        matches!(Nat::within(message), None | Some(Nat::Forward { .. }))
    }

    /// A message has gone directly to `peer`, and the transport has no sign that such messages arrive.
    pub fn handle_unvouched(&mut self, now: Time, peer: NodeId, lane: Lane) {
        if self.is_peer(peer) && (!self.away.contains(peer) || self.rests_on_relays(peer)) {
            self.cx.now = now;
            self.ways.note_used(&mut self.cx, (peer, lane == Lane::Bulk));
        }
    }

    /// Their link is full, or this node's is. Every way then seems lost, and to probe them all would fill it further.
    /// So the ways that were chosen while it filled up are forgotten. Those that rest on a relay are still mended,
    /// if they carry a lifeline or their relay dies: a call to come back has no other way to arrive.
    pub fn set_away(&mut self, members: Members) {
        for id in members.iter().filter(|id| !self.away.contains(*id)) {
            self.ways.forget(self.cx.now, id);
            self.ways.note_unused(id);
        }
        self.away = members;
    }

    fn rests_on_relays(&self, peer: NodeId) -> bool {
        self.verdicts.1.contains(peer) || self.ways.is_in_relayed_way(peer)
    }

    /// The public members that have stopped answering since the last call, if any member is hidden. The site is to
    /// be told that their links are down.
    pub fn take_lost_relays(&mut self) -> Members {
        std::mem::take(&mut self.ways.lost_relays)
    }

    pub fn hidden(&self) -> &Members {
        &self.verdicts.0
    }

    pub fn advance(&mut self, now: Time) {
        if now < self.cx.deadline {
            return;
        }
        let cx = &mut self.cx;
        (cx.now, cx.deadline) = (now, Time::MAX);
        self.test.advance(cx, !self.verdicts.0.is_empty());
        self.test.scout(cx, self.knocks.public());
        self.knocks.advance(cx, self.test.is_hidden());
        let verdicts = self.knocks.verdicts(cx);
        if verdicts != self.verdicts {
            self.verdicts = verdicts.clone();
            self.errands.push_back(Errand::Hidden(verdicts.0.clone()));
            self.ways.set_verdicts(cx, verdicts.0, verdicts.1);
        }
        let Some(probes) = self.ways.advance(cx, self.letters.life) else { return };
        for (to, probe) in probes {
            self.signal(to, probe.via, Nat::Probe(probe));
        }
        let indirect = Members::from_iter(self.ways.indirect());
        if indirect != self.indirect {
            self.indirect = indirect.clone();
            self.errands.push_back(Errand::Indirect(indirect));
        }
    }

    pub fn poll_errand(&mut self) -> Option<Errand> {
        self.errands.pop_front().or_else(|| match self.cx.outputs.pop_front()? {
            Output::Send { to, message } => Some(Errand::Send(to, message)),
            _ => unreachable!("a router gives no other output"),
        })
    }

    /// When to call [`Router::advance`] if nothing happens first.
    pub fn deadline(&self) -> Time {
        self.cx.deadline
    }
}
