//! Stillframe's client commands.

// Those macros panic when the output is closed.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod bids;
mod connection;
mod display;
mod fleet;
mod history;
mod json;
mod read;
mod receipt;
mod reserve;
mod saved;
mod total;
mod update;
mod verify;
mod when;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;

use anyhow::Result;

pub use crate::connection::{Connection, connect};
pub use crate::saved::Saved;
pub use crate::verify::certificate_of;
pub use crate::when::{When, duration, start_of};

/// `println!` for a command that tells what it does. If no one listens it carries on, so that its
/// exit status still says whether it had its effect.
#[macro_export]
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stdout(), $($text)*).ok();
    }};
}

/// The same for `eprintln!`.
#[macro_export]
macro_rules! note {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stderr(), $($text)*).ok();
    }};
}

/// Flatten this into the program's own subcommands.
#[derive(Debug, clap::Subcommand)]
pub enum ClientCommand {
    /// Write a node's slot, and wait until the value is saved
    Update(update::Update),
    /// Read every slot at one instant
    Scan(read::Scan),
    /// Follow a node's newest view, which is not a fresh scan
    Watch(read::Watch),
    /// Add up one field of the slots' JSON values, over one scan
    Total(total::Total),
    /// Claim ranges of periods in one or more pools, all or nothing. It exits with status 4 unless that is granted
    Bid(bids::Bid),
    /// List what this site still holds
    Bids(bids::Bids),
    /// Claim an amount of a pool for one period. It exits with status 4 unless that is granted
    Reserve(reserve::Reserve),
    /// Free what has not been sold of a bid or a reservation
    GiveBack(reserve::GiveBack),
    /// Read what is free in one period of a pool
    Free(reserve::Free),
    /// List the pools, or read one's limit and what is free in a range of periods
    Pools(bids::Pools),
    /// Explain the state of a node and its cluster
    Status(read::Status),
    /// Read past views, series and ledgers from an archive
    History(history::History),
    /// Check a saved scan or receipt, or a folder of them, against the roster, offline
    Verify(verify::Verify),
}

/// Runs one command, on the caller's Tokio runtime.
pub async fn run(command: ClientCommand) -> Result<()> {
    match command {
        ClientCommand::Update(update) => update.run().await,
        ClientCommand::Scan(scan) => until_output_closes(scan.run().await),
        ClientCommand::Watch(watch) => until_output_closes(watch.run().await),
        ClientCommand::Total(total) => until_output_closes(total.run().await),
        ClientCommand::Bid(bid) => bid.run().await,
        ClientCommand::Bids(bids) => until_output_closes(bids.run().await),
        ClientCommand::Pools(pools) => until_output_closes(pools.run().await),
        ClientCommand::Reserve(reserve) => reserve.run().await,
        ClientCommand::GiveBack(give_back) => give_back.run().await,
        ClientCommand::Free(free) => until_output_closes(free.run().await),
        ClientCommand::Status(status) => status.run().await,
        ClientCommand::History(history) => until_output_closes(history.run().await),
        ClientCommand::Verify(verify) => verify.run(),
    }
}

/// 3 if an update may have taken effect in spite of `error`, 4 if a claim was not granted, and
/// otherwise 1.
pub fn exit_code(error: &anyhow::Error) -> ExitCode {
    match error.downcast_ref() {
        Some(stillframe_client::Error::OutcomeUnknown(_)) => ExitCode::from(3),
        _ if error.is::<update::Effect>() => ExitCode::from(3),
        _ if error.is::<reserve::NotGranted>() => ExitCode::from(4),
        _ => ExitCode::FAILURE,
    }
}

/// A reader such as `head` may leave early.
fn until_output_closes(outcome: Result<()>) -> Result<()> {
    outcome.or_else(|error| match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// Prints a text that is all that its command does, so that its loss is a failure.
pub fn deliver(text: &str) -> Result<()> {
    until_output_closes(print(text))
}

fn print(output: impl AsRef<[u8]>) -> Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(output.as_ref())?;
    Ok(stdout.flush()?)
}

/// Standard output, without the search for line ends that `io::stdout` makes. Its buffer stays in the
/// cache, and wakes the reader seldom.
fn output() -> io::Result<BufWriter<File>> {
    Ok(BufWriter::with_capacity(48 << 10, io::stdout().as_fd().try_clone_to_owned()?.into()))
}

fn print_table(view: &stillframe_client::View) -> Result<()> {
    json::widen_pipe();
    let mut output = output()?;
    display::view(&mut output, view, display::screen())?;
    Ok(output.flush()?)
}

fn print_json(item: &impl serde::Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(item)?;
    line.push(b'\n');
    print(line)
}
