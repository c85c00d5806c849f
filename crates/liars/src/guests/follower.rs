//! A hostile follower. It dials every voter, beside the correct process that serves its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::{Published, Round, seq_of};
use stillframe_core::message::Nonce;
use stillframe_core::message::feed::{Down, Up};
use stillframe_core::message::guest::ToGuest;
use stillframe_core::{NodeId, Roster, Time, VALUE_BYTES_MAX};

/// It stays just within what a feeder allows one connection.
const TURN_EVERY: Duration = Duration::from_millis(10);
const DIAL_EVERY: Duration = Duration::from_millis(500);
const PING_EVERY: Duration = Duration::from_secs(1);
/// The voters that it asks for the round at each turn, and that get its entries.
const INFORMANTS: usize = 2;
/// Owners of larger values take turns.
const BLOATED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowerLie {
    /// Another value for the same seq at each of two gateways.
    Equivocate,
    /// The dearest polls, calls for rounds, and entries to check, at every voter.
    Flood,
    /// Subscribes at every voter, and starts again from the empty view as often as it may.
    Gorge,
    /// Takes two seats at every voter, subscribes on both, and reads nothing.
    Squat,
    /// Writes a large random value in every round.
    Bloat,
    /// Values that are longer than the roster allows, and entries for rounds to come.
    Overstep,
}

impl FollowerLie {
    pub const ALL: [Self; 6] =
        [Self::Equivocate, Self::Flood, Self::Gorge, Self::Squat, Self::Bloat, Self::Overstep];

    /// The correct process's entries must then be kept back, or the two would equivocate.
    pub fn signs(self) -> bool {
        !matches!(self, Self::Gorge | Self::Squat)
    }
}

/// A voter, and which of the connections to it. Its first message opens it.
pub type Connection = (NodeId, u8);

#[derive(Default)]
struct Peer {
    is_open: bool,
    dial_at: Time,
    ping_at: Time,
    receipts: Vec<u32>,
}

pub struct HostileFollower {
    pub lie: FollowerLie,
    me: NodeId,
    keys: SecretKeys,
    rng: Rng,
    peers: BTreeMap<Connection, Peer>,
    /// The last round that it has heard of, and its entry for the next.
    round: Round,
    entry: Option<Published>,
    turn_at: Time,
}

impl HostileFollower {
    pub fn new(lie: FollowerLie, me: NodeId, keys: SecretKeys) -> Self {
        let (peers, round, entry, turn_at) = Default::default();
        Self { lie, me, keys, rng: Rng::with_seed(me.into()), peers, round, entry, turn_at }
    }

    pub fn reads(&self) -> bool {
        self.lie != FollowerLie::Squat
    }

    /// `None` is the end of the connection.
    pub fn hear(&mut self, connection: Connection, message: Option<ToGuest>) {
        let peer = self.peers.entry(connection).or_default();
        match message {
            None => peer.is_open = false,
            Some(ToGuest::Feed(Down::Pong(height))) if height.round > self.round => {
                (self.round, self.entry) = (height.round, None)
            }
            Some(ToGuest::Feed(
                Down::Begin { receipt, .. } | Down::Cells { receipt: Some(receipt), .. },
            )) => peer.receipts.push(receipt),
            Some(_) => {}
        }
    }

    /// What it sends now. Call it every few milliseconds.
    pub fn turn(&mut self, now: Time, roster: &Roster) -> Vec<(Connection, Up)> {
        if now < self.turn_at {
            return Vec::new();
        }
        self.turn_at = now + TURN_EVERY;
        let is_new_round = self.entry.is_none() && self.round > 0;
        if is_new_round {
            let bytes = if self.lie == FollowerLie::Bloat { BLOATED_BYTES } else { 2048 };
            self.entry = Some(self.sign(roster, 1, bytes));
        }
        let (seats, voters) = match self.lie {
            FollowerLie::Flood | FollowerLie::Gorge => (1, roster.voters().len()),
            FollowerLie::Squat => (2, roster.voters().len()),
            _ => (1, INFORMANTS.min(roster.voters().len())),
        };
        let all = Vec::from_iter(roster.voters().iter());
        let order = all.iter().cycle().skip(self.me as usize % all.len());
        let mut sent = Vec::new();
        for (rank, voter) in order.take(voters).enumerate() {
            for connection in (0..seats).map(|seat| (*voter, seat)) {
                let messages = self.messages(now, roster, connection, rank, is_new_round);
                sent.extend(messages.into_iter().map(|it| (connection, it)));
            }
        }
        sent
    }

    fn messages(
        &mut self,
        now: Time,
        roster: &Roster,
        connection: Connection,
        rank: usize,
        is_new_round: bool,
    ) -> Vec<Up> {
        let peer = self.peers.entry(connection).or_default();
        let is_new = !peer.is_open;
        if is_new && now < peer.dial_at {
            return Vec::new();
        } else if is_new {
            *peer = Peer { is_open: true, dial_at: now + DIAL_EVERY, ..Peer::default() };
        }
        let is_due = peer.ping_at <= now;
        is_due.then(|| peer.ping_at = now + PING_EVERY);
        let ping = Up::Ping { roster: roster.number(), position: Default::default() };
        let pings = is_due || rank < INFORMANTS && self.lie.signs();
        let mut messages = Vec::from_iter(pings.then_some(ping));
        messages.extend(peer.receipts.drain(..).map(Up::Received));
        let publish = |entry: Published| Up::Publish(entry.into());
        match self.lie {
            FollowerLie::Gorge | FollowerLie::Squat if is_due => messages.push(Up::Subscribe {
                number: self.rng.u32(..),
                base: None,
                is_whole: true,
            }),
            FollowerLie::Flood => {
                let nonce = Nonce(std::array::from_fn(|_| self.rng.u8(..)));
                messages.extend([Up::Poll { nonce, effort: u8::MAX, singly: true }, Up::CallRound]);
                messages.extend(self.entry.clone().map(publish));
            }
            FollowerLie::Equivocate if is_new_round => {
                messages.push(publish(self.sign(roster, 1, 2048)))
            }
            FollowerLie::Bloat if is_new_round => messages.extend(self.entry.clone().map(publish)),
            FollowerLie::Overstep if is_new_round && rank == 0 => {
                messages.extend([1, 2, 3, 1 << 20].map(|it| publish(self.sign(roster, it, 0))))
            }
            FollowerLie::Overstep if is_new_round => {
                let bytes = roster.value_bytes_max(self.me).min(VALUE_BYTES_MAX) + 1;
                messages.push(publish(self.sign(roster, 1, bytes)))
            }
            _ => {}
        }
        messages
    }

    /// A random value, for so many rounds after the last.
    fn sign(&mut self, roster: &Roster, ahead: Round, bytes: usize) -> Published {
        let mut value = vec![0; bytes];
        self.rng.fill(&mut value);
        let seq = seq_of(self.round.saturating_add(ahead));
        Published::sign(roster, &self.keys, self.me, seq, Bytes::from(value))
    }
}
