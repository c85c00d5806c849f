//! `stillframe mqtt`: keeps the newest message of each topic in a node's slot.
//!
//! [`broker`] listens and [`slot`] writes. They share only a [`mailbox`], so neither ever waits for the other.
//! What they decide is in [`session`], [`table`] and [`packing`], which have no I/O.

// Those macros panic when the output is closed.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod backlog;
mod broker;
mod filter;
mod link;
mod listing;
mod mailbox;
mod packing;
mod session;
mod slot;
mod table;
mod value;

use std::time::Duration;

use anyhow::Result;
use stillframe_cli::Connection;

use crate::mailbox::Mailbox;
use crate::packing::Packer;
use crate::value::Topics;

/// Keep a node's slot up to date with the newest message of each MQTT topic
#[derive(Debug, clap::Args)]
pub struct Bridge {
    #[command(flatten)]
    broker: broker::Broker,
    /// With no news, write the slot again after this long, so that readers can tell that this still runs
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    heartbeat_ms: u32,
    #[command(flatten, next_help_heading = "The node")]
    connection: Connection,
}

impl Bridge {
    /// Runs until the broker or the node refuses something that no retry would mend.
    pub async fn run(self) -> Result<()> {
        let login = self.broker.login()?;
        let slot = slot::Slot {
            client: self.connection.client()?,
            timeout: self.connection.timeout(),
            heartbeat: Duration::from_millis(self.heartbeat_ms.into()),
            prints_acks: self.connection.json,
        };
        let wanted = |mut topics: Topics| {
            topics.retain(|topic, _| self.broker.wants(topic));
            topics
        };
        slot.check_kind().await?;
        let mailbox = Mailbox::default();
        let write = async {
            let mut is_first_key = true;
            loop {
                let key = slot.key().await?;
                // A broker repeats only retained messages, so an earlier run's others would be lost.
                let mut saved = wanted(slot.open().await?);
                // If the site has a new key, the last may have been a thief's.
                if !std::mem::take(&mut is_first_key) {
                    saved.clear();
                    mailbox.state().table.forget_inherited();
                }
                mailbox.state().table.inherit(&saved);
                slot.keep(&mailbox, Packer::new(saved), key).await?;
            }
        };
        // An opening can take long, so the bridge listens meanwhile.
        tokio::select! {
            ended = self.broker.listen(&login, &mailbox) => ended,
            ended = write => ended,
        }
    }
}

/// A fault that may last. It is reported when it begins or changes, and not at every retry.
#[derive(Default)]
struct Trouble(Option<String>);

impl Trouble {
    const RETRY_GAP: Duration = Duration::from_millis(500);

    async fn report_and_wait(&mut self, what: String) {
        if self.0.as_ref() != Some(&what) {
            stillframe_cli::note!("{}. Trying again.", what.trim_end_matches('.'));
        }
        self.0 = Some(what);
        tokio::time::sleep(Self::RETRY_GAP).await;
    }

    /// Says whether there was any.
    fn end(&mut self) -> bool {
        self.0.take().is_some()
    }
}
