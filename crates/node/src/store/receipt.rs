//! Remembers how far the log was synced, so that a synced group that has lost a sector cannot pass
//! for a torn one.
//!
//! The receipt is written after each sync and is never synced itself. So it can say too little, as
//! after a power cut, but never too much.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use super::format::{Header, RECEIPT_BYTES};

const NAME: &str = "receipt";

pub struct Receipt(File);

impl Receipt {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(folder.join(NAME))?;
        // The kernel must read a block to change a part of it, so a bad one would fail every write.
        if file.read_at(&mut [0], 0).is_err() {
            file.set_len(0)?;
        }
        Ok(Self(file))
    }

    /// How many bytes of the log with that header were synced. A receipt that is unreadable, or is
    /// for another log, says nothing.
    pub fn read(&self, header: &Header) -> u64 {
        let mut bytes = [0; RECEIPT_BYTES];
        let is_read = self.0.read_exact_at(&mut bytes, 0).is_ok();
        header.decode_receipt(&bytes).filter(|_| is_read).unwrap_or(0)
    }

    pub fn write(&self, header: &Header, synced: u64) -> io::Result<()> {
        self.0.write_all_at(&header.encode_receipt(synced), 0)
    }
}
