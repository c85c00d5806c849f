//! A segment: a file of records, each of which turns one kept view into the next.
//!
//! A record is the length of its [`Head`] in four bytes, a checksum of the head, the head, and then its
//! pages. A page has the changed cells of some adjacent slots, compressed against their earlier bodies.
//! So one slot's history can be read without the others. A **key** record builds on nothing, and each
//! segment begins with one.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use stillframe_api::cells::{Cell, Cells};
use stillframe_api::parallel;
use stillframe_core::crypto::{Digest, encode};
use stillframe_core::lattice::{Certificate, Equivocation};
use zstd_safe::{CCtx, DCtx};

/// journal/archive.md has the sizes and times for other choices of these.
const SLOTS_A_PAGE: u32 = 16;
/// The thorough level of zstd saves a third on telemetry, and is 25 times slower than the quick one.
const LEVEL_THOROUGH: i32 = 14;
const LEVEL_QUICK: i32 = 3;
/// The thorough one takes about a third of a core for so many bytes a millisecond.
const THOROUGH_BYTES_A_MS: u64 = 2000;

thread_local!(static ZSTD: RefCell<DCtx<'static>> = RefCell::default());

type Checksum = [u8; 8];
const FRAME_BYTES: usize = size_of::<u32>() + size_of::<Checksum>();

pub fn checksum(bytes: &[u8]) -> Checksum {
    *Digest::plain(bytes).0.first_chunk().expect("a digest is longer")
}

pub fn page_of(slot: u32) -> u32 {
    slot / SLOTS_A_PAGE
}

/// Why there is a gap. Segments store this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Stopped,
    Node,
    Disk,
    Damaged,
    Disaster,
    SetBack,
    Slow,
}

impl Cause {
    pub fn code(self) -> &'static str {
        match self {
            Self::Stopped => "stopped",
            Self::Node => "node",
            Self::Disk => "disk",
            Self::Damaged => "damaged",
            Self::Disaster => "disaster",
            Self::SetBack => "set_back",
            Self::Slow => "slow",
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// When the view was seen, in ms since 1970. It rises with each record, and so names it.
    pub time: u64,
    /// That of the record before, which shows if one is missing.
    pub previous: u64,
    /// The beginning of a gap that this view ends.
    pub gap: Option<(u64, Cause)>,
    pub is_key: bool,
    pub certificate: Certificate,
    pub slots: u32,
    /// `None` if it is that of the record before.
    pub evidence: Option<Vec<Equivocation>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    number: u32,
    stored_bytes: u32,
    plain_bytes: u32,
    checksum: Checksum,
}

impl Page {
    fn check(&self, stored: &[u8]) -> io::Result<()> {
        (checksum(stored) == self.checksum).then_some(()).ok_or_else(mismatch)
    }
}

fn stored_bytes(pages: &[Page]) -> u64 {
    pages.iter().map(|it| u64::from(it.stored_bytes)).sum()
}

/// What the cells held before. The first byte keeps zstd from taking a value for a dictionary's header.
fn dictionary(numbers: &[u32], before: &Cells) -> Vec<u8> {
    let bodies = numbers.iter().filter_map(|it| before.get(*it)?.body.as_deref());
    [&[0][..]].into_iter().chain(bodies).collect::<Vec<_>>().concat()
}

/// The record for `cells`, which replace those `before`, and how many bytes they have uncompressed.
pub fn encode_record(head: &Head, cells: &[Cell], before: &Cells) -> (Vec<u8>, usize) {
    let bytes: usize = cells.iter().flat_map(|it| &it.body).map(|it| it.len()).sum();
    let has_time =
        bytes as u64 / THOROUGH_BYTES_A_MS <= head.time.saturating_sub(head.previous).min(1000);
    let level = if has_time { LEVEL_THOROUGH } else { LEVEL_QUICK };
    let mut cells = Vec::from_iter(cells);
    cells.sort_by_key(|cell| page_of(cell.slot()));
    let pack = |zstd: &mut CCtx, cells: &[&Cell]| {
        let (numbers, plain) = (Vec::from_iter(cells.iter().map(|it| it.number)), encode(&cells));
        let mut packed = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
        zstd.compress_using_dict(&mut packed, &plain, &dictionary(&numbers, before), level)
            .expect("there is room for any outcome");
        let stored = [encode(&numbers), packed].concat();
        let page = Page {
            number: page_of(cells[0].slot()),
            stored_bytes: stored.len() as u32,
            plain_bytes: plain.len() as u32,
            checksum: checksum(&stored),
        };
        (page, stored)
    };
    let pages = cells.par_chunk_by(|a, b| page_of(a.slot()) == page_of(b.slot()));
    let (pages, stored): (Vec<_>, Vec<_>) = pages.map_init(CCtx::create, pack).unzip();
    let plain_bytes = pages.iter().map(|it| it.plain_bytes as usize).sum();
    let head = encode(&(head, pages));
    (
        [&(head.len() as u32).to_le_bytes()[..], &checksum(&head), &head, &stored.concat()]
            .concat(),
        plain_bytes,
    )
}

/// A record whose head has been read.
pub struct Record {
    pub head: Head,
    pages: Vec<Page>,
    first_page: u64,
    /// Where the next begins.
    pub end: u64,
}

pub struct Segment {
    file: File,
    length: u64,
}

fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a checksum does not match")
}

