//! Puts a node's two halves back on one thread, so that a liar can stand in front of both.

use bytes::Bytes;
use stillframe_core::message::Lane;
use stillframe_core::{Machine, Message, NodeId, Output, Reader, RequestId, Status, Time};

use crate::process::Running;

pub(crate) struct Undivided {
    node: Running,
    reader: Reader,
    /// One half has woken the other.
    is_due: bool,
}

impl Undivided {
    pub fn new(node: Running, reader: Reader) -> Self {
        Self { node, reader, is_due: false }
    }
}

impl Machine for Undivided {
    fn note(&self) -> Option<stillframe_core::kernel::SlotNote> {
        self.node.note()
    }

    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        match message.lane() {
            Lane::Read => self.reader.handle_message(now, from, message),
            _ => self.node.handle_message(now, from, message),
        }
    }

    fn handle_link(&mut self, now: Time, peer: NodeId, up: bool) {
        self.node.handle_link(now, peer, up);
    }

    fn handle_update(&mut self, now: Time, request: RequestId, value: Bytes) {
        self.node.handle_update(now, request, value);
    }

    fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.reader.handle_scan(now, request);
    }

    fn handle_cancel(&mut self, request: RequestId) {
        self.reader.handle_cancel(request);
        self.node.handle_cancel(request);
    }

    fn handle_synced(&mut self, now: Time, number: u64) {
        self.node.handle_synced(now, number);
    }

    fn advance(&mut self, now: Time) {
        self.is_due = false;
        self.node.advance(now);
        self.reader.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        loop {
            match self.reader.poll_output().or_else(|| self.node.poll_output())? {
                Output::Wake => self.is_due = true,
                output => return Some(output),
            }
        }
    }

    fn deadline(&self) -> Time {
        if self.is_due { Time::ZERO } else { self.node.deadline().min(self.reader.deadline()) }
    }

    fn status(&self, now: Time) -> Status {
        self.node.status(now)
    }
}
