//! What passes between a [`Node`](crate::Node) and whatever drives it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use stillframe_kernel::{Halt, RequestId, Standing, Time, Write};

use crate::handover::Tidings;
use crate::lattice::{Equivocation, Round, Seq};
use crate::members::Members;
use crate::stages::RoundStages;
use crate::{Message, NodeId, Roster, Salvage, Snapshot, Unpacked, Unpacking};

/// A [`Node`](crate::Node) as a driver sees it. Tests wrap nodes in liars behind this.
///
/// Feed it any number of events with the `handle_*` methods, call [`Machine::advance`], then drain
/// [`Machine::poll_output`]. Do that again when more events arrive, or at [`Machine::deadline`].
pub trait Machine {
    /// `from` must be authenticated.
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message);

    /// The part of handling `message` that grows with its bytes and signatures. A driver may run that while the machine
    /// does other things, and then call [`Machine::handle_unpacked`] in place of `handle_message`.
    fn plan_unpacking(
        &mut self,
        _now: Time,
        _from: NodeId,
        _message: &Message,
    ) -> Option<Unpacking> {
        None
    }

    fn handle_unpacked(&mut self, now: Time, from: NodeId, message: Message, _unpacked: Unpacked) {
        self.handle_message(now, from, message);
    }

    /// A hint: a connection to `peer` was made (`true`), or was lost or could not be made.
    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool);

    /// `value` is a [`Body`](crate::lattice::Body) within its limits, with a value or with claims.
    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes);

    /// While this is set, updates wait and nothing is signed. A liar need not heed it.
    fn hold_updates(&mut self, _are_held: bool) {}

    /// The seq of the last entry that it has signed under this roster, or 0.
    fn signed_seq(&self) -> Seq {
        0
    }

    /// The seq of its last take under this roster (R23).
    fn taken_at(&self) -> Option<Seq> {
        None
    }

    /// What its folder's note should be (R24).
    fn note(&self) -> Option<stillframe_kernel::SlotNote> {
        None
    }

    /// When its view was last known to be the newest.
    fn fresh_at(&self) -> Option<Time> {
        None
    }

    /// Whether a further update would only replace one that is not to be signed yet. If so, it need
    /// not be handled until just before the next [`Machine::advance`].
    fn can_updates_wait(&self) -> bool {
        false
    }

    /// What a [`Checker`](crate::Checker) could do to spare a later turn the work. No driver need ask.
    fn take_unchecked(&mut self) -> Option<crate::Unchecked> {
        None
    }

    fn handle_scan(&mut self, now: Time, request: RequestId);

    /// Forgets a request whose client gave up. An update may still take effect.
    fn handle_cancel(&mut self, request: RequestId);

    /// Every write up to and including `number` is durable.
    fn handle_synced(&mut self, now: Time, number: u64);

    /// Does all the work that events and time have made due.
    fn advance(&mut self, now: Time);

    fn poll_output(&mut self) -> Option<Output>;

    /// When to call [`Machine::advance`] if nothing happens first.
    fn deadline(&self) -> Time;

    fn status(&self, now: Time) -> Status;
}

#[derive(Debug)]
pub enum Output {
    /// Send if possible. The node copes with loss, duplicates and reordering.
    Send { to: Vec<NodeId>, message: Message },
    /// From now on, try no other way to `all` these members than the one that a message has: their link is
    /// full, or else this node's, which is then among them. Throw away what is on its way to or from the `new` ones.
    Away { all: Members, new: Members },
    /// Store the record, sync it, then call [`Machine::handle_synced`].
    /// Writes must become durable in the order in which they were given out.
    Write(Write),
    /// The other half of a site whose [`Reader`](crate::Reader) was taken out has work to do.
    Wake,
    /// The update is saved (R2). `snapshot` shows it, and is a valid scan for the same request.
    Updated { request: RequestId, seq: Seq, superseded: bool, snapshot: Arc<Snapshot> },
    /// The view may be [confirmed only](Snapshot::is_confirmed_only).
    Scanned { request: RequestId, snapshot: Arc<Snapshot>, stages: ScanStages },
    /// The node holds a newer certified view. It covers all earlier ones, but may not be fresh.
    Advanced {
        snapshot: Arc<Snapshot>,
        /// It also covers all that the node showed before it started, and is dated (R17), so clients
        /// may see it. If that comes to hold only later, the view is given again.
        has_caught_up: bool,
    },
    /// A round has ended, and this is where its time went.
    Timed(RoundStages),
    /// The node has gathered the values of a cut or a seal, which a coming view will probably hold.
    /// Nothing may rest on that: it only lets a client be sent them early.
    Expected(Arc<stillframe_kernel::Filled>),
    /// R11 has ended. The node holds a view of this round, which is above all that it showed before it started.
    Rejoined(Round),
    /// The view of this round shows that another process has written the slot meanwhile (R2). Updates that
    /// waited get no answer, and the driver must forget what it knows of its clients, as in a restart.
    Displaced(Round),
    /// The outputs that follow belong to this roster. If it does not list the node's key, the node
    /// is retired: it serves no client, but still helps the last roster's members across.
    Roster(Arc<Roster>),
    /// What the driver is to say from now on to whomever it meets (H7).
    Tidings(Box<Tidings>),
    /// The node has come by this proof. It does not store it, so the driver should.
    Equivocation(Box<Equivocation>),
    /// The node must stop. Updates in flight have an unknown outcome.
    Halt(Halt),
}

/// Where a scan's time went.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanStages {
    /// Until the poll that served it was sent.
    pub queued: Duration,
    /// Until a quorum had answered that poll.
    pub polling: Duration,
    /// Until the node held a view as high as the answers.
    pub awaiting_view: Duration,
}

