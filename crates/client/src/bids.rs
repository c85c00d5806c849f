//! What the HTTP API sends about bids.

use serde::{Deserialize, Deserializer, Serialize};

use crate::pools::{optional_id, optional_whole, period, wholes, yes};

/// Amounts of one pool, in periods that follow each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub pool: String,
    /// The first period. From 2⁵³ on it may be text.
    #[serde(with = "period")]
    #[cfg_attr(feature = "utoipa", schema(schema_with = period::schema))]
    pub from: u64,
    /// One for each period. A 0 claims nothing.
    #[serde(deserialize_with = "wholes")]
    #[cfg_attr(feature = "utoipa", schema(min_items = 1, max_items = 4096))]
    pub amounts: Vec<u64>,
}

impl Leg {
    pub fn new(pool: &str, from: u64, amounts: impl IntoIterator<Item = u64>) -> Self {
        Self { pool: pool.into(), from, amounts: amounts.into_iter().collect() }
    }
}

/// Asks for all of its legs, or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Bid {
    /// Calls to one site with the same id are one bid. Without an id, each call is a new one. Every
    /// site can read it.
    #[serde(default, deserialize_with = "optional_id", skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "utoipa", schema(min_length = 1, max_length = 200))]
    pub id: Option<String>,
    #[cfg_attr(feature = "utoipa", schema(min_items = 1, max_items = 256))]
    pub legs: Vec<Leg>,
    /// Whether a grant comes with its receipt, which holds every site's claims.
    #[serde(default = "yes")]
    pub receipt: bool,
}

impl Bid {
    pub fn new(id: impl ToString, legs: impl IntoIterator<Item = Leg>) -> Self {
        Self { id: Some(id.to_string()), legs: legs.into_iter().collect(), receipt: true }
    }
}

/// The answer to a [`Bid`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[must_use = "sell only if `granted` is true"]
pub struct Decision {
    /// The site may sell all of the legs.
    pub granted: bool,
    pub slot: u32,
    /// The caller's, or else one that the node drew. Giving back takes it.
    pub id: String,
    pub legs: Vec<Leg>,
    /// Why it was not granted, as a code that `docs/reservations.md` lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The same in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// The periods in which it did not fit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub short: Vec<Short>,
    /// What the site signed for a grant, in base64. `stillframe verify` checks the saved answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Short {
    pub pool: String,
    #[serde(with = "period")]
    #[cfg_attr(feature = "utoipa", schema(schema_with = period::schema))]
    pub period: u64,
    pub asked: u64,
    /// The most that the bid could have had there.
    pub free: u64,
    pub reason: String,
}

/// Says what stays of a bid, so it is safe to repeat. With neither field, nothing does. Periods that are
/// over by the pool's calendar stay as they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Keep {
    /// The most that stays in any period which `legs` does not name. If only `legs` is given, those
    /// periods stay as they are.
    #[serde(default, deserialize_with = "optional_whole", skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "utoipa", schema(nullable = false))]
    pub keep: Option<u64>,
    /// The most that stays in these periods.
    #[serde(default, deserialize_with = "not_null", skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "utoipa", schema(nullable = false))]
    pub legs: Option<Vec<Leg>>,
}

/// A program that has lost its figures must not give everything back.
fn not_null<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Vec<Leg>>, D::Error> {
    Vec::deserialize(from).map(Some)
}

impl Keep {
    pub const NOTHING: Self = Self { keep: None, legs: None };

    /// No more than this in each period.
    pub fn at_most(amount: u64) -> Self {
        Self { keep: Some(amount), legs: None }
    }

    /// No more than this in these periods, and all in the others.
    pub fn within(legs: impl IntoIterator<Item = Leg>) -> Self {
        Self { keep: None, legs: Some(legs.into_iter().collect()) }
    }
}

/// The answer to a [`Keep`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Remainder {
    pub slot: u32,
    pub id: String,
    /// What the bid still holds, in all of `legs` together. It never rises.
    pub kept: u64,
    /// The same by period. They leave out any period that the site no longer lists.
    pub legs: Vec<Leg>,
    /// More may have stayed in periods that the site no longer lists.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
    /// What stays may never have been granted, or is in doubt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsure: bool,
    /// What the site signed, in base64. `stillframe verify` checks the saved answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// What a site holds, in a fresh scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Holdings {
    pub round: u64,
    pub slot: u32,
    pub bids: Vec<Holding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
pub struct Holding {
    /// Null for a reservation of which the site has kept only a hash of the id.
    pub id: Option<String>,
    /// What it holds now. They leave out any period that the site no longer lists.
    pub legs: Vec<Leg>,
    /// `granted`, or `kept` for what stays of a grant. Sell nothing of one that is `unsure`, as all are
    /// after a restart until you repeat them.
    pub state: String,
    /// It was made with `/v1/reserve`.
    pub reservation: bool,
}
