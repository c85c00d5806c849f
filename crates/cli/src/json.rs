//! Prints views as JSON without holding their text whole.
//!
//! A short process pays a page fault for all memory that it touches. For a large view, that costs
//! more than receiving it (journal/interfaces.md).

use std::io::{self, Write};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use stillframe_client::wire::{Answer, write_json_slot};
use stillframe_client::{Error, Slot};

use crate::output;

/// The most that Linux lets a pipe hold by default.
pub const PIPE_BYTES: usize = 1 << 20;
/// So many parts of an answer may wait to be printed before the call does.
const UNPRINTED_MAX: usize = 4;

/// Through a pipe of the usual 64 KiB, the writer and the reader take turns. This does nothing if
/// the output is no pipe.
pub fn widen_pipe() {
    #[cfg(target_os = "linux")]
    rustix::pipe::fcntl_setpipe_size(io::stdout(), PIPE_BYTES).ok();
}

/// Prints the node's own JSON while `call` receives it. The inner result is that of printing.
///
/// Another thread prints. The call waits for it, so that each part reuses an earlier one's memory. But it
/// waits for a tenth of its `timeout` at most, so that a slow reader cannot use up its time.
pub async fn relay(
    timeout: Duration,
    call: impl AsyncFnOnce(Box<dyn FnMut(Bytes) + Send>) -> Result<(), Error>,
) -> Result<Result<()>, Error> {
    widen_pipe();
    relay_to(output(), timeout / 10, call).await
}

async fn relay_to(
    output: io::Result<impl Write + Send + 'static>,
    mut patience: Duration,
    call: impl AsyncFnOnce(Box<dyn FnMut(Bytes) + Send>) -> Result<(), Error>,
) -> Result<Result<()>, Error> {
    let ((sender, parts), (receipt, printed)) = (mpsc::channel::<Bytes>(), mpsc::channel());
    let printer = std::thread::spawn(move || {
        let mut output = output?;
        parts.iter().try_for_each(|part| output.write_all(&part).map(|()| _ = receipt.send(())))?;
        output.flush()
    });
    let mut count = 0;
    let print = move |part| {
        // A printer that has failed does not change the call's outcome.
        sender.send(part).ok();
        count += 1;
        if count > UNPRINTED_MAX {
            let start = Instant::now();
            printed.recv_timeout(patience).ok();
            patience = patience.saturating_sub(start.elapsed());
        }
    };
    call(Box::new(print)).await?;
    Ok(printer.join().expect("the printer does not panic").map_err(Into::into))
}

/// Writes what serde would, but sooner, and a line end.
pub fn write_answer(output: &mut impl Write, mut answer: Answer) -> Result<()> {
    let slots = std::mem::take(&mut answer.view.slots);
    let frame = serde_json::to_string(&answer)?;
    let (opening, closing) = frame.split_once(r#""slots":["#).expect("a view has slots");
    write!(output, r#"{opening}"slots":["#)?;
    let mut text = Vec::new();
    for Slot { slot, seq, value, equivocated, void } in slots {
        let marks = equivocated.then_some("equivocated").into_iter().chain(void.then_some("void"));
        write_json_slot(&mut text, slot, seq, value.as_deref(), marks);
        output.write_all(&text)?;
        text.clear();
        text.push(b',');
    }
    Ok(writeln!(output, "{closing}")?)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use futures_util::FutureExt;
    use stillframe_client::View;

    use super::*;

    #[test]
    fn a_call_ends_though_nothing_is_read_and_all_of_it_is_printed_later() {
        let ((mut pipe, output), (ended, end)) = (io::pipe().unwrap(), mpsc::channel());
        let reader = std::thread::spawn(move || {
            let mut read = Vec::new();
            end.recv_timeout(Duration::from_secs(60)).expect("the call waits for its reader");
            pipe.read_to_end(&mut read).map(|_| read).unwrap()
        });
        let parts = Vec::from_iter((0..100).map(|byte| Bytes::from(vec![byte; 30_000])));
        let call = async |print| {
            parts.iter().cloned().for_each(print);
            ended.send(()).ok();
            Ok(())
        };
        let printed = relay_to(Ok(output), Duration::from_secs(1), call).now_or_never();
        assert!(reader.join().unwrap() == parts.concat());
        printed.unwrap().unwrap().unwrap();
    }

    #[test]
    fn a_view_is_written_as_serde_writes_it() {
        let values = [None, Some(0), Some(1), Some(65_536), Some(65_536), Some(65_535), None];
        let slots = (0..).zip(values).map(|(slot, length)| Slot {
            slot,
            seq: u64::MAX,
            value: length.map(|length| vec![0xfb; length].into()),
            equivocated: slot % 2 == 0,
            void: slot == 6,
        });
        let id = r#"a node's "slots":[ and "value":""#.to_owned();
        for slots in [Vec::new(), slots.collect()] {
            let view = View { id: id.clone(), retired: vec![2], slots, ..View::default() };
            let mut written = Vec::new();
            write_answer(&mut written, Answer { view: view.clone(), since: None, update: None })
                .unwrap();
            assert_eq!(written, (serde_json::to_string(&view).unwrap() + "\n").as_bytes());
        }
    }
}
