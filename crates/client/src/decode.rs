//! Reads an answer without a copy or an allocation for each value.

use std::borrow::Cow;

use base64_simd::{AsOut, STANDARD as BASE64};
use bytes::{Bytes, BytesMut};
use serde::Deserialize;

use crate::wire::Answer;
use crate::{Ack, Error, Format, Proof, Slot, View};

/// An answer whose values are still in the body.
#[derive(Deserialize)]
struct Encoded<V> {
    round: u64,
    id: String,
    since: Option<String>,
    update: Option<Ack>,
    proof: Option<Proof>,
    slots: Vec<EncodedSlot<V>>,
}

#[derive(Deserialize)]
struct EncodedSlot<V> {
    slot: u16,
    seq: u64,
    value: Option<V>,
}

/// Borrowed, unless some tool has rewritten the JSON with escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<V> Encoded<V> {
    fn decode(self, mut decode: impl FnMut(V) -> Result<Bytes, Error>) -> Result<Answer, Error> {
        let Self { round, id, since, update, proof, slots } = self;
        let slots = slots.into_iter().map(|EncodedSlot { slot, seq, value }| {
            Ok(Slot { slot, seq, value: value.map(&mut decode).transpose()? })
        });
        let slots = slots.collect::<Result<_, Error>>()?;
        Ok(Answer { view: View { round, id, proof, slots }, since, update })
    }
}

impl Answer {
    /// The values share one buffer, which for CBOR is `body`.
    pub fn decode(format: Format, body: &Bytes) -> Result<Self, Error> {
        match format {
            Format::Cbor => minicbor_serde::from_slice::<Encoded<&[u8]>>(body)
                .map_err(Error::garbled)?
                .decode(|value| Ok(body.slice_ref(value))),
            Format::Json => {
                let text = str::from_utf8(body).map_err(Error::garbled)?;
                let encoded: Encoded<Text> = serde_json::from_str(text).map_err(Error::garbled)?;
                let mut room = BytesMut::zeroed(BASE64.estimated_decoded_length(body.len()));
                encoded.decode(|Text(text)| {
                    let decoded = BASE64.decode(text.as_bytes(), room.as_mut().as_out());
                    let length =
                        decoded.map_err(|_| Error::garbled("a value is not base64"))?.len();
                    Ok(room.split_to(length).freeze())
                })
            }
        }
    }
}
