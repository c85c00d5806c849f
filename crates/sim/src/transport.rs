//! Carries messages between processes, and tells nodes about their links.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_core::members::Members;
use stillframe_core::{Message, NodeId};

use crate::process::{Input, Parcel, Pid};
use crate::world::{Event, World};
use crate::{ms, wire};

/// What a script does with one message to one recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    Drop,
    /// Until [`World::release`].
    Hold,
}

/// What nodes are told about their connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hints {
    #[default]
    Right,
    Absent,
    /// One time in twenty, the opposite of the truth.
    Wrong,
}

type Loss = Box<dyn Fn(&Parcel) -> bool>;
type Filter = Box<dyn FnMut(&Parcel, NodeId) -> Verdict>;

#[derive(Default)]
pub struct Transport {
    pub hints: Hints,
    /// Every message that is sent, if a script has asked for that by setting this.
    pub log: Option<Vec<Arc<Parcel>>>,
    /// For each member with a twin: the twin, and the members that talk to it instead.
    pub(crate) twins: BTreeMap<NodeId, (Pid, Members)>,
    /// Picks the messages that are lost whatever the filter says.
    pub lost: Option<Loss>,
    filter: Option<Filter>,
    held: Vec<(NodeId, Arc<Parcel>)>,
}

impl World {
    /// Judges every message from now on, given its recipient. It replaces the last filter.
    pub fn filter(&mut self, filter: impl FnMut(&Parcel, NodeId) -> Verdict + 'static) {
        self.transport.filter = Some(Box::new(filter));
    }

    /// Sends the held messages on. The filter and the cuts may hold them again.
    pub fn release(&mut self) {
        for (to, parcel) in std::mem::take(&mut self.transport.held) {
            self.carry(parcel.from as usize, to, &parcel);
        }
    }

    /// Sends a message as process `pid`. A script speaks for a liar this way.
    pub fn send(&mut self, pid: Pid, to: &[NodeId], message: Message) {
        let encoded = message.encode();
        let parcel = Arc::new(Parcel::new(self.processes[pid].id, message, encoded.len()));
        self.record_sent(pid, to, &parcel);
        self.watch.sent(&self.processes[pid], to, &parcel, &encoded);
        let process = &mut self.processes[pid];
        match parcel.message.bare() {
            Message::Share(it) => process.shared_in = it.subject.round().max(process.shared_in),
            Message::Away(is_away) => process.is_away = *is_away,
            Message::Subscribe { on: true } => process.is_away = false,
            _ => {}
        }
        let members = self.setup.members;
        for &to in to.iter().filter(|to| (**to as usize) < members) {
            self.carry(pid, to, &parcel);
        }
    }

    pub(crate) fn record_sent(&mut self, pid: Pid, to: &[NodeId], parcel: &Arc<Parcel>) {
        let from = parcel.from;
        if self.trace.is_some() {
            let (nodes, message) = ([&[from], to].concat(), &parcel.message);
            let twin = if pid == from as usize { "" } else { "(twin) " };
            self.note(&nodes, &parcel.kind, format_args!("{twin}-> {to:?} {message:?}"));
            if let Some((readers, letter)) = wire::relayed(message) {
                let (nodes, kind) = ([&[from], &readers[..]].concat(), wire::kind(&letter));
                self.note(&nodes, &kind, format_args!("=> {readers:?} via {to:?} {letter:?}"));
            }
        }
        self.meter.sent(parcel, to.len());
        if let Some(log) = &mut self.transport.log {
            log.push(parcel.clone());
        }
    }

    /// Hands a process a copy of a message that was sent before, whatever the network would do.
    pub fn deliver(&mut self, pid: Pid, parcel: &Arc<Parcel>) {
        self.schedule(self.now, pid, Event::Arrive(parcel.clone()));
    }

    pub(crate) fn carry(&mut self, sender: Pid, to: NodeId, parcel: &Arc<Parcel>) {
        let from = parcel.from;
        let recipient = match self.transport.twins.get(&to) {
            Some((twin, audience)) if audience.contains(from) => *twin,
            _ => to as usize,
        };
        let cut = self.network.cut_between(from, to).map(|cut| cut.holds);
        let (here, there) = (&self.processes[sender], &self.processes[recipient]);
        let is_open = cut.is_none() && there.is_up() && here.knows(there) && there.knows(here);
        self.hint(sender, to, is_open);
        let verdict = match (cut, &mut self.transport.filter) {
            _ if self.transport.lost.as_ref().is_some_and(|picks| picks(parcel)) => Verdict::Drop,
            (Some(true), _) => Verdict::Hold,
            (Some(false), _) => Verdict::Drop,
            (None, Some(filter)) => filter(parcel, to),
            (None, None) => Verdict::Pass,
        };
        if verdict == Verdict::Hold {
            self.transport.held.push((to, parcel.clone()));
        }
        if verdict == Verdict::Pass && self.processes[recipient].is_up() {
            self.meet(sender, recipient);
            self.meet(recipient, sender);
        }
        if verdict != Verdict::Pass || !is_open {
            return;
        }
        let machine = self.machine_of(sender);
        if sender != recipient && machine == self.machine_of(recipient) {
            self.hint(recipient, from, true);
            return self.feed(recipient, Input::Message(parcel.clone()));
        }
        let uplink = &mut self.processes[machine].uplink;
        let Some(left) = uplink.pass(self.now, parcel.lane, parcel.bytes) else { return };
        let arrivals = self.network.arrivals(left, (from, to, parcel.lane), parcel.bytes);
        for at in arrivals.into_iter().flatten() {
            self.schedule(at, recipient, Event::Arrive(parcel.clone()));
        }
    }

    pub(crate) fn arrive(&mut self, pid: Pid, parcel: Arc<Parcel>) {
        self.hint(pid, parcel.from, true);
        let machine = self.machine_of(pid);
        match self.processes[machine].downlink.pass(self.now, parcel.lane, parcel.bytes) {
            Some(at) if at == self.now => self.feed(pid, Input::Message(parcel)),
            Some(at) => self.schedule(at, pid, Event::Input(Input::Message(parcel))),
            None => {}
        }
    }

    /// A node learns of a link's state when it uses the link.
    fn hint(&mut self, pid: Pid, peer: NodeId, up: bool) {
        let up = match self.transport.hints {
            Hints::Right => up,
            Hints::Absent => return,
            Hints::Wrong => up != (self.rng.u8(..20) == 0),
        };
        let process = &mut self.processes[pid];
        let id = process.id;
        let Some(last) = process.links.get_mut(peer as usize) else { return };
        if last.replace(up) != Some(up) && peer != id {
            let at = self.now + self.network.round_trip(id, peer) + ms(1);
            self.schedule(at, pid, Event::Input(Input::Link(peer, up)));
        }
    }

    /// Those who had a connection to the member notice that it has closed, or could be reopened.
    pub(crate) fn announce(&mut self, pid: Pid, up: bool) {
        let id = self.processes[pid].id;
        for peer in 0..self.processes.len() {
            if self.processes[peer].links.get(id as usize) == Some(&Some(!up)) {
                self.hint(peer, id, up);
            }
        }
    }
}
