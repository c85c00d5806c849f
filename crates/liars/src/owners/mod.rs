//! Lies about a member's own slot, told anew in every round.

mod bad_delta;
mod bad_signature;
mod bloat;
mod equivocate;
mod half_spread;
mod launder;
mod plead;
mod scrawl;
mod self_grant;
mod stale_seq;
mod trickle;
mod withhold;

pub(crate) use bad_delta::BadDelta;
pub(crate) use bad_signature::BadSignature;
pub(crate) use bloat::Bloat;
pub(crate) use equivocate::{Equivocate, Tie};
pub(crate) use half_spread::HalfSpread;
pub(crate) use launder::Launder;
pub(crate) use plead::Plead;
pub(crate) use scrawl::Scrawl;
pub(crate) use self_grant::SelfGrant;
pub(crate) use stale_seq::StaleSeq;
pub(crate) use trickle::Trickle;
pub(crate) use withhold::Withhold;
