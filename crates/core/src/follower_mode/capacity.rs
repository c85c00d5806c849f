//! Finds the rate of a voter's link, from the [trains](super::train) of a few peers.

use std::collections::VecDeque;
use std::time::Duration;

use super::AWAY_FOR;
use super::probe::needed_rate;
use super::train::{self, LENGTHS, Train};
use crate::base::Base;
use crate::crypto::hash_of;
use crate::members::Members;
use crate::message::TrainPacket;
use crate::read::{Board, LOOK_EVERY};
use crate::samples::SLOW_BY;
use crate::timing::IDLE_AFTER;
use crate::{NodeId, Time};

/// A verdict needs two of the last three peers, so that neither one liar nor one pause decides it.
const RATES_KEPT: usize = 3;
/// A shaper may let this much of its rate through at once.
const BURST: Duration = Duration::from_millis(200);
const LONGEST: usize = LENGTHS.len() - 1;
/// A voter in the rounds asks so many peers at most. Those of 0.5.0 send no trains.
const PEERS_MAX: u32 = 10;
/// In a larger fleet, even a link with a short round trip may be too thin.
const SMALL_FLEET_MAX: usize = 100;
/// What a busy fleet's rounds a second and each voter's small value come to, in rounds of small messages.
const BUSY_PACE: f64 = 7.0;

/// The bytes a second that a busy fleet sends each voter, even if its values are small.
pub(super) fn busy_rate(base: &Base) -> f64 {
    needed_rate(base.cx.roster.voters().len(), BUSY_PACE)
}

#[derive(Default)]
pub(super) struct Capacity {
    /// In bytes a second, newest first, each with the peer whose train showed it.
    rates: VecDeque<(f64, NodeId)>,
    survey: Option<Survey>,
    /// Its link was long at its start.
    is_far: bool,
    started_at: Option<Time>,
    surveyed_at: Option<Time>,
    trains: u32,
}

/// Asks one peer after another whether the link carries a rate.
struct Survey {
    rate: f64,
    peers_left: u32,
    /// The peer that is being asked, and the place of its train in [`LENGTHS`].
    asked: Option<(NodeId, usize)>,
    ask_at: Time,
}

impl Survey {
    /// Whether any train but the longest could pass for that rate within a shaper's burst.
    fn is_rate_high(&self) -> bool {
        self.rate * BURST.as_secs_f64()
            > (usize::from(LENGTHS[LONGEST - 1]) * TrainPacket::BYTES) as f64
    }

    /// Whether to ask the same peer for the next length, after a train that came at `rate`.
    fn needs_longer(&self, step: usize, rate: f64, is_sure: bool) -> bool {
        match LONGEST - step {
            0 => false,
            1 => self.is_rate_high() && rate >= self.rate,
            _ => !is_sure,
        }
    }
}

impl Capacity {
    /// Whether the link is too thin for `rate`, if that has shown.
    pub fn is_below(&self, rate: f64) -> Option<bool> {
        let count = |is_below| self.rates.iter().filter(|it| (it.0 < rate) == is_below).count();
        [true, false].into_iter().find(|it| count(*it) * 2 > RATES_KEPT)
    }

