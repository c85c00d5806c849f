//! Saves blocks, with one sync for all that are waiting.

use std::{
    fs::File,
    io::{self, Seek, Write},
    iter,
    path::Path,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread,
};

use bytes::Bytes;
use commonware_cryptography::blake3::Digest;

use super::mailbox::{Event, Mailbox};

/// The file is a ring, which stands for pruning at no cost to the validator.
const RING_BYTES: u64 = 32 << 20;

pub type Disk = SyncSender<(Digest, Bytes)>;

pub fn start(dir: &Path, volatile: bool, mailbox: Mailbox) -> io::Result<Disk> {
    let file = (!volatile).then(|| File::create(dir.join("blocks"))).transpose()?;
    let (sender, blocks) = sync_channel(4096);
    thread::spawn(move || save(file, &blocks, &mailbox).expect("cannot save a block"));
    Ok(sender)
}

fn save(
    mut file: Option<File>,
    blocks: &Receiver<(Digest, Bytes)>,
    mailbox: &Mailbox,
) -> io::Result<()> {
    for first in blocks {
        let batch: Vec<_> = iter::once(first).chain(blocks.try_iter()).collect();
        if let Some(file) = &mut file {
            if file.stream_position()? > RING_BYTES {
                file.rewind()?;
            }
            batch.iter().try_for_each(|(_, bytes)| file.write_all(bytes))?;
            file.sync_data()?;
        }
        for (digest, _) in batch {
            mailbox.send(Event::Saved(digest));
        }
    }
    Ok(())
}
