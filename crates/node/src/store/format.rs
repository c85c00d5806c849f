//! The log's bytes, and how they are read back after a crash.
//!
//! ```text
//! log    = header group+ zero*, with a stamp:8 at the start of each sector but the first
//! header = magic version:u32 cluster:16 member:32 salt:16 checksum:16
//! group  = record* salt
//! record = length:u64 checksum:16 bytes
//!
//! receipt = synced:u64 checksum:16
//! ```
//!
//! A group is what one sync covers, and the next is begun only after that sync. The salt, which
//! marks a group's end, is random for each file and never leaves it, so no client's value can pass
//! for it. A file gets its name only once its first group is durable.
//!
//! A log is written over an older one. The stamp is a part of the salt, and a sector without it
//! counts as zeros. Format 2 has no stamps, and is otherwise the same.
//!
//! A power cut may keep any of the last group's sectors, and the others read as zeros. Records are
//! masked so that they do not look like that themselves. At the first thing that does not parse:
//!
//! | Where it is                                   | Cause         | Action                |
//! |-----------------------------------------------|---------------|-----------------------|
//! | The header or the first group                 | damage        | trust nothing         |
//! | A group with no end mark                      | torn or none  | keep what precedes it |
//! | The last group, which lacks a sector          | torn          | keep what precedes it |
//! | The last group, which has all of its sectors  | damage        | trust nothing         |
//! | A group that anything follows                 | damage        | trust nothing         |
//!
//! Whatever it looks like, a log that ends before its receipt says is damaged too.

const MAGIC: &[u8; 12] = b"stillframe\0\n";

/// Every version keeps the header's layout, so that a newer file is never mistaken for damage.
pub const VERSION: u32 = 3;
const UNSTAMPED_VERSION: u32 = 2;

const HEADER_BYTES: usize = 96;
const CHECKSUM_BYTES: usize = 16;
pub(super) const RECEIPT_BYTES: usize = size_of::<u64>() + CHECKSUM_BYTES;
pub(super) const SECTOR_BYTES: usize = 512;
pub(super) const STAMP_BYTES: usize = 8;
/// A stamp with this many bits wrong still counts, so that a flip cannot pass for a lost sector.
const STAMP_FLIPS_MAX: u32 = 4;
pub(super) const MASK: u8 = 0xb7;

/// Relates offsets in a file to those in its contents, which leave out the stamps.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    stamp_bytes: usize,
}

impl Layout {
    pub const STAMPED: Self = Self { stamp_bytes: STAMP_BYTES };

    fn room(self) -> usize {
        SECTOR_BYTES - self.stamp_bytes
    }

    /// How much of the file holds that much of the contents.
    fn file_bytes(self, contents: usize) -> usize {
        contents + contents.saturating_sub(SECTOR_BYTES).div_ceil(self.room()) * self.stamp_bytes
    }

    pub fn content_bytes(self, file: usize) -> usize {
        file - file.saturating_sub(1) / SECTOR_BYTES * self.stamp_bytes
    }

    fn contents(self, file: &[u8], stamp: &[u8]) -> Vec<u8> {
        let (first, others) = file.split_at(file.len().min(SECTOR_BYTES));
        let mut contents = first.to_vec();
        for sector in others.chunks(SECTOR_BYTES) {
            let (found, bytes) = sector.split_at(sector.len().min(self.stamp_bytes));
            let flips: u32 = found.iter().zip(stamp).map(|(a, b)| (a ^ b).count_ones()).sum();
            let blank = &[0; SECTOR_BYTES][..bytes.len()];
            contents.extend(if flips <= STAMP_FLIPS_MAX { bytes } else { blank });
        }
        contents
    }
}

/// Whose data a log holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// [`Identity::NO_CLUSTER`] until the member first starts with a roster.
    pub cluster: [u8; 16],
    /// The member's signing key.
    pub member: [u8; 32],
}

impl Identity {
    pub const NO_CLUSTER: [u8; 16] = [0; 16];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub identity: Identity,
    pub salt: [u8; 16],
}

