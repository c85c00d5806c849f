//! Lies that only the lead can tell.

mod abandon;
mod censor_scanner;
mod censor_slot;
mod dawdle;
mod forge;
mod fork;
mod hide;
mod hoard;
mod miscode;
mod stall;

pub(crate) use abandon::Abandon;
pub(crate) use censor_scanner::CensorScanner;
pub(crate) use censor_slot::CensorSlot;
pub(crate) use dawdle::Dawdle;
pub(crate) use forge::Forge;
pub(crate) use fork::Fork;
pub(crate) use hide::Hide;
pub(crate) use hoard::Hoard;
pub(crate) use miscode::Miscode;
pub(crate) use stall::Stall;
