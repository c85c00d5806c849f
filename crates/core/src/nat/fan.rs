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
