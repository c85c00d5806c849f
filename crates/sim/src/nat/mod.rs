//! Sites behind their routers, and a model of the NATs between them.

mod framer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::handover::Note;
use stillframe_core::members::Members;
use stillframe_core::nat::{Echo, Errand, Nat, Router};
use stillframe_core::{Machine, Message, NodeId, Output, RequestId, Roster, Status, Time};

use self::framer::Framer;
pub use self::framer::label;
use crate::process::{Pid, Running};
use crate::{World, wire};

pub const NAT_FORGETS_AFTER: Duration = Duration::from_secs(30);

/// What a member does in place of its duty. It also runs no site, and never dials when it has promised to.
#[derive(Clone, Copy, Debug)]
pub enum Lie {
    /// Only that.
    Promises,
    /// Passes on one probe in two, so much later, and with it the letters that it asks about.
    Sits(Duration),
    /// Passes on probes at once, and letters so much later, or just before the probe that asks about them.
    Delays(Duration),
    /// Says that all the others are hidden.
    Lists,
    /// Passes on only the probes of ways that do not use it, and their echoes. As a reader it speaks ill of that relay, if any.
    Lures(Option<NodeId>),
}

/// What a lying relay keeps of one writer's, for one reader and in one lane.
#[derive(Default)]
struct Kept {
    probes: u32,
    /// With when each is due, in the order in which they came.
    messages: Vec<(Time, Message)>,
}

#[derive(Default)]
struct Facts {
    /// The NAT of each member that has one. Members behind the same one can dial each other.
    nats: BTreeMap<NodeId, NodeId>,
    /// Those that each member counts as hidden.
    found: BTreeMap<usize, Members>,
    lies: BTreeMap<NodeId, Lie>,
    vouched_until: Time,
}

#[derive(Clone, Default)]
pub struct Net(Arc<Mutex<Facts>>);

impl Net {
    pub fn put(&self, member: NodeId, nat: Option<NodeId>) {
        let nats = &mut self.0.lock().unwrap().nats;
        nats.remove(&member);
        nats.extend(nat.map(|nat| (member, nat)));
    }

    pub fn hidden_at(&self, pid: usize) -> Members {
        self.0.lock().unwrap().found.get(&pid).cloned().unwrap_or_default()
    }

    pub fn lie(&self, member: NodeId, lie: Lie) {
        self.0.lock().unwrap().lies.insert(member, lie);
    }

    /// No router hears of a doubt about a way to a public member before then. Datagrams take a second to raise one.
    pub fn vouch_until(&self, at: Time) {
        self.0.lock().unwrap().vouched_until = at;
    }

    fn is_vouched(&self, now: Time, member: NodeId) -> bool {
        let facts = self.0.lock().unwrap();
        now < facts.vouched_until && !facts.nats.contains_key(&member)
    }

    fn lie_of(&self, member: NodeId) -> Option<Lie> {
        self.0.lock().unwrap().lies.get(&member).copied()
    }

    fn can_dial(&self, from: NodeId, to: NodeId) -> bool {
        let nats = &self.0.lock().unwrap().nats;
        nats.get(&to).is_none_or(|nat| nats.get(&from) == Some(nat))
    }
}

/// What the daemon does with a router. Connections take no time, and nothing vouches for a way, as
/// without datagrams.
struct Routed {
    site: Running,
    roster: Arc<Roster>,
    router: Router,
    me: NodeId,
    net: Net,
    sent_at: BTreeMap<NodeId, Time>,
    met: Members,
    kept: BTreeMap<(NodeId, NodeId, bool), Kept>,
    framer: Framer,
    outputs: VecDeque<Output>,
}

impl Routed {
    /// Sends what the router gives, unless this member lies about it.
    fn pass(&mut self, now: Time, to: Vec<NodeId>, message: Message) {
        let (lie, from, label, letter) = match (self.net.lie_of(self.me), Nat::within(&message)) {
            (Some(Lie::Lists), Some(Nat::Open(Some(_)))) => {
                let all = self.roster.voters().to_members();
                return self.send(now, to, Nat::Open(Some(all)).into());
            }
            (Some(lie), Some(Nat::Forwarded { from, label, letter })) => (lie, from, label, letter),
            _ => return self.send(now, to, message),
        };
        let kept = self.kept.entry((*from, to[0], letter.is_bulk)).or_default();
        let inner = Message::decode(&letter.message).unwrap();
        let is_probe = matches!(Nat::within(&inner), Some(Nat::Probe(_)));
        kept.probes += u32::from(is_probe);
        let is_idle = matches!(Nat::within(&inner), Some(Nat::Probe(probe) | Nat::Echo(Echo { probe, .. })) if probe.numbers.end == 0);
        if matches!(lie, Lie::Lures(Some(_))) {
            self.framer.note_letter(now, *from, letter);
        }
        let due = match lie {
            Lie::Lures(_) if !is_idle => return,
            Lie::Sits(_) if label.place.is_some() => Time::MAX,
            Lie::Sits(_) if is_probe && kept.probes % 2 == 1 => return,
            Lie::Sits(wait) if is_probe => now + wait,
            Lie::Delays(wait) if label.place.is_some() => now + wait,
            _ => now,
        };
        if is_probe {
            kept.messages.iter_mut().for_each(|it| it.0 = it.0.min(due));
        }
        kept.messages.push((due, message));
    }