/// A node's own account of itself, for operators. Nothing here is agreed.
#[derive(Clone, Debug)]
pub struct Status {
    pub standing: Standing,
    /// It votes, but counts among the f for a few seconds more (R17).
    pub settling: bool,
    /// Its log is a copy, so it votes only once it has caught up from a quorum of others (R12).
    pub is_copy: bool,
    /// The round of the newest whole certified view.
    pub round: Round,
    /// That view, which need not be fresh.
    pub snapshot: Arc<Snapshot>,
    /// All that the node holds, for a restart after a disaster.
    pub salvage: Salvage,
    /// The first cutter of the current round.
    pub lead: NodeId,
    /// How long ago a quorum last answered a poll or made a certificate.
    pub quorum_heard_ago: Option<Duration>,
    /// Caught up and settled, has lately heard from a quorum, its disk does not hang, and it is not stalled.
    pub ready: bool,
    /// It would be ready, but updates, scans or newer views have waited for 5 s and none has finished.
    pub stalled: bool,
    /// A write of this node's has waited over [`DISK_HANGS_AFTER`] to be synced.
    pub disk_hangs: bool,
    /// The number of a roster that had ended when the node served under it (H12).
    pub served_past_end: Option<u32>,
    /// Members of whom there has been no recent sign. What one sends counts only while it also answers polls.
    pub unheard: Vec<NodeId>,
    /// How long ago the last sign of each other member came.
    pub silences: Vec<(NodeId, Duration)>,
    /// Members, this node included, that are not unheard but cannot vote: their standing is not
    /// [`Standing::Voting`], their disk hangs, or they cannot keep up with the rounds. It follows a
    /// change within a few seconds, with or without load or a quorum.
    pub not_voting: Vec<NodeId>,
    /// Members, in neither of those lists, that lately kept missing polls or lagging in their votes
    /// where their neighbours did not.
    pub slow: Vec<NodeId>,
    /// Voters, this node included, that can be dialled and have not said that their links are slow. There are none
    /// while a quorum needs slow voters, since cuts would then overtake the values that those must have.
    pub quick: Members,
    /// One proof for each owner that was caught signing two values for one seq (R5).
    pub equivocations: Vec<Equivocation>,
    /// Peers that have lately sent this node something provably false.
    pub shunned: Vec<NodeId>,
    /// Those of them from which it reads only what [`Message::is_read_from_shunned`] allows. The rest
    /// are known only by a proof of a bad share.
    pub unread: Vec<NodeId>,
    /// A typical round trip to a peer.
    pub round_trip: Duration,
}

pub const DISK_HANGS_AFTER: Duration = Duration::from_secs(3);

impl Status {
    /// How many more members can fail while a quorum is left that can vote and was not caught lying.
    pub fn margin(&self, roster: &Roster) -> i64 {
        let mut lost: Members = self.equivocations.iter().map(|proof| proof.0.entry.slot).collect();
        lost.extend(self.unheard.iter().chain(&self.not_voting).chain(&self.shunned).copied());
        let counted = roster.voters().iter().filter(|id| !lost.contains(*id)).count();
        counted as i64 - roster.quorum() as i64
    }
}

/// Settings that affect only speed and cost, never an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Paces waves of values, so that a node receives, and sends, about this much a second.
    pub wave_bytes_per_second: u64,
    /// A node that sends its followers more than this refers some of them to others. It keeps two in any case.
    pub feed_bytes_per_second: u64,
    /// Waves begin at least this far apart, three times as far with 600 entries, and 19 times with 2,000.
    /// Updates that come one at a time need only a quarter of it.
    pub wave_gap_min: Duration,
    /// A wave begins this much of the time that a round costs the processors after the last round should have
    /// ended, so that slower nodes can sign with the rest. That wait is at most half of a wave's period.
    pub rest_percent: u8,
    /// Among 600 voters, a hub's turn lasts this long. It is in proportion to the voters, up to 1,500.
    /// Longer means fewer messages and slower scans. All members must agree on it.
    pub poll_gap: Duration,
    /// A hub asks about this many voters at most. That grows by two thirds from 1,200 voters to 2,000.
    /// All members must agree on it.
    pub poll_block: usize,
    /// Up to this many voters, everyone talks to everyone. All members must agree on it.
    pub flat_voters_max: usize,
    /// A wave with at least this many bytes of values is stored as one shard a voter.
    pub code_from_bytes: usize,
    /// The least time that a node waits before it takes a lasting need for a fault. Measured delays
    /// add to it.
    pub patience_min: Duration,
    /// The store is rewritten once it has grown by this much.
    pub checkpoint_after_bytes: u64,
    /// One order of cutters stands for this many rounds. Above 1 the first cutter is a standing one,
    /// which gains nothing on a calm fleet and costs a stand-in's wait in every round once it has
    /// failed. Raise it only to repeat the comparison in `journal/cutters.md`.
    pub cutter_rounds: u64,
    /// Every node cuts and collects at once, whatever its rank. It is slow, and only for tests, which
    /// show that progress rests on no cutter and no timetable.
    pub leaderless: bool,
    /// Shrinks every cache and every peer's place to the least that can work. It is for tests, which
    /// show that progress rests on none of them.
    pub least_caps: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            wave_bytes_per_second: 8_500_000,
            feed_bytes_per_second: 2_500_000,
            wave_gap_min: Duration::from_millis(30),
            rest_percent: 60,
            poll_gap: Duration::from_millis(12),
            poll_block: 75,
            flat_voters_max: 12,
            code_from_bytes: 9000,
            patience_min: Duration::from_millis(150),
            checkpoint_after_bytes: 8 << 20,
            cutter_rounds: 1,
            leaderless: false,
            least_caps: false,
        }
    }
}
