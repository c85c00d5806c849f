//! Sends an answer with its receipt.
//!
//! A receipt can take megabytes, and one view can decide a hundred calls. So each is written out only as
//! its connection takes it, and in turn with that connection's views.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::Json;
use axum::response::{IntoResponse, Response};
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures_util::stream;
use serde::Serialize;
use stillframe_core::Snapshot;

use super::receipts::Pieces;
use crate::account::Charge;
use crate::stream::Reader;

const FIELD: &[u8] = br#","receipt":""#;
const END: &[u8] = br#""}"#;

/// `answer` is an object with no receipt yet.
pub(super) fn with_receipt(
    reader: &Reader,
    answer: impl Serialize,
    receipt: Option<Pieces>,
) -> Response {
    let Some(receipt) = receipt else { return Json(answer).into_response() };
    let mut head = serde_json::to_vec(&answer).expect("an answer has only text and numbers");
    head.pop();
    head.extend(FIELD);
    let length = head.len() + BASE64.encoded_length(receipt.bytes()) + END.len();
    let account = reader.account.clone();
    let _view = receipt.view.map(|it| (account.charge_view(&it), it));
    let mut unsent = Unsent { pieces: receipt.all.into(), _view };
    // Only the last chunk may need padding.
    let chunks = std::iter::from_fn(move || unsent.take(account.chunk_bytes() / 4 * 3));
    let text = chunks.map(|it| Bytes::from(BASE64.encode_to_string(it)));
    let all = [Bytes::from(head)].into_iter().chain(text).chain([Bytes::from_static(END)]);
    reader.json(length, stream::iter(all))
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
