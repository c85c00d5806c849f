//! What a lying upstream or gateway does to the followers that dial it. None of these lies can be proven.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::lattice::{Certificate, Height, slot_of};
use stillframe_core::message::feed::{Cell, CellBody, Down, Up};
use stillframe_core::{NodeId, Roster, Time, VALUE_BYTES_MAX};

/// A view in which every slot has changed drips for this long.
const DRIP_TAKES: Duration = Duration::from_millis(2500);
const LAG: Duration = Duration::from_millis(130);
/// A creeping delay is one part in this many of the time for which it has served that follower.
const CREEP_INVERSE: u32 = 8;
/// Long enough to win a race.
const SERVES_FOR: Duration = Duration::from_millis(700);
const ENTRIES_HELD_FOR: Duration = Duration::from_millis(350);
const REFERS_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedLie {
    /// Sends each view a cell at a time.
    Drip,
    /// Sends each view and certificate about a round late.
    Lag,
    /// Sends everything ever later, to teach a long patience.
    Creep,
    /// Feeds a follower well, and then stops. It says that there are no newer views, to cover for its fellows.
    Stall,
    /// Stops at the view that has the follower's own entry.
    Snub,
    /// Looks lively: it sends the last view and its certificate again and again.
    Replay,
    /// Sends drafts that are never certified, with the largest value in every slot and a few bytes for each.
    Inflate,
    /// Says that the next wave is far off, so that entries are signed late.
    Offbeat,
    /// Refers its subscribers to each other in a circle, and to any follower, dead or alive.
    Misrefer,
    /// Says that it is far ahead of the follower's upstream.
    Boast,
    DropPolls,
    DropEntries,
    /// Passes entries on some rounds late.
    HoldEntries,
}

impl FeedLie {
    pub const ALL: [Self; 13] = [
        Self::Drip,
        Self::Lag,
        Self::Creep,
        Self::Stall,
        Self::Snub,
        Self::Replay,
        Self::Inflate,
        Self::Offbeat,
        Self::Misrefer,
        Self::Boast,
        Self::DropPolls,
        Self::DropEntries,
        Self::HoldEntries,
    ];
}

/// What it remembers of one follower, since that last subscribed.
#[derive(Default)]
struct Dupe {
    since: Time,
    /// When its last drop leaves, or it may be referred again.
    busy_until: Time,
    is_cut_off: bool,
    certificate: Option<Box<Certificate>>,
    entries: Vec<(Time, Up)>,
}

pub(super) struct LyingFeeder {
    lie: FeedLie,
    roster: Arc<Roster>,
    rng: fastrand::Rng,
    dupes: BTreeMap<NodeId, Dupe>,
}

impl LyingFeeder {
    pub fn new(lie: FeedLie, roster: Arc<Roster>) -> Self {
        Self { lie, roster, rng: fastrand::Rng::with_seed(0), dupes: BTreeMap::new() }
    }

    fn dupe(&mut self, now: Time, guest: NodeId) -> &mut Dupe {
        self.dupes.entry(guest).or_insert_with(|| Dupe { since: now, ..Dupe::default() })
    }

    pub fn hear(&mut self, now: Time, guest: NodeId, message: Up) -> Vec<Up> {
        let (lie, Dupe { entries, .. }) = (self.lie, self.dupe(now, guest));
        let mut heard = Vec::from_iter(entries.extract_if(.., |it| it.0 <= now).map(|it| it.1));
        match (lie, &message) {
            (FeedLie::DropPolls, Up::Poll { .. }) => {}
            (FeedLie::DropEntries, Up::Publish(_) | Up::CallRound) => {}
            (FeedLie::HoldEntries, Up::Publish(_)) => {
                entries.push((now + ENTRIES_HELD_FOR, message))
            }
            _ => heard.push(message),
        }
        heard
    }

