//! What every lie has to hand: the member's keys, the plot, and what its node has learnt.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::grid::Grid;
use stillframe_core::lattice::{Published, Round, Seq};
use stillframe_core::members::Members;
use stillframe_core::{Message, NodeId, Output, Roster, Snapshot, Time, Tuning};

use crate::{Plot, Told};

pub(crate) struct Context {
    pub roster: Arc<Roster>,
    pub tuning: Tuning,
    pub grid: Grid,
    pub me: NodeId,
    pub keys: SecretKeys,
    pub rng: Rng,
    pub now: Time,
    pub liars: Members,
    pub dupes: Vec<NodeId>,
    /// The node's newest whole view.
    pub snapshot: Arc<Snapshot>,
    /// The size of the last value that a client gave.
    pub value_bytes: usize,
    pub told: Told,
    pub outputs: VecDeque<Output>,
    pub delayed: BTreeMap<Time, Vec<Output>>,
    /// When the lie next wants a turn.
    pub wake_at: Option<Time>,
    first_half: Members,
}

impl Context {
    pub fn new(plot: &Plot, me: NodeId, keys: SecretKeys) -> Self {
        let (grid, dupes) = (Grid::new(&plot.roster, &plot.tuning), plot.dupes());
        Self {
            roster: plot.roster.clone(),
            tuning: plot.tuning.clone(),
            grid,
            me,
            keys,
            rng: Rng::with_seed(plot.seed ^ (u64::from(me) + 1) << 40),
            now: Time::ZERO,
            liars: plot.liars(),
            first_half: dupes[..dupes.len().div_ceil(2)].iter().copied().collect(),
            dupes,
            snapshot: Arc::new(Snapshot::genesis(&plot.roster)),
            value_bytes: 16,
            told: Told::default(),
            outputs: VecDeque::new(),
            delayed: BTreeMap::new(),
            wake_at: None,
        }
    }

    /// The current round, which is also the seq that owners may sign.
    pub fn round(&self) -> Round {
        self.snapshot.round() + 1
    }

    pub fn victim(&self) -> NodeId {
        self.dupes.first().copied().unwrap_or(self.me)
    }

    pub fn any_dupe(&mut self) -> NodeId {
        self.rng.choice(&self.dupes).copied().unwrap_or(self.me)
    }

    pub fn everyone(&self) -> Vec<NodeId> {
        self.roster.voters().iter().collect()
    }

    /// Splits the correct members among `to`. Liars are in both halves.
    pub fn halves(&self, to: &[NodeId]) -> [Vec<NodeId>; 2] {
        [true, false].map(|first| {
            let is_in =
                |id: &NodeId| self.liars.contains(*id) || self.first_half.contains(*id) == first;
            to.iter().copied().filter(is_in).collect()
        })
    }

    /// Whether `period` has passed since this last said so.
    pub fn every(&mut self, period: Duration) -> bool {
        let is_due = self.wake_at.is_none_or(|at| at <= self.now);
        if is_due {
            self.wake_at = Some(self.now + period);
        }
        is_due
    }

    pub fn send(&mut self, to: Vec<NodeId>, message: Message) {
        self.outputs.extend(self.addressed(to, message));
    }

    /// Sends, and counts a lie.
    pub fn tell(&mut self, to: Vec<NodeId>, message: Message) {
        self.tell_after(Duration::ZERO, to, message);
    }

    pub fn tell_after(&mut self, delay: Duration, to: Vec<NodeId>, message: Message) {
        if let Some(output) = self.addressed(to, message) {
            self.told.add();
            self.delayed.entry(self.now + delay).or_default().push(output);
        }
    }

    /// Sends only to the liars among `to`, and counts a lie if that leaves anyone out.
    pub fn withhold(&mut self, to: Vec<NodeId>, message: Message) {
        let (liars, dupes): (Vec<_>, Vec<_>) = to.iter().partition(|id| self.liars.contains(**id));
        if !dupes.is_empty() {
            self.told.add();
        }
        self.send(liars, message);
    }

    fn addressed(&self, mut to: Vec<NodeId>, message: Message) -> Option<Output> {
        to.retain(|id| *id != self.me);
        let message = message.under(self.roster.number());
        (!to.is_empty()).then_some(Output::Send { to, message })
    }

    pub fn digest(&mut self) -> Digest {
        Digest(std::array::from_fn(|_| self.rng.u8(..)))
    }

    /// A new entry for this member's slot, about as large as its client's.
    pub fn entry(&mut self, seq: Seq) -> Published {
        self.entry_of(seq, self.value_bytes.max(8))
    }

    pub fn entry_of(&mut self, seq: Seq, bytes: usize) -> Published {
        let mut value = vec![0; bytes];
        self.rng.fill(&mut value);
        Published::sign(&self.roster, &self.keys, self.me, seq, Bytes::from(value))
    }
}
