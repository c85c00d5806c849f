//! The keys and Noise states that handshakes begin with.
//!
//! No wire version goes into them, so that releases of different versions can shake hands. The
//! greetings inside the handshake say whether the two have a version in common.

use snow::{Builder, HandshakeState};
use stillframe_core::NodeId;
use stillframe_core::crypto::{PublicKeys, SecretKeys, encode};

use super::wire::{DATAGRAM_BYTES_MAX, PairKey};

/// The pair's secret proves both ends, and one exchange of new keys keeps a session secret from a
/// later thief. `KK` takes three more exchanges: see `journal/blackouts.md`.
const PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";

pub struct Noise {
    pub me: NodeId,
    pub keys: SecretKeys,
    pub cluster: [u8; 16],
}

impl Noise {
    pub fn pair_key(&self, peer: &PublicKeys) -> PairKey {
        PairKey(self.derive("stillframe datagram tag key", peer))
    }

    fn derive(&self, purpose: &str, peer: &PublicKeys) -> [u8; 32] {
        blake3::derive_key(purpose, &encode(&(self.cluster, self.keys.shared_with(peer))))
    }

    pub fn start(&self, peer: NodeId, keys: &PublicKeys, initiates: bool) -> HandshakeState {
        let ends = if initiates { (self.me, peer) } else { (peer, self.me) };
        let prologue = encode(&("stillframe datagrams", self.cluster, ends));
        let secret = self.derive("stillframe datagram handshake key", keys);
        let build = || {
            let builder = Builder::new(PROTOCOL.parse()?).prologue(&prologue)?.psk(0, &secret)?;
            if initiates { builder.build_initiator() } else { builder.build_responder() }
        };
        build().expect("the protocol is built in, and keys have one size")
    }
}

/// The next handshake message, with `greeting` in it.
pub fn write(state: &mut HandshakeState, greeting: &[u8]) -> Option<Vec<u8>> {
    let mut message = [0; DATAGRAM_BYTES_MAX];
    state.write_message(greeting, &mut message).ok().map(|length| message[..length].to_vec())
}

/// The greeting in a handshake message.
pub fn read(state: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut greeting = [0; DATAGRAM_BYTES_MAX];
    state.read_message(message, &mut greeting).ok().map(|length| greeting[..length].to_vec())
}
