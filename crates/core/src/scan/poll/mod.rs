//! R10 for a whole fleet's scans at once, with no lead and no signatures (R13).
//!
//! A scanner's nonce goes to a **portal**, which puts its block's nonces to every row's head. Each
//! voter states its last vote under the key that it shares with each scanner. Heads and portals
//! add these tags up. They can spoil a tag, but not forge one, and a scan that a poll fails falls
//! back on R9.

mod deputies;
mod portal;
mod row;
mod scanner;
mod tags;

use std::time::Duration;

pub use tags::{Question, Tags};

use crate::Node;
use crate::node::Context;

pub(crate) struct Polls {
    keys: tags::Keys,
    scanner: scanner::Scanner,
    portal: portal::Portal,
    deputies: deputies::Deputies,
    row: row::Row,
}

impl Polls {
    pub fn new(cx: &Context) -> Self {
        Self {
            keys: tags::Keys::new(cx),
            scanner: Default::default(),
            portal: Default::default(),
            deputies: deputies::Deputies::new(cx.grid.rows().len()),
            row: Default::default(),
        }
    }
}

impl Node {
    /// Portals and heads each wait up to this long to gather questions.
    fn poll_gap(&self) -> Duration {
        let voters = self.cx.roster.voters().len() as u32;
        let gap = self.cx.tuning.poll_gap;
        let paced = (gap * voters / 200).min(gap.max(self.peers.round_trip / 3).min(gap * 4));
        // A head handles two messages a gap for each member of its row, and portals for each row.
        let paced = paced.max((gap * voters / 300).min(gap * 4));
        // On a slow link, fewer packets mean fewer losses for the rest to wait behind.
        paced.max((self.peers.pings.near / 3).min(gap * 4))
    }

    pub(crate) fn advance_polls(&mut self) {
        self.advance_scanner();
        self.advance_deputies();
        self.advance_portal();
        self.advance_row_polls();
    }
}
