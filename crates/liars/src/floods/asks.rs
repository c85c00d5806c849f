//! Asks without end for fresh certificates, new rounds, musters and direct calls.

use stillframe_core::message::{Addressee, Ask};
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Asks;

impl Volley for Asks {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        for addressee in [Addressee::Head, Addressee::LeadForRow, Addressee::Lead] {
            let ask = Ask { nonce: Some(cx.digest()), round: u64::MAX, muster: true };
            cx.tell(to.clone(), Message::Ask(ask, addressee));
        }
    }
}
