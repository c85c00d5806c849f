//! Bounds what the kernel holds for all clients together, in their sockets' send queues.
//!
//! It keeps what it has sent until that is acknowledged, and lets one queue grow to megabytes.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::time::Duration;

use tokio::time::Instant;

use crate::account::Account;

/// Any queue may hold this much. That is over one of loopback's packets, or each would wait for a
/// delayed acknowledgment.
const QUEUE_BYTES_FREE: usize = 96 << 10;
/// All that the queues may hold beyond that.
const SHARED_BYTES_MAX: usize = 32 << 20;
/// While that is used up, a connection whose part has not moved for this long is closed.
const STUCK: Duration = Duration::from_secs(2);
const SURVEY_GAP: Duration = Duration::from_millis(20);

pub(crate) struct SendQueues {
    by_socket: HashMap<RawFd, Queue>,
    shared: usize,
    shared_max: usize,
    next_survey: Instant,
}

struct Queue {
    account: Account,
    /// The most that it can hold: its length when last measured, and all written since.
    bytes: usize,
    moved: Instant,
}

impl Queue {
    fn shared(&self) -> usize {
        self.bytes.saturating_sub(QUEUE_BYTES_FREE)
    }

    fn measure(&mut self, socket: RawFd) {
        let bytes = unacknowledged(socket);
        if bytes < std::mem::replace(&mut self.bytes, bytes) || bytes == 0 {
            self.moved = Instant::now();
        }
    }
}

impl Default for SendQueues {
    fn default() -> Self {
        Self::sharing(SHARED_BYTES_MAX)
    }
}

impl SendQueues {
    pub fn sharing(shared_max: usize) -> Self {
        Self { by_socket: HashMap::new(), shared: 0, shared_max, next_survey: Instant::now() }
    }

    /// It must be removed before it is closed.
    pub fn add(&mut self, socket: RawFd, account: Account) {
        self.by_socket.insert(socket, Queue { account, bytes: 0, moved: Instant::now() });
    }

    pub fn remove(&mut self, socket: RawFd) {
        self.shared -= self.by_socket.remove(&socket).map_or(0, |queue| queue.shared());
    }

    /// How many of `length` bytes the socket may be given. With none, how long its queue has stood still.
    pub fn room(&mut self, socket: RawFd, length: usize) -> Result<usize, Duration> {
        if self.left_for(socket) < length {
            self.edit(socket, |queue| queue.measure(socket));
        }
        if self.left_for(socket) < length && self.next_survey <= Instant::now() {
            self.survey();
        }
        match self.left_for(socket) {
            0 if length > 0 => Err(self.by_socket[&socket].moved.elapsed()),
            left => Ok(left.min(length)),
        }
    }

    pub fn wrote(&mut self, socket: RawFd, length: usize) {
        self.edit(socket, |queue| {
            if queue.bytes == 0 {
                queue.moved = Instant::now();
            }
            queue.bytes += length;
        });
    }

    fn left_for(&self, socket: RawFd) -> usize {
        QUEUE_BYTES_FREE.saturating_sub(self.by_socket[&socket].bytes)
            + self.shared_max.saturating_sub(self.shared)
    }

    fn edit(&mut self, socket: RawFd, change: impl FnOnce(&mut Queue)) {
        let queue = self.by_socket.get_mut(&socket).expect("an open socket is listed");
        self.shared -= queue.shared();
        change(queue);
        self.shared += queue.shared();
    }

    /// Takes back what has been acknowledged, or else what is stuck.
    fn survey(&mut self) {
        self.next_survey = Instant::now() + SURVEY_GAP;
        let holders = self.by_socket.iter_mut().filter(|(_, queue)| queue.shared() > 0);
        holders.for_each(|(socket, queue)| queue.measure(*socket));
        self.shared = self.by_socket.values().map(Queue::shared).sum();
        if self.shared > self.shared_max / 2 {
            let is_stuck = |queue: &&Queue| queue.shared() > 0 && queue.moved.elapsed() >= STUCK;
            self.by_socket.values().filter(is_stuck).for_each(|queue| queue.account.evict());
        }
    }
}

/// 0 where the system does not say.
#[expect(unsafe_code, reason = "no library has this call")]
pub(crate) fn unacknowledged(socket: RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int`, and nothing if it fails.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}
