//! What another service needs to answer as a node does. [`Server::for_routes`](crate::Server::for_routes)
//! gives it a node's port, with its tokens, TLS and limits.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use stillframe_client::Choice;
use stillframe_core::lattice::Equivocation;
use stillframe_core::{Roster, Snapshot};

pub use crate::app::wrong_method;
use crate::chosen;
pub use crate::failure::Failure;
pub use crate::monitor::PROMETHEUS_TEXT;
pub use crate::operations::Detail;
use crate::operations::describe_under;
pub use crate::page::router_of as page_router;
use crate::prepared::Prepared;
pub use crate::request::{Millis, Params};
use crate::stream::Reader;
pub use crate::totals::PastTotals;

pub struct Routes {
    pub usual: Router,
    /// For `/readyz` without a token.
    pub probing: Router,
}

/// A client that has asked for a view, in JSON or CBOR.
pub struct Viewer(Reader);

impl<S: Sync> FromRequestParts<S> for Viewer {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Infallible> {
        Reader::from_request_parts(parts, state).await.map(Self)
    }
}

impl Viewer {
    /// The answer of a scan that returns `snapshot`. `roster` is its own, or a later one.
    pub fn answer(
        self,
        snapshot: &Arc<Snapshot>,
        roster: &Roster,
        evidence: Vec<Equivocation>,
        slots: Option<&Choice>,
        detail: Detail,
    ) -> Result<Response, Failure> {
        let chosen = slots.map(|choice| Arc::new(choice.iter().collect()));
        chosen::check_in(snapshot, &chosen)?;
        let (preamble, shown) = describe_under(roster, evidence, snapshot, &chosen, detail)?;
        Ok(self.0.answer(&preamble, shown, None, &Prepared::default()))
    }
}

/// Reads the query's `slots`.
pub fn choice_in(text: Option<&str>) -> Result<Option<Choice>, Failure> {
    text.map(|text| text.parse().map_err(chosen::no_such_slot)).transpose()
}
