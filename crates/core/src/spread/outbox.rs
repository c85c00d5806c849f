//! Sends a bundle to its subscribers a few at a time.
//!
//! Sent at once, a wave would stand in the queues of every link, and scans would wait behind it.

use std::time::Duration;

use crate::context::Context;
use crate::{Message, NodeId, Time};

/// Each step costs two wake-ups, and another encoding of the bundle.
const STEP_MIN: Duration = Duration::from_millis(4);
const STEPS_MAX: usize = 5;

struct Sending {
    message: Message,
    to: Vec<NodeId>,
    per_step: usize,
    step: Duration,
    next_at: Time,
}

#[derive(Default)]
pub(super) struct Outbox(Vec<Sending>);

impl Outbox {
    /// It takes `window` however many subscribe, so liars that do cannot slow it.
    pub fn push(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message, window: Duration) {
        let steps =
            (window.div_duration_f64(STEP_MIN) as usize).clamp(1, to.len().clamp(1, STEPS_MAX));
        let per_step = to.len().div_ceil(steps);
        let step = window * per_step as u32 / to.len().max(1) as u32;
        self.0.push(Sending { message, to, per_step, step, next_at: cx.now });
        self.advance(cx);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.0.retain_mut(|Sending { message, to, per_step, step, next_at }| {
            let mut due = 0;
            while due < to.len() && cx.is_due(*next_at) {
                (due, *next_at) = (to.len().min(due + *per_step), *next_at + *step);
            }
            if due > 0 {
                cx.send_all(to.drain(..due).collect(), message.clone());
            }
            !to.is_empty()
        });
    }
}
