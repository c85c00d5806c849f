//! Totals as they are answered.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;

use crate::Decimal;

/// Why a slot is not added. If several reasons hold, the first here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    Retired,
    Equivocated,
    Void,
    Lost,
    Unwritten,
    Stale,
    Undated,
    Invalid,
    Unbounded,
    TooLow,
    TooHigh,
}

/// The total of some slots. Each of them is in exactly one count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[non_exhaustive]
pub struct Sum {
    /// The exact sum of the counted slots' numbers.
    pub total: Decimal,
    /// How many slots were added.
    pub counted: u32,
    /// The value is not JSON, or has no number below 10²⁰ in size at the field.
    pub invalid: u32,
    /// The least number that was added.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub least: Option<Decimal>,
    /// The first slot that has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub least_slot: Option<u32>,
    /// The greatest number that was added.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub greatest: Option<Decimal>,
    /// The first slot that has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub greatest_slot: Option<u32>,
    /// The site has left the roster. This count and the later ones are left out if they are 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub retired: u32,
    /// The site's key has signed two values for one seq.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub equivocated: u32,
    /// The slot has no value at its seq.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub void: u32,
    /// A restart after a disaster lost the slot's newest value.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub lost: u32,
    /// The site's present key has written no value yet.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unwritten: u32,
    /// The value is older than `max_age_ms`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stale: u32,
    /// The node cannot tell whether the value is older than `max_age_ms`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub undated: u32,
    /// The site's label `bound_by` is missing, or is no number from 0 up.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unbounded: u32,
    /// The number is below `min`, or below the negative of the site's own bound.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub too_low: u32,
    /// The number is above `max`, or above the site's own bound.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub too_high: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Sum {
    /// How many slots were not added, for each reason, by the name that answers give it.
    pub fn excluded(&self) -> [(&'static str, u32); 11] {
        [
            ("retired", self.retired),
            ("equivocated", self.equivocated),
            ("void", self.void),
            ("lost", self.lost),
            ("unwritten", self.unwritten),
            ("stale", self.stale),
            ("undated", self.undated),
            ("invalid", self.invalid),
            ("unbounded", self.unbounded),
            ("too_low", self.too_low),
            ("too_high", self.too_high),
        ]
    }

    #[inline]
    pub(crate) fn take(&mut self, slot: u32, term: Result<Decimal, Exclusion>) {
        let count = match term {
            Ok(number) => {
                self.total.0 += number.0;
                if self.least.is_none_or(|least| number < least) {
                    (self.least, self.least_slot) = (Some(number), Some(slot));
                }
                if self.greatest.is_none_or(|greatest| number > greatest) {
                    (self.greatest, self.greatest_slot) = (Some(number), Some(slot));
                }
                &mut self.counted
            }
            Err(Exclusion::Retired) => &mut self.retired,
            Err(Exclusion::Equivocated) => &mut self.equivocated,
            Err(Exclusion::Void) => &mut self.void,
            Err(Exclusion::Lost) => &mut self.lost,
            Err(Exclusion::Unwritten) => &mut self.unwritten,
            Err(Exclusion::Stale) => &mut self.stale,
            Err(Exclusion::Undated) => &mut self.undated,
            Err(Exclusion::Invalid) => &mut self.invalid,
            Err(Exclusion::Unbounded) => &mut self.unbounded,
            Err(Exclusion::TooLow) => &mut self.too_low,
            Err(Exclusion::TooHigh) => &mut self.too_high,
        };
        *count += 1;
    }
}

/// The totals of one view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[non_exhaustive]
pub struct Totals {
    /// The view's round.
    pub round: u64,
    /// All the chosen slots.
    #[serde(flatten)]
    pub all: Sum,
    /// With `by`: those with each value of that label.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<BTreeMap<String, Sum>>,
    /// With `by`: those that lack the label, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ungrouped: Option<Sum>,
}

/// Reads the text twice, since a derived `flatten` would pass each number through a float.
impl<'de> Deserialize<'de> for Totals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Rest {
            round: u64,
            groups: Option<BTreeMap<String, Sum>>,
            ungrouped: Option<Sum>,
        }
        let text = Box::<RawValue>::deserialize(deserializer)?;
        let Rest { round, groups, ungrouped } =
            serde_json::from_str(text.get()).map_err(de::Error::custom)?;
        let all = serde_json::from_str(text.get()).map_err(de::Error::custom)?;
        Ok(Self { round, all, groups, ungrouped })
    }
}
