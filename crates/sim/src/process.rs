//! One machine, and the node that runs on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::handover::{Note, Tidings};
use stillframe_core::io::Standing;
use stillframe_core::lattice::Round;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::{Machine, Message, NodeId, Output, Reader, RequestId, Roster, Status, Time};

use crate::clock::Clock;
use crate::disk::Disk;
use crate::effort::Effort;
use crate::network::Pipe;
use crate::wire;

/// Numbers the machines. It equals the member's id, except for the second of two twins.
pub type Pid = usize;

/// A node, or a liar in its place.
pub type Running = Box<dyn Machine + Send>;

/// A message on its way, shared by all its recipients.
#[derive(Debug)]
pub struct Parcel {
    pub from: NodeId,
    pub message: Message,
    pub kind: String,
    pub lane: Lane,
    pub bytes: usize,
}

impl Parcel {
    pub(crate) fn new(from: NodeId, message: Message, bytes: usize) -> Self {
        Self { from, kind: wire::kind(&message), lane: message.lane(), bytes, message }
    }
}

#[derive(Debug)]
pub(crate) enum Input {
    Message(Arc<Parcel>),
    Link(NodeId, bool),
    Update(RequestId, Bytes),
    Scan(RequestId),
    Cancel(RequestId),
    Synced(u64),
}

pub struct Process {
    pub id: NodeId,
    /// The roster in its folder, and the one that it runs under.
    pub listed: Arc<Roster>,
    pub roster: Arc<Roster>,
    /// The folder's proof that a roster is in force.
    pub proof: Option<Note>,
    pub(crate) tidings: Tidings,
    /// When it last heard each peer's tidings, in this life.
    pub(crate) met: BTreeMap<Pid, Time>,
    /// The round in which R11 last ended.
    pub rejoined_in: Option<Round>,
    /// The last round in which it has sent a vouch or a vote.
    pub(crate) shared_in: Round,
    /// Whether its last word was that it has left the rounds.
    pub(crate) is_away: bool,
    /// The peers whose connections it has reset. The simulator has no connections, so that is only noted.
    pub reset: Members,
    pub clock: Clock,
    pub disk: Disk,
    pub uplink: Pipe,
    pub downlink: Pipe,
    /// Its inputs pile up, and reach it when it resumes.
    pub(crate) paused: bool,
    /// It started from an old or empty disk, and counts among the f until it has caught up.
    pub(crate) amnesiac: bool,
    /// Its folder's note (R24). Once that has been lost, an earlier life's value may pass for a standby's.
    pub(crate) note: Option<stillframe_core::kernel::SlotNote>,
    pub(crate) has_lost_note: bool,
    /// Its folder's note that it is in follower mode.
    pub(crate) has_away_note: bool,
    /// When an amnesiac was first seen to be voting in this life.
    pub(crate) voting_since: Option<Time>,
    /// Loses power as it is about to give out this many more outputs.
    pub(crate) outputs_left: Option<usize>,
    pub(crate) machine: Option<Running>,
    /// The node's read path, if that has a thread of its own.
    pub(crate) reader: Option<Reader>,
    /// Counts starts, so that events for an earlier life are ignored.
    pub(crate) life: u32,
    /// The last hint given about each peer.
    pub(crate) links: Vec<Option<bool>>,
    pub(crate) inbox: Vec<Input>,
    pub(crate) outbox: Vec<Output>,
    pub(crate) due: bool,
    pub(crate) wake_at: Option<Time>,
    /// Turns in a row with no input and a deadline that had passed already.
    pub(crate) spins: u32,
    /// The processor time of its turns, while that is measured.
    pub(crate) effort: Option<Effort>,
}

