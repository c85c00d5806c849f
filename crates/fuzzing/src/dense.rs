//! The densest encodings of every kind of message, and what decoding them may take.
//!
//! Borsh reads each tag and each length in one call. So trying the answers to those calls finds every kind, and
//! every list in it, with no knowledge of any type. A new kind or list needs no code to be covered.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::LazyLock;

use borsh::BorshDeserialize;
use peak_alloc::PeakAlloc;
use stillframe_core::Message;
use stillframe_core::crypto::encode;
use stillframe_core::kernel::budget;
use stillframe_core::message::feed::{Cell, CellBody, Down};
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::message::{Frame, Tunnel};

use crate::script::Script;

const LENGTH_BYTES: usize = size_of::<u32>();

/// A decoder of what another party sends. It says whether it took the message.
pub type Decoder = fn(&[u8]) -> bool;

const OF_PEER: Decoder = |bytes| Message::decode(bytes).is_ok();
const OF_GATEWAY: Decoder = |bytes| budget::decode::<ToGuest>(bytes).is_ok();
const OF_GUEST: Decoder = |bytes| budget::decode::<ToGateway>(bytes).is_ok();

/// One list in one kind of message: what comes before its length, one of its shortest items, and what follows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct List {
    pub before: Vec<u8>,
    pub item: Vec<u8>,
    after: Vec<u8>,
}

impl List {
    /// The message, with as many items as make `bytes`.
    pub fn filled_to(&self, bytes: usize) -> Vec<u8> {
        let count = bytes / self.item.len();
        [&self.before[..], &encode(&(count as u32)), &self.item.repeat(count), &self.after].concat()
    }
}

/// Every list that a peer, a gateway or a guest can send, with each kind of item, and its decoder.
pub static LISTS: LazyLock<Vec<(Decoder, List)>> = LazyLock::new(|| {
    let all = [
        (OF_PEER, lists_of::<Message>()),
        (OF_GATEWAY, lists_of::<ToGuest>()),
        (OF_GUEST, lists_of::<ToGateway>()),
    ];
    all.into_iter().flat_map(|(decode, all)| all.into_iter().map(move |it| (decode, it))).collect()
});

/// Cells are a list inside a string of bytes, where the search cannot see them.
pub fn empty_cells(bytes: usize) -> [(Decoder, Vec<u8>); 2] {
    let cells = vec![Cell { cell: 0, seq: 0, body: CellBody::None }; bytes / 4];
    let down = Down::Cells { cells, receipt: None };
    let tunnel = Message::from(Tunnel { id: 0, frame: Frame::Down(None, down.clone()) });
    [(OF_PEER, tunnel.encode()), (OF_GATEWAY, encode(&ToGuest::Feed(down)))]
}

/// Panics if decoding takes more than `docs/dev/internals.md` allows. Says whether the message was taken.
/// The program's allocator must be [`PeakAlloc`], and no other thread may be busy.
pub fn assert_bounded(decode: Decoder, bytes: &[u8]) -> bool {
    let before = PeakAlloc.current_usage();
    assert!(before > 0, "the heap is not counted");
    PeakAlloc.reset_peak_usage();
    let is_taken = decode(bytes);
    let (peak, start) = (PeakAlloc.peak_usage() - before, &bytes[..bytes.len().min(80)]);
    assert!(peak <= 4 * bytes.len() + (5 << 20), "{} bytes took {peak}: {start:?}", bytes.len());
    is_taken
}

/// No damage to a dense message makes it take more memory than its length allows.
pub fn dense_message(input: &[u8]) {
    let mut script = Script(input);
    let (decode, list) = &LISTS[script.below(LISTS.len())];
    let [bytes, padded] = [(); 2].map(|()| script.below(256) << 13);
    let mut list = list.clone();
    let part = if script.below(2) == 0 { &mut list.item } else { &mut list.before };
    *part = Some(script.damaged(&[&part])).filter(|it| !it.is_empty()).unwrap_or(vec![0]);
    let mut message = list.filled_to(bytes);
    message.resize(message.len().max(padded), 0);
    assert_bounded(*decode, &message);
}

/// Answers each read with the number that was chosen for it, or else with zeros.
struct Answers<'a> {
    chosen: &'a [(usize, u8)],
    fields: Vec<Vec<u8>>,
}

impl Read for Answers<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        field.fill(0);
        field[0] = self.chosen.iter().find(|it| it.0 == self.fields.len()).map_or(0, |it| it.1);
        self.fields.push(field.into());
        Ok(field.len())
    }
}

/// The fields that the decoder reads, and whether it takes them.
fn fields_of<T: BorshDeserialize>(chosen: &[(usize, u8)]) -> (Vec<Vec<u8>>, bool) {
    let mut answers = Answers { chosen, fields: Vec::new() };
    let is_taken = T::deserialize_reader(&mut answers).is_ok();
    (answers.fields, is_taken)
}

fn lists_of<T: BorshDeserialize>() -> BTreeSet<List> {
    let mut found = BTreeSet::new();
    search::<T>(&[], &[], &mut found);
    found
}

/// Varies each field after the `chosen` ones, up to the end of the innermost item. Each of the `open` lists has
/// one item, and is given by the place of its length, and by how many fields follow it.
fn search<T: BorshDeserialize>(
    chosen: &[(usize, u8)],
    open: &[(usize, usize)],
    found: &mut BTreeSet<List>,
) {
    let (fields, _) = fields_of::<T>(chosen);
    let bytes = |span: Range<usize>| fields[span].concat();
    for &(at, following) in open {
        let end = fields.len() - following;
        let (before, item, after) = (bytes(0..at), bytes(at + 1..end), bytes(end..fields.len()));
        found.insert(List { before, item, after });
    }
    let first = chosen.last().map_or(0, |it| it.0 + 1);
    for at in first..fields.len() - open.last().map_or(0, |it| it.1) {
        let with = |number| [chosen, &[(at, number)]].concat();
        if fields[at].len() == LENGTH_BYTES {
            let (longer, is_taken) = fields_of::<T>(&with(1));
            if is_taken && longer.len() > fields.len() {
                search::<T>(&with(1), &[open, &[(at, fields.len() - at - 1)]].concat(), found);
            }
        } else if fields[at].len() == 1 && !(120..128).all(|it| fields_of::<T>(&with(it)).1) {
            // It is no plain number or letter, so it is a tag.
            for tag in (1..=u8::MAX).filter(|tag| fields_of::<T>(&with(*tag)).1) {
                search::<T>(&with(tag), open, found);
            }
        }
    }
}
