//! What members send each other.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use stillframe_kernel::{Answer, Nonce, Shard, Share, Subject};

use crate::crypto::{Digest, Signature};
use crate::lattice::{
    Certificate, Coding, Cut, Entry, Equivocation, Height, Places, Published, Round, Seal, Seq,
    View,
};
use crate::members::Members;
use crate::{NodeId, Roster, handover};

/// The version of the wire format. Peers must agree on it before they exchange messages.
pub const WIRE_VERSION: u16 = 7;

/// The kind of [`Message::Skipping`], on which a transport acts too.
pub const SKIPPING: &str = "skipping";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A message of the roster with this number. Those of the first roster travel bare.
    Under(u32, handover::Enclosed),
    /// Between sites that are not under the same roster, or are about to leave theirs.
    Handover(Box<handover::Note>),
    /// For the recipient's [`Reader`](crate::Reader).
    Read(Read),

    /// An owner's new entry for its row, or a row's new entries for a subscriber.
    Bundle(Vec<Pushed>),
    /// Start or stop sending me your bundles.
    Subscribe {
        on: bool,
    },
    /// The sender's link cannot carry the waves. It takes no bundles until it subscribes again, and
    /// has no use for the bulk that is on its way.
    Skipping,
    /// An entry that cuts keep leaving out.
    Plea(Box<Published>),

    /// A cutter asks which of these entries the recipient holds. Each has a print: two bytes of its
    /// digest's hash under the salt.
    Probe {
        salt: u64,
        places: Places,
        prints: Vec<u16>,
    },
    /// The slots of those that it lacks.
    Lacking {
        salt: u64,
        slots: Members,
    },
    /// Vouch for this batch (R3).
    Cut(Box<Proposal>),
    /// A vouch or a vote, for a collector to add up.
    Share(Box<Share>),
    Seal(Box<Seal>),
    Certificate(Box<Certificate>),
    Recap(Box<Recap>),
    Proofs(Vec<Proof>),

    /// `job` is repeated in the answer.
    Want {
        job: Digest,
        want: Want,
    },
    Supply {
        job: Digest,
        goods: Goods,
    },

    /// From a node that has just started, to every voter (R11, R12).
    Inquiry(Nonce),
    Answer(Box<Answer>),

    /// The sender's quickest round trip. If that is slow, its turn comes last and no one waits for it.
    Slow {
        millis: u16,
    },
    /// It queues behind the sender's bulk, and the recipient returns it as an echo.
    Tracer(u64),
    /// Is echoed like a tracer, but goes with the small messages.
    Pilot(u64),
    Echo(u64),

    /// To a cutter: in this round the sender vouches only for bare cuts from now on.
    Spent(Round),

    /// From a collector to a cutter: these voters have yet to vouch, and may have missed the cut.
    Unvouched {
        cut: Cut,
        voters: Members,
    },
}

/// The messages of polls (R13).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Read {
    Ping(u64),
    Pong(u64),
    Poll(Poll),
    /// From a hub to its block: its scanners, with their nonces.
    Question {
        number: u64,
        /// The block's beat, in microseconds, by which its members take turns.
        beat: u64,
        scanners: Vec<(NodeId, Nonce)>,
    },
    /// From a voter to a hub: its last vote and a tag for each scanner, if it may answer.
    Stated {
        number: u64,
        voted: Height,
        tags: Vec<u64>,
        /// It cannot vote. This is for operators' eyes only.
        abstains: bool,
    },
    /// From a hub to a scanner: all of the block's answers so far.
    Report(Box<Report>),
}

/// A turn as a block's hub, counted on the block's beat.
pub type Tick = u64;

/// From a scanner to the hub of `tick`, or from a member of that block who passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    pub scanner: NodeId,
    pub tick: Tick,
    /// How often it has been passed on.
    pub hops: u8,
    pub request: Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub nonce: Nonce,
    /// Keep each voter's tag apart, because a sum has been spoilt.
    pub singly: bool,
    /// Report the slowest voters too.
    pub thorough: bool,
    /// No client waits for it.
    pub idle: bool,
}

/// It names voters by their place in the block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub nonce: Nonce,
    pub block: u16,
    pub parts: Vec<Tags>,
    pub abstaining: Members,
    /// The hub has more polls than it should.
    pub crowded: bool,
    pub beat: u64,
    /// Another member passed the poll on.
    pub is_relayed: bool,
}

/// Says that `voters` all stated `voted`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tags {
    pub voted: Height,
    pub voters: Members,
    /// The XOR of the voters' tags, or each in turn.
    pub tags: Vec<u64>,
}

/// A signed entry in a bundle. Relays pass it on as it is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pushed {
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    /// If this is not 0, `bytes` are compressed with the slot's value at this seq as the dictionary.
    pub base: Seq,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub cut: Cut,
    /// Names the batch for those who have its entries. Only the cut's id binds the two.
    pub places: Places,
    /// How long owners should wait before they start the next wave.
    pub wave_in_micros: u32,
}

