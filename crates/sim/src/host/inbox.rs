//! What waits for a thread's next turn. A turn takes as much as the real transport gives it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stillframe_core::message::Lane;

use super::Connection;
use crate::process::{Input, Parcel};

/// Of each lane.
const MESSAGES_MAX: usize = 64;
const BYTES_MAX: usize = 1 << 20;
const HANDSHAKES_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Inbox {
    lanes: BTreeMap<Lane, VecDeque<Arc<Parcel>>>,
    messages: usize,
    others: Vec<Input>,
    pub handshakes: VecDeque<Connection>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.messages == 0 && self.others.is_empty() && self.handshakes.is_empty()
    }

    pub fn push(&mut self, input: Input) {
        match input {
            Input::Message(parcel) => {
                self.messages += 1;
                self.lanes.entry(parcel.lane).or_default().push_back(parcel);
            }
            other => self.others.push(other),
        }
    }

    /// Moves one turn's share to `inputs`, and returns the bytes of each message in it.
    pub fn take(&mut self, inputs: &mut Vec<Input>) -> Vec<usize> {
        let mut sizes = Vec::new();
        for lane in self.lanes.values_mut() {
            let (first, mut bytes) = (sizes.len(), 0);
            while sizes.len() - first < MESSAGES_MAX
                && bytes < BYTES_MAX
                && let Some(parcel) = lane.pop_front()
            {
                bytes += parcel.bytes;
                sizes.push(parcel.bytes);
                inputs.push(Input::Message(parcel));
            }
        }
        self.messages -= sizes.len();
        inputs.append(&mut self.others);
        sizes
    }

    pub fn take_handshakes(&mut self) -> Vec<Connection> {
        self.handshakes.drain(..self.handshakes.len().min(HANDSHAKES_MAX)).collect()
    }
}
