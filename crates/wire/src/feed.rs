//! What a follower says to its gateways and its upstream, and what they say to it.
//!
//! These travel as [`guest`](crate::guest) messages, on connections that begin with this module's knock.

use std::io::{Error, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Certificate, Equivocation, Height, Path, Published, Seq};
use stillframe_kernel::{NodeId, Nonce};
use stillframe_kernel::{budget, ids};

use crate::{Position, Tags};

/// A follower sends these before its TLS handshake. The last byte is the version of what follows.
pub const KNOCK: [u8; 2] = [b'F', 1];

/// From a follower. Only a voter heeds polls, entries and calls for a round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Up {
    /// It comes first, and again under each new roster. What follows it is under the roster with this number.
    Ping {
        roster: u32,
        position: Position,
    } = 0,
    /// Feed me views. I hold the one with the hash `base`.
    Subscribe {
        number: u32,
        base: Option<Digest>,
        /// Or else only the roster's [main slots](stillframe_kernel::Roster::main_slots) of each view (F2).
        is_whole: bool,
    } = 1,
    Unsubscribe = 2,
    /// All has come up to the message with this receipt.
    Received(u32) = 3,
    /// Poll the voters. The fields are those of [`Errand::Poll`](crate::guest::Errand::Poll).
    Poll {
        nonce: Nonce,
        effort: u8,
        singly: bool,
    } = 4,
    /// Send this entry with the next wave.
    Publish(Box<Published>) = 5,
    /// Have the current round certified, even with nothing new.
    CallRound = 6,
}

/// To a follower, which believes none of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Down {
    /// It has the height of the sender's snapshot.
    Pong(Height) = 0,
    /// Begins the subscription with this number, from its base or else from the empty view.
    Begin { number: u32, has_base: bool, receipt: u32 } = 1,
    /// The next cells, in rising order, in which a view differs from the last one. A receipt ends the view.
    Cells {
        #[borsh(serialize_with = "write_cells", deserialize_with = "read_cells")]
        cells: Vec<Cell>,
        receipt: Option<u32>,
    } = 2,
    /// A certificate for one of the last [`VIEWS_KEPT`] views.
    Certified(Box<Certificate>, Beat) = 3,
    /// Answers to a poll, which name voters by id, and the height of the sender's snapshot.
    Tags {
        nonce: Nonce,
        #[borsh(deserialize_with = "budget::list")]
        parts: Vec<Tags>,
        height: Height,
    } = 4,
    /// Proofs of equivocation that this connection has not had.
    Marks(#[borsh(deserialize_with = "budget::list")] Vec<Equivocation>) = 5,
    /// The sender feeds too many, and this follower could take its place. It goes on feeding meanwhile.
    Refer(#[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")] NodeId) = 6,
    /// Before each view's cells, unless the subscription is whole: the path that proves its main slots.
    Path(Box<Path>) = 16,
}

impl Down {
    /// It follows a pong if the voter has room for polls that the follower also sends to its other voter.
    ///
    /// No poll has this nonce, so a follower of an earlier release ignores it.
    pub const ROOM: Self = Self::Tags {
        nonce: Nonce([0; 12]),
        parts: Vec::new(),
        height: Height { round: 0, weight: 0 },
    };
}

/// Both ends of a subscription remember this many of its views. The base is the first.
pub const VIEWS_KEPT: usize = 3;
/// A correct upstream sends no more views than this between two certificates.
pub const UNCERTIFIED_MAX: usize = 4;

/// How long after this is sent the next wave of entries leaves the voters, and how far apart waves are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beat {
    pub wave_in_micros: u32,
    pub period_micros: u32,
}

/// One cell of a view, with no signature: the view's hash proves it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell {
    pub cell: NodeId,
    pub seq: Seq,
    pub body: CellBody,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CellBody {
    /// The cell is void, or unwritten if its seq is 0.
    None,
    Whole(Bytes),
    /// Compressed by zstd, with the cell's body in the last view as the dictionary. If that is empty, the body of
    /// the cell that was sent just before it in this view stands in.
    Packed(Bytes),
    /// The fields in which it differs from that body, as `core::feed::fields` writes them.
    Fields(Bytes),
}

impl Cell {
    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        4 + self.body.parts().1.len()
    }
}

