//! The connection to the broker.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rumqttc::ConnectReturnCode::{BadUserNamePassword, NotAuthorized};
use rumqttc::{
    AsyncClient, ConnectionError, Event, MqttOptions, Outgoing, Packet, QoS, SubscribeFilter,
    SubscribeReasonCode, TlsConfiguration, TlsError, Transport,
};
use stillframe_cli::note;
use url::Url;

use crate::Trouble;
use crate::mailbox::Mailbox;
use crate::retained::Retained;

/// A broker that has fallen silent is given up within twice this.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// MQTT's own limit. The library hangs up on a larger packet, so with a lower one, a single large
/// retained message would end every connection.
const PACKET_BYTES_MAX: usize = 256 << 20;

#[derive(Debug, clap::Args)]
pub(crate) struct Broker {
    /// mqtt://HOST:PORT, or mqtts://HOST:PORT for TLS
    #[arg(long = "broker", value_name = "URL", default_value = "mqtt://127.0.0.1:1883")]
    url: String,
    /// The topics to keep, such as 'site/#' or 'site/+/power'. May be repeated
    #[arg(long = "topic", value_name = "FILTER", required = true, value_parser = filter)]
    filters: Vec<String>,
    /// The name to log in to the broker with
    #[arg(long, value_name = "NAME")]
    username: Option<String>,
    /// A file that holds that user's password
    #[arg(long, value_name = "FILE", requires = "username")]
    password_file: Option<PathBuf>,
    /// For the broker, trust only these PEM certificates, instead of the system's
    #[arg(long, value_name = "FILE")]
    broker_ca_file: Option<PathBuf>,
}

fn filter(text: &str) -> Result<String> {
    ensure!(
        rumqttc::valid_filter(text) && text.len() <= u16::MAX.into(),
        "`+` must be a whole level, and `#` the whole last one, as in site/+/power or site/#"
    );
    Ok(text.into())
}

impl Broker {
    pub fn wants(&self, topic: &str) -> bool {
        self.filters.iter().any(|filter| matches(filter, topic))
    }

    /// Passes on all that the broker sends, and connects again whenever it must.
    pub async fn listen(&self, mailbox: &Mailbox) -> Result<()> {
        let (client, mut events) = AsyncClient::new(self.options()?, 1);
        let (url, mut trouble, mut has_connected) = (&self.url, Trouble::default(), false);
        let (mut retained, mut is_subscribed) = (Retained::default(), false);
        // Only the newest message counts, so none is worth sending twice.
        let wish = |filter: &String| SubscribeFilter::new(filter.clone(), QoS::AtMostOnce);
        let subscribe = || client.try_subscribe_many(self.filters.iter().map(wish));
        loop {
            match events.poll().await {
                Ok(Event::Incoming(Packet::ConnAck(_))) => {
                    is_subscribed = false;
                    subscribe()?;
                }
                // By now the library has passed on all that the last connection brought.
                Ok(Event::Outgoing(Outgoing::Subscribe(_))) if !is_subscribed => {
                    retained.reconnected()
                }
                Ok(Event::Incoming(Packet::PingResp)) if retained.take_doubt() => subscribe()?,
                Ok(Event::Incoming(Packet::SubAck(answer))) if !is_subscribed => {
                    for (filter, code) in self.filters.iter().zip(answer.return_codes) {
                        let is_taken = code != SubscribeReasonCode::Failure;
                        ensure!(
                            is_taken,
                            "the broker does not let this user subscribe to {filter:?}"
                        );
                    }
                    note!("Subscribed at {url}.");
                    (has_connected, is_subscribed) = (true, true);
                    trouble.end();
                    mailbox.set_connected(true);
                }
                Ok(Event::Incoming(Packet::Publish(message)))
                    if retained.is_news(&message.topic, &message.payload, message.retain) =>
                {
                    mailbox.put(message.topic, &message.payload, message.retain);
                }
                Ok(_) => {}
                Err(error) => {
                    // Settings that have worked once may well work again.
                    if let Some(advice) = advice_on_settings(&error).filter(|_| !has_connected) {
                        bail!("cannot connect to the broker at {url} ({error}): {advice}");
                    }
                    mailbox.set_connected(false);
                    trouble.report_and_wait(format!("No connection to {url}: {error}")).await;
                }
            }
        }
    }

