//! `stillframe scan`, `watch` and `status`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stillframe_client::Format;

use crate::connection::Connection;
use crate::{display, json, note, print, print_json};

/// Moves to the top of a terminal and clears it.
const CLEAR: &str = "\x1b[H\x1b[J";

#[derive(Debug, clap::Args)]
pub struct Scan {
    /// Print JSON with the quorum's signatures, for `stillframe verify`
    #[arg(long)]
    proof: bool,
    /// Print only this slot's value: exactly, unless to a terminal
    #[arg(long, value_name = "N", conflicts_with_all = ["proof", "json"])]
    slot: Option<u16>,
    #[command(flatten)]
    connection: Connection,
}

impl Scan {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client()?.with_proofs(self.proof);
        if self.proof || self.connection.json {
            let client = client.with_format(Format::Json);
            return json::relay(async |parts| client.scan_into(parts).await).await?;
        }
        let view = client.scan().await?;
        let Some(number) = self.slot else { return print(display::view(&view, display::screen())) };
        let slot = view.slots.get(usize::from(number)).with_context(|| {
            format!("there is no slot {number}: the cluster has {}, from 0", view.slots.len())
        })?;
        ensure!(!slot.void, "slot {number} is void: its key signed two values for one seq");
        let value =
            slot.value.as_ref().with_context(|| format!("slot {number} was never written"))?;
        if view.retired.contains(&number) {
            note!("note: slot {number} is retired, and this is the last value of its site");
        }
        if slot.equivocated {
            note!("note: the key of slot {number} has signed two values for one seq");
        }
        match display::screen() {
            Some(_) => print(display::value(value) + "\n"),
            None => print(value),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Watch {
    /// The least gap between two views [default: 0 with --json, otherwise 250]
    #[arg(long, value_name = "MS")]
    interval_ms: Option<u64>,
    /// Stop after this many views
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Watch {
    pub async fn run(self) -> Result<()> {
        let interval = self.interval_ms.unwrap_or(if self.connection.json { 0 } else { 250 });
        let mut views = self.connection.client()?.watch(Duration::from_millis(interval)).await?;
        let mut output = json::output()?;
        for _ in 0..self.count.unwrap_or(u64::MAX) {
            let view = views.next().await?;
            match display::screen() {
                _ if self.connection.json => json::write_view(&mut output, view)?,
                Some(screen) => print(CLEAR.to_owned() + &display::screenful(&view, screen))?,
                None => print(display::view(&view, None) + "\n")?,
            }
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let status = self.connection.client()?.status().await?;
        let printed = if self.connection.json {
            print_json(&status)
        } else {
            print(display::status(&status))
        };
        crate::until_output_closes(printed)?;
        ensure!(status.ready, "node {} is not ready", status.slot);
        Ok(())
    }
}
