//! Reads a request's query and body.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use stillframe_client::wire::{TIMEOUT_MS_MAX, VALUE_BYTES_MAX};
use stillframe_core::crypto::Digest;
use tokio::time::timeout;

use crate::account::{Account, Charge};
use crate::connection::Held;
use crate::failure::Failure;
use crate::line::Turn;

const _: () = assert!(VALUE_BYTES_MAX == stillframe_core::VALUE_BYTES_MAX);

/// How long the rest of a refused value is read and thrown away.
const LINGER: Duration = Duration::from_secs(5);

/// A query string, whose faults are reported as JSON.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        Self::of(&parts.uri)
    }
}

impl<T: DeserializeOwned> Params<T> {
    pub fn of(uri: &Uri) -> Result<Self, Failure> {
        let query = Query::try_from_uri(uri).map_err(|fault| {
            let cause = std::error::Error::source(&fault).unwrap_or(&fault);
            Failure::bad_request(format!("the query string is wrong: {cause}"))
        });
        Ok(Self(query?.0))
    }
}

/// A span of `MIN` ms to ten minutes.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u64")]
pub struct Millis<const MIN: u64>(pub Duration);

impl<const MIN: u64> TryFrom<u64> for Millis<MIN> {
    type Error = String;

    fn try_from(millis: u64) -> Result<Self, String> {
        let fits = (MIN..=TIMEOUT_MS_MAX).contains(&millis);
        fits.then_some(Self(Duration::from_millis(millis)))
            .ok_or_else(|| format!("it must be {MIN} to {TIMEOUT_MS_MAX}"))
    }
}

/// An update's fence, in the range of the OpenAPI description's `int64`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "i64")]
pub(crate) struct FenceNumber(pub u64);

impl TryFrom<i64> for FenceNumber {
    type Error = &'static str;

    fn try_from(fence: i64) -> Result<Self, Self::Error> {
        fence.try_into().map(Self).map_err(|_| "it must not be negative")
    }
}

/// A view's hash, written in hex.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct ViewId(pub Digest);

impl TryFrom<String> for ViewId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let hash = hex::FromHex::from_hex(text);
        hash.map(|hash| Self(Digest(hash))).map_err(|_| "it must be a view's `id`: 64 hex digits")
    }
}

/// An update whose value has not been read yet.
pub(crate) struct Upload {
    body: Body,
    pub account: Account,
    turn: Turn,
    held: Held,
    /// What it is called, and the most that it may take.
    limit: (&'static str, usize),
}

impl<S: Sync> FromRequest<S> for Upload {
    type Rejection = Failure;

    async fn from_request(mut request: Request, _: &S) -> Result<Self, Failure> {
        let extensions = request.extensions_mut();
        let ((account, turn), held) = extensions
            .remove()
            .zip(extensions.remove())
            .zip(extensions.remove())
            .expect("the server adds them to every request that can write");
        Ok(Self {
            body: request.into_body(),
            account,
            turn,
            held,
            limit: ("value", VALUE_BYTES_MAX),
        })
    }
}

impl Upload {
    /// For a body that is a change of the roster, of up to so many bytes.
    pub fn of_change(self, bytes_max: usize) -> Self {
        Self { limit: ("change", bytes_max), ..self }
    }

    /// The value, once the connection's earlier updates have gone.
    pub async fn receive(self) -> Result<Bytes, Failure> {
        let (value, turn, _charge) = self.read().await?;
        turn.wait().await;
        Ok(value)
    }

    /// The value, as soon as it has arrived. The connection's later updates wait for the turn.
    pub async fn read(self) -> Result<(Bytes, Turn, Option<Charge>), Failure> {
        let Self { mut body, account, turn, held, limit } = self;
        let mut value = Vec::new();
        let mut charge = None;
        loop {
            let length = body.size_hint().lower().saturating_add(value.len() as u64);
            if length > limit.1 as u64 {
                return Err(too_large(body, held, limit));
            }
            let Some(frame) = body.frame().await else { break };
            let frame = frame.map_err(|error| {
                Failure::bad_request(format!(
                    "the request's body is cut short or malformed: {error}"
                ))
            })?;
            // A copy, so that the value does not keep the connection's buffer alive.
            let part = frame.into_data().unwrap_or_default();
            let size = value.len() + part.len();
            let stated = body
                .size_hint()
                .upper()
                .map_or(usize::MAX, |rest| size.saturating_add(rest as usize));
            value.reserve_exact(size.next_power_of_two().min(stated) - value.len());
            value.extend_from_slice(&part);
            charge = Some(account.charge_bytes(value.capacity()));
        }
        Ok((value.into_boxed_slice().into(), turn, charge))
    }
}

fn too_large(mut body: Body, held: Held, (name, bytes_max): (&str, usize)) -> Failure {
    // Many clients read no answer until they have sent everything.
    tokio::spawn(timeout(LINGER, async move {
        let _held = held;
        while let Some(Ok(_)) = body.frame().await {}
    }));
    let message = format!("a {name} holds at most {bytes_max} bytes, and this one is larger");
    Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "value_too_large", message)
}
