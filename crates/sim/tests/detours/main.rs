//! A fleet large enough to have collectors, hubs and relays finds its way around those that fail it.

mod ballots;
mod collectors;
mod cutters;
mod fleet;
mod penalties;
mod polls;
mod stand_ins;
mod values;
mod views;
