//! The log's bytes, and how they are read back after a crash.
//!
//! ```text
//! log    = header (record | mark)*
//! header = magic version:u32 cluster:16 member:32 salt:16 checksum:16
//! record = length:u64 checksum:16 bytes
//! mark   = salt
//! ```
//!
//! A mark is appended only after a sync, so all that precedes one was durable. The salt is random
//! for each file and never leaves it, so no client's value can pass for a mark. A file gets its
//! name only once its header is durable.
//!
//! | What is wrong                       | Cause                 | Action                 |
//! |-------------------------------------|-----------------------|------------------------|
//! | The header                          | damage                | trust nothing          |
//! | A record or mark, with a later mark | damage to synced data | trust nothing          |
//! | A record or mark, with none         | a torn, unsynced tail | keep what precedes it  |

const MAGIC: &[u8; 12] = b"stillframe\0\n";

/// Every version keeps the header's layout, so that a newer file is never mistaken for damage.
pub const VERSION: u32 = 1;

const HEADER_BYTES: usize = 96;
const CHECKSUM_BYTES: usize = 16;

/// Whose data a log holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// [`Owner::NO_CLUSTER`] until the member first starts with a roster.
    pub cluster: [u8; 16],
    /// The member's signing key.
    pub member: [u8; 32],
}

impl Owner {
    pub const NO_CLUSTER: [u8; 16] = [0; 16];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub owner: Owner,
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

    pub(super) fn encode_as(&self, version: u32) -> Vec<u8> {
        let Owner { cluster, member } = &self.owner;
        let mut bytes = [&MAGIC[..], &version.to_le_bytes(), cluster, member, &self.salt].concat();
        bytes.extend(checksum(&[&bytes]));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<(u32, Self)> {
        let (version, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (&cluster, rest) = rest.split_first_chunk()?;
        let (&member, rest) = rest.split_first_chunk()?;
        let header = Self { owner: Owner { cluster, member }, salt: *rest.first_chunk()? };
        let version = u32::from_le_bytes(*version);
        bytes.starts_with(&header.encode_as(version)).then_some((version, header))
    }

    /// What goes before `record`, at `offset` in the file.
    pub fn prefix(&self, offset: u64, record: &[u8]) -> Vec<u8> {
        let sum = checksum(&[&self.salt, &offset.to_le_bytes(), record]);
        [&(record.len() as u64).to_le_bytes()[..], &sum].concat()
    }

    pub fn mark(&self) -> &[u8] {
        &self.salt
    }

    /// The intact record at `offset`, and where it ends.
    fn record<'a>(&self, bytes: &'a [u8], offset: usize) -> Option<(&'a [u8], usize)> {
        let (length, rest) = bytes[offset..].split_first_chunk()?;
        let length = usize::try_from(u64::from_le_bytes(*length)).ok()?;
        let record = rest.get(CHECKSUM_BYTES..)?.get(..length)?;
        let prefix = self.prefix(offset as u64, record);
        bytes[offset..].starts_with(&prefix).then_some((record, offset + prefix.len() + length))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Recovered<'a> {
    pub header: Header,
    pub records: Vec<&'a [u8]>,
    /// The bytes before this offset are known to have been synced.
    pub synced: usize,
    /// The bytes from this offset on are a torn tail.
    pub end: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("its header is damaged")]
    Header,
    #[error("it is in format {0}, and this program reads only format {VERSION}")]
    Version(u32),
    #[error("synced data at byte {offset} fails its checksum")]
    Damaged { owner: Owner, offset: usize },
}

/// Reads a whole log.
pub fn recover(bytes: &[u8]) -> Result<Recovered<'_>, Unreadable> {
    let (version, header) = Header::decode(bytes).ok_or(Unreadable::Header)?;
    if version != VERSION {
        return Err(Unreadable::Version(version));
    }
    let (mut records, mut synced, mut end) = (Vec::new(), HEADER_BYTES, HEADER_BYTES);
    loop {
        if bytes[end..].starts_with(header.mark()) {
            end += header.mark().len();
            synced = end;
        } else if let Some((record, next)) = header.record(bytes, end) {
            records.push(record);
            end = next;
        } else if memchr::memmem::find(&bytes[end..], header.mark()).is_some() {
            return Err(Unreadable::Damaged { owner: header.owner, offset: end });
        } else {
            return Ok(Recovered { header, records, synced, end });
        }
    }
}
