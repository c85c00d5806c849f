//! What a total's query string asks for.

use std::time::Duration;

use serde::Deserialize;
use stillframe_totals::{Decimal, Formula};
use utoipa::IntoParams;

use crate::failure::Failure;
use crate::operations::default_timeout;
use crate::request::Millis;

const MAX_AGE_MS_MAX: u64 = 7 * 24 * 3600 * 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct TotalQuery {
    /// A JSON pointer to the number in each value, such as `/free_kw`. Empty for values that are bare numbers.
    #[param(pattern = "^(/([^~/]|~[01])*)*$", max_length = 256)]
    field: String,
    /// Adds only these slots, such as `0-19,40`.
    slots: Option<String>,
    /// Also gives a total for each value of this label of the roster, such as `region`.
    by: Option<String>,
    /// A lower number is not added.
    #[param(value_type = Option<f64>)]
    min: Option<String>,
    /// A higher number is not added.
    #[param(value_type = Option<f64>)]
    max: Option<String>,
    /// A label that has each site's own bound. A number that is farther from zero is not added.
    bound_by: Option<String>,
    /// A value is added only if the node knows that it took effect at most this long ago.
    #[param(minimum = 1, maximum = 604_800_000)]
    max_age_ms: Option<u64>,
    /// First waits for a later round than this, for up to half of the timeout and 5 s at most.
    pub after: Option<u64>,
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
    #[param(ignore, value_type = Option<u64>)]
    pub interval_ms: Option<Millis<0>>,
}

/// A query that has been checked, as far as it can be without the roster.
#[derive(Clone)]
pub(crate) struct Question {
    pub formula: Formula,
    pub slots: Option<String>,
    pub max_age: Option<Duration>,
    pub limit: Duration,
}

impl TotalQuery {
    pub fn question(&self) -> Result<Question, Failure> {
        let number = |key: &str, text: &Option<String>| {
            let parsed = text.as_deref().map(str::parse::<Decimal>).transpose();
            parsed.map_err(|why| Failure::bad_request(format!("{key} is wrong: {why}")))
        };
        let (min, max) = (number("min", &self.min)?, number("max", &self.max)?);
        if min.zip(max).is_some_and(|(min, max)| min > max) {
            return Err(Failure::bad_request("min is above max, so no number could be added"));
        }
        if self.max_age_ms.is_some_and(|age| !(1..=MAX_AGE_MS_MAX).contains(&age)) {
            return Err(Failure::bad_request(format!("max_age_ms must be 1 to {MAX_AGE_MS_MAX}")));
        }
        // A host list's headings become labels in lower case.
        let heading = |text: &Option<String>| text.as_ref().map(|it| it.trim().to_lowercase());
        let field = self.field.parse().map_err(Failure::bad_request)?;
        Ok(Question {
            formula: Formula {
                field,
                min,
                max,
                by: heading(&self.by),
                bound_by: heading(&self.bound_by),
            },
            slots: self.slots.clone(),
            max_age: self.max_age_ms.map(Duration::from_millis),
            limit: self.timeout_ms.0,
        })
    }
}
