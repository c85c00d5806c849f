//! The first frame on a connection, in each direction.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_core::crypto::{Digest, encode as to_bytes};
use stillframe_core::handover::Progress;
use stillframe_core::message::{Lane, WIRE_VERSION};

use super::Fault;
use super::lineage::Lineage;
use super::twins::Card;

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// It counts only if the sender dialled.
    pub is_bulk: bool,
    /// None if the sender's roster does not list the recipient's key.
    pub cards: Option<[Card; 2]>,
    pub lineage: Lineage,
    pub progress: Progress,
    /// The roster up to which the sender has been given later changes, in visits.
    pub ahead: Option<Digest>,
}

impl Hello {
    pub fn lane(&self) -> Lane {
        if self.is_bulk { Lane::Bulk } else { Lane::Control }
    }
}

/// The version comes first, so that every later version can still read it.
pub fn encode(cluster: &[u8; 16], hello: Hello) -> Vec<u8> {
    to_bytes(&(WIRE_VERSION, cluster, hello))
}

pub fn check(cluster: &[u8; 16], hello: &[u8]) -> Result<Hello, Fault> {
    let malformed = || Fault::Refused("its greeting is malformed".into());
    let (version, rest) = hello.split_first_chunk().ok_or_else(malformed)?;
    let version = u16::from_le_bytes(*version);
    if version != WIRE_VERSION {
        return Err(Fault::OtherVersion(version));
    }
    let (theirs, rest) = rest.split_first_chunk().ok_or_else(malformed)?;
    if theirs != cluster {
        return Err(Fault::Refused(format!(
            "it is in cluster {}, and this node is in {}: give both the same roster",
            hex::encode(theirs),
            hex::encode(cluster)
        )));
    }
    borsh::from_slice(rest).map_err(|_| malformed())
}
