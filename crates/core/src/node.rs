//! The state machine's outline. The protocol's steps follow in the next commits.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::SecretKeys;
use crate::{Message, NodeId, Output, RequestId, Roster, Status, Time, Tuning};

/// One member's protocol state.
///
/// Feed it any number of events with the `handle_*` methods, call [`Node::advance`], then drain
/// [`Node::poll_output`]. Do that again when more events arrive, or at [`Node::deadline`].
pub struct Node {}

impl Node {
    /// The record to store, as a checkpoint, when a member's key is generated (R12).
    pub fn first_record() -> Vec<u8> {
        todo!()
    }

    /// `records` are what the store holds: its last checkpoint and all that follows. Pass none if
    /// it is empty or damaged. `entropy` must be fresh at every start.
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        tuning: Tuning,
        records: Vec<Vec<u8>>,
        entropy: [u8; 32],
        now: Time,
    ) -> Self {
        todo!()
    }

    /// `from` must be authenticated.
    pub fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {}

    /// A hint: a connection to `peer` was made (`true`), or was lost or could not be made.
    pub fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {}

    /// `value` must not exceed [`VALUE_BYTES_MAX`](crate::VALUE_BYTES_MAX).
    pub fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {}

    pub fn handle_scan(&mut self, now: Time, request: RequestId) {}

    /// Forgets a request whose client gave up. An update may still take effect.
    pub fn handle_cancel(&mut self, request: RequestId) {}

    /// Every write up to and including `number` is durable.
    pub fn handle_synced(&mut self, now: Time, number: u64) {}

    /// Does all the work that events and time have made due.
    pub fn advance(&mut self, now: Time) {}

    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    /// When to call [`Node::advance`] if nothing happens first.
    pub fn deadline(&self) -> Time {
        todo!()
    }

    pub fn status(&self, now: Time) -> Status {
        todo!()
    }
}
