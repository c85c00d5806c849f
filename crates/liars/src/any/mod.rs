//! Lies that fit no one part.

mod garble;
mod replay;
mod rival;
mod twins;

pub(crate) use garble::Garble;
pub(crate) use replay::Replay;
pub(crate) use rival::Rival;
pub(crate) use twins::Twins;
