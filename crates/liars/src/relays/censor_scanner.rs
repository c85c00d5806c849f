//! Serves every scanner but one, as a hub and as a voter.

use stillframe_core::message::{Nonce, Read};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorScanner;

impl Lie for CensorScanner {
    fn hear(&mut self, cx: &mut Context, from: NodeId, mut message: Message) -> Option<Message> {
        let victim = cx.victim();
        match &mut message {
            Message::Read(Read::Poll(poll)) if poll.scanner == victim => {
                cx.told.add();
                return None;
            }
            Message::Recap(_) if from == victim => {
                cx.told.add();
                return None;
            }
            Message::Read(Read::Question { scanners, .. }) => {
                for (_, nonce) in scanners.iter_mut().filter(|(id, _)| *id == victim) {
                    cx.told.add();
                    *nonce = Nonce::default();
                }
            }
            _ => {}
        }
        Some(message)
    }
}