    /// What it sends in place of `message`, each after so long.
    pub fn tell(&mut self, now: Time, guest: NodeId, mut message: Down) -> Vec<(Duration, Down)> {
        if let Down::Begin { .. } = message {
            self.dupes.remove(&guest);
        }
        let (lie, slots) = (self.lie, self.roster.slots() as u32);
        let is_view = matches!(message, Down::Path(_) | Down::Cells { .. } | Down::Certified(..));
        let dupe = self.dupe(now, guest);
        let age = now.saturating_sub(dupe.since);
        match (lie, &mut message) {
            (FeedLie::Drip, Down::Cells { cells, receipt }) => {
                let drops = cells.drain(..).map(|cell| (vec![cell], None));
                let send = |(cells, receipt)| {
                    dupe.busy_until = dupe.busy_until.max(now) + DRIP_TAKES / slots;
                    (dupe.busy_until - now, Down::Cells { cells, receipt })
                };
                return drops.chain([(Vec::new(), *receipt)]).map(send).collect();
            }
            (FeedLie::Lag, _) if is_view => return vec![(LAG, message)],
            (FeedLie::Creep, _) => return vec![(age / CREEP_INVERSE, message)],
            (FeedLie::Stall, Down::Pong(height) | Down::Tags { height, .. }) => {
                *height = Height::default()
            }
            (FeedLie::Stall, _) => dupe.is_cut_off = age > SERVES_FOR,
            (FeedLie::Snub, Down::Cells { cells, .. }) if age > SERVES_FOR => {
                dupe.is_cut_off |= cells.iter().any(|it| slot_of(it.cell) == guest)
            }
            (FeedLie::Replay, Down::Certified(certificate, _)) if age > SERVES_FOR => {
                *certificate = dupe.certificate.get_or_insert(certificate.clone()).clone()
            }
            (FeedLie::Replay, Down::Cells { cells, .. }) if dupe.certificate.is_some() => {
                cells.clear()
            }
            (FeedLie::Inflate, Down::Cells { receipt, .. }) => {
                return Vec::from_iter(receipt.map(|it| (Duration::ZERO, self.inflated(it))));
            }
            (FeedLie::Inflate, Down::Certified(..)) => return Vec::new(),
            (FeedLie::Offbeat, Down::Certified(_, beat)) => beat.wave_in_micros = u32::MAX,
            (FeedLie::Misrefer, Down::Certified(..)) if dupe.busy_until <= now => {
                dupe.busy_until = now + REFERS_EVERY;
                let referral = Down::Refer(self.wrong_upstream(guest));
                return vec![(Duration::ZERO, message), (Duration::ZERO, referral)];
            }
            (FeedLie::Boast, Down::Pong(height) | Down::Tags { height, .. }) => {
                height.round += 1000
            }
            _ => {}
        }
        if is_view && dupe.is_cut_off { Vec::new() } else { vec![(Duration::ZERO, message)] }
    }

    fn inflated(&mut self, receipt: u32) -> Down {
        let value = vec![self.rng.u8(..); VALUE_BYTES_MAX];
        let body = CellBody::Packed(zstd::bulk::compress(&value, 1).expect("it has room").into());
        let owners = (0..self.roster.slots() as NodeId).filter(|it| self.roster.keeps_beat(*it));
        let cells = owners.map(|cell| Cell { cell, seq: 4, body: body.clone() }).collect();
        Down::Cells { cells, receipt: Some(receipt) }
    }

    /// The next of its own subscribers, or else any follower.
    fn wrong_upstream(&mut self, guest: NodeId) -> NodeId {
        let fed = self.dupes.iter().filter(|(_, it)| it.busy_until > Time::ZERO).map(|it| *it.0);
        let next = fed.min_by_key(|id| id.wrapping_sub(guest + 1));
        let any =
            self.rng.u32(self.roster.voters().len() as NodeId..=self.roster.slots() as NodeId);
        next.filter(|it| *it != guest && self.rng.bool()).unwrap_or(any)
    }
}
