//! Appends groups to a log file, in whole blocks, past the page cache and into reserved room.
//! Together that halves the time and the processor time of a sync: see `journal/store.md`.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

use super::format::{Header, MASK, Recovered};

/// Direct writes must be aligned, in the file and in memory, and this suits every disk.
const BLOCK_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 256 << 10;
const RESERVE_BYTES_MAX: u64 = 4 << 20;

pub struct Tail {
    file: File,
    pub header: Header,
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
    pub fn new(file: File, header: Header) -> Self {
        // This is only for speed, and some file systems do not have it.
        fcntl_setfl(&file, OFlags::DIRECT).ok();
        let memory = vec![0; BUFFER_BYTES + BLOCK_BYTES];
        Self { file, header, memory, filled: 0, offset: 0, size: 0, written: 0 }
    }

    /// Carries on where `found` ends in `bytes`.
    pub fn resume(path: &Path, bytes: &[u8], found: &Recovered) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).open(path)?;
        file.set_len(found.end as u64)?;
        let mut tail = Self::new(file, found.header);
        // The torn tail must be gone for good before anything takes its place.
        tail.sync()?;
        // After a failed fsync the kernel may show bytes that it will never write. Writing them
        // again is the only way to be sure of them.
        let start = found.synced - found.synced % BLOCK_BYTES;
        tail.offset = start as u64;
        tail.put(&bytes[start..found.end], 0)?;
        if !bytes[..found.end].ends_with(&found.header.salt) {
            tail.put(&found.header.salt, 0)?;
        }
        tail.write_out()?;
        tail.sync()?;
        Ok(tail)
    }

    pub fn end(&self) -> u64 {
        self.offset + self.filled as u64
    }

    /// Makes room for `bytes` more, and for a while after. If it cannot, the write will say why.
    pub fn reserve(&mut self, bytes: u64) {
        let needed = self.end() + bytes;
        if needed > self.size {
            let size = needed + (needed / 2).min(RESERVE_BYTES_MAX);
            let more = size.next_multiple_of(BLOCK_BYTES as u64) - self.size;
            if fallocate(&self.file, FallocateFlags::empty(), self.size, more).is_ok() {
                self.size += more;
            }
        }
    }

    /// Appends one group, and syncs it.
    pub fn commit(&mut self, records: &[&[u8]]) -> io::Result<()> {
        let header = self.header;
        for record in records {
            self.put(&header.prefix(self.end(), record), MASK)?;
            self.put(record, MASK)?;
        }
        self.put(&header.salt, 0)?;
        self.write_out()?;
        self.sync()
    }

    pub fn put(&mut self, mut bytes: &[u8], mask: u8) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.filled == BUFFER_BYTES {
                self.write_out()?;
            }
            let room = &mut aligned(&mut self.memory)[self.filled..];
            let count = room.len().min(bytes.len());
            room.iter_mut().zip(bytes).for_each(|(place, byte)| *place = byte ^ mask);
            self.filled += count;
            bytes = &bytes[count..];
        }
        Ok(())
    }

    /// Writes the buffer, and keeps the part of a block that it ends with.
    fn write_out(&mut self) -> io::Result<()> {
        let blocks = &mut aligned(&mut self.memory)[..self.filled.next_multiple_of(BLOCK_BYTES)];
        blocks[self.filled..].fill(0);
        self.file.write_all_at(blocks, self.offset)?;
        self.written += blocks.len() as u64;
        self.size = self.size.max(self.offset + blocks.len() as u64);
        let whole = self.filled - self.filled % BLOCK_BYTES;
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
    let skip = memory.as_ptr().align_offset(BLOCK_BYTES);
    &mut memory[skip..][..BUFFER_BYTES]
}
