//! Writes the slot, one update at a time. Messages that come meanwhile share the next.

use std::time::Duration;

use anyhow::{Result, ensure};
use stillframe_cli::{note, say};
use stillframe_client::wire::{Kind, VALUE_BYTES_MAX};
use stillframe_client::{Choice, Client, Error};

use crate::Trouble;
use crate::mailbox::Mailbox;
use crate::value::{Topics, Value, size};

pub(crate) struct Slot {
    pub client: Client,
    pub heartbeat: Duration,
    pub prints_acks: bool,
}

impl Slot {
    pub async fn keep(&self, mailbox: &Mailbox, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
        let status = persist(async || self.client.status().await).await?;
        ensure!(
            status.kind != Kind::Observer,
            "that node is an observer, and has no slot to write"
        );
        // A broker repeats only retained messages, so an earlier run's others would be lost.
        let mut value = persist(async || self.read(status.slot).await).await?;
        value.topics.retain(|topic, _| is_wanted(topic));
        loop {
            let saved = value.topics.clone();
            tokio::time::timeout(self.heartbeat, mailbox.news.notified()).await.ok();
            persist(async || self.write(mailbox, &mut value, &saved).await).await?;
            mailbox.forget_reports(|topic| value.topics.get(topic) != saved.get(topic));
        }
    }

    /// What an earlier run has left in the slot.
    async fn read(&self, own: u16) -> Result<Value, Error> {
        let view = self.client.clone().with_slots(Choice::from_iter([own])).scan().await?;
        let held = view.slot(own).and_then(|slot| slot.value.as_deref());
        Ok(held.and_then(|held| serde_json::from_slice(held).ok()).unwrap_or_default())
    }

    /// Adds the news to `value`, and saves as much of that as the slot holds.
    async fn write(
        &self,
        mailbox: &Mailbox,
        value: &mut Value,
        saved: &Topics,
    ) -> Result<(), Error> {
        let news;
        (news, value.connected) = mailbox.take();
        value.add(news);
        loop {
            let bytes = value.encode_now();
            let (excess, refusal) = match bytes.len().saturating_sub(VALUE_BYTES_MAX) {
                0 => match self.client.update(bytes).await {
                    // A light site has a lower limit.
                    Err(Error::Refused { status: 413, message, .. })
                        if !value.topics.is_empty() =>
                    {
                        (1, Some(message))
                    }
                    Ok(ack) if self.prints_acks => {
                        say!("{}", serde_json::json!(ack));
                        return Ok(());
                    }
                    outcome => return outcome.map(drop),
                },
                excess => (excess, None),
            };
            for (topic, message) in value.shed(excess, saved) {
                mailbox.report_left_out(&topic, size(&topic, &message), refusal.as_deref());
            }
        }
    }
}

/// Repeats a call until it succeeds, unless the node would always refuse it.
async fn persist<T>(mut call: impl AsyncFnMut() -> Result<T, Error>) -> Result<T> {
    let mut trouble = Trouble::default();
    loop {
        match call().await {
            Ok(answer) => {
                if trouble.end() {
                    note!("The node answers again.");
                }
                return Ok(answer);
            }
            Err(error) => {
                ensure!(!matches!(error, Error::Refused { status: 400..=405, .. }), error);
                trouble.report_and_wait(format!("The slot is not up to date: {error}")).await;
            }
        }
    }
}
