//! Appends groups to a log file, in whole blocks, past the page cache and over blocks that have been
//! written before. A sync then leaves the file system nothing to journal: see `journal/store.md`.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

use super::format::{Header, Layout, MASK, Recovered, SECTOR_BYTES};

/// Direct writes must be aligned, in the file and in memory, and this suits every disk.
const BLOCK_BYTES_MAX: usize = 4096;
const BUFFER_BYTES: usize = 256 << 10;

pub struct Tail {
    file: File,
    pub header: Header,
    block_bytes: usize,
    /// Has an aligned stretch that holds `filled` bytes, which belong at `offset` in the file.
    /// The last block is written again as it fills up.
    memory: Vec<u8>,
    filled: usize,
    offset: u64,
    pub size: u64,
    /// Counts the bytes given to the disk.
    pub written: u64,
}

impl Tail {
    pub fn new(file: File, header: Header) -> io::Result<Self> {
        // These are only for speed and wear, and some file systems do not have them.
        fcntl_setfl(&file, OFlags::DIRECT).ok();
        let block_bytes = match statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN) {
            Ok(told) if told.stx_dio_offset_align as usize == SECTOR_BYTES => SECTOR_BYTES,
            _ => BLOCK_BYTES_MAX,
        };
        let (memory, size) = (vec![0; BUFFER_BYTES + BLOCK_BYTES_MAX], file.metadata()?.len());
        Ok(Self { file, header, block_bytes, memory, filled: 0, offset: 0, size, written: 0 })
    }

    /// Carries on where `found` ends in `bytes`.
    pub fn resume(path: &Path, bytes: &[u8], found: &Recovered) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).open(path)?;
        file.set_len(found.end as u64)?;
        let mut tail = Self::new(file, found.header)?;
        // The torn tail must be gone for good before anything takes its place.
        tail.sync()?;
        // After a failed fsync the kernel may show bytes that it will never write. Writing them
        // again is the only way to be sure of them.
        let start = found.synced - found.synced % tail.block_bytes;
        tail.offset = start as u64;
        for sector in bytes[start..found.end].chunks(SECTOR_BYTES) {
            tail.put_in_sector(sector, 0)?;
        }
        if !found.ends_in_mark {
            tail.put(&found.header.salt, 0)?;
        }
        tail.write_out()?;
        tail.sync()?;
        Ok(tail)
    }

    /// Gives back the room that a log as long as this one would not need.
    pub fn retire(self) -> io::Result<()> {
        self.file.set_len(self.size.min((2 * self.end()).next_multiple_of(BLOCK_BYTES_MAX as u64)))
    }

    pub fn end(&self) -> u64 {
        self.offset + self.filled as u64
    }

    /// Appends one group, and syncs it.
    pub fn commit(&mut self, records: &[&[u8]]) -> io::Result<()> {
        let (header, size) = (self.header, self.size);
        for record in records {
            let offset = Layout::STAMPED.content_bytes(self.end() as usize);
            self.put(&header.prefix(offset as u64, record), MASK)?;
            self.put(record, MASK)?;
        }
        self.put(&header.salt, 0)?;
        self.write_out()?;
        if self.size > size {
            self.grow();
        }
        self.sync()
    }

    /// Writes zeros for the next groups to replace. If it cannot, their writes will say why.
    fn grow(&mut self) {
        // Logs fill at one rate, and a quorum must not wait for this at once.
        let step = fastrand::usize(BUFFER_BYTES / 2..BUFFER_BYTES - BLOCK_BYTES_MAX);
        let size = self.size + (self.size / 2).min(step as u64);
        let more = size.next_multiple_of(BLOCK_BYTES_MAX as u64) - self.size;
        let mut zeros = vec![0; self.memory.len()];
        if self.file.write_all_at(&aligned(&mut zeros)[..more as usize], self.size).is_ok() {
            self.size += more;
            self.written += more;
        }
    }

    pub fn put(&mut self, mut bytes: &[u8], mask: u8) -> io::Result<()> {
        let header = self.header;
        while !bytes.is_empty() {
            if self.filled.is_multiple_of(SECTOR_BYTES) && self.end() > 0 {
                self.put_in_sector(header.stamp(), 0)?;
            }
            let count = bytes.len().min(SECTOR_BYTES - self.filled % SECTOR_BYTES);
            self.put_in_sector(&bytes[..count], mask)?;
            bytes = &bytes[count..];
        }
        Ok(())
    }

    fn put_in_sector(&mut self, bytes: &[u8], mask: u8) -> io::Result<()> {
        if self.filled == BUFFER_BYTES {
            self.write_out()?;
        }
        let room = &mut aligned(&mut self.memory)[self.filled..][..bytes.len()];
        room.iter_mut().zip(bytes).for_each(|(place, byte)| *place = byte ^ mask);
        self.filled += bytes.len();
        Ok(())
    }

    /// Writes the buffer, and keeps the part of a block that it ends with.
    fn write_out(&mut self) -> io::Result<()> {
        let blocks =
            &mut aligned(&mut self.memory)[..self.filled.next_multiple_of(self.block_bytes)];
        blocks[self.filled..].fill(0);
        self.file.write_all_at(blocks, self.offset)?;
        self.written += blocks.len() as u64;
        self.size = self.size.max(self.offset + blocks.len() as u64);
        let whole = self.filled - self.filled % self.block_bytes;
        blocks.copy_within(whole..self.filled, 0);
        self.offset += whole as u64;
        self.filled -= whole;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let name =
            |error: io::Error| io::Error::new(error.kind(), format!("fsync failed: {error}"));
        self.file.sync_data().map_err(name)
    }
}

fn aligned(memory: &mut [u8]) -> &mut [u8] {
    let skip = memory.as_ptr().align_offset(BLOCK_BYTES_MAX);
    &mut memory[skip..][..BUFFER_BYTES]
}
