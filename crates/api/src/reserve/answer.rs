//! Sends an answer with its receipt.
//!
//! A receipt can take megabytes, and one view can decide a hundred calls. So each is written out only as
//! its connection takes it, and in turn with that connection's views.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::response::Response;
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use stillframe_core::Snapshot;

use super::receipts::Pieces;
use crate::account::Charge;
use crate::stream::{Reader, charged, slices};

const FIELD: &[u8] = br#","receipt":""#;
const END: &[u8] = br#""}"#;

/// `answer` is an object with no receipt yet.
pub(super) fn with_receipt(
    reader: &Reader,
    answer: impl Serialize,
    receipt: Option<Pieces>,
) -> Response {
    let mut head = serde_json::to_vec(&answer).expect("an answer has only text and numbers");
    let account = reader.account.clone();
    let Some(receipt) = receipt else {
        return reader.json(head.len(), slices(charged(head, &account), account));
    };
    head.pop();
    head.extend(FIELD);
    let length = head.len() + BASE64.encoded_length(receipt.bytes()) + END.len();
    let head = slices(charged(head, &account), account.clone());
    let _view = receipt.view.map(|it| (account.charge_view(&it), it));
    let mut unsent = Unsent { pieces: receipt.all.into(), _view };
    // Only the last chunk may need padding.
    let chunks = std::iter::from_fn(move || unsent.take(account.chunk_bytes() / 4 * 3));
    let text = chunks.map(|it| Bytes::from(BASE64.encode_to_string(it)));
    reader.json(length, head.chain(stream::iter(text.chain([Bytes::from_static(END)]))))
}

struct Unsent {
    pieces: VecDeque<Bytes>,
    /// A charge knows its view by the address, so that must stay in use.
    _view: Option<(Charge, Arc<Snapshot>)>,
}

impl Unsent {
    /// The next `count` bytes, or all that are left.
    fn take(&mut self, count: usize) -> Option<Vec<u8>> {
        let mut taken = Vec::new();
        while taken.len() < count
            && let Some(piece) = self.pieces.front_mut()
        {
            taken.extend_from_slice(&piece.split_to(piece.len().min(count - taken.len())));
            self.pieces.pop_front_if(|it| it.is_empty());
        }
        (!taken.is_empty()).then_some(taken)
    }
}
