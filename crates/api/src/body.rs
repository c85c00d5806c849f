//! Answers whose bodies are made a chunk at a time.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, stream};
use hyper::body::{Body, Frame};

/// Without this, nginx passes on nothing until its buffer is full.
const UNBUFFERED: (&str, &str) = ("x-accel-buffering", "no");

/// A chunk, and whether it is known to be the last.
pub(crate) type Part = (Bytes, bool);

/// An answer whose chunks add up to `length` bytes.
pub(crate) fn of_length(
    content_type: &'static str,
    length: usize,
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> Response {
    let mut sent = 0;
    let parts = chunks.map(move |chunk| {
        sent += chunk.len();
        (chunk, sent == length)
    });
    ([(CONTENT_LENGTH, length)], respond(content_type, parts.boxed())).into_response()
}

/// An answer whose chunks must reach the client as they are made.
pub(crate) fn unbuffered(
    content_type: &'static str,
    parts: impl Stream<Item = Part> + Send + 'static,
) -> Response {
    ([UNBUFFERED], respond(content_type, parts.boxed())).into_response()
}

/// An unbuffered answer that is aborted when its chunks end, so that every client reports an error.
/// HTTP/1.1 then closes the connection with no last chunk, and HTTP/2 resets the stream.
pub(crate) fn endless(
    content_type: &'static str,
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> Response {
    let abort = stream::iter([Err("the stream cannot go on")]);
    let body = axum::body::Body::from_stream(chunks.map(Ok).chain(abort));
    ([UNBUFFERED], uncached(content_type, body)).into_response()
}

fn respond(content_type: &'static str, parts: BoxStream<'static, Part>) -> Response {
    uncached(content_type, axum::body::Body::new(Parts { parts, has_ended: false }))
}

fn uncached(content_type: &'static str, body: axum::body::Body) -> Response {
    ([(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")], body).into_response()
}

/// A body that says when it has ended. With a mere stream, HTTP/2 would send an empty frame after
/// the last chunk, which costs the node a write and the client a wake-up.
struct Parts {
    parts: BoxStream<'static, Part>,
    has_ended: bool,
}

impl Body for Parts {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let part = ready!(self.parts.poll_next_unpin(context));
        self.has_ended = part.as_ref().is_none_or(|(_, is_last)| *is_last);
        Poll::Ready(part.map(|(chunk, _)| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended
    }
}
