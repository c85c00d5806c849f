//! Where a member is reached.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

/// A host name or IP address, and a port.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    /// Reads `host`, `host:port`, an IPv6 address or `[address]:port`.
    pub(crate) fn split(text: &str) -> Result<(String, Option<u16>)> {
        let bare = |host: &str| host.trim_matches(['[', ']']).parse::<IpAddr>().ok();
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if bare(text).is_none() => {
                let number = port.parse().ok().filter(|port| *port != 0);
                (host, Some(number.with_context(|| format!("{text:?} has a bad port"))?))
            }
            _ => (text, None),
        };
        if let Some(ip) = bare(host) {
            return Ok((ip.to_string(), port));
        }
        let is_name = host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
            && host.chars().any(|c| c.is_ascii_alphabetic());
        ensure!(is_name, "{text:?} is neither a host name nor an IP address");
        Ok((host.to_ascii_lowercase(), port))
    }

    /// The socket address, if no name has to be looked up for it.
    pub fn literal(&self) -> Option<SocketAddr> {
        self.host.parse().ok().map(|ip| SocketAddr::new(ip, self.port))
    }

    /// The loopback address that the host stands for, if it stands for one.
    pub fn loopback(&self) -> Option<IpAddr> {
        match self.host.as_str() {
            "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
            host => host.parse().ok().filter(IpAddr::is_loopback),
        }
    }

    /// Where the member itself listens. Behind a router, its public address is not its own, so
    /// that is every interface unless the cluster lives on loopback. A name may have addresses of
    /// either kind, and IPv6's wildcard takes both.
    pub fn listen(&self) -> SocketAddr {
        let everywhere = match self.literal() {
            Some(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(self.loopback().unwrap_or(everywhere), self.port)
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = Self::split(text.trim())?;
        Ok(Self { host, port: port.with_context(|| format!("{text:?} needs a port"))? })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.literal() {
            Some(address) => address.fmt(f),
            None => write!(f, "{}:{}", self.host, self.port),
        }
    }
}
