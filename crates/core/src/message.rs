//! What members send each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Digest, MultiSignature, SecretKeys, Signature, Statement, hash_of};
pub use crate::disk::Shard;
use crate::lattice::{
    Ballot, BatchName, Certificate, Coding, Entry, Equivocation, Height, Published, Round,
    SealName, Seq, View,
};
use crate::members::Members;
pub use crate::scan::poll::{Question, Tags};
pub use crate::spread::Delta;
use crate::{NodeId, Roster, handover};

/// The version of the wire format. Peers must agree on it before they exchange messages.
pub const WIRE_VERSION: u16 = 6;

/// The kind of [`Message::Skipping`], on which a transport acts too.
pub const SKIPPING: &str = "skipping";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A message of the roster with this number. Those of the first roster travel bare.
    Under(u32, handover::Enclosed),
    /// Times a round trip, and asks for the peer's certificate if it is higher than `above`.
    Ping {
        number: u64,
        above: Height,
    },
    Pong {
        number: u64,
        certificate: Option<Box<Certificate>>,
        /// The sender's median round trip across the fleet, or 0 if it has measured none.
        usual_micros: u32,
    },
    /// The sender cannot vote, or can again. It is for operators' eyes only.
    Abstaining(bool),

    /// New entries of the sender's group at this level of the grid.
    Bundle {
        level: u8,
        entries: Vec<Published>,
        deltas: Vec<Delta>,
    },
    /// Start or stop sending me your bundles.
    Subscribe {
        on: bool,
    },
    /// An entry that the grid did not bring to the lead.
    Offer(Box<Published>),
    Evidence(Box<Equivocation>),

    WantEntries(Vec<Wanted>),
    /// As many of the wanted entries as fit. A signature that the sender lacks is all zeros.
    Entries(Vec<Published>),
    WantBatch(Digest),
    Batch(Vec<Entry>),
    /// Asks for the peer's newest whole view, if it is higher than this.
    WantView(Height),
    /// For a peer that may have voted for the wanted view, and not know that it won.
    Certificate(Box<Certificate>),
    View(Box<Certificate>, View),
    /// Asks for the peer's shard, or else for a view that makes it needless (R15).
    WantShard(Coding),
    Shard(Box<Shard>),

    Call(Arc<SignedCall>, Route),
    /// A voter's signature, for its head to add up.
    Share {
        topic: Digest,
        share: MultiSignature,
    },
    /// A row's signatures or a voter's own, for the proposer. A row's votes go to every head too.
    Sum {
        topic: Digest,
        sum: MultiSignature,
        /// Its sender has checked it, and is to blame if it is bad.
        checked: bool,
    },
    /// From a head to its row: the certificate that the heads' sums make.
    Won(Box<Certificate>),
    /// Why a voter did not sign a ballot (R7).
    Refusal(Box<Refusal>),
    /// The batch holds this slot at a seq below the voter's floor; here is a newer entry (R4).
    Outdated(Box<crate::lattice::SignedEntry>),
    /// A call of the lead's that is false, or whose view is not comparable with its certified one.
    Misdeed(Arc<SignedCall>),

    Ask(Ask, Addressee),
    /// From a node that the lead does not serve, to every voter (R10).
    Plea(Box<Plea>),
    /// The voter's last vote, stated after it saw `nonce` (R10).
    Answer {
        nonce: Digest,
        voted: Height,
        certificate: Box<Certificate>,
    },
    /// The same from a node with a sound disk that may not vote yet. No scan counts it (R12).
    Present {
        nonce: Digest,
        voted: Height,
    },

    /// From a scanner to a portal (R13).
    Poll {
        nonce: Digest,
        singly: bool,
    },
    /// From a portal to each head.
    PollRow(Question),
    /// From the first block's portal to the other blocks', each time that it asks.
    Beat,
    /// From a head to its row.
    Questions {
        number: u64,
        questions: Vec<Question>,
    },
    /// From a voter to its head: a tag for each scanner of each question.
    Tagged {
        number: u64,
        voted: Height,
        tags: Vec<u64>,
    },
    /// From a head to a portal, by the question's root.
    RowTags(Vec<(Digest, Tags)>),
    /// From a portal to a scanner, with the nonces under the question's root.
    PollResult {
        nonces: Vec<Digest>,
        parts: Vec<Tags>,
    },

    /// From a scanner that lacks a quorum of right tags, to the portal of the question with this root.
    PollMore(Digest),

    /// Between sites that are not under the same roster, or are about to leave theirs.
    Handover(Box<handover::Note>),

    /// The sender's link cannot carry the waves. It takes and relays no bundles until it subscribes
    /// again, and has no use for the bulk that is on its way.
    Skipping,
    /// From a relay with more than its share of subscribers: move to another, if there is a good one.
    Crowded,
    /// To a relay: an entry that came by the grid was forged, so check those that you pass on.
    Forged,
    /// The sender no longer skips.
    Resumed,
}

