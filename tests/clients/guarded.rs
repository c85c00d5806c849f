//! A cluster whose node 0 has TLS and both tokens.

use std::sync::Arc;

use stillframe_client::Client;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::common::{Cluster, PATIENCE, Process, until};

pub const TOKEN: &str = "the-token-that-writes";
pub const READ_TOKEN: &str = "token-that-only-reads";

pub struct Guarded {
    pub cluster: Cluster,
    pub certificate: String,
}

impl Guarded {
    pub async fn running(size: usize) -> Self {
        let mut node = Self { cluster: Cluster::init(size), certificate: String::new() };
        node.write("token_file", TOKEN);
        node.write("read_token_file", READ_TOKEN);
        node.renew_certificate();
        let mut command = node.cluster.command(0);
        for setting in ["token_file", "read_token_file", "tls_certificate", "tls_key"] {
            command.arg(format!("--set=api.{setting}={setting}"));
        }
        node.cluster.nodes[0] = Some(Process::spawn(&mut command));
        (1..size).for_each(|other| node.cluster.start(other));
        until("node 0 is ready", async || node.client(TOKEN).is_ready().await).await;
        node
    }

    /// Writes the file that `setting` names.
    pub fn write(&self, setting: &str, text: &str) {
        std::fs::write(self.cluster.folder(0).join(setting), text).unwrap();
    }

    pub fn renew_certificate(&mut self) {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        self.certificate = identity.cert.pem();
        self.write("tls_certificate", &self.certificate);
        self.write("tls_key", &identity.signing_key.serialize_pem());
    }

    pub fn url(&self) -> String {
        format!("https://127.0.0.1:{}", self.cluster.ports.api(0))
    }

    pub fn stranger(&self) -> Client {
        Client::trusting(&self.url(), self.certificate.as_bytes()).unwrap().with_timeout(PATIENCE)
    }

    pub fn client(&self, token: &str) -> Client {
        self.stranger().with_token(token).unwrap()
    }

    pub fn connector(&self) -> TlsConnector {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(self.certificate.as_bytes()).unwrap()).unwrap();
        #[expect(deprecated, reason = "it is the provider that the product uses")]
        let provider = Arc::new(crypto::ring::default_provider());
        let config = ClientConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap();
        Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into()
    }
}
