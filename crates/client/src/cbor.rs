//! Reads what a node sends as CBOR, without copying the values.

use bytes::Bytes;
use serde::Deserialize;

use crate::wire::Answer;
use crate::{Ack, Choice, Error, Proof, Slot, View};

/// A view if it has a round, a failure if it has a status, and otherwise values that come ahead.
#[derive(Default, Deserialize)]
pub(crate) struct Item<'a> {
    pub round: Option<u64>,
    pub status: Option<u16>,
    pub id: Option<&'a str>,
    pub chosen: Option<Choice>,
    pub since: Option<&'a str>,
    pub held: Option<&'a str>,
    pub update: Option<Ack>,
    pub proof: Option<Proof>,
    #[serde(default)]
    pub retired: Vec<u16>,
    pub restarted: Option<u32>,
    #[serde(borrow)]
    pub slots: Option<Vec<ItemSlot<'a>>>,
}

#[derive(Default, Deserialize)]
pub(crate) struct ItemSlot<'a> {
    pub slot: u16,
    pub seq: u64,
    pub value: Option<&'a [u8]>,
    pub digest: Option<&'a [u8]>,
    #[serde(default)]
    pub equivocated: bool,
    #[serde(default)]
    pub void: bool,
}

impl<'a> Item<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Error> {
        let mut decoder = minicbor_serde::Deserializer::new(bytes);
        let item = Self::deserialize(&mut decoder).map_err(Error::garbled)?;
        if decoder.decoder().position() < bytes.len() {
            return Err(Error::garbled("there are more bytes after its end"));
        }
        Ok(item)
    }

    /// The values share the memory of `bytes`, from which the item was read.
    pub fn answer(&self, bytes: &Bytes) -> Result<Answer, Error> {
        let (Some(round), Some(id), Some(slots)) = (self.round, self.id, &self.slots) else {
            return Err(Error::garbled("it lacks its `round`, `id` or `slots`"));
        };
        let share = |&ItemSlot { slot, seq, value, equivocated, void, .. }| {
            let value = value.map(|value| bytes.slice_ref(value));
            Slot { slot, seq, value, equivocated, void }
        };
        let view = View {
            round,
            id: id.into(),
            chosen: self.chosen.clone(),
            proof: self.proof.clone(),
            retired: self.retired.clone(),
            restarted: self.restarted,
            slots: slots.iter().map(share).collect(),
        };
        Ok(Answer { view, since: self.since.map(Into::into), update: self.update })
    }
}
