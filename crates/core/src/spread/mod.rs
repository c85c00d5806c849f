//! Carries each owner's newest signed value to every node.
//!
//! Values are pushed along the grid. Every relay is an untrusted shortcut: a node that is left
//! waiting picks another source, and fetches what it lacks from whoever named it.
//!
//! A bundle comes from one of the `sources`, through `intake` into the `pool`, and leaves by `relay`.
//! `gaps`, `lateness` and `forgeries` judge the sources, and `crowding` evens out their load. `fetch` and
//! `supply` are the two ends of a fetch. `delta`, `turns` and `skipping` spare slow links. `evidence` and
//! `ahead` draw conclusions from what arrives: that an owner lies, or that a round has been missed.

mod ahead;
mod crowding;
mod delta;
mod evidence;
mod fetch;
mod forgeries;
mod gaps;
mod intake;
mod lateness;
mod pool;
mod relay;
mod skipping;
mod sources;
mod supply;
mod turns;

pub use delta::Delta;
pub(crate) use forgeries::Forgeries;
pub(crate) use gaps::lacks_nearly_all;
pub(crate) use pool::{Check, Held, Pool};
pub(crate) use relay::Relay;
pub(crate) use sources::Sources;
pub(crate) use supply::Supply;

/// Values travel in messages of about this size at most.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// What an entry costs on the wire beside its value.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 80;
