//! Messages that wait to be sent.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Instant;

/// The bytes of all frames that are alive. A frame that many peers wait for counts once.
#[derive(Clone, Default)]
pub struct Gauge(Rc<Cell<usize>>);

impl Gauge {
    pub fn bytes(&self) -> usize {
        self.0.get()
    }
}

/// An encoded message, shared by its recipients.
pub struct Frame {
    pub length: [u8; 4],
    pub body: Vec<u8>,
    pub made: Instant,
    /// It is not worth a connection once its recipient answers by UDP.
    pub is_detour: bool,
    gauge: Gauge,
}

impl Frame {
    pub fn new(body: Vec<u8>, is_detour: bool, gauge: &Gauge, made: Instant) -> Rc<Self> {
        gauge.0.set(gauge.bytes() + body.len());
        Rc::new(Self { length: length_of(&body), body, made, is_detour, gauge: gauge.clone() })
    }

    pub fn bytes(&self) -> usize {
        self.length.len() + self.body.len()
    }
}

/// What precedes `body` on the wire.
pub fn length_of(body: &[u8]) -> [u8; 4] {
    (body.len() as u32).to_le_bytes()
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.gauge.0.set(self.gauge.bytes() - self.body.len());
    }
}

#[derive(Default)]
pub struct Queue {
    frames: VecDeque<Rc<Frame>>,
    bytes: usize,
}

impl Queue {
    pub fn push(&mut self, frame: Rc<Frame>) {
        self.bytes += frame.bytes();
        self.frames.push_back(frame);
    }

    pub fn pop(&mut self) -> Option<Rc<Frame>> {
        self.frames.pop_front().inspect(|frame| self.bytes -= frame.bytes())
    }

    /// Drops the oldest frames for as long as `is_surplus` holds, and counts them.
    pub fn shed(&mut self, is_surplus: impl Fn(&Self, &Frame) -> bool) -> u64 {
        let mut dropped = 0;
        while self.frames.front().is_some_and(|oldest| is_surplus(self, oldest)) {
            self.pop();
            dropped += 1;
        }
        dropped
    }

    /// Drops every frame, and counts them.
    pub fn clear(&mut self) -> u64 {
        self.shed(|_, _| true)
    }

    pub fn oldest_at(&self) -> Option<Instant> {
        self.frames.front().map(|oldest| oldest.made)
    }

    pub fn len(&self) -> usize {
        self.frames.len()
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
