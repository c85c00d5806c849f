//! R10 for a whole fleet's scans at once, with no lead and no signatures (R13).
//!
//! A scanner's nonce goes to a **portal**, which serves a **block** of neighbouring rows and puts
//! their nonces to every row's head. Each voter states its last vote under the key that it shares
//! with each scanner. Heads and portals add these tags up. They can spoil a tag, but not forge one,
//! and a scan that a poll fails falls back on R9.
//!
//! A portal goes around failing heads by `direct` and `deputies`, and a scanner around failing portals
//! by its `records`.

mod deputies;
mod direct;
mod portal;
mod portals;
mod records;
mod row;
mod scanner;
mod tags;

pub use tags::{Question, Tags};

use crate::Node;
use crate::node::Context;

pub(crate) struct Polls {
    keys: tags::Keys,
    scanner: scanner::Scanner,
    records: records::Records,
    portal: portal::Portal,
    direct: direct::Direct,
    deputies: deputies::Deputies,
    row: row::RowPolls,
}

impl Polls {
    pub fn new(cx: &Context) -> Self {
        Self {
            keys: tags::Keys::new(cx),
            scanner: Default::default(),
            records: Default::default(),
            portal: Default::default(),
            direct: Default::default(),
            deputies: deputies::Deputies::new(cx.grid.rows().len()),
            row: Default::default(),
        }
    }
}

impl Node {
    pub(crate) fn advance_polls(&mut self) {
        self.advance_scanner();
        self.advance_deputies();
        self.advance_portal();
        self.advance_row_polls();
    }
}