impl Process {
    pub(crate) fn new(id: NodeId, disk: Disk, roster: Arc<Roster>) -> Self {
        Self {
            id,
            listed: roster.clone(),
            roster,
            proof: None,
            tidings: Tidings::default(),
            met: BTreeMap::new(),
            clock: Clock::new(Time::ZERO, Time::ZERO),
            disk,
            uplink: Pipe::default(),
            downlink: Pipe::default(),
            paused: false,
            amnesiac: false,
            note: None,
            has_lost_note: false,
            has_away_note: false,
            voting_since: None,
            rejoined_in: None,
            shared_in: 0,
            is_away: false,
            reset: Members::default(),
            outputs_left: None,
            machine: None,
            reader: None,
            life: 0,
            links: Vec::new(),
            inbox: Vec::new(),
            outbox: Vec::new(),
            due: false,
            wake_at: None,
            spins: 0,
            effort: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.machine.is_some()
    }

    /// Whether its transport would take `peer`'s key for that of a member.
    pub(crate) fn knows(&self, peer: &Self) -> bool {
        Arc::ptr_eq(&self.roster, &peer.roster)
            || self.roster.keys(peer.id) == peer.roster.keys(peer.id)
    }

    pub fn status(&self, now: Time) -> Option<Status> {
        self.machine.as_ref().map(|machine| machine.status(self.clock.read(now)))
    }

    /// Whether it votes, and has synced all that it wrote on the way there.
    pub(crate) fn has_caught_up(&mut self, now: Time) -> bool {
        self.status(now).is_some_and(|status| status.standing == Standing::Voting)
            && self.disk.has_synced_up_to(*self.voting_since.get_or_insert(now))
    }

    /// Feeds the node its inbox and fills its outbox.
    pub(crate) fn turn(&mut self, now: Time) {
        let was_idle = self.inbox.is_empty();
        if let Some(mut effort) = self.effort.take() {
            self.take_timed_turn(now, &mut effort);
            self.effort = Some(effort);
        } else {
            self.handle_inbox(now);
            self.advance(now);
        }
        let is_due = self.machine.as_ref().is_some_and(|it| it.deadline() <= self.clock.read(now));
        self.spins = if was_idle && is_due { self.spins + 1 } else { 0 };
    }

    pub(crate) fn handle_inbox(&mut self, now: Time) {
        let (Some(machine), now) = (&mut self.machine, self.clock.read(now)) else { return };
        for input in self.inbox.drain(..) {
            match input {
                Input::Message(parcel) => {
                    let (from, message) = (parcel.from, parcel.message.clone());
                    match machine.plan_unpacking(now, from, &message) {
                        Some(work) => {
                            machine.handle_unpacked(now, from, message, work.run_shared())
                        }
                        None => machine.handle_message(now, from, message),
                    }
                }
                Input::Link(peer, up) => machine.handle_link(now, peer, up),
                Input::Update(request, value) => machine.handle_update(now, request, value),
                Input::Scan(request) => machine.handle_scan(now, request),
                Input::Cancel(request) => {
                    self.reader.iter_mut().for_each(|reader| reader.handle_cancel(request));
                    machine.handle_cancel(request);
                }
                Input::Synced(number) => machine.handle_synced(now, number),
            }
        }
    }

    pub(crate) fn advance(&mut self, now: Time) {
        let Some(machine) = &mut self.machine else { return };
        machine.advance(self.clock.read(now));
        self.outbox.extend(std::iter::from_fn(|| machine.poll_output()));
    }

    /// Feeds the inbox to the reader, and returns the true time at which that wants its next turn.
    pub(crate) fn turn_reader(&mut self, at: Time) -> Time {
        let (Some(reader), now) = (&mut self.reader, self.clock.read(at)) else { return Time::MAX };
        for input in self.inbox.drain(..) {
            match input {
                Input::Message(parcel) => {
                    reader.handle_message(now, parcel.from, parcel.message.clone())
                }
                Input::Scan(request) => reader.handle_scan(now, request),
                _ => unreachable!("the rest goes to the driver"),
            }
        }
        reader.advance(now);
        self.outbox.extend(std::iter::from_fn(|| reader.poll_output()));
        self.clock.when(at, reader.deadline())
    }

    /// The true time at which it wants its next turn.
    pub(crate) fn deadline(&self, now: Time) -> Time {
        self.clock.when(now, self.machine.as_ref().map_or(Time::MAX, |machine| machine.deadline()))
    }
}
