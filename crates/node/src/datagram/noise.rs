//! The keys and Noise states that handshakes begin with.
//!
//! No wire version goes into them, so that releases of different versions can shake hands. The
//! greetings inside the handshake say whether the two have a version in common.

use snow::{Builder, HandshakeState};
use stillframe_core::NodeId;
use stillframe_core::crypto::{PublicKeys, SecretKeys, encode};

use super::wire::{DATAGRAM_BYTES_MAX, PairKey};

const PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";

pub struct Noise {
    pub me: NodeId,
    pub keys: SecretKeys,
    pub cluster: [u8; 16],
}

impl Noise {
    pub fn pair_key(&self, peer: &PublicKeys) -> PairKey {
        let material = encode(&(self.cluster, self.keys.shared_with(peer)));
        PairKey(blake3::derive_key("stillframe datagram tag key", &material))
    }

    pub fn start(&self, peer: NodeId, keys: &PublicKeys, initiates: bool) -> HandshakeState {
        let ends = if initiates { (self.me, peer) } else { (peer, self.me) };
        let prologue = encode(&("stillframe datagrams", self.cluster, ends));
        let secret = self.keys.exchange_secret();
        let build = || {
            let builder = Builder::new(PROTOCOL.parse()?)
                .prologue(&prologue)?
                .local_private_key(&secret)?
                .remote_public_key(&keys.exchange)?;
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
