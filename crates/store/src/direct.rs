//! Writes whole sectors past the page cache, which would write 4 KiB for each.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

use crate::format::{BLOCK_BYTES, SECTOR_BYTES};

pub struct Direct {
    pub file: File,
    /// Each write is a multiple of this.
    pub unit_bytes: usize,
}

impl Direct {
    pub fn new(file: File) -> Self {
        // These are only for speed and wear, and some file systems do not have them.
        fcntl_setfl(&file, OFlags::DIRECT).ok();
        let unit_bytes = match statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN) {
            Ok(told) if told.stx_dio_offset_align as usize == SECTOR_BYTES => SECTOR_BYTES,
            _ => BLOCK_BYTES,
        };
        Self { file, unit_bytes }
    }

    /// `bytes` must come from [`aligned`]. A file system that wants more alignment than a block's
    /// refuses the write, and gets this one and all later ones through the page cache.
    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.file.write_all_at(bytes, offset) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                fcntl_setfl(&self.file, OFlags::empty())?;
                self.file.write_all_at(bytes, offset)
            }
            outcome => outcome,
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        let name =
            |error: io::Error| io::Error::new(error.kind(), format!("fsync failed: {error}"));
        self.file.sync_data().map_err(name)
    }
}

/// All but a block of `memory`, from where a direct write can begin.
pub fn aligned(memory: &mut [u8]) -> &mut [u8] {
    let (skip, length) = (memory.as_ptr().align_offset(BLOCK_BYTES), memory.len() - BLOCK_BYTES);
    &mut memory[skip..][..length]
}
