//! Lattice agreement over sealed entries (R6 to R8).

mod catch_up;
mod certifier;
mod chain;
mod lock;
mod proposer;
mod voter;

pub(crate) use catch_up::CatchUp;
pub(crate) use certifier::Certifier;
pub(crate) use chain::Chain;
pub(crate) use lock::{Contents, Lock};
pub(crate) use proposer::Proposer;
