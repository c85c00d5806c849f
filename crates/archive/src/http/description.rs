//! The OpenAPI description of the routes, and the rows that only it and the exports name.

use serde::Serialize;
use stillframe_client::Totals;
use stillframe_client::history::{Gap, LedgerRow, Time};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, ToSchema};

#[derive(OpenApi)]
#[openapi(info(title = "Stillframe archive"), security((), ("token" = [])))]
#[openapi(components(schemas(stillframe_client::history::RowFormat, Time)))]
struct Description;

/// All but the routes.
pub fn outline() -> utoipa::openapi::OpenApi {
    let mut outline = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    outline.components.get_or_insert_default().add_security_scheme("token", bearer);
    outline
}

/// One line of a slot's series.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum ValueRow {
    Value {
        seen_at: Time,
        round: u64,
        seq: u64,
        /// In base64.
        #[schema(required)]
        value: Option<String>,
        /// Each of `equivocated`, `void`, `lost` and `retired` that holds.
        #[serde(flatten)]
        marks: std::collections::BTreeMap<&'static str, bool>,
    },
    #[expect(dead_code, reason = "the walk writes it")]
    Gap(GapRow),
}

/// One line of a series of totals.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum TotalsRow {
    Totals {
        seen_at: Time,
        #[serde(flatten)]
        totals: Box<Totals>,
    },
    #[expect(dead_code, reason = "the walk writes it")]
    Gap(GapRow),
}

/// One line of a ledger's export.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum LedgerLine {
    Row(LedgerRow),
    Gap(GapRow),
}

#[derive(Serialize, ToSchema)]
pub struct GapRow {
    pub gap: Gap,
}
