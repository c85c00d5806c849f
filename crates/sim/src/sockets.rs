//! Stands in for the kernel's sockets, so that each process runs the node's own [`Link`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stillframe_core::link::{Link, Reading};
use stillframe_core::{NodeId, Time};

use crate::process::{Input, Pid};
use crate::world::{Event, World};

/// Names one message in its sender's sockets.
#[derive(Clone, Copy)]
pub(crate) struct Segment {
    sender: Pid,
    life: u32,
    number: u64,
}

#[derive(Default)]
pub(crate) struct Sockets {
    link: Link,
    /// By peer: each message's number and bytes, and when its acknowledgment arrives.
    unacknowledged: BTreeMap<NodeId, VecDeque<(u64, usize, Time)>>,
    written: u64,
    is_look_planned: bool,
}

impl World {
    /// Process `sender` has put so many bytes of bulk into its connection to `to`.
    pub(crate) fn write_to_socket(&mut self, sender: Pid, to: NodeId, bytes: usize) -> Segment {
        let process = &mut self.processes[sender];
        let (life, sockets) = (process.life, &mut process.sockets);
        sockets.written += 1;
        let number = sockets.written;
        sockets.unacknowledged.entry(to).or_default().push_back((number, bytes, Time::MAX));
        sockets.link.note_written(process.clock.read(self.now), to, bytes, Duration::ZERO);
        self.plan_look(sender);
        Segment { sender, life, number }
    }

    /// The segment has passed the link of member `to`, or has been dropped, at `at`.
    pub(crate) fn acknowledge(&mut self, segment: Option<Segment>, to: NodeId, at: Time) {
        let Some(Segment { sender, life, number }) = segment else { return };
        let process = &mut self.processes[sender];
        let sent = process.sockets.unacknowledged.get_mut(&to).filter(|_| process.life == life);
        if let Some((.., back_at)) = sent.into_iter().flatten().find(|it| it.0 == number) {
            *back_at = at + self.network.one_way(to, process.id);
        }
    }

    fn plan_look(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        if let Some(deadline) = process.sockets.link.deadline()
            && !std::mem::replace(&mut process.sockets.is_look_planned, true)
        {
            let at = process.clock.when(self.now, deadline).max(self.now + self.setup.grain);
            self.schedule(at, pid, Event::LookAtSockets);
        }
    }

    pub(crate) fn look_at_sockets(&mut self, pid: Pid) {
        let (now, process) = (self.now, &mut self.processes[pid]);
        if process.paused {
            return self.schedule(now + crate::ms(50), pid, Event::LookAtSockets);
        }
        let Sockets { link, unacknowledged, is_look_planned, .. } = &mut process.sockets;
        *is_look_planned = false;
        let room = link.look(process.clock.read(now), |peer| {
            let sent = unacknowledged.entry(peer).or_default();
            while sent.pop_front_if(|(.., back_at)| *back_at <= now).is_some() {}
            Reading {
                unacknowledged: sent.iter().map(|(_, bytes, _)| bytes).sum(),
                round_trip: self.network.round_trip(process.id, peer),
                is_refused: false,
            }
        });
        room.into_iter().for_each(|room| self.feed(pid, Input::Room(room)));
        self.plan_look(pid);
    }
}
