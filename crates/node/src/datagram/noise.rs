//! The keys and Noise states that handshakes begin with.
//!
//! No wire version goes into them, so that releases of different versions can shake hands. The
//! greetings inside the handshake say whether the two have a version in common.

use ed25519_zebra::VerificationKey;
use snow::{Builder, HandshakeState};
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, PublicKeys, SecretKeys, Signature, encode, hash_of};
use stillframe_core::ids::Id;

use super::wire::{DATAGRAM_BYTES_MAX, PairKey};

/// One exchange of new keys keeps a session secret from a later thief, and signatures prove both ends.
/// `KK` takes three more exchanges: see `journal/blackouts.md`.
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

    pub fn start(&self, peer: NodeId, keys: &PublicKeys, initiates: bool) -> Handshake {
        let ends = if initiates { [self.me, peer] } else { [peer, self.me] };
        let prologue = encode(&("stillframe datagrams", self.cluster, ends.map(Id)));
        let secret = self.derive("stillframe datagram handshake key", keys);
        let build = || {
            let builder = Builder::new(PROTOCOL.parse()?).prologue(&prologue)?.psk(0, &secret)?;
            if initiates { builder.build_initiator() } else { builder.build_responder() }
        };
        let state = build().expect("the protocol is built in, and keys have one size");
        Handshake { state, peer_key: keys.signing }
    }
}

/// Each end signs its message. The pair's secret alone would let a thief of either end's key pose as the other.
pub struct Handshake {
    pub state: HandshakeState,
    peer_key: [u8; 32],
}

impl Handshake {
    /// The next message, with `greeting` in it.
    pub fn write(&mut self, keys: &SecretKeys, greeting: &[u8]) -> Option<Vec<u8>> {
        let mut message = [0; DATAGRAM_BYTES_MAX];
        let length = self.state.write_message(greeting, &mut message).ok()?;
        Some([&keys.sign(self.transcript()), &message[..length]].concat())
    }

    /// The greeting in the peer's message.
    pub fn read(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        let ((signature, message), mut greeting) =
            (message.split_first_chunk()?, [0; DATAGRAM_BYTES_MAX]);
        let length = self.state.read_message(message, &mut greeting).ok()?;
        let key = VerificationKey::try_from(self.peer_key).ok()?;
        key.verify(&Signature::from(*signature).into(), &self.transcript().0).ok()?;
        Some(greeting[..length].to_vec())
    }

    /// It covers the cluster, both ends, and every new key and greeting so far.
    fn transcript(&self) -> Digest {
        hash_of("datagram handshake", self.state.get_handshake_hash())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::keys;

    /// The thief has member 0's keys, and so the secret that 0 shares with 1.
    #[test]
    fn a_thief_of_a_members_keys_cannot_pose_as_another_to_it() {
        let noise = |me, holder| Noise { me, keys: keys(holder), cluster: [1; 16] };
        let (robbed, other) = (keys(0).public(), keys(1).public());
        for (is_thief, hellos) in [(false, true), (false, false), (true, true), (true, false)] {
            let mut own = noise(0, 0).start(1, &other, !hellos);
            let (mut theirs, signer) = match is_thief {
                true => (noise(1, 0).start(0, &other, hellos), keys(0)),
                false => (noise(1, 1).start(0, &robbed, hellos), keys(1)),
            };
            theirs.peer_key = robbed.signing;
            if !hellos {
                assert!(theirs.read(&own.write(&keys(0), b"hello").unwrap()).is_some());
            }
            let heard = own.read(&theirs.write(&signer, b"I am 1").unwrap());
            assert_eq!(heard.is_none(), is_thief, "as the one who says hello: {hellos}");
        }
    }
}
