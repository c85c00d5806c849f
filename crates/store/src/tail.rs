//! Appends groups to a log file, each from a new block, and over blocks that have been written
//! before. A sync then leaves the file system nothing to journal: see `journal/store.md`.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::direct::{Direct, aligned};
use crate::format::{
    BLOCK_BYTES, Confirmed, Header, Layout, MASK, Recovered, SECTOR_BYTES, STAMP_BYTES,
};

const BUFFER_BYTES: usize = 256 << 10;

pub struct Tail {
    disk: Direct,
    pub header: Header,
    /// Has an aligned stretch that holds `filled` bytes, which belong at `offset` in the file.
    memory: Vec<u8>,
    filled: usize,
    offset: u64,
    /// Where the last group ends.
    pub end: u64,
    pub size: u64,
    /// Counts the bytes given to the disk.
    pub written: u64,
}

impl Tail {
    pub fn new(file: File, header: Header) -> io::Result<Self> {
        let (memory, size) = (vec![0; BUFFER_BYTES + BLOCK_BYTES], file.metadata()?.len());
        let disk = Direct::new(file);
        Ok(Self { disk, header, memory, filled: 0, offset: 0, end: 0, size, written: 0 })
    }

    /// Begins a log, and writes its header at once. The first commit writes that again, with the records.
    pub fn begin(file: File, header: Header, version: u32) -> io::Result<Self> {
        let mut tail = Self::new(file, header)?;
        tail.put(&header.encode_as(version), 0)?;
        let length = tail.filled.next_multiple_of(tail.disk.unit_bytes);
        tail.disk.write(&aligned(&mut tail.memory)[..length], 0)?;
        tail.written += length as u64;
        Ok(tail)
    }

    /// Carries on after `found`, and writes to no block of the part that is `confirmed`.
    pub fn resume(path: &Path, found: &Recovered, confirmed: Confirmed) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).open(path)?;
        let offset = confirmed.end.next_multiple_of(BLOCK_BYTES) as u64;
        file.set_len(offset)?;
        let mut tail = Self { offset, end: confirmed.end as u64, ..Self::new(file, found.header)? };
        // The torn tail must be gone for good before anything takes its place.
        tail.disk.sync()?;
        // After a failed fsync the kernel may show bytes that it will never write. Writing them
        // again is the only way to be sure of them.
        let rest = Vec::from_iter(found.records[confirmed.records..].iter().map(Vec::as_slice));
        if !rest.is_empty() {
            tail.commit(&rest)?;
        }
        Ok(tail)
    }

    /// Gives back the room that a log as long as this one would not need.
    pub fn retire(self) -> io::Result<()> {
        self.disk.file.set_len(self.size.min((2 * self.end).next_multiple_of(BLOCK_BYTES as u64)))
    }

    pub fn file(&self) -> &File {
        &self.disk.file
    }

    /// Whether the file at `path` is seen to lack the group of this log that ended at `end`. A lack of
    /// descriptors or a failed read shows nothing.
    pub fn is_gone_from(&self, path: &Path, end: u64) -> bool {
        // The end mark may begin in the sector before, and a stamp then parts it.
        let in_sector = ((end - 1) % SECTOR_BYTES as u64) as usize + 1 - STAMP_BYTES;
        let mark = &self.header.salt[self.header.salt.len().saturating_sub(in_sector)..];
        let mut found = vec![0; mark.len()];
        match File::open(path).and_then(|it| it.read_exact_at(&mut found, end - mark.len() as u64))
        {
            Ok(()) => found != mark,
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof),
        }
    }

    fn position(&self) -> u64 {
        self.offset + self.filled as u64
    }

    /// Appends one group, and syncs it.
    pub fn commit(&mut self, records: &[&[u8]]) -> io::Result<()> {
        let (header, size) = (self.header, self.size);
        for record in records {
            let offset = Layout::STAMPED.content_bytes(self.position() as usize);
            self.put(&header.prefix(offset as u64, record), MASK)?;
            self.put(record, MASK)?;
        }
        self.put(&header.salt, 0)?;
        self.end = self.position();
        self.write_out()?;
        if self.size > size {
            self.grow();
        }
        self.disk.sync()
    }

    /// Writes zeros for the next groups to replace. If it cannot, their writes will say why.
    fn grow(&mut self) {
        // Logs fill at one rate, and a quorum must not wait for this at once.
        let step = fastrand::usize(BUFFER_BYTES / 2..BUFFER_BYTES - BLOCK_BYTES);
        let size = self.size + (self.size / 2).min(step as u64);
        let more = size.next_multiple_of(BLOCK_BYTES as u64) - self.size;
        let mut zeros = vec![0; self.memory.len()];
        if self.disk.write(&aligned(&mut zeros)[..more as usize], self.size).is_ok() {
            self.size += more;
            self.written += more;
        }
    }

    pub fn put(&mut self, mut bytes: &[u8], mask: u8) -> io::Result<()> {
        let header = self.header;
        while !bytes.is_empty() {
            if self.filled.is_multiple_of(SECTOR_BYTES) && self.position() > 0 {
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

    /// Writes the buffer, and moves on to the next block.
    fn write_out(&mut self) -> io::Result<()> {
        let length = self.filled.next_multiple_of(self.disk.unit_bytes);
        let sectors = &mut aligned(&mut self.memory)[..length];
        sectors[self.filled..].fill(0);
        self.disk.write(sectors, self.offset)?;
        self.written += length as u64;
        self.size = self.size.max(self.offset + length as u64);
        self.offset += length.next_multiple_of(BLOCK_BYTES) as u64;
        self.filled = 0;
        Ok(())
    }
}
