//! `stillframe update`.

use std::cell::Cell;
use std::ffi::OsString;
use std::fmt;
use std::io::{self, BufRead, IsTerminal, Read};
use std::task::Poll;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use stillframe_client::wire::VALUE_BYTES_MAX;
use stillframe_client::{Ack, Choice, Client, Error, Format, View};
use tokio::sync::mpsc;

use crate::connection::Connection;
use crate::{json, note, print, print_json, print_table, until_output_closes};

/// With this many lines unacknowledged, the input waits.
const LINES_IN_FLIGHT_MAX: usize = 512;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The command failed, but its exit status must not say that it had no effect.
#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Unreported,
    OtherLines,
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unreported => "an update is saved, but its acknowledgment cannot be printed",
            Self::OtherLines => "some lines are saved, or may be",
        })
    }
}

#[derive(Debug, clap::Args)]
pub struct Update {
    /// The value. Without it, all of standard input is the value
    #[arg(allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Publish each line of standard input, in order, as it comes
    #[arg(long, conflicts_with_all = ["value", "scan"])]
    lines: bool,
    /// Also print the view that saves the update, which is a valid scan
    #[arg(long)]
    scan: bool,
    /// With --scan, only these slots, such as 0-19,40
    #[arg(long, value_name = "LIST", requires = "scan")]
    slots: Option<Choice>,
    #[command(flatten)]
    connection: Connection,
}

impl Update {
    pub async fn run(mut self) -> Result<()> {
        let client = self.connection.reader(self.slots.take())?;
        if self.lines {
            return self.publish_lines(&client).await;
        }
        let value = match self.value.take() {
            Some(value) => value.into_encoded_bytes(),
            None => read_whole_input()?,
        };
        let printed = if self.scan && self.connection.json {
            let client = client.with_format(Format::Json);
            let call = async |parts| client.update_then_scan_into(value, parts).await;
            json::relay(self.connection.timeout(), call).await?
        } else if self.scan {
            self.report_with_view(client.update_then_scan(value).await?)
        } else {
            self.report(client.update(value).await?)
        };
        until_output_closes(printed).context(Effect::Unreported)
    }

    fn report_with_view(&self, (ack, view): (Ack, View)) -> Result<()> {
        self.report(ack)?;
        print_table(&view)
    }

    fn report(&self, ack: Ack) -> Result<()> {
        if self.connection.json {
            return print_json(&ack);
        }
        let what = if ack.superseded { "A newer update is saved" } else { "Saved" };
        print(format!("{what} in slot {} at seq {}.\n", ack.slot, ack.seq))
    }

    /// A line that fails does not end the stream: a feed must outlast a node's restart.
    async fn publish_lines(&self, client: &Client) -> Result<()> {
        let (sender, mut lines) = mpsc::channel(64);
        let reader = std::thread::spawn(move || read_lines(io::stdin().lock(), &sender));
        let publish = async |(number, line): (u64, Vec<u8>)| (number, client.update(line).await);
        // Lines that are on their way may still be saved, so a refused token only ends the input.
        let is_barred = Cell::new(false);
        let input = stream::poll_fn(|context| {
            if is_barred.get() { Poll::Ready(None) } else { lines.poll_recv(context) }
        });
        let mut outcomes = std::pin::pin!(input.map(publish).buffered(LINES_IN_FLIGHT_MAX));
        let (mut failures, mut has_effect, mut fatal) = (0u64, false, None);
        while let Some((number, outcome)) = outcomes.next().await {
            has_effect |= matches!(outcome, Ok(_) | Err(Error::OutcomeUnknown(_)));
            match outcome {
                Ok(ack) => self.report(ack).context(Effect::Unreported)?,
                Err(error @ Error::Refused { status: 401 | 403, .. }) => {
                    is_barred.set(true);
                    fatal = Some(anyhow!(error));
                }
                Err(error) => {
                    note!("line {number}: {error}");
                    failures += 1;
                }
            }
        }
        let outcome = fatal.map_or(Ok(()), Err).and_then(|()| {
            let read = reader.join().expect("the reader does not panic");
            read.context("cannot read standard input")?;
            ensure!(failures == 0, "{failures} of the lines failed");
            Ok(())
        });
        if has_effect { outcome.context(Effect::OtherLines) } else { outcome }
    }
}

fn read_whole_input() -> Result<Vec<u8>> {
    if io::stdin().is_terminal() {
        note!("Type the value, then press Ctrl-D.");
    }
    let mut value = Vec::new();
    let mut input = io::stdin().take(VALUE_BYTES_MAX as u64 + 1);
    input.read_to_end(&mut value).context("cannot read standard input")?;
    ensure!(
        value.len() <= VALUE_BYTES_MAX,
        "a value holds at most {VALUE_BYTES_MAX} bytes, and standard input has more"
    );
    Ok(value)
}

/// Sends each line that is not blank, with its number. One that is too long for a slot is cut
/// short, but not so short that the node would take it.
fn read_lines(mut input: impl BufRead, lines: &mpsc::Sender<(u64, Vec<u8>)>) -> io::Result<()> {
    let kept_max = VALUE_BYTES_MAX + BYTE_ORDER_MARK.len() + "\r\n".len() + 1;
    for number in 1.. {
        let mut line = Vec::new();
        if input.by_ref().take(kept_max as u64).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        if line.pop_if(|last| *last == b'\n').is_none() && line.len() == kept_max {
            input.skip_until(b'\n')?;
        }
        line.pop_if(|last| *last == b'\r');
        if number == 1 && line.starts_with(BYTE_ORDER_MARK) {
            line.drain(..BYTE_ORDER_MARK.len());
        }
        if number == 1 && matches!(line[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
            return Err(io::Error::other("it is UTF-16: save it as UTF-8"));
        }
        if !line.trim_ascii().is_empty() && lines.blocking_send((number, line)).is_err() {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(input: &[u8]) -> Vec<(u64, Vec<u8>)> {
        let (sender, mut lines) = mpsc::channel(16);
        read_lines(input, &sender).unwrap();
        std::iter::from_fn(|| lines.try_recv().ok()).collect()
    }

    #[test]
    fn a_file_saved_on_windows_reads_like_a_clean_one() {
        let read = lines("\u{feff}a\r\n\r\n b \r\n \r\nc".as_bytes());
        assert_eq!(read, [(1, b"a".to_vec()), (3, b" b ".to_vec()), (5, b"c".to_vec())]);
    }

    #[test]
    fn a_long_line_stays_too_long_and_spoils_no_other() {
        for length in (VALUE_BYTES_MAX - 1..VALUE_BYTES_MAX + 10).chain([1 << 20]) {
            let read = lines(&[BYTE_ORDER_MARK, &vec![b'x'; length], b"\r\nnext\n"].concat());
            assert_eq!(read[0].1.len().min(VALUE_BYTES_MAX + 1), length.min(VALUE_BYTES_MAX + 1));
            assert_eq!(read[1..], [(2, b"next".to_vec())]);
        }
    }
}