    /// Whether the link is long or the fleet is large, so that a probe's few bytes cannot judge it.
    pub fn is_in_doubt(&self, base: &Base) -> bool {
        self.is_far || base.cx.roster.voters().len() > SMALL_FLEET_MAX
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Finds out anew whether the link carries `rate`. It gives up after one peer that shows nothing.
    pub fn check(&mut self, now: Time, rate: f64) {
        self.survey = Some(Survey { rate, peers_left: 1, asked: None, ask_at: now });
    }

    /// Call this at each look in the rounds. A link is measured after a start, unless it is short and the fleet is small.
    /// One that has proved thin is measured again now and then.
    pub fn look(&mut self, base: &Base) {
        let (now, trips, rate) = (base.cx.now, base.pace.trips, busy_rate(base));
        let started_at = *self.started_at.get_or_insert(now);
        // Later, a queue would pass for a long link.
        if now < started_at + IDLE_AFTER {
            self.is_far = trips.near.min(trips.far) >= SLOW_BY;
        }
        let is_due = match self.surveyed_at {
            None => self.is_in_doubt(base) && now < started_at + IDLE_AFTER,
            Some(at) => now > at + AWAY_FOR && self.is_below(rate) == Some(true),
        };
        if is_due && !self.is_surveying() {
            self.survey = Some(Survey { rate, peers_left: PEERS_MAX, asked: None, ask_at: now });
        }
    }

    /// The link may have changed.
    pub fn forget(&mut self) {
        (self.rates, self.survey) = Default::default();
    }

    /// No one that is `away` is asked.
    pub fn advance(&mut self, base: &mut Base, board: &Board, away: &Members) {
        let Some(mut survey) = self.survey.take() else { return };
        if let Some((peer, step)) = survey.asked {
            let mut notices = board.notices();
            if notices.train.as_ref().is_some_and(|it| !base.cx.is_due(it.ends_at())) {
                return self.survey = Some(survey);
            }
            let train = notices.train.take();
            drop(notices);
            match train.and_then(|it| Some((it.rate()?, it.is_quick))) {
                Some(((rate, is_sure), _)) if survey.needs_longer(step, rate, is_sure) => {
                    survey.asked = Some(self.ask(base, board, peer, step + 1));
                    return self.survey = Some(survey);
                }
                Some(((rate, _), is_quick)) if is_quick || rate >= survey.rate => {
                    self.rates.truncate(RATES_KEPT - 1);
                    self.rates.push_front((rate, peer));
                    if self.is_below(survey.rate) == Some(rate < survey.rate) {
                        return self.surveyed_at = Some(base.cx.now);
                    }
                }
                _ if survey.peers_left <= 1 => {
                    // What no one bears out any more must not stand for good.
                    self.rates.pop_back();
                    return self.surveyed_at = Some(base.cx.now);
                }
                _ => {
                    survey.peers_left -= 1;
                    survey.ask_at = base.cx.now + LOOK_EVERY * (PEERS_MAX - survey.peers_left) / 2;
                }
            }
        }
        let peer = base.cx.is_due(survey.ask_at).then(|| self.pick(base, away)).flatten();
        survey.asked = peer.map(|peer| self.ask(base, board, peer, 0));
        self.survey = Some(survey);
    }

    fn ask(
        &mut self,
        base: &mut Base,
        board: &Board,
        peer: NodeId,
        step: usize,
    ) -> (NodeId, usize) {
        self.trains = self.trains.wrapping_add(1);
        let train = Train::ask(base, peer, self.trains, LENGTHS[step]);
        base.cx.is_due(train.ends_at());
        board.notices().train = Some(train);
        (peer, step)
    }

    /// A random one of those that are likeliest to be up and on good links.
    fn pick(&self, base: &Base, away: &Members) -> Option<NodeId> {
        let (peers, signers) = (&base.peers, &base.kernel.snapshot().certificate.votes.signers);
        let is_up = |id: &NodeId| {
            !away.contains(*id)
                && (peers.heard_at(*id).is_some() || base.cx.is_away() && signers.contains(*id))
        };
        let rank = |id: NodeId| {
            let is_slow = peers.said_slow().contains(id) || base.hidden().contains(id);
            (self.rates.iter().any(|it| it.1 == id), is_slow, !signers.contains(id))
        };
        let best = base.cx.others().filter(is_up).map(rank).min()?;
        let among = Vec::from_iter(base.cx.others().filter(|id| is_up(id) && rank(*id) == best));
        let [low, high, ..] = hash_of("train", &(base.cx.rng.get_seed(), self.trains)).0;
        Some(among[usize::from(u16::from_le_bytes([low, high])) % among.len()])
    }

    /// In a fleet whose links are all alike, no one is then taken for thin.
    pub fn serve(&self, base: &mut Base, peer: NodeId, request: (u32, u16)) {
        match self.is_below(busy_rate(base)) {
            Some(true) => {}
            _ if base.rations.is_link_full => {}
            Some(false) => train::serve(base, peer, request, true),
            None => train::serve(
                base,
                peer,
                request,
                !self.is_surveying() && self.surveyed_at.is_none(),
            ),
        }
    }
}
