//! Spreads a node's searches and races over the relays.
//!
//! Only its letters show that a relay lies, and that takes about a second. If all ways turned to
//! the same next relay, liars would be found out one at a time. So each begins at another, until
//! some relay is seen to deliver.

use crate::NodeId;
use crate::members::Members;

#[derive(Default)]
pub(super) struct Fan {
    /// The relays against which nothing is known.
    pub likely: Members,
    /// Those that deliver some way's letters in good time. It is empty unless a relay has lately failed.
    pub serving: Members,
    begun: usize,
}

impl Fan {
    /// As [`Fan::pick`], for a direct way that is lost. A cut that parts two members often parts their neighbours
    /// too, so the nearest relays take turns with the furthest.
    pub fn pick_from_both_ends(&self, relays: &[NodeId], step: usize) -> Option<NodeId> {
        let width = relays.iter().take_while(|it| self.likely.contains(**it)).count();
        let step = step.checked_rem(relays.len())?;
        let turn = if step % 2 == 0 { step / 2 } else { width.saturating_sub(step.div_ceil(2)) };
        Some(relays[if step < width { turn } else { step }])
    }

    /// The one of `relays` to try at `step`. All get a turn. Step 0 sets `start`, for the later ones.
    pub fn pick(&mut self, relays: &[NodeId], step: usize, start: &mut usize) -> Option<NodeId> {
        let first = *relays.first()?;
        if step == 0 {
            self.begun += 1;
            *start = if self.serving.contains(first) { 0 } else { self.begun };
        }
        let width = relays.iter().take_while(|it| self.likely.contains(**it)).count();
        let step = step % relays.len();
        Some(relays[if step < width { (step + *start) % width } else { step }])
    }
}
