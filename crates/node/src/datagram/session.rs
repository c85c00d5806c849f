//! What a handshake leaves: keys, a counter of nonces, and a memory of the nonces received.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use snow::StatelessTransportState;
use stillframe_core::window::Window;
use stillframe_core::{NodeId, Time};

use super::noise::Handshake;
use super::socket::{Batch, Ends};
use super::wire::{
    DATAGRAM_BYTES_MAX, HEADER_BYTES, Header, Index, Kind, PART_BYTES_MAX, PREFIX_BYTES, TAG_BYTES,
};

/// Half of what TLS 1.3 lets one AES-GCM key protect, in datagrams of the largest size.
const NONCES_BEFORE_RENEWAL: u64 = 1 << 27;

/// The part of a session that every thread may send with.
pub struct Cipher {
    state: StatelessTransportState,
    me: NodeId,
    pub their_index: Index,
    next_nonce: AtomicU64,
}

impl Cipher {
    /// An empty `message` carries only its flags. A message's parts have consecutive nonces.
    pub fn seal(&self, flags: u8, message: &[u8], to: Ends, batch: &mut Batch) {
        let count = message.len().div_ceil(PART_BYTES_MAX).max(1);
        let first = self.next_nonce.fetch_add(count as u64, Relaxed);
        let (mut parts, mut plain) = (message.chunks(PART_BYTES_MAX), [0; DATAGRAM_BYTES_MAX]);
        for at in 0..count {
            let (part, number) = (parts.next().unwrap_or_default(), first + at as u64);
            let plain = &mut plain[..PREFIX_BYTES + part.len()];
            plain[..PREFIX_BYTES].copy_from_slice(&[flags, at as u8, count as u8]);
            plain[PREFIX_BYTES..].copy_from_slice(part);
            let header =
                Header { kind: Kind::Data, from: self.me, index: self.their_index, number };
            let datagram = batch.reserve(to, HEADER_BYTES + plain.len() + TAG_BYTES);
            datagram[..HEADER_BYTES].copy_from_slice(&header.encode());
            (self.state.write_message(number, plain, &mut datagram[HEADER_BYTES..]))
                .expect("there is room for the tag");
        }
    }

    pub fn is_worn(&self) -> bool {
        self.next_nonce.load(Relaxed) > NONCES_BEFORE_RENEWAL
    }
}

pub struct Session {
    pub index: Index,
    pub cipher: Arc<Cipher>,
    pub heard_at: Time,
    pub window: Window,
}

impl Session {
    pub fn new(done: Handshake, me: NodeId, index: Index, their_index: Index) -> Self {
        let state = done.state.into_stateless_transport_mode().expect("the handshake is over");
        let cipher = Arc::new(Cipher { state, me, their_index, next_nonce: AtomicU64::new(0) });
        Self { index, cipher, heard_at: Time::ZERO, window: Window::default() }
    }

    /// The plaintext, unless it is forged or replayed, and how many nonces it skips, unless a later
    /// one has come before it.
    pub fn open<'a>(
        &mut self,
        nonce: u64,
        sealed: &[u8],
        plain: &'a mut [u8],
    ) -> Option<(&'a [u8], Option<u64>)> {
        let length = self.cipher.state.read_message(nonce, sealed, plain).ok()?;
        let skipped = nonce.checked_sub(self.window.highest()).map(|ahead| ahead.saturating_sub(1));
        self.window.admit(nonce).then(|| (&plain[..length], skipped))
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_nonce_passes_once_at_most_and_always_if_it_is_recent(
        nonces in proptest::collection::vec(0..3000u64, 0..2000),
        base in proptest::sample::select(vec![0, u64::MAX - 3000]),
    ) {
        let (mut window, mut seen) = (Window::default(), std::collections::BTreeSet::new());
        for nonce in nonces.into_iter().map(|nonce| base + nonce) {
            let is_recent = seen.last().is_none_or(|top: &u64| top.saturating_sub(nonce) <= 960);
            let (passes, is_new) = (window.admit(nonce), seen.insert(nonce));
            assert!(if passes { is_new } else { !is_new || !is_recent });
        }
    }
}
