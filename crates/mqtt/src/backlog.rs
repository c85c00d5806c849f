//! Notices when the broker's queue for this connection has been long.
//!
//! A broker drops what does not fit that queue, and tells no one. The answer to a ping waits in the same
//! queue, so the messages between a ping and its answer are at least all that were queued.

use stillframe_client::wire::VALUE_BYTES_MAX;

/// A broker queues only once the socket's buffers are full, and those are larger than this.
const LONG_BYTES: usize = 32 << 10;
/// Far below the usual limits of brokers, which are 100 or 1,000, and twice the answers to a narrow survey.
const LONG_MESSAGES: usize = 16;

/// Some messages that may all have been in the queue at once.
#[derive(Default)]
pub(crate) struct Queue {
    messages: usize,
    bytes: usize,
}

impl Queue {
    pub fn add(&mut self, bytes: usize) {
        self.messages += 1;
        self.bytes += bytes;
    }

    pub fn is_long(&self) -> bool {
        self.messages >= LONG_MESSAGES && self.bytes >= LONG_BYTES
    }

    /// Longer than a burst with one message for each topic that a slot can hold.
    pub fn is_flood(&self) -> bool {
        self.is_long() && self.bytes > VALUE_BYTES_MAX
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    pings_unanswered: usize,
    queue: Queue,
    /// How many of the messages were not retained ones.
    live: usize,
    was_used_this_tick: bool,
}

impl Backlog {
    /// If the queue has been long, says whether live messages made it so. The count then starts over,
    /// since the answers to pings may have been dropped too.
    pub fn note_message(&mut self, bytes: usize, is_live: bool) -> Option<bool> {
        self.queue.add(bytes);
        self.live += usize::from(is_live);
        let long = self.queue.is_long().then(|| std::mem::take(self));
        self.was_used_this_tick = true;
        long.map(|it| 2 * it.live > it.queue.messages)
    }

    /// A few messages are no long queue, so they are not worth a ping.
    pub fn needs_ping(&self) -> bool {
        !self.is_measuring() && self.queue.messages >= LONG_MESSAGES / 4
    }

    pub fn is_measuring(&self) -> bool {
        self.pings_unanswered > 0
    }

    pub fn note_ping(&mut self) {
        self.pings_unanswered += 1;
    }

    pub fn note_answer(&mut self) {
        self.pings_unanswered = self.pings_unanswered.saturating_sub(1);
        if !self.is_measuring() {
            (self.queue, self.live) = Default::default();
        }
    }

    /// After a tick with no message, an answer that is still missing was dropped.
    pub fn tick(&mut self) {
        if !std::mem::take(&mut self.was_used_this_tick) {
            self.pings_unanswered = 0;
        }
    }
}
