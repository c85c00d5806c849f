//! Lies of hubs, and of members that pass entries along the grid.

mod besiege;
mod censor_scanner;
mod corrupt;
mod delay;
mod false_alarm;
mod offbeat;
mod skim;
mod spoil_sums;
mod swallow;

pub(crate) use besiege::Besiege;
pub(crate) use censor_scanner::CensorScanner;
pub(crate) use corrupt::Corrupt;
pub(crate) use delay::Delay;
pub(crate) use false_alarm::FalseAlarm;
pub(crate) use offbeat::Offbeat;
pub(crate) use skim::Skim;
pub(crate) use spoil_sums::SpoilSums;
pub(crate) use swallow::Swallow;

use stillframe_core::Message;
use stillframe_core::message::Read;

use crate::context::Context;

/// Whether this member is passing `message` on for others.
fn is_relayed(cx: &Context, message: &Message) -> bool {
    match message {
        Message::Bundle(bundle) => bundle.iter().any(|entry| entry.slot != cx.me),
        Message::Read(Read::Report(_))
        | Message::Seal(_)
        | Message::Certificate(_)
        | Message::Supply { .. }
        | Message::Proofs(_) => true,
        _ => false,
    }
}
