//! Finds the broker, logs in, and runs the [session](crate::session) over each connection.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Error, Result, bail, ensure};
use rumqttc::Connect;
use rumqttc::tokio_rustls::rustls;
use rumqttc::tokio_rustls::rustls::CertificateError::{
    Expired, ExpiredContext, NotValidYet, NotValidYetContext,
};
use stillframe_cli::note;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use url::Url;

use crate::link::{BAD_LOGIN, Endpoint, Link, Login, SILENCE_MAX, client_id};
use crate::mailbox::Mailbox;
use crate::session::{Output, Session};
use crate::table::Table;
use crate::value::now_ms;
use crate::{Trouble, filter, listing};

#[derive(Debug, clap::Args)]
pub(crate) struct Broker {
    /// mqtt://HOST:PORT, or mqtts://HOST:PORT for TLS
    #[arg(long = "broker", value_name = "URL", default_value = "mqtt://127.0.0.1:1883")]
    url: String,
    /// The topics to keep, such as 'site/#' or 'site/+/power'. May be repeated
    #[arg(long = "topic", value_name = "FILTER", required = true, value_parser = filter::parse)]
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

impl Broker {
    pub fn wants(&self, topic: &str) -> bool {
        self.filters.iter().any(|it| filter::matches(it, topic))
    }

    /// Passes on all that the broker sends, and connects again whenever it must.
    pub async fn listen(&self, login: &Login, mailbox: &Mailbox) -> Result<()> {
        let (url, mut trouble, mut has_connected) = (&self.url, Trouble::default(), false);
        let mut session = Session::new(&self.filters);
        loop {
            let error = match login.connect().await {
                Ok(link) => {
                    has_connected = true;
                    self.converse(link, login, &mut session, mailbox, &mut trouble).await?
                }
                Err(error) => error,
            };
            // Settings that have worked once may well work again.
            if let Some(advice) = advice_on_settings(&error).filter(|_| !has_connected) {
                bail!("cannot connect to the broker at {url} ({error}): {advice}");
            }
            trouble.report_and_wait(format!("No connection to {url}: {error}")).await;
        }
    }

    /// Returns why the connection ended, and leaves the next one's `session`. It fails only if a new
    /// one would not help.
    async fn converse(
        &self,
        mut link: Link,
        login: &Login,
        session: &mut Session,
        mailbox: &Mailbox,
        trouble: &mut Trouble,
    ) -> Result<Error> {
        let mut ticks = interval_at(Instant::now() + SILENCE_MAX / 2, SILENCE_MAX / 2);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut can_send, mut list) = (true, None);
        loop {
            let mut packets = Vec::new();
            for output in session.outputs.drain(..) {
                match output {
                    Output::Send(packet) => packets.push(packet),
                    Output::List => list = Some(Box::pin(listing::list(login, &self.filters))),
                    Output::Subscribed => {
                        note!("Subscribed at {}.", self.url);
                        trouble.end();
                        mailbox.begin_connection();
                    }
                    Output::Message(topic, payload, arrival) => {
                        mailbox.put(&topic, &payload, arrival)
                    }
                    Output::Flooded => mailbox.change(Table::outdate),
                    Output::Crowded => mailbox.change(Table::end_present_values),
                    Output::Silent => note!(
                        "No message has come yet. If one should have, check --topic, and that the broker lets this user read it."
                    ),
                    Output::Unlisted => note!(
                        "error: the broker may have dropped retained messages behind one that is too large, and \
                         does not give them by name. Narrow --topic to leave that one out."
                    ),
                }
            }
            // Messages can still be unread when a write fails, so only a read ends the connection.
            can_send = can_send && link.send(&packets).await.is_ok();
            // A flood must not starve the slot's writer, which shares this task.
            tokio::task::coop::consume_budget().await;
            tokio::select! {
                _ = ticks.tick() => session.tick(),
                Some(names) = async { Some(list.as_mut()?.await) } => {
                    list = None;
                    session.handle_list(names.ok());
                }
                packet = link.receive() => match packet {
                    Ok(packet) => session.handle(packet, now_ms())?,
                    Err(error) => {
                        mailbox.end_connection();
                        *session = Session::new(&self.filters);
                        // The listing may be the cause, if the broker gives a user only one connection.
                        if let Some(list) = list {
                            session.handle_list(list.await.ok());
                        }
                        return Ok(error);
                    }
                },
            }
        }
    }

