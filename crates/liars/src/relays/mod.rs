//! Lies of heads, and of members that pass entries along the grid.

mod corrupt;
mod delay;
mod false_alarm;
mod offbeat;
mod skim;
mod swallow;

pub(crate) use corrupt::Corrupt;
pub(crate) use delay::Delay;
pub(crate) use false_alarm::FalseAlarm;
pub(crate) use offbeat::Offbeat;
pub(crate) use skim::Skim;
pub(crate) use swallow::Swallow;

use stillframe_core::Message;
use stillframe_core::message::{Addressee, Route};

/// Whether the sender is passing `message` on for others.
fn is_relayed(message: &Message) -> bool {
    match message {
        Message::Bundle { level, .. } => *level > 0,
        Message::Sum { sum, .. } => sum.signers.len() > 1,
        Message::Call(_, Route::FromHead { .. })
        | Message::Ask(_, Addressee::LeadForRow)
        | Message::Won(_)
        | Message::PollRow(_)
        | Message::Questions { .. }
        | Message::RowTags(_)
        | Message::PollResult { .. }
        | Message::Entries(_)
        | Message::Evidence(_) => true,
        _ => false,
    }
}
