//! What every step of the protocol needs: who we are, the time, and a way to send.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::Rng;

use crate::crypto::{Digest, SecretKeys};
use crate::grid::Grid;
use crate::{Message, NodeId, Output, Roster, Time, Tuning};

pub(crate) struct Context {
    pub roster: Arc<Roster>,
    pub grid: Arc<Grid>,
    pub me: NodeId,
    pub keys: SecretKeys,
    pub tuning: Tuning,
    pub rng: ChaCha20Rng,
    pub now: Time,
    pub deadline: Time,
    pub outputs: VecDeque<Output>,
    /// What this node sent to itself, so that no step treats itself as a special case.
    pub loopback: VecDeque<Message>,
}

impl Context {
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_all(vec![to], message);
    }

    pub fn send_all(&mut self, mut to: Vec<NodeId>, message: Message) {
        if to.contains(&self.me) {
            to.retain(|peer| *peer != self.me);
            self.loopback.push_back(message.clone());
        }
        if !to.is_empty() {
            self.outputs.push_back(Output::Send { to, message });
        }
    }

    /// Whether `at` has come. If not, the node will be woken then.
    pub fn is_due(&mut self, at: Time) -> bool {
        if at > self.now {
            self.deadline = self.deadline.min(at);
        }
        at <= self.now
    }

    /// The time `wait` from now, at which the node will be woken.
    pub fn after(&mut self, wait: Duration) -> Time {
        self.is_due(self.now + wait);
        self.now + wait
    }

    pub fn nonce(&mut self) -> Digest {
        let mut nonce = Digest::default();
        self.rng.fill_bytes(&mut nonce.0);
        nonce
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.rng.next_u64() % bound.max(1) as u64) as usize
    }

    pub fn pick(&mut self, among: &[NodeId]) -> Option<NodeId> {
        among.get(self.below(among.len())).copied()
    }

    pub fn row(&self) -> usize {
        self.grid.row_of(self.me)
    }
}
