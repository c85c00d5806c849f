//! Decides who may use the port.

use std::net::IpAddr;

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderName, StatusCode};
use stillframe_core::crypto::Digest;
use subtle::ConstantTimeEq;

use crate::failure::Failure;
use crate::page;

type Request = axum::http::Request<hyper::body::Incoming>;

/// What a request may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Rights {
    None,
    Read,
    Write,
}

/// The tokens' hashes, so that comparing one reveals not even its length.
#[derive(Clone, Copy)]
pub(crate) struct Tokens {
    /// Without it, every request may write.
    pub write: Option<Digest>,
    pub read: Option<Digest>,
}

/// These say nothing about the cluster, and the page must load before it can ask for the token.
fn is_public(path: &str) -> bool {
    ["/healthz", "/openapi.json", "/v1/roster/challenge"].contains(&path)
        || page::FILES.iter().any(|file| file.0 == path)
}

/// The rights that `request` shows, and its answer if it is refused. `is_pass` says whether a token
/// is the operator's, and good for this request.
pub(crate) fn judge(
    tokens: Tokens,
    request: &Request,
    is_pass: impl Fn(&str) -> bool,
) -> (Rights, Option<Failure>) {
    let forbid = |code, message| Failure::new(StatusCode::FORBIDDEN, code, message);
    if let Some(message) = foreign_page(tokens, request) {
        return (Rights::None, Some(forbid("forbidden", message)));
    }
    let path = request.uri().path();
    let rights = match tokens.write {
        None if is_public(path) => Rights::None,
        None => Rights::Write,
        Some(token) if shows(request, token) => Rights::Write,
        Some(_) if tokens.read.is_some_and(|token| shows(request, token)) => Rights::Read,
        Some(_) if bearer(request).is_some_and(is_pass) => Rights::Write,
        Some(_) => Rights::None,
    };
    let refusal = match rights {
        Rights::None if !is_public(path) && path != "/readyz" => {
            let message = "the token is missing or wrong: send `Authorization: Bearer <token>`, \
                           or give a command --token-file";
            Some(Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
        }
        Rights::Read if !request.method().is_safe() => Some(forbid(
            "read_only",
            "this token can only read: to change anything, use the one in `api.token_file`",
        )),
        _ => None,
    };
    (rights, refusal)
}

/// Why `request` could have come from another site's web page.
fn foreign_page(tokens: Tokens, request: &Request) -> Option<&'static str> {
    let host = request.uri().authority().map(Authority::as_str).or(header(request, HOST));

    // A browser names the page behind every request that could write.
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
    if !header(request, ORIGIN).is_none_or(is_own) {
        return Some("web pages from other origins may not use a node");
    }
    // A page can point its own domain at loopback, which makes the node its own origin.
    (tokens.write.is_none() && !host.is_none_or(is_beyond_dns)).then_some(
        "without a token, a node answers only to `localhost` or an IP address: use one in the URL",
    )
}

/// A header that is not text reads as empty, which no check accepts.
fn header(request: &Request, name: HeaderName) -> Option<&str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_beyond_dns(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost")
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, token) = header(request, AUTHORIZATION)?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn shows(request: &Request, token: Digest) -> bool {
    bearer(request).is_some_and(|shown| Digest::of(shown.as_bytes()).0.ct_eq(&token.0).into())
}
