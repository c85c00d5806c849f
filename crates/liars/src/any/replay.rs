//! Sends old messages again: its own entries and votes, and whatever others once sent it.

use std::time::Duration;

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

const KEPT_MAX: usize = 128;
const REPLAY_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Replay {
    /// With those who had it, or sent it.
    kept: Vec<(Vec<NodeId>, Message)>,
}

impl Replay {
    /// Keeps a sample in which messages of every age are likely.
    fn keep(&mut self, cx: &mut Context, peers: &[NodeId], message: &Message) {
        if self.kept.len() < KEPT_MAX {
            self.kept.push((peers.to_vec(), message.clone()));
        } else if cx.rng.u8(..4) == 0 {
            self.kept[(cx.rng.f64().powi(4) * KEPT_MAX as f64) as usize] =
                (peers.to_vec(), message.clone());
        }
    }
}

impl Lie for Replay {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.keep(cx, &[from], &message);
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        self.keep(cx, &to, &message);
        cx.send(to, message);
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(REPLAY_EVERY)
            && let Some((peers, message)) = cx.rng.choice(&self.kept)
        {
            let to = match cx.rng.u8(..4) {
                0 => vec![cx.cutter()],
                1 => vec![cx.any_dupe()],
                _ => peers.clone(),
            };
            cx.tell(to, message.clone());
        }
    }
}
