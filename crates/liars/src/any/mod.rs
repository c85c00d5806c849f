//! Lies that fit no one part.

mod garble;
mod replay;
mod twins;

pub(crate) use garble::Garble;
pub(crate) use replay::Replay;
pub(crate) use twins::Twins;
