//! Remembers how far the log was synced, so that a synced group that has lost a sector cannot pass
//! for a torn one. It is synced after each group, before anything rests on that.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::direct::{Direct, aligned};
use crate::format::{BLOCK_BYTES, Header, RECEIPT_BYTES};

pub(crate) const NAME: &str = "receipt";

pub struct Receipt {
    path: PathBuf,
    /// A missing file is made only with a log, or whatever opens the folder would hide that it was missing.
    disk: Option<Direct>,
    is_written: bool,
    /// What it held when it was opened.
    pub found: [u8; RECEIPT_BYTES],
}

fn open(path: &Path, create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(create).truncate(false).mode(0o600).open(path)
}

impl Receipt {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (path, mut found) = (folder.join(NAME), [0; RECEIPT_BYTES]);
        let file = path.try_exists()?.then(|| open(&path, false)).transpose()?;
        // The kernel must read a block to change a part of it, so a bad one would fail every write.
        if let Some(file) = file.as_ref().filter(|it| it.read_exact_at(&mut found, 0).is_err()) {
            file.set_len(0)?;
        }
        Ok(Self { path, disk: file.map(Direct::new), is_written: false, found })
    }

    /// A power cut can garble the file, but cannot remove it.
    pub fn is_missing(&self) -> bool {
        self.disk.is_none()
    }

    /// Makes the file, unless it is there. The caller must sync its folder.
    pub fn create(&mut self) -> io::Result<&mut Direct> {
        let disk = self.disk.take().map_or_else(|| open(&self.path, true).map(Direct::new), Ok)?;
        Ok(self.disk.insert(disk))
    }

    /// Returns the number of bytes written.
    pub fn write(&mut self, header: &Header, synced: u64) -> io::Result<u64> {
        let was_written = std::mem::replace(&mut self.is_written, true);
        let disk = self.create()?;
        let mut memory = [0; 2 * BLOCK_BYTES];
        // ext4 pads each write at a file's end to a whole block, so the file is made that long.
        let length = if was_written { disk.unit_bytes } else { BLOCK_BYTES };
        let bytes = &mut aligned(&mut memory)[..length];
        bytes[..RECEIPT_BYTES].copy_from_slice(&header.encode_receipt(synced));
        disk.write(bytes, 0)?;
        disk.sync().map(|()| bytes.len() as u64)
    }
}
