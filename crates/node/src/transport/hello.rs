//! The first frame on a connection, in each direction.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_core::crypto::{Digest, encode as to_bytes};
use stillframe_core::handover::Progress;
use stillframe_core::message::{Lane, OWN_VERSIONS};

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
        Lane::of(self.is_bulk)
    }
}

/// The versions come first, so that every release can read them.
pub fn encode(cluster: &[u8; 16], hello: Hello) -> Vec<u8> {
    to_bytes(&(OWN_VERSIONS.newest, OWN_VERSIONS.oldest, cluster, hello))
}

/// Reads the greeting of a member of `cluster` that has a wire version in common with this node.
/// Bytes after it are ignored, so a later release can add fields at its end.
pub fn check(cluster: &[u8; 16], mut rest: &[u8]) -> Result<Hello, Fault> {
    let malformed = || Fault::Refused("its greeting is malformed".into());
    let mut version = || u16::deserialize(&mut rest).map_err(|_| malformed());
    let (newest, oldest) = (version()?, version()?);
    if newest < OWN_VERSIONS.oldest || oldest > OWN_VERSIONS.newest {
        return Err(Fault::OtherVersion(newest));
    }
    let (theirs, mut rest) = rest.split_first_chunk().ok_or_else(malformed)?;
    if theirs != cluster {
        return Err(Fault::Refused(format!(
            "it is in cluster {}, and this node is in {}: give both the same roster",
            hex::encode(theirs),
            hex::encode(cluster)
        )));
    }
    Hello::deserialize(&mut rest).map_err(|_| malformed())
}