    pub fn login(&self) -> Result<Login> {
        let (host, port, has_tls) = address(&self.url)?;
        let mut hello = Connect::new(client_id());
        hello.keep_alive = SILENCE_MAX.as_secs() as u16;
        if let Some(username) = &self.username {
            let file = self.password_file.as_deref().map(read).transpose()?.unwrap_or_default();
            // Heeds a byte-order mark. Spaces may be part of a password, but blank lines after it are not.
            let text = encoding_rs::UTF_8.decode(&file).0;
            let (start, blanks) = text.split_at(text.trim_end().len());
            let spaces = blanks.split(['\r', '\n']).next().unwrap_or_default();
            hello.set_login(username, [start, spaces].concat());
        }
        let authorities = self.broker_ca_file.as_deref().map(read).transpose()?;
        ensure!(has_tls || authorities.is_none(), "--broker must be mqtts:// to use a certificate");
        let mut tls = None;
        if has_tls {
            let name = host.clone().try_into().context("no certificate can name that --broker")?;
            tls = Some((Arc::new(stillframe_client::tls_config(authorities.as_deref())?), name));
        }
        Ok(Login { endpoint: Endpoint { host, port, tls }, hello })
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
    let host = url.host_str().context(advice)?.trim_matches(['[', ']']);
    Ok((host.into(), url.port().unwrap_or(usual_port), has_tls))
}

fn advice_on_settings(error: &Error) -> Option<&'static str> {
    if error.downcast_ref() == Some(&BAD_LOGIN) {
        return Some("check --username and --password-file");
    }
    let cause = error.downcast_ref::<std::io::Error>()?.get_ref()?;
    // A site can boot before its clock is set.
    if let Some(rustls::Error::InvalidCertificate(
        Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
    )) = cause.downcast_ref()
    {
        return None;
    }
    let usual = "its port must use TLS, with a certificate that --broker-ca-file trusts, and whose \
                 subjectAltName has this host";
    let remedy = stillframe_client::certificate_remedy(&cause.to_string());
    cause.is::<rustls::Error>().then_some(remedy.unwrap_or(usual))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_advice_on_a_certificate_names_its_fault() {
        for (fault, remedy) in
            [("CaUsedAsEndEntity", "CA:FALSE"), ("UnsupportedCertVersion", "version 3")]
        {
            let error = std::io::Error::other(rustls::Error::General(fault.into()));
            assert!(advice_on_settings(&error.into()).unwrap().contains(remedy));
        }
    }

    #[test]
    fn a_certificate_that_is_not_yet_valid_is_tried_again() {
        let error = std::io::Error::other(rustls::Error::InvalidCertificate(NotValidYet));
        assert_eq!(advice_on_settings(&error.into()), None);
    }

    #[test]
    fn a_broker_is_found_however_it_was_typed() {
        assert_eq!(address(" box:1884 ").unwrap(), ("box".into(), 1884, false));
        assert_eq!(address("MQTTS://box/").unwrap(), ("box".into(), 8883, true));
        assert_eq!(address("tcp://[::1]").unwrap(), ("::1".into(), 1883, false));
        for bad in ["", "http://box", "mqtt://box/site", "mqtt://box:x", "mqtt://me:secret@box"] {
            assert!(!format!("{:#}", address(bad).unwrap_err()).contains("secret"));
        }
    }
}
