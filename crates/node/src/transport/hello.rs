//! The first frame on a connection, in each direction.

use stillframe_core::message::{Lane, WIRE_VERSION};

use super::Fault;
use super::twins::{CARD_BYTES, Card};

#[derive(Debug, PartialEq, Eq)]
pub struct Hello {
    /// It counts only if the sender dialled.
    pub lane: Lane,
    pub cards: [Card; 2],
}

/// The version comes first, so that every later version can still read it.
pub fn encode(cluster: &[u8; 16], Hello { lane, cards }: Hello) -> Vec<u8> {
    [&WIRE_VERSION.to_le_bytes()[..], cluster, cards.as_flattened(), &[lane as u8]].concat()
}

pub fn check(cluster: &[u8; 16], hello: &[u8]) -> Result<Hello, Fault> {
    let malformed = || Fault::Refused("its greeting is malformed".into());
    let (version, rest) = hello.split_first_chunk().ok_or_else(malformed)?;
    let version = u16::from_le_bytes(*version);
    if version != WIRE_VERSION {
        return Err(Fault::Refused(format!(
            "it speaks wire version {version}, and this node speaks {WIRE_VERSION}: run the same \
             release on both"
        )));
    }
    let (theirs, rest) = rest.split_first_chunk().ok_or_else(malformed)?;
    if theirs != cluster {
        return Err(Fault::Refused(format!(
            "it is in cluster {}, and this node is in {}: give both the same roster",
            hex::encode(theirs),
            hex::encode(cluster)
        )));
    }
    let (&[own, returned], lane) = rest.as_chunks::<CARD_BYTES>() else { return Err(malformed()) };
    let lane = super::LANES.into_iter().find(|known| lane == [*known as u8]);
    Ok(Hello { lane: lane.ok_or_else(malformed)?, cards: [own, returned] })
}
