//! How the client port is protected, and which totals it exports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use stillframe_client::wire::{pem_in, token_in};
use stillframe_core::crypto::Digest;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::guard::Tokens;
use crate::totals::Exports;

/// A shorter token could be guessed.
const TOKEN_CHARACTERS_MIN: usize = 16;

/// A port that is not on loopback needs `tls` and `token_file`.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub tls: Option<TlsFiles>,
    /// A file that holds the bearer token which clients must show.
    pub token_file: Option<PathBuf>,
    /// A file that holds a second token, which can read everything and change nothing.
    pub read_token_file: Option<PathBuf>,
    /// The totals that `/metrics` has: each one's name, and its query string.
    pub totals: BTreeMap<String, String>,
}

/// PEM files.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("the client port cannot be used: {0}")]
    Listener(#[from] std::io::Error),
    #[error(
        "the client address {address} is not on loopback, so it needs TLS and a token, and it \
         lacks {missing}"
    )]
    Exposed { address: SocketAddr, missing: &'static str },
    #[error("cannot use {} as the client port's {role}: {cause}", path.display())]
    File { role: &'static str, path: PathBuf, cause: String },
    #[error("the setting totals.{name} is no query such as \"field=/free_kw&by=region\": {cause}")]
    Total { name: String, cause: String },
}

pub(crate) struct Protection {
    pub tls: Option<TlsAcceptor>,
    pub certificate: Option<CertificateDer<'static>>,
    pub tokens: Tokens,
}

impl Settings {
    /// Finds, before anything listens on `address`, what would make [`serve`](crate::serve) fail.
    pub fn check(&self, address: SocketAddr) -> Result<(), ServeError> {
        Exports::new(&self.totals)?;
        self.load(address).map(drop)
    }

    pub(crate) fn load(&self, address: SocketAddr) -> Result<Protection, ServeError> {
        let missing = match (&self.tls, &self.token_file) {
            (None, None) => Some("both"),
            (None, Some(_)) => Some("a certificate and key"),
            (Some(_), None) => Some("a token"),
            (Some(_), Some(_)) => None,
        };
        if let Some(missing) = missing.filter(|_| !address.ip().to_canonical().is_loopback()) {
            return Err(ServeError::Exposed { address, missing });
        }
        let (tls, certificate) = self.tls.as_ref().map(TlsFiles::load).transpose()?.unzip();
        Ok(Protection { tls, certificate, tokens: self.load_tokens()? })
    }

    fn load_tokens(&self) -> Result<Tokens, ServeError> {
        let write = self.token_file.as_deref().map(|path| load_token("token", path)).transpose()?;
        let Some(path) = &self.read_token_file else { return Ok(Tokens { write, read: None }) };
        let role = "read-only token";
        let read = Some(load_token(role, path)?);
        match write {
            None => Err(bad_file(role, path, "anyone may write until `token_file` is set too")),
            _ if read == write => Err(bad_file(role, path, "it is the token that can write")),
            _ => Ok(Tokens { write, read }),
        }
    }
}

impl TlsFiles {
    fn load(&self) -> Result<(TlsAcceptor, CertificateDer<'static>), ServeError> {
        let read = |role, path: &PathBuf| {
            std::fs::read(path).map(|file| pem_in(&file)).map_err(|why| bad_file(role, path, why))
        };
        let chain = CertificateDer::pem_slice_iter(&read("certificate", &self.certificate)?)
            .collect::<Result<Vec<_>, _>>()
            .map_err(|cause| bad_file("certificate", &self.certificate, cause))?;
        let Some(own) = chain.first().cloned() else {
            return Err(bad_file("certificate", &self.certificate, "it holds no PEM certificate"));
        };
        let key = PrivateKeyDer::from_pem_slice(&read("key", &self.key)?)
            .map_err(|cause| bad_file("key", &self.key, cause))?;
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but needs only a C compiler"
        )]
        let provider = Arc::new(ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|cause| bad_file("key", &self.key, cause))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok((Arc::new(config).into(), own))
    }
}

fn load_token(role: &'static str, path: &Path) -> Result<Digest, ServeError> {
    let text = std::fs::read_to_string(path).map_err(|cause| bad_file(role, path, cause))?;
    let token = token_in(&text);
    if token.len() < TOKEN_CHARACTERS_MIN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let cause = format!(
            "it must hold one word of at least {TOKEN_CHARACTERS_MIN} ASCII characters, such as \
             `openssl rand -hex 32` prints"
        );
        return Err(bad_file(role, path, cause));
    }
    Ok(Digest::of(token.as_bytes()))
}

fn bad_file(role: &'static str, path: &Path, cause: impl ToString) -> ServeError {
    ServeError::File { role, path: path.into(), cause: cause.to_string() }
}
