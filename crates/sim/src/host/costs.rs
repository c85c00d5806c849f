//! What each step costs on an idle server's core. `journal/simulating-large-fleets.md` says where
//! each figure comes from.

use std::time::Duration;

use stillframe_core::crypto::Work;

/// With the sum of the signers' keys.
pub const PAIRING: Duration = micros(1250);
const SHARE: Duration = micros(140);
const SIGNATURE: Duration = micros(25);
/// Every shard is hashed, so this pays for coding too.
const HASHING: Cost = Cost::new(0, 450);

/// A turn that finds nothing to do: waiting on the sockets, and the core's look at its timers.
pub const TURN: Duration = micros(10);
/// At each end.
pub const HANDSHAKE: Duration = micros(400);
pub const HANDSHAKE_BYTES: usize = 2000;
/// At each end: the system call, TCP, TLS, and encoding or decoding.
pub const MESSAGE: Cost = Cost::new(15, 600);
/// At each end, for a packet and its acknowledgment.
pub const TUNNEL: Cost = Cost::new(20, 500);
pub const WRITE: Cost = Cost::new(100, 1000);
/// A request or an answer, in the node's HTTP thread and in the client.
pub const SERVING: Cost = Cost::new(50, 450);
pub const ASKING: Cost = Cost::new(50, 700);

/// Waking a thread and giving it a core.
pub const SWITCH: Duration = micros(15);
pub const SLICE: Duration = micros(3000);
/// Two virtual cores are the halves of one real core, so each is this much slower while both work.
pub const SHARED_CORE: f64 = 1.5;

const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub struct Cost {
    each: Duration,
    megabyte: Duration,
}

impl Cost {
    const fn new(micros_each: u64, micros_a_megabyte: u64) -> Self {
        Self { each: micros(micros_each), megabyte: micros(micros_a_megabyte) }
    }

    pub fn of(&self, bytes: usize) -> Duration {
        self.of_pieces(1, bytes)
    }

    pub fn of_pieces(&self, pieces: usize, bytes: usize) -> Duration {
        let for_bytes = self.megabyte.as_nanos() as u64 * bytes as u64 / 1_000_000;
        self.each * pieces as u32 + Duration::from_nanos(for_bytes)
    }
}

pub fn of_work(work: Work) -> Duration {
    PAIRING * work.pairings as u32
        + SHARE * work.shares as u32
        + SIGNATURE * work.signatures as u32
        + HASHING.of(work.hashed_bytes as usize)
}