/// An entry to fetch. The digest is absent when only a batch's name is known.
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

/// What a proposer tells all voters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub proposer: NodeId,
    /// The term that it leads or stands for. For anyone else, the term that it follows.
    pub term: u64,
    /// Counts up from a random start, so that no two calls are alike.
    pub serial: u64,
    /// The head of each row.
    pub heads: Vec<NodeId>,
    /// The proposer's newest whole view. It allows the round (R3, R6).
    pub certificate: Certificate,
    /// How long owners should wait before they start the next wave.
    pub wave_in_micros: u32,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Sign this batch if your entry in it is your own (R14). It closes the current wave.
    Claim {
        batch: BatchName,
        parts: Vec<Digest>,
    },
    /// Vouch for this batch (R3). `wave` says that it closes the current wave.
    Vouch {
        batch: BatchName,
        wave: bool,
        claims: Option<MultiSignature>,
    },
    /// Vote for the certified view joined with these seals (R6), or muster (R12).
    Propose {
        ballot: Ballot,
        seals: Vec<SealName>,
        muster: bool,
    },
    Notice(Notice),
}

/// News that needs no reply. With no outcome it is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub outcome: Option<Outcome>,
    /// Whom the proposer has lately heard from.
    pub heard: Members,
    /// Those that have told it that they cannot vote.
    pub abstaining: Members,
    pub evidence: Vec<Equivocation>,
}

/// A ballot that won.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub certificate: Certificate,
    /// Whether the signatures are a muster's and not votes.
    pub muster: bool,
    /// What hashes to the ballot's challenge.
    pub nonces: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCall {
    pub call: Call,
    pub signature: Signature,
}

impl Call {
    pub fn topic(&self, roster: &Roster) -> Digest {
        Statement::Call(hash_of("call", self)).topic(roster)
    }

    pub fn sign(self, roster: &Roster, keys: &SecretKeys) -> SignedCall {
        SignedCall { signature: keys.sign(self.topic(roster)), call: self }
    }
}

impl Body {
    /// Whether it asks for a muster or announces one (R12).
    pub(crate) fn is_muster(&self) -> bool {
        match self {
            Self::Propose { muster, .. } => *muster,
            Self::Notice(notice) => notice.outcome.as_ref().is_some_and(|outcome| outcome.muster),
            _ => false,
        }
    }

    /// The certificate that it announces.
    pub(crate) fn certificate(&self) -> Option<&Certificate> {
        let Self::Notice(Notice { outcome: Some(outcome), .. }) = self else { return None };
        (!outcome.muster).then_some(&outcome.certificate)
    }

    /// What voters sign in reply, if anything.
    pub fn topic(&self, roster: &Roster) -> Option<Digest> {
        let statement = match self {
            Self::Claim { batch, .. } => Statement::Claim(batch.id),
            Self::Vouch { batch, .. } => return Some(batch.topic(roster)),
            Self::Propose { ballot, muster: false, .. } => Statement::Vote(ballot),
            Self::Propose { ballot, muster: true, .. } => Statement::Muster(ballot),
            Self::Notice(_) => return None,
        };
        Some(statement.topic(roster))
    }
}

