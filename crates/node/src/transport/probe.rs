//! Finds out whether a site runs at an address, before a change of the roster relies on that (H4).

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use stillframe_config::Config;
use stillframe_core::roster::{Member, SigningKey};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

use super::Tls;

/// It hangs up after the handshake and before any hello, so it disturbs no link.
pub(crate) fn probe(
    config: &Config,
) -> Result<impl Fn(Member) -> BoxFuture<'static, bool> + use<>> {
    let tls = TlsConnector::from(Tls::new(&config.roster, &config.keys)?.client);
    Ok(move |site| is_at_its_address(tls.clone(), site).boxed())
}

async fn is_at_its_address(tls: TlsConnector, site: Member) -> bool {
    let Ok(addresses) = lookup_host(site.address).await else { return false };
    let mut calls = JoinSet::from_iter(addresses.map(|it| key_at(tls.clone(), it)));
    while let Some(key) = calls.join_next().await {
        if key.is_ok_and(|key| key == Some(site.keys.signing)) {
            return true;
        }
    }
    false
}

async fn key_at(tls: TlsConnector, address: SocketAddr) -> Option<SigningKey> {
    let socket = TcpStream::connect(address).await.ok()?;
    // Keys identify sites, not names.
    Tls::key(tls.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await.ok()?.get_ref().1)
}
