//! What a caller asks of its site, and what it is told.

use crate::Amount;

pub type CallId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// `is_repeatable` says that the caller chose the claim's id.
    Reserve { amount: Amount, is_repeatable: bool },
    /// Lowers a claim to `keep`. It names what stays and not what goes, so that a repeat frees no more.
    GiveBack { keep: Amount },
}

/// How long a caller will still wait for rivals. Only its time can tell a slow rival from a dead one:
/// rounds go by at any speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Haste {
    #[default]
    Patient,
    /// It takes what they leave, but keeps its turn: slow ones have had no time to step back.
    Firm,
    /// It takes what they leave, and makes way for claims that fit there.
    Impatient,
    /// It would rather be refused than wait.
    Out,
    /// It has no time to step back before it is refused.
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// It rests on the view of the last [`Desk::advance`](crate::Desk::advance).
    Granted,
    Refused(Refusal),
    /// The claim is saved at this amount.
    Kept(Amount),
    /// The id is that of a claim for this other amount.
    OtherAmount(Amount),
    /// There is no such claim to give back.
    Unknown,
    /// The site has no room to list the claim.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the pool has less than that left in this period")]
    Limit,
    #[error("this site's rating has less than that left in this period")]
    Rating,
    #[error("this site no longer lists this period, so it counts at its full rating there")]
    Dropped,
    #[error(
        "a new key or a disaster has put this period in doubt. The operator can name the first that \
         is free of it, with `stillframe roster settle`"
    )]
    InDoubt,
    #[error("this site's key has been misused, so its claims are unknown: replace the key")]
    Lying,
    #[error("other claims had neither won nor stepped back when the time ran out")]
    Contested,
    #[error("the claim with this id has been given back")]
    GivenBack,
    #[error(
        "it does not fit now, but the node may have granted it before it restarted, so it still \
         counts. Give it back unless it was sold"
    )]
    Unsure,
}

impl Refusal {
    /// Its name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Limit => "limit",
            Self::Rating => "rating",
            Self::Dropped => "dropped",
            Self::InDoubt => "in_doubt",
            Self::Lying => "lying",
            Self::Contested => "contested",
            Self::GivenBack => "given_back",
            Self::Unsure => "unsure",
        }
    }
}