/// How a call reached a node, which decides where the reply goes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Route {
    /// From the proposer: reply to it.
    Direct,
    /// From the proposer: relay it to your row and add up the replies. If `strict`, check the sum.
    ToHead { strict: bool },
    /// From the row's head, with the row's nonces if the call's outcome answers them.
    FromHead { nonces: Vec<Digest> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    pub certificate: Certificate,
    /// The round of the voter's last vote.
    pub round: Round,
    /// The seals in its lock that the proposer did not show.
    pub seals: Vec<SealName>,
}

/// What a node, or a head for its row, needs from the lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// A certificate whose challenge holds this (R9).
    pub nonce: Option<Digest>,
    /// A certificate of this round or a higher one (R1, R11).
    pub round: Round,
    /// A muster (R12).
    pub muster: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Addressee {
    /// From a member to its head.
    Head,
    /// From a head to the lead.
    LeadForRow,
    /// From a member that its head left waiting: call me directly for a while.
    Lead,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plea {
    pub nonce: Option<Digest>,
    pub round: Round,
    pub entry: Option<Published>,
}

/// Small messages must never wait behind bulky ones, so each lane has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Bulk,
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Bundle { .. } | Self::Subscribe { .. } => Lane::Bulk,
            Self::Crowded | Self::Forged | Self::Misdeed(_) => Lane::Bulk,
            Self::WantEntries(_) | Self::Entries(_) | Self::WantView(_) | Self::View(..) => {
                Lane::Bulk
            }
            Self::WantShard(_) | Self::Shard(_) | Self::Certificate(_) => Lane::Bulk,
            Self::Handover(note) => note.lane(),
            Self::Under(_, enclosed) => enclosed.lane(),
            _ => Lane::Control,
        }
    }

    /// A shunned peer is still served, within the limits that hold for all. One that was cut off would
    /// turn to every voter, which costs more. Others will certify its own entries, so those are read too.
    pub fn is_read_from_shunned(&self) -> bool {
        match self {
            Self::Bundle { level, .. } => *level == 0,
            Self::Ping { .. } | Self::Subscribe { .. } | Self::Skipping | Self::Ask(..) => true,
            Self::WantEntries(_) | Self::WantBatch(_) | Self::WantView(_) => true,
            Self::WantShard(_) | Self::Poll { .. } | Self::PollMore(_) => true,
            Self::Under(_, enclosed) => enclosed.is_read_from_shunned(),
            _ => false,
        }
    }

    /// A short name for logs and metrics.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Ping { .. } | Self::Pong { .. } | Self::Abstaining(_) => "ping",
            Self::Bundle { .. } => "bundle",
            Self::Subscribe { .. } | Self::Crowded | Self::Forged | Self::Resumed => "subscribe",
            Self::Skipping => SKIPPING,
            Self::Offer(_) => "offer",
            Self::WantShard(_) | Self::Shard(_) => "shard",
            Self::Evidence(_) | Self::Misdeed(_) => "evidence",
            Self::WantEntries(_)
            | Self::WantBatch(_)
            | Self::WantView(_)
            | Self::Certificate(_) => "want",
            Self::Entries(_) | Self::Batch(_) | Self::View(..) => "fetched",
            Self::Call(_, Route::Direct) => "direct_call",
            Self::Call(..) => "call",
            Self::Share { .. } => "share",
            Self::Sum { .. } => "sum",
            Self::Won(_) => "won",
            Self::Refusal(_) | Self::Outdated(_) => "refusal",
            Self::Ask(..) => "ask",
            Self::Plea(_) => "plea",
            Self::Answer { .. } | Self::Present { .. } => "answer",
            Self::Handover(_) => "handover",
            Self::Under(_, enclosed) => enclosed.kind(),
            Self::Poll { .. } | Self::PollResult { .. } | Self::PollMore(_) => "poll",
            Self::PollRow(_) | Self::Beat | Self::RowTags(_) => "poll_row",
            Self::Questions { .. } | Self::Tagged { .. } => "poll_voter",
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
