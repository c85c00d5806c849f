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
mod stifle;
mod usurp;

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
pub(crate) use stifle::Stifle;
pub(crate) use usurp::Usurp;

use std::sync::Arc;

use stillframe_core::message::Route;
use stillframe_core::{Message, NodeId};

use crate::context::Context;

/// If `message` is this member's own call, the same with a liar as the head of each row that has one.
fn with_lying_heads(
    cx: &Context,
    to: &[NodeId],
    message: &Message,
) -> Option<(Vec<NodeId>, Message)> {
    let Message::Call(signed, route @ (Route::ToHead { .. } | Route::Direct)) = message else {
        return None;
    };
    let liar_in = |row| cx.grid.row_members(row).iter().find(|id| cx.liars.contains(**id));
    let mut call = signed.call.clone();
    for (row, head) in call.heads.iter_mut().enumerate() {
        *head = *liar_in(row).filter(|liar| **liar != cx.me).unwrap_or(head);
    }
    let to = match route {
        Route::Direct => to.to_vec(),
        _ => to.iter().map(|head| call.heads[cx.grid.row_of(*head)]).collect(),
    };
    Some((to, Message::Call(Arc::new(call.sign(&cx.roster, &cx.keys)), route.clone())))
}
