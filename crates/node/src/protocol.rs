//! What the driver needs of the protocol core.

use bytes::Bytes;
use stillframe_core::{Message, Node, NodeId, Output, RequestId, Status, Time};

/// The methods of [`Node`], which documents them. Tests implement this to put a liar in its place.
pub trait Protocol {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message);
    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool);
    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes);
    fn handle_scan(&mut self, now: Time, request: RequestId);
    fn handle_cancel(&mut self, request: RequestId);
    fn handle_synced(&mut self, now: Time, number: u64);
    fn advance(&mut self, now: Time);
    fn poll_output(&mut self) -> Option<Output>;
    fn deadline(&self) -> Time;
    fn status(&self, now: Time) -> Status;
}

impl Protocol for Node {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.handle_message(now, from, message);
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.handle_link(now, peer, up);
    }

    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        self.handle_update(now, request, value);
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.handle_scan(now, request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.handle_cancel(request);
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.handle_synced(now, number);
    }

    fn advance(&mut self, now: Time) {
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.poll_output()
    }

    fn deadline(&self) -> Time {
        self.deadline()
    }

    fn status(&self, now: Time) -> Status {
        self.status(now)
    }
}
