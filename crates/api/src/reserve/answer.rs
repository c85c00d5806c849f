//! Sends an answer with its receipt.
//!
//! A receipt can take megabytes, and one view can decide a hundred calls. So each is written out only as
//! its connection takes it, and in turn with that connection's views.

use axum::Json;
use axum::response::{IntoResponse, Response};
use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures_util::stream;
use serde::Serialize;

use super::receipts::Pieces;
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
    let (account, mut unsent) =
        (reader.account.clone(), Unsent { receipt, at: 0, piece: Bytes::new() });
    // Only the last chunk may need padding.
    let chunks = std::iter::from_fn(move || unsent.take(account.chunk_bytes() / 4 * 3));
    let text = chunks.map(|it| Bytes::from(BASE64.encode_to_string(it)));
    let all = [Bytes::from(head)].into_iter().chain(text).chain([Bytes::from_static(END)]);
    reader.json(length, stream::iter(all))
}

struct Unsent {
    receipt: Pieces,
    /// The place of the piece that follows what is left of `piece`.
    at: usize,
    piece: Bytes,
}

impl Unsent {
    /// The next `count` bytes, or all that are left.
    fn take(&mut self, count: usize) -> Option<Vec<u8>> {
        let mut taken = Vec::new();
        while taken.len() < count {
            if self.piece.is_empty() {
                let Some(next) = self.receipt.0.get(self.at) else { break };
                (self.piece, self.at) = (next.clone(), self.at + 1);
            }
            taken
                .extend_from_slice(&self.piece.split_to(self.piece.len().min(count - taken.len())));
        }
        (!taken.is_empty()).then_some(taken)
    }
}
