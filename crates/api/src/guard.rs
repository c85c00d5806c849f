//! Decides who may use the port.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use stillframe_core::crypto::Digest;
use subtle::ConstantTimeEq;

use crate::failure::Failure;
use crate::page;

/// These say nothing about the cluster, and the page must load before it can ask for the token.
fn is_public(path: &str) -> bool {
    ["/healthz", "/openapi.json"].contains(&path) || page::FILES.iter().any(|file| file.0 == path)
}

pub(crate) async fn guard(
    State(token): State<Option<Digest>>,
    request: Request,
    next: Next,
) -> Response {
    match refusal(token, &request) {
        Some(refusal) => refusal,
        None => next.run(request).await,
    }
}

fn refusal(token: Option<Digest>, request: &Request) -> Option<Response> {
    let forbid =
        |message| Some(Failure::new(StatusCode::FORBIDDEN, "forbidden", message).into_response());
    let host = request.uri().authority().map(Authority::as_str).or(header(request, HOST));

    // A browser names the page behind every request that could write.
    let is_own = |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
    if !header(request, ORIGIN).is_none_or(is_own) {
        return forbid("web pages from other origins may not use a node");
    }
    match token {
        // A page can point its own domain at loopback, which makes the node its own origin.
        None if !host.is_none_or(is_beyond_dns) => forbid(
            "without a token, a node answers only to `localhost` or an IP address: use one in the URL",
        ),
        Some(token) if !is_public(request.uri().path()) && !shows(request, token) => {
            let message = "the token is missing or wrong: send `Authorization: Bearer <token>`, \
                           or give a command --token-file";
            let failure = Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
            Some(([(WWW_AUTHENTICATE, "Bearer")], failure).into_response())
        }
        _ => None,
    }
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

fn shows(request: &Request, token: Digest) -> bool {
    let credentials = header(request, AUTHORIZATION).and_then(|value| value.split_once(' '));
    credentials.is_some_and(|(scheme, shown)| {
        scheme.eq_ignore_ascii_case("bearer")
            && Digest::of(shown.trim().as_bytes()).0.ct_eq(&token.0).into()
    })
}
