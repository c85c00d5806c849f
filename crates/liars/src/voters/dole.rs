//! Relays nothing, so that peers must fetch. It then supplies just over half of each request, late.

use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Dole;

impl Lie for Dole {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Bundle(bundle) if bundle.len() > 1 => cx.withhold(to, message),
            Message::Supply { goods, .. } => {
                if let Goods::Entries(entries) = goods {
                    entries.truncate(entries.len().div_ceil(2));
                }
                let delay = cx.tuning.patience_min.mul_f64(cx.rng.f64() / 8.0);
                cx.tell_after(delay, to, message);
            }
            _ => cx.send(to, message),
        }
    }
}
