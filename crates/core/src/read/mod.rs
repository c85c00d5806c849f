//! The read path: R10 for a whole fleet's scans at once, with no signatures (R13).
//!
//! A scanner sends its nonce to one **hub** in each **block** of voters. A hub puts many scanners'
//! nonces to its block at once, and hands each scanner the voters' tags. It can spoil a tag but not
//! forge one, so each scanner picks its hubs by what they bring.
//!
//! It shares only the kernel's witness and a [`Board`] with the rest of the node.

mod board;
mod choice;
mod hub;
mod pings;
mod reader;
mod scanner;

use std::time::Duration;

pub(crate) use board::{Board, Notices};
pub use reader::Reader;

use crate::context::Context;

/// Round trips to a quorum, and within the node's row.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTrips {
    pub far: Duration,
    pub near: Duration,
    /// The quickest of late. A busy machine has some quick ones, and a slow link has none.
    pub least: Duration,
}

/// How many hubs share a block's scanners. More means less work for each, and more for the voters.
fn hubs_per_block(cx: &Context) -> usize {
    cx.roster.voters().len().div_ceil(400)
}

/// How long a hub gathers scans. A small cluster can afford less, but gains little by it unless its
/// round trips are short too. Slow links need more.
fn gap(cx: &Context, trips: RoundTrips) -> Duration {
    let most = cx.tuning.poll_gap;
    let by_size = (most * (cx.roster.voters().len() * hubs_per_block(cx)) as u32 / 800).min(most);
    if cx.grid.is_flat() {
        return by_size;
    }
    by_size.max((trips.far / 2).min(most / 2)).max((trips.near / 4).min(most * 2))
}
