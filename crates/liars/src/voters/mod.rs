//! Lies in a member's replies.

mod silent;

pub(crate) use silent::Silent;