impl CellBody {
    /// The number of its kind, and its bytes.
    fn parts(&self) -> (u8, &[u8]) {
        match self {
            Self::None => (0, &[]),
            Self::Whole(bytes) => (1, bytes),
            Self::Packed(bytes) => (2, bytes),
            Self::Fields(bytes) => (3, bytes),
        }
    }
}

/// A cell as it travels: how far its number and its seq are from the last cell's, and [`CellBody::parts`].
/// Postcard writes small numbers in one byte, so a header takes about 4 bytes where Borsh's would take 15.
type Row<'a> = (NodeId, i64, u8, &'a [u8]);

fn write_cells(cells: &[Cell], writer: &mut impl Write) -> Result<()> {
    let room = Vec::with_capacity(cells.iter().map(Cell::bytes).sum::<usize>() * 9 / 8);
    let mut all = postcard::to_extend(&cells.len(), room).map_err(Error::other)?;
    let mut last: (NodeId, Seq) = (0, 0);
    for it in cells {
        let (cell, seq) = std::mem::replace(&mut last, (it.cell, it.seq));
        let (step, rise) = (it.cell.wrapping_sub(cell), it.seq.wrapping_sub(seq).cast_signed());
        // Serde would write a slice byte by byte.
        let (kind, bytes) = it.body.parts();
        all = postcard::to_extend(&(step, rise, kind, bytes.len()), all).map_err(Error::other)?;
        all.extend_from_slice(bytes);
    }
    all.serialize(writer)
}

fn read_cells(reader: &mut impl Read) -> Result<Vec<Cell>> {
    let (all, mut last): (_, (NodeId, Seq)) =
        (Bytes::from(Vec::<u8>::deserialize_reader(reader)?), (0, 0));
    let (count, mut rest) = postcard::take_from_bytes(&all).map_err(Error::other)?;
    let cells = budget::collect(count, || {
        let ((step, rise, kind, bytes), after): (Row, _) =
            postcard::take_from_bytes(rest).map_err(Error::other)?;
        rest = after;
        last = (last.0.wrapping_add(step), last.1.wrapping_add_signed(rise));
        let body = match kind {
            0 if bytes.is_empty() => CellBody::None,
            // A value may outlive the rest by far, and must not keep the whole message in memory.
            1 => CellBody::Whole(Bytes::copy_from_slice(bytes)),
            2 => CellBody::Packed(all.slice_ref(bytes)),
            3 => CellBody::Fields(all.slice_ref(bytes)),
            _ => return Err(Error::other("a cell is of no known kind")),
        };
        Ok(Cell { cell: last.0, seq: last.1, body })
    })?;
    // A packed cell keeps all these bytes in memory, and only the cells' own count against a view's room.
    rest.is_empty().then_some(cells).ok_or_else(|| Error::other("bytes follow the last cell"))
}

#[test]
fn nothing_may_follow_the_last_cell() {
    let is_read = |padding| {
        let cell = [1, 0, 0, 2, 1, b'x'].into_iter().chain(vec![0; padding]);
        read_cells(&mut &borsh::to_vec(&Vec::from_iter(cell)).unwrap()[..]).is_ok()
    };
    assert_eq!([0, 1].map(is_read), [true, false]);
}

#[test]
fn cells_come_back_whole_and_neighbours_take_four_bytes_each() {
    let message = |cells| Down::Cells { cells, receipt: Some(7) };
    let cell = |(cell, seq, body)| Cell { cell, seq, body };
    let odd = [
        (NodeId::MAX, Seq::MAX, CellBody::Whole("a".into())),
        (0, 0, CellBody::None),
        (0, 1 << 63, CellBody::Packed(vec![1; 300].into())),
    ];
    let usual =
        (0..600).map(|at| (at, (1 << 40) + Seq::from(at % 3), CellBody::Fields("b".into())));
    for (message, bytes_max) in
        [(message(odd.map(cell).into()), 350), (message(usual.map(cell).collect()), 600 * 5 + 20)]
    {
        let bytes = borsh::to_vec(&message).unwrap();
        assert!(bytes.len() <= bytes_max, "{}", bytes.len());
        assert_eq!(borsh::from_slice::<Down>(&bytes).unwrap(), message);
    }
}
