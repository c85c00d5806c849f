//! Damages the bytes of its messages at random. It signs what its damaged shares are for, so that they get
//! past the signature check.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::mutate;

/// Damage that no longer decodes would only close the connection.
const TRIES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Garble;

impl Lie for Garble {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if cx.rng.bool() {
            return cx.send(to, message);
        }
        let bytes = message.encode();
        let garbled = (0..TRIES_MAX).find_map(|_| {
            let mut bytes = bytes.clone();
            mutate(&mut cx.rng, &mut bytes);
            Message::decode(&bytes).ok()
        });
        match garbled {
            Some(Message::Share(share)) => cx.tell(to, cx.share(share.subject)),
            Some(garbled) => cx.tell(to, garbled),
            None => cx.send(to, message),
        }
    }
}
