//! Errors as clients see them.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use stillframe_client::wire::{Belated, Problem};

use crate::handle::Stopped;

#[derive(Clone, Debug)]
pub struct Failure(StatusCode, Problem);

impl Failure {
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        Self(status, Problem { error: code.into(), message: message.to_string() })
    }

    pub fn belated(self) -> Belated {
        Belated { status: self.0.as_u16(), error: self.1.error, message: self.1.message }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }
}

/// Only for a request that has had no effect.
impl From<Stopped> for Failure {
    fn from(stopped: Stopped) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "stopped", stopped)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge =
            (self.0 == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (self.0, challenge, Json(self.1)).into_response()
    }
}