fn checksum(parts: &[&[u8]]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    let mut sum = [0; CHECKSUM_BYTES];
    hasher.finalize_xof().fill(&mut sum);
    sum
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        self.encode_as(VERSION)
    }

    pub fn encode_as(&self, version: u32) -> Vec<u8> {
        let Identity { cluster, member } = &self.identity;
        let mut bytes = [&MAGIC[..], &version.to_le_bytes(), cluster, member, &self.salt].concat();
        bytes.extend(checksum(&[&bytes]));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<(u32, Self)> {
        let (version, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (&cluster, rest) = rest.split_first_chunk()?;
        let (&member, rest) = rest.split_first_chunk()?;
        let header = Self { identity: Identity { cluster, member }, salt: *rest.first_chunk()? };
        let version = u32::from_le_bytes(*version);
        bytes.starts_with(&header.encode_as(version)).then_some((version, header))
    }

    pub fn stamp(&self) -> &[u8] {
        &self.salt[..STAMP_BYTES]
    }

    /// What goes before `record`, at `offset` in the contents. Both are then masked.
    pub fn prefix(&self, offset: u64, record: &[u8]) -> Vec<u8> {
        let sum = checksum(&[&self.salt, &offset.to_le_bytes(), record]);
        [&(record.len() as u64).to_le_bytes()[..], &sum].concat()
    }

    pub(super) fn encode_receipt(&self, synced: u64) -> Vec<u8> {
        let synced = synced.to_le_bytes();
        [&synced[..], &checksum(&[b"receipt", &self.salt, &synced])].concat()
    }

    pub(super) fn decode_receipt(&self, bytes: &[u8]) -> Option<u64> {
        let synced = u64::from_le_bytes(*bytes.first_chunk()?);
        (bytes == self.encode_receipt(synced)).then_some(synced)
    }

    /// The intact record at `offset`, and where it ends.
    fn record(&self, bytes: &[u8], offset: usize) -> Option<(Vec<u8>, usize)> {
        let unmask = |bytes: &[u8]| bytes.iter().map(|byte| byte ^ MASK).collect::<Vec<_>>();
        let (prefix, rest) = bytes[offset..].split_at_checked(size_of::<u64>() + CHECKSUM_BYTES)?;
        let prefix = unmask(prefix);
        let length = usize::try_from(u64::from_le_bytes(*prefix.first_chunk()?)).ok()?;
        let record = unmask(rest.get(..length)?);
        let is_intact = prefix == self.prefix(offset as u64, &record);
        is_intact.then_some((record, offset + prefix.len() + length))
    }

    /// Whether the group that begins at `start` could be the last, and only partly written.
    fn is_torn(&self, bytes: &[u8], start: usize, layout: Layout) -> bool {
        let Some(length) = memchr::memmem::find(&bytes[start..], &self.salt) else { return true };
        let (group, rest) = bytes[start..].split_at(length);
        let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
        // The group's first sector also holds the end of the one before, which stays either way.
        let first_byte = layout.file_bytes(start + 1) - 1;
        let (first, others) = group.split_at(length.min(SECTOR_BYTES - first_byte % SECTOR_BYTES));
        let mut sectors = others.chunks_exact(layout.room()).chain([first]);
        is_blank(&rest[self.salt.len()..]) && sectors.any(is_blank)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Recovered {
    pub version: u32,
    pub header: Header,
    pub records: Vec<Vec<u8>>,
    /// The bytes before this offset are known to have been synced.
    pub synced: usize,
    /// The bytes from this offset on are unused or a torn tail.
    pub end: usize,
    /// Whether a group's end mark is the last thing before `end`.
    pub ends_in_mark: bool,
    pub has_torn_tail: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("its header is damaged")]
    Header,
    #[error("it is in format {0}, and this program reads only format {VERSION} and format 2")]
    Version(u32),
    #[error("synced data at byte {offset} fails its checksum")]
    Damaged { identity: Identity, offset: usize },
}

/// Reads a whole log.
pub fn recover(file: &[u8]) -> Result<Recovered, Unreadable> {
    let (version, header) = Header::decode(file).ok_or(Unreadable::Header)?;
    let layout = match version {
        VERSION => Layout::STAMPED,
        UNSTAMPED_VERSION => Layout { stamp_bytes: 0 },
        _ => return Err(Unreadable::Version(version)),
    };
    let bytes = &layout.contents(file, header.stamp())[..];
    let (mut records, mut end) = (Vec::new(), HEADER_BYTES);
    // Where the last whole group begins, and where the one after it does.
    let (mut synced, mut start) = (end, end);
    loop {
        if bytes[end..].starts_with(&header.salt) {
            end += header.salt.len();
            (synced, start) = (start, end);
        } else if let Some((record, next)) = header.record(bytes, end) {
            records.push(record);
            end = next;
        } else if start > HEADER_BYTES && header.is_torn(bytes, start, layout) {
            // The first group was durable before the file had its name.
            let synced = if synced == HEADER_BYTES { start } else { synced };
            return Ok(Recovered {
                version,
                header,
                records,
                synced: layout.file_bytes(synced),
                end: layout.file_bytes(end),
                ends_in_mark: end == start,
                has_torn_tail: bytes[end..].iter().any(|byte| *byte != 0),
            });
        } else {
            let offset = layout.file_bytes(end);
            return Err(Unreadable::Damaged { identity: header.identity, offset });
        }
    }
}