impl Segment {
    pub fn new(file: File) -> io::Result<Self> {
        Ok(Self { length: file.metadata()?.len(), file })
    }

    /// Whether it had so many bytes when it was opened.
    pub fn reaches(&self, end: u64) -> bool {
        end <= self.length
    }

    fn read(&self, offset: u64, count: u64) -> io::Result<Vec<u8>> {
        // A damaged length must not be allocated.
        if !self.reaches(offset + count) {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it is cut short"));
        }
        let mut bytes = vec![0; count as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    pub fn record(&self, offset: u64) -> io::Result<Record> {
        let (length, sum): (u32, Checksum) =
            borsh::from_slice(&self.read(offset, FRAME_BYTES as u64)?)?;
        let bytes = self.read(offset + FRAME_BYTES as u64, length.into())?;
        (checksum(&bytes) == sum).then_some(()).ok_or_else(mismatch)?;
        let (head, pages): (Head, Vec<Page>) = borsh::from_slice(&bytes)?;
        let first_page = offset + (FRAME_BYTES + bytes.len()) as u64;
        let end = first_page + stored_bytes(&pages);
        Ok(Record { head, pages, first_page, end })
    }

    /// The record's pages as they are stored, in one read. With `only`, the others are left out.
    fn pages<'a>(
        &self,
        record: &'a Record,
        only: Option<u32>,
    ) -> io::Result<Vec<(&'a Page, Bytes)>> {
        let is_left_out = |page: &Page| only.is_some_and(|it| it != page.number);
        let (before, rest) =
            record.pages.split_at(record.pages.iter().take_while(|it| is_left_out(it)).count());
        let wanted = &rest[..rest.iter().take_while(|it| !is_left_out(it)).count()];
        let mut bytes =
            Bytes::from(self.read(record.first_page + stored_bytes(before), stored_bytes(wanted))?);
        Ok(wanted.iter().map(|page| (page, bytes.split_to(page.stored_bytes as usize))).collect())
    }

    pub fn check(&self, record: &Record) -> io::Result<()> {
        self.pages(record, None)?.iter().try_for_each(|(page, stored)| page.check(stored))
    }

    /// Turns `cells`, which are those of the record before, into this record's.
    pub fn apply(&self, record: &Record, only: Option<u32>, cells: &mut Cells) -> io::Result<()> {
        let pages = self.pages(record, only)?;
        let unpack = |(page, stored): &(&Page, Bytes)| {
            page.check(stored)?;
            let mut packed = &stored[..];
            let earlier = dictionary(&Vec::<u32>::deserialize(&mut packed)?, cells);
            let mut plain = Vec::with_capacity(page.plain_bytes as usize);
            ZSTD.with_borrow_mut(|zstd| zstd.decompress_using_dict(&mut plain, packed, &earlier))
                .map_err(|code| io::Error::other(zstd_safe::get_error_name(code)))?;
            borsh::from_slice::<Vec<Cell>>(&plain)
        };
        for page in parallel::map(&pages, |(page, _)| page.plain_bytes as usize, unpack) {
            page?.into_iter().for_each(|cell| cells.set(cell));
        }
        Ok(())
    }
}