/// Where the sender stands, so that the two can make up what either has missed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recap {
    /// That of its snapshot.
    pub height: Height,
    /// The ids of the seals that it holds.
    pub seals: Vec<Digest>,
    pub convicted: Convicted,
    /// It needs a certificate of this round, even an empty one, or 0.
    pub wanted_round: Round,
    /// It stands in for the round's collectors, and wants the recipient's shares.
    pub collects: bool,
    /// It answers a recap, and gets none in return.
    pub is_reply: bool,
}

/// Those against whom a node holds a proof, by its kind. One kind says nothing of the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Convicted {
    pub equivocators: Members,
    /// Those who have signed a bad share.
    pub spoilers: Members,
}

/// What convicts a member in everyone's eyes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    Equivocation(Equivocation),
    /// A share that its voter has put its name to, and that does not check.
    BadShare(Share),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// The entries of the batch whose id is the job's.
    Batch,
    /// As many of these as fit in `bytes_max`, and at least one.
    Entries { wanted: Vec<Wanted>, bytes_max: u32 },
    /// The peer's newest whole view, if it is higher than `above`. With `keep`, the peer is to keep
    /// its values while they are fetched.
    View { above: Height, keep: bool },
    /// The peer's shard (R15).
    Shard(Coding),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Goods {
    Nothing,
    Batch(Vec<Entry>),
    /// A signature that the sender lacks is all zeros.
    Entries(Vec<Published>),
    View(Box<Certificate>, View),
    Shard(Box<Shard>),
    /// The encoding of `Entries`' list, compressed.
    Packed(Bytes),
}

/// An entry to fetch. The digest is absent when only its place in a batch is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    pub slot: NodeId,
    pub seq: Seq,
    pub digest: Option<Digest>,
}

impl From<&Entry> for Wanted {
    fn from(entry: &Entry) -> Self {
        Self { slot: entry.slot, seq: entry.seq, digest: Some(entry.digest) }
    }
}

impl Wanted {
    pub fn matches(&self, entry: &Entry) -> bool {
        (self.slot, self.seq) == (entry.slot, entry.seq)
            && self.digest.is_none_or(|digest| digest == entry.digest)
    }
}

impl From<Read> for Message {
    fn from(read: Read) -> Self {
        Self::Read(read)
    }
}

/// Small messages must never wait behind bulky ones, nor polls behind anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Bulk,
    Read,
}

impl Message {
    /// The message without its envelope.
    pub fn bare(&self) -> &Self {
        if let Self::Under(_, enclosed) = self { enclosed } else { self }
    }

    pub fn lane(&self) -> Lane {
        match self.bare() {
            Self::Read(_) => Lane::Read,
            Self::Bundle(_) | Self::Subscribe { .. } | Self::Proofs(_) => Lane::Bulk,
            Self::Want { .. } | Self::Supply { .. } | Self::Tracer(_) => Lane::Bulk,
            Self::Handover(note) => note.lane(),
            _ => Lane::Control,
        }
    }

    /// A banned peer is still served, within the limits that hold for all, and its answers to polls
    /// still count.
    pub fn is_read_from_shunned(&self) -> bool {
        matches!(
            self.bare(),
            Self::Read(_)
                | Self::Subscribe { .. }
                | Self::Skipping
                | Self::Want { .. }
                | Self::Recap(_)
                | Self::Inquiry(_)
        )
    }

    /// A short name for logs and metrics.
    pub fn kind(&self) -> &'static str {
        match self.bare() {
            Self::Under(..) | Self::Handover(_) => "handover",
            Self::Read(Read::Ping(_) | Read::Pong(_)) => "ping",
            Self::Read(Read::Poll(_) | Read::Report(_)) => "poll",
            Self::Read(Read::Question { .. } | Read::Stated { .. }) => "poll_voter",
            Self::Bundle(_) => "bundle",
            Self::Subscribe { .. } => "subscribe",
            Self::Skipping => SKIPPING,
            Self::Slow { .. } | Self::Tracer(_) | Self::Pilot(_) | Self::Echo(_) => "slow",
            Self::Plea(_) => "plea",
            Self::Probe { .. } | Self::Lacking { .. } => "probe",
            Self::Cut(_) | Self::Spent(_) | Self::Unvouched { .. } => "cut",
            Self::Share(_) => "share",
            Self::Seal(_) => "seal",
            Self::Certificate(_) => "certificate",
            Self::Recap(_) => "recap",
            Self::Proofs(_) => "evidence",
            Self::Want { .. } => "want",
            Self::Supply { .. } => "fetched",
            Self::Inquiry(_) | Self::Answer(_) => "answer",
        }
    }

    /// The longest message that a correct member of `roster` sends.
    pub fn bytes_max(roster: &Roster) -> usize {
        // A shard of a batch of the largest values is the longest, from about 300 slots up.
        (1 << 20) + roster.slots() * 1536
    }

    pub fn encode(&self) -> Vec<u8> {
        crate::crypto::encode(self)
    }

    /// Refuses malformed input and leftover bytes.
    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }
}
