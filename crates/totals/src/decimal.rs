//! Fixed-point numbers, whose sums are exact in any order.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

const PLACES: i64 = 12;
const ONE: u128 = 10u128.pow(PLACES as u32);

/// A number with 12 decimal places. In JSON it is a number, with all of its digits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema), schema(value_type = f64))]
pub struct Decimal(pub(crate) i128);

impl Decimal {
    /// 10²⁰. One site's number must be nearer to zero than this, so that no sum can overflow.
    pub(crate) const TERM_LIMIT: Self = Self(10i128.pow(20) * ONE as i128);

    /// The nearest floating-point number.
    pub fn to_f64(self) -> f64 {
        self.to_string().parse().expect("a decimal is written as a float is")
    }

    /// Reads such as `-12`, `0.5` and `1.5e3`. Further places are rounded, halves away from zero.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = whole.bytes().chain(fraction.bytes());
        if whole.len() + fraction.len() == 0 || !digits.clone().all(|it| it.is_ascii_digit()) {
            return None;
        }
        // How many digits there are down to the last place, if zeros follow the given ones.
        let mut left = whole.len() as i64 + i64::from(exponent.parse::<i32>().ok()?) + PLACES;
        let mut units = 0i128;
        for digit in digits.map(|it| i128::from(it - b'0')) {
            if left <= 0 {
                return Some(Self(sign * units.checked_add((left == 0 && digit >= 5).into())?));
            }
            (units, left) = (units.checked_mul(10)?.checked_add(digit)?, left - 1);
        }
        let scale = if units == 0 { 1 } else { 10i128.checked_pow(left.try_into().ok()?)? };
        Some(Self(sign * units.checked_mul(scale)?))
    }
}

impl From<i64> for Decimal {
    fn from(whole: i64) -> Self {
        Self(i128::from(whole) * ONE as i128)
    }
}

impl FromStr for Decimal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text.trim()).ok_or_else(|| {
            format!("{text:?} is not a number such as 600, -2.5 or 1e6, or it is too large")
        })
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (whole, fraction) = (self.0.unsigned_abs() / ONE, self.0.unsigned_abs() % ONE);
        let text = format!("{whole}.{fraction:0places$}", places = PLACES as usize);
        f.pad_integral(self.0 >= 0, "", text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl fmt::Debug for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.to_string()).map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(deserializer)?.get().parse().map_err(de::Error::custom)
    }
}
