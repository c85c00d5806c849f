//! A fleet large enough to have heads and relays finds its way around those that fail it.

mod fleet;
mod heads;
mod leads;
mod penalties;
mod polls;
mod succession;
mod values;
