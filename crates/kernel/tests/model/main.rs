//! A model check of the real kernel, at n = 4, f = 1.
//!
//! Three members run a [`Kernel`](stillframe_kernel::Kernel). The fourth signs anything, so two
//! correct shares make a quorum. `steps` has what the adversary can do, `promises` what must hold,
//! and `searches` the bounds. `refusals`, `misuse` and `salvage` try single calls that no search makes.

mod annexes;
mod choices;
mod cluster;
mod confirmations;
mod convictions;
mod copies;
mod dates;
mod doubts;
mod feeds;
mod fleet;
mod gateways;
mod guests;
mod hosts;
mod last_rounds;
mod light_entries;
mod member;
mod misuse;
mod overruns;
mod promises;
mod refusals;
mod salvage;
mod search;
mod searches;
mod steps;
mod successors;
mod table;
mod takes;
mod twins;
mod wear;
mod world;
