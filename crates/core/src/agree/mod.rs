//! Takes a round from its cut to its certificate, with no one in charge.
//!
//! The round's first member **cuts** a batch. Every voter vouches for it, and sends that share to the
//! round's **collectors**, any one of which can make the seal. Every voter then votes for the join of
//! the seals that it holds, and the collectors make the certificate. If the round stays open, the other
//! members **stand in** one after another, as cutter and as collector, and **recaps** make up for
//! whatever was lost. A collector that lacks only some shares **reminds** their voters.

mod advocate;
mod collector;
mod cuts;
mod cutter;
mod gleaning;
mod incumbent;
mod naming;
mod pleas;
mod probe;
mod recaps;
mod reminders;
mod ripening;
mod rivals;
mod seals;
mod tally;
mod voter;
mod vouched;

pub(crate) use collector::{Collector, Outcome};
pub(crate) use cuts::Cuts;
pub(crate) use cutter::{Cutter, RoundState};
pub(crate) use pleas::Pleas;
pub(crate) use probe::answer_probe;
pub(crate) use recaps::Recaps;
pub(crate) use reminders::Reminders;
pub(crate) use ripening::Ripening;
pub(crate) use seals::Seals;
pub(crate) use voter::Voter;

use crate::base::Base;
use crate::fetch::{Batches, Fetcher};
use crate::spread::{Pool, Wave};

/// The values that a node has and gets, which every step of a round draws on.
pub(crate) struct Stock {
    pub pool: Pool,
    pub wave: Wave,
    pub fetcher: Fetcher,
    pub batches: Batches,
}

impl Stock {
    /// Whether a cut or a ballot that raises `gain` slots leaves out three quarters of the wave. A round that ends
    /// with it costs every node as much as any other, and serves few.
    fn is_slight(&self, gain: usize) -> bool {
        gain * 4 < self.wave.awaited().len()
    }

    /// Whether this node could cut over twice as much.
    fn has_twice(&self, base: &Base, gain: usize) -> bool {
        ripening::news(base, &self.pool, &base.kernel.joined_view()).nth(gain * 2).is_some()
    }
}
