//! Floors: a client says which round it has seen, and is served from no lower one.
//!
//! Nothing signs a floor. So it holds up only its own request, and the node keeps no trace of it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use stillframe_client::wire::{BEHIND, FLOOR_HEADER, FLOORS_MAX, Floor};
use stillframe_core::Snapshot;
use stillframe_core::lattice::Round;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::{ArrayBuilder, HeaderBuilder, ObjectBuilder, OpenApi, RefOr, Type};

use crate::app::App;
use crate::backlog::{Arrival, Wait};
use crate::chosen::{self, Chosen};
use crate::failure::Failure;
use crate::handle::Stopped;
use crate::line::Turn;

/// The header of an answer that names its cluster and its round.
pub(crate) type Naming = [(&'static str, String); 1];

/// Adds the header to the routes that take a [`Demand`].
pub(crate) fn describe(api: &mut OpenApi) {
    let one = ObjectBuilder::new().schema_type(Type::String);
    let one = one.pattern(Some("^[0-9a-fA-F]{32}\\.[0-9]{1,19}$")).build();
    let list =
        ArrayBuilder::new().items(one.clone()).min_items(Some(1)).max_items(Some(FLOORS_MAX));
    let asked = (ParameterBuilder::new().name(FLOOR_HEADER).parameter_in(ParameterIn::Header))
        .description(Some("For each cluster, the highest `CLUSTER.ROUND` from this address"))
        .schema(Some(list))
        .build();
    let named = (HeaderBuilder::new().schema(Some(one)))
        .description(Some("`CLUSTER.ROUND`, which the node has reached"))
        .build();
    for route in [
        "slot",
        "scan",
        "update-then-scan",
        "watch",
        "total",
        "total/watch",
        "reserve",
        "give-back",
        "free",
        "bids",
        "bids/{id}/give-back",
        "pools",
        "pools/{name}",
    ] {
        let path = api.paths.paths.get_mut(&format!("/v1/{route}")).expect("the route exists");
        for operation in [&mut path.get, &mut path.put, &mut path.post].into_iter().flatten() {
            operation.parameters.get_or_insert_default().push(RefOr::T(asked.clone()));
            if let Some(RefOr::T(answer)) = operation.responses.responses.get_mut("200") {
                answer.headers.insert(FLOOR_HEADER.into(), RefOr::T(named.clone()));
            }
        }
    }
}

/// The lowest round that a request accepts, and what it has lost of its time.
pub(crate) struct Demand {
    pub wait: Wait,
    floor: Floor,
    /// The round of a fresh view that was too low, while the node has not got further.
    stuck_at: Option<Round>,
}

impl FromRequestParts<Arc<App>> for Demand {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, Failure> {
        let wrong =
            |why| Failure::bad_request(format!("the {FLOOR_HEADER} header is wrong: {why}"));
        let lists = parts.headers.get_all(FLOOR_HEADER).iter();
        let floors = lists.flat_map(|list| list.to_str().unwrap_or_default().split(','));
        let floors = floors.take(FLOORS_MAX + 1).map(|floor| floor.trim().parse());
        let floors: Vec<Floor> = floors.collect::<Result<_, _>>().map_err(wrong)?;
        if floors.len() > FLOORS_MAX {
            return Err(Failure::bad_request(format!("a request has at most {FLOORS_MAX} floors")));
        }
        let floor = Floor { cluster: app.cluster, round: Floor::round_in(&floors, app.cluster) };
        let wait = parts.extensions.remove().map(Arrival::wait).unwrap_or_default();
        Ok(Self { wait, floor, stuck_at: None })
    }
}

impl Demand {
    /// For a scan that no client has a floor for.
    pub fn none(app: &App) -> Self {
        let floor = Floor { cluster: app.cluster, round: 0 };
        Self { wait: Wait::default(), floor, stuck_at: None }
    }

    pub fn round(&self) -> Round {
        self.floor.round
    }

    pub fn naming(&self, round: Round) -> Naming {
        [(FLOOR_HEADER, Floor { round, ..self.floor }.to_string())]
    }

    /// For an answer whose head leaves before its views: names the highest round that the node has.
    pub fn naming_so_far(&self, app: &App) -> Naming {
        self.naming(self.round().max(app.handle.highest_round()))
    }

    /// A fresh view that is not below the floor. An update gives up its `turn` once it is known to
    /// have a long wait, since a proxy may have put other clients' updates behind it.
    pub async fn scan(
        &mut self,
        app: &App,
        chosen: &Chosen,
        turn: &mut Option<Turn>,
    ) -> Result<Arc<Snapshot>, Stopped> {
        loop {
            let fresh = app.gate.scan(chosen).await?;
            if fresh.round() >= self.round() {
                return Ok(fresh);
            }
            (self.stuck_at, *turn) = (Some(fresh.round()), None);
            drop(fresh);
            app.handle.reach_round(self.round()).await?;
            self.stuck_at = None;
        }
    }

    /// Waits until the node holds a view that is not below the floor.
    pub async fn reach(&mut self, app: &App, turn: &mut Option<Turn>) -> Result<(), Stopped> {
        if app.handle.highest_round() < self.round() {
            self.scan(app, &chosen::none(), turn).await?;
        }
        Ok(())
    }

    /// For a request that has missed its `limit`: fails if the floor was the cause.
    pub fn check(&self, limit: Duration) -> Result<(), Failure> {
        let (Some(own), floor) = (self.stuck_at, self.round()) else { return Ok(()) };
        let message = format!(
            "The client has seen round {floor}, but the node's quorum was at round {own} and did \
             not get there in {limit:?}. If sites were restored from backups, start the rest of the \
             fleet, or give them the current roster.toml."
        );
        Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, BEHIND, message))
    }
}