    fn send(&mut self, now: Time, to: Vec<NodeId>, message: Message) {
        if Router::needs_way(&message) {
            for &id in to.iter().filter(|id| !self.net.is_vouched(now, **id)) {
                self.router.handle_unvouched(now, id, message.lane());
            }
        }
        self.sent_at.extend(to.iter().map(|id| (*id, now)));
        // The checks must see a share even if it goes only through relays.
        let is_shown = !to.is_empty() || wire::share(&message).is_some();
        self.outputs.extend(is_shown.then_some(Output::Send { to, message }));
    }
}

impl Machine for Routed {
    fn note(&self) -> Option<stillframe_core::kernel::SlotNote> {
        self.site.note()
    }

    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        let is_open = self.sent_at.get(&from).is_some_and(|at| now < *at + NAT_FORGETS_AFTER);
        let can_dial = self.net.can_dial(from, self.me);
        if !(can_dial || (is_open && self.net.can_dial(self.me, from))) {
            return;
        }
        // The simulator has every pair shake hands, which those behind two NATs cannot.
        if let Message::Handover(note) = &message
            && let Note::Met(key, _) = **note
            && let roster = &self.roster
            && let Some(peer) =
                roster.peers().iter().find(|id| roster.keys(*id).unwrap().signing == key)
            && !(self.net.can_dial(peer, self.me) || self.net.can_dial(self.me, peer))
        {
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
        if nat == Nat::Testing && can_dial && self.net.lie_of(from).is_none() {
            self.router.handle_dialled(now, from);
        }
        if let Some((writer, message)) = self.router.handle_message(now, from, nat) {
            self.site.handle_message(now, writer, message);
        }
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.site.handle_link(now, peer, up);
        // The next message from it takes a handshake.
        self.met.remove(peer);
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
        self.site.advance(now);
        while let Some(output) = self.site.poll_output() {
            match &output {
                Output::Away { all, .. } => self.router.set_away(all.clone()),
                Output::Roster(roster) => self.roster = roster.clone(),
                _ => {}
            }
            let Output::Send { mut to, message } = output else {
                self.outputs.push_back(output);
                continue;
            };
            to.retain(|_| self.net.lie_of(self.me).is_none());
            self.router.route(now, &mut to, &message);
            self.send(now, to, message);
        }
        self.router.advance(now);
        self.router.take_lost_relays().iter().for_each(|id| self.site.handle_link(now, id, false));
        while let Some(errand) = self.router.poll_errand() {
            match errand {
                Errand::Send(to, message) => self.pass(now, to, message),
                Errand::Dial(..) | Errand::Indirect(_) => {}
                Errand::Hidden(hidden) => {
                    self.net.0.lock().unwrap().found.insert(self.me as usize, hidden.clone());
                    self.site.handle_message(now, self.me, Nat::Hidden(hidden).into())
                }
            }
        }
        if let Some(Lie::Lures(Some(relay))) = self.net.lie_of(self.me) {
            for (to, message) in self.framer.advance(now, &self.roster, relay) {
                self.send(now, vec![to], message);
            }
        }
        for (&(_, to, _), kept) in &mut self.kept {
            let due = kept.messages.extract_if(.., |it| it.0 <= now);
            self.outputs.extend(due.map(|(_, message)| Output::Send { to: vec![to], message }));
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn deadline(&self) -> Time {
        let kept = self.kept.values().flat_map(|kept| &kept.messages).map(|it| it.0);
        kept.chain(self.framer.step_at)
            .fold(self.site.deadline().min(self.router.deadline()), Time::min)
    }

    fn status(&self, now: Time) -> Status {
        self.site.status(now)
    }
}

impl World {
    /// Gives every site a router from its next start on, and each of the `hidden` a NAT of its own.
    pub fn hide(&mut self, hidden: &Members) -> Net {
        self.watch.has_routers = true;
        let net = self.net.get_or_insert_default();
        hidden.iter().for_each(|id| net.put(id, Some(id)));
        net.clone()
    }

    /// What process `pid` runs in place of `site`.
    pub(crate) fn behind_router(&self, pid: Pid, site: Running) -> Running {
        let Some(net) = self.net.clone() else { return site };
        let (me, roster) = (self.processes[pid].id, self.processes[pid].roster.clone());
        let (keys, tuning) = (self.keys[me as usize].clone(), self.setup.tuning.clone());
        let entropy = Digest::of(format!("{me} {}", self.processes[pid].life).as_bytes());
        let router = Router::new(roster.clone(), me, keys.clone(), tuning, entropy.0);
        let (sent_at, met, kept, outputs) = Default::default();
        let framer = Framer::new(me, keys);
        Box::new(Routed { site, roster, router, me, net, sent_at, met, kept, framer, outputs })
    }
}