    fn options(&self) -> Result<MqttOptions> {
        let (host, port, has_tls) = address(&self.url)?;
        // A broker drops a client when another comes with its name.
        let name = format!("stillframe{:012x}", fastrand::u64(..1 << 48));
        let mut options = MqttOptions::new(name, host, port);
        options.set_keep_alive(KEEP_ALIVE).set_max_packet_size(PACKET_BYTES_MAX, PACKET_BYTES_MAX);
        if let Some(username) = &self.username {
            let file = self.password_file.as_deref().map(read).transpose()?.unwrap_or_default();
            // Heeds a byte-order mark. Spaces may be part of a password.
            let text = encoding_rs::UTF_8.decode(&file).0;
            options.set_credentials(username, text.trim_end_matches(['\r', '\n']));
        }
        let authorities = self.broker_ca_file.as_deref().map(read).transpose()?;
        ensure!(has_tls || authorities.is_none(), "--broker must be mqtts:// to use a certificate");
        if has_tls {
            let config = stillframe_client::tls_config(authorities.as_deref())?;
            options.set_transport(Transport::Tls(TlsConfiguration::Rustls(Arc::new(config))));
        }
        Ok(options)
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The host, the port, and whether to use TLS. No error repeats `text`, which may hold a password.
fn address(text: &str) -> Result<(String, u16, bool)> {
    let advice = "--broker must be like mqtt://127.0.0.1:1883, or mqtts://HOST:8883 for TLS";
    let scheme = if text.contains("://") { "" } else { "mqtt://" };
    let url = Url::parse(&format!("{scheme}{}", text.trim())).context(advice)?;
    ensure!(
        url.username().is_empty() && url.password().is_none(),
        "other users can read a command line, so log in with --username and --password-file"
    );
    ensure!(matches!(url.path(), "" | "/") && url.query().is_none(), "{advice}");
    let (usual_port, has_tls) = match url.scheme() {
        "mqtt" | "tcp" => (1883, false),
        "mqtts" | "ssl" => (8883, true),
        _ => bail!(advice),
    };
    Ok((url.host_str().context(advice)?.into(), url.port().unwrap_or(usual_port), has_tls))
}

fn advice_on_settings(error: &ConnectionError) -> Option<&'static str> {
    match error {
        ConnectionError::ConnectionRefused(BadUserNamePassword | NotAuthorized) => {
            Some("check --username and --password-file")
        }
        ConnectionError::Tls(TlsError::Io(it)) if it.kind() == std::io::ErrorKind::InvalidData => {
            Some(
                "its port must use TLS, with a certificate for this host that --broker-ca-file trusts",
            )
        }
        _ => None,
    }
}

/// MQTT's rule. The library's own panics on a topic that begins with a letter outside ASCII.
fn matches(filter: &str, topic: &str) -> bool {
    let mut levels = topic.split('/');
    for wanted in filter.split('/') {
        if wanted == "#" {
            return true;
        }
        if !levels.next().is_some_and(|level| wanted == "+" || wanted == level) {
            return false;
        }
    }
    levels.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_is_found_however_it_was_typed() {
        assert_eq!(address(" box:1884 ").unwrap(), ("box".into(), 1884, false));
        assert_eq!(address("MQTTS://box/").unwrap(), ("box".into(), 8883, true));
        assert_eq!(address("tcp://[::1]").unwrap(), ("[::1]".into(), 1883, false));
        for bad in ["", "http://box", "mqtt://box/site", "mqtt://box:x", "mqtt://me:secret@box"] {
            assert!(!format!("{:#}", address(bad).unwrap_err()).contains("secret"));
        }
    }

    #[test]
    fn filters_match_whole_levels() {
        let topics = ["ö", "ö/a", "ö/a/b", "öl/a"];
        let matched = |filter| topics.map(|topic| u8::from(matches(filter, topic)));
        assert_eq!(["ö/#", "+/a", "ö"].map(matched), [[1, 1, 1, 0], [0, 1, 0, 1], [1, 0, 0, 0]]);
    }
}
