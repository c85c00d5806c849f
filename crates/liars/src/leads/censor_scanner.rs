//! Makes liars the heads wherever it can, and has one member's polls and nonces dropped.

use std::sync::Arc;

use stillframe_core::message::{Addressee, Route};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorScanner;

impl Lie for CensorScanner {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let is_censored = match message {
            // The victim's nonce may be under its head's root.
            Message::Ask(_, Addressee::LeadForRow) => {
                cx.grid.row_of(from) == cx.grid.row_of(cx.victim())
            }
            Message::Ask(..) | Message::Plea(_) | Message::Poll { .. } => from == cx.victim(),
            _ => false,
        };
        if is_censored {
            cx.told.add();
            return None;
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let Message::Call(signed, route @ (Route::ToHead { .. } | Route::Direct)) = &message else {
            return cx.send(to, message);
        };
        let liar_in = |row| cx.grid.row_members(row).iter().find(|id| cx.liars.contains(**id));
        let mut call = signed.call.clone();
        for (row, head) in call.heads.iter_mut().enumerate() {
            *head = *liar_in(row).filter(|liar| **liar != cx.me).unwrap_or(head);
        }
        let to = match route {
            Route::Direct => to,
            _ => to.iter().map(|head| call.heads[cx.grid.row_of(*head)]).collect(),
        };
        cx.tell(to, Message::Call(Arc::new(call.sign(&cx.roster, &cx.keys)), route.clone()));
    }
}
