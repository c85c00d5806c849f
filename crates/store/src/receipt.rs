//! Remembers how far the log was synced, so that a synced group that has lost a sector cannot pass
//! for a torn one. It is synced after each group, before anything rests on that.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::direct::{Direct, aligned};
use crate::format::{BLOCK_BYTES, Header, RECEIPT_BYTES};

const NAME: &str = "receipt";

pub struct Receipt {
    disk: Direct,
    is_written: bool,
    /// What it held when it was opened.
    pub found: [u8; RECEIPT_BYTES],
    /// A power cut can garble the file, but cannot remove it.
    pub was_missing: bool,
}

impl Receipt {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let was_missing = !folder.join(NAME).try_exists()?;
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let (file, mut found) = (options.open(folder.join(NAME))?, [0; RECEIPT_BYTES]);
        // The kernel must read a block to change a part of it, so a bad one would fail every write.
        if file.read_exact_at(&mut found, 0).is_err() {
            file.set_len(0)?;
        }
        Ok(Self { disk: Direct::new(file), is_written: false, found, was_missing })
    }

    /// Returns the number of bytes written.
    pub fn write(&mut self, header: &Header, synced: u64) -> io::Result<u64> {
        let mut memory = [0; 2 * BLOCK_BYTES];
        // ext4 pads each write at a file's end to a whole block, so the file is made that long.
        let length = if self.is_written { self.disk.unit_bytes } else { BLOCK_BYTES };
        let bytes = &mut aligned(&mut memory)[..length];
        bytes[..RECEIPT_BYTES].copy_from_slice(&header.encode_receipt(synced));
        self.disk.write(bytes, 0)?;
        self.is_written = true;
        self.disk.sync().map(|()| bytes.len() as u64)
    }
}
