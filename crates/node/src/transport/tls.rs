//! Mutual TLS 1.3 with raw public keys (RFC 7250). Only the roster's signing keys get a link, and
//! any other gets no further than a visit.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::SigningKey;
use stillframe_core::{NodeId, Roster};

/// The DER that precedes an Ed25519 key's 32 bytes (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

fn has_aes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return std::arch::is_x86_feature_detected!("aes");
    #[cfg(target_arch = "aarch64")]
    return std::arch::is_aarch64_feature_detected!("aes");
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    false
}

/// Both ends' settings under one roster.
pub struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    members: HashMap<SigningKey, NodeId>,
}

impl Tls {
    pub fn new(roster: &Roster, keys: &SecretKeys) -> Result<Self, Error> {
        Self::on_processor(has_aes(), roster, keys)
    }

    /// A connection uses AES only if both ends have instructions for it. In software it is slow.
    fn on_processor(has_aes: bool, roster: &Roster, keys: &SecretKeys) -> Result<Self, Error> {
        let aes = has_aes.then_some(ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: aes
                .into_iter()
                .chain([ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256])
                .collect(),
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let members = roster.peers().iter().flat_map(|id| Some((roster.keys(id)?.signing, id)));
        let verifier = Arc::new(AnyKey { provider: provider.clone() });

        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &keys.signing_secret()].concat());
        let signer = ring::sign::any_eddsa_type(&secret)?;
        let public = signer.public_key().expect("an Ed25519 key has a public half").to_vec();
        let identity = Arc::new(CertifiedKey::new(vec![public.into()], signer));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        // A resumed session would not show its key.
        client.resumption = Resumption::disabled();
        server.send_tls13_tickets = 0;
        Ok(Self { client: client.into(), server: server.into(), members: members.collect() })
    }

    pub fn dial(&self) -> Result<Connection, Error> {
        // Keys identify peers, not names. An IP address keeps any name out of the handshake.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        ClientConnection::new(self.client.clone(), name).map(Into::into)
    }

    pub fn accept(&self) -> Result<Connection, Error> {
        ServerConnection::new(self.server.clone()).map(Into::into)
    }

    /// The key that a finished handshake has proven to be at the other end.
    pub fn key(session: &rustls::CommonState) -> Option<SigningKey> {
        let key = session.peer_certificates().filter(|_| !session.is_handshaking())?.first()?;
        raw_key(key).ok()
    }

    pub fn member(&self, key: &SigningKey) -> Option<NodeId> {
        self.members.get(key).copied()
    }
}

fn raw_key(key: &CertificateDer) -> Result<SigningKey, Error> {
    let raw = key.strip_prefix(PUBLIC_PREFIX).and_then(|key| key.try_into().ok());
    raw.ok_or(CertificateError::BadEncoding.into())
}

/// Checks that the other end holds the key that it shows. [`Tls::member`] says whose that is.
#[derive(Debug)]
struct AnyKey {
    provider: Arc<CryptoProvider>,
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        raw_key(key).map(|_| ServerCertVerified::assertion())
    }

    verify_raw_ed25519!();
}

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        raw_key(key).map(|_| ClientCertVerified::assertion())
    }

    verify_raw_ed25519!();
}

#[cfg(test)]
mod tests {
    use rustls::CipherSuite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};

    use super::*;

    #[test]
    fn chacha_is_used_if_either_end_has_no_aes() {
        let roster = crate::testing::configs(&[(Ipv4Addr::LOCALHOST, 1).into()]).remove(0).roster;
        let keys = crate::testing::keys(0);
        let suite = |has_aes: [bool; 2]| {
            let [client, server] = has_aes.map(|it| Tls::on_processor(it, &roster, &keys).unwrap());
            let (mut hello, mut server) = (Vec::new(), server.accept().unwrap());
            client.dial().unwrap().write_tls(&mut hello).unwrap();
            server.read_tls(&mut &hello[..]).unwrap();
            server.process_new_packets().unwrap();
            server.negotiated_cipher_suite().unwrap().suite()
        };
        assert_eq!(suite([true, true]), TLS13_AES_128_GCM_SHA256);
        assert_eq!([[true, false], [false, true]].map(suite), [TLS13_CHACHA20_POLY1305_SHA256; 2]);
    }
}
