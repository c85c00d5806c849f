//! Fleets whose sites are behind their routers.

pub use stillframe_sim::nat::{Lie, NAT_FORGETS_AFTER, Net};
pub use stillframe_sim::stalls::relays::{fleet, serves, wire};
