//! What the endpoint alone knows about a peer.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use stillframe_core::Time;
use stillframe_core::crypto::PublicKeys;

use super::noise::{Handshake, Noise};
use super::parts::Parts;
use super::path::{Path, Route};
use super::quality::Quality;
use super::session::Session;
use super::socket::{Batch, Ends};
use super::wire::{Index, MESSAGE_BYTES_MAX, PairKey};
use crate::budget::Budget;
use crate::transport::UNACKNOWLEDGED_MAX;

/// Two handshakes may cross, and each end may then send by another. A third can be replacing them.
const SESSIONS_MAX: usize = 3;
const HANDSHAKES: Budget = Budget::new(2, Time::from_secs(4));
const HELD_MAX: usize = 16;

/// A handshake that this node has begun. Its hello is repeated as it is, which costs next to nothing.
pub struct Attempt {
    pub state: Handshake,
    pub index: Index,
    pub greeting: Vec<u8>,
    pub message: Vec<u8>,
}

/// A handshake that this node has replied to. The hello may have been a replay, so the session counts
/// for nothing until data comes by it.
pub struct Offer {
    pub session: Session,
    pub greeting: Vec<u8>,
    pub reply: Vec<u8>,
    pub made_at: Time,
}

/// Calls to the peer, by hellos or empty datagrams, that it has yet to answer.
#[derive(Clone, Copy)]
pub struct Calling {
    pub since: Time,
    pub next_at: Time,
    pub calls: usize,
}

pub struct Peer {
    pub keys: PublicKeys,
    pair_key: Option<PairKey>,
    pub path: Arc<Path>,
    /// What the roster's address stands for.
    pub addresses: Vec<SocketAddr>,
    pub sessions: Vec<Session>,
    pub needs_session: bool,
    pub attempt: Option<Attempt>,
    /// For hellos that are later than any before, and for the rest. A replay is of the second kind,
    /// and so is the hello of a peer whose clock was set back.
    pub offers: [Option<Offer>; 2],
    pub latest_hello: u64,
    /// For replies to each kind of hello, and for attempts.
    pub budgets: [Budget; 3],
    pub calling: Option<Calling>,
    /// When to call it next although there is nothing to say, if it has found this node hidden.
    pub keep_open_at: Option<Time>,
    /// When its datagrams last changed an address, at either end.
    moved_at: Option<Time>,
    /// Messages that wait for the first session.
    pub held: VecDeque<Arc<[u8]>>,
    pub parts: Parts,
    pub quality: Quality,
}

impl Peer {
    pub fn new(keys: PublicKeys) -> Self {
        Self {
            keys,
            pair_key: None,
            path: Arc::default(),
            addresses: Vec::new(),
            sessions: Vec::new(),
            needs_session: true,
            attempt: None,
            offers: [None, None],
            latest_hello: 0,
            budgets: [HANDSHAKES; 3],
            calling: None,
            keep_open_at: None,
            moved_at: None,
            held: VecDeque::new(),
            parts: Parts::default(),
            quality: Quality::default(),
        }
    }

    pub fn pair_key(&mut self, noise: &Noise) -> PairKey {
        *self.pair_key.get_or_insert_with(|| noise.pair_key(&self.keys))
    }

    /// Returns how many older messages had to go.
    pub fn hold(&mut self, message: Arc<[u8]>) -> u64 {
        self.held.push_back(message);
        let mut dropped = 0;
        while self.held.len() > HELD_MAX
            || self.held.iter().map(|held| held.len()).sum::<usize>() > 2 * MESSAGE_BYTES_MAX
        {
            self.held.pop_front();
            dropped += 1;
        }
        dropped
    }

    pub fn send_held(&mut self, now: Time, batch: &mut Batch) {
        if let Some(route) = &*self.path.route.load() {
            let held = std::mem::take(&mut self.held);
            held.into_iter().for_each(|message| self.path.send(now, route, &message, batch));
        }
    }

    /// Sends by `session` from now on. Its handshake has shown that datagrams pass both ways.
    pub fn adopt(&mut self, now: Time, session: Session, ends: Ends) {
        if self.sessions.len() == SESSIONS_MAX {
            self.sessions.sort_by_key(|session| session.heard_at);
            self.sessions.remove(0);
        }
        self.set_route(&session, ends);
        self.sessions.push(Session { heard_at: now, ..session });
        (self.needs_session, self.attempt) = (false, None);
        self.path.is_worn.set(false);
        self.note_answered();
    }

    pub fn set_route(&self, session: &Session, ends: Ends) {
        let (cipher, is_hidden) = (session.cipher.clone(), self.is_hidden_at(ends.remote));
        self.path.route.store(Some(Arc::new(Route { cipher, ends, is_hidden })));
    }

    /// Call this before the route turns to `ends`. Returns the address that this leaves behind, if any.
    ///
    /// Two hosts with several addresses can swing between them while all work. So a move that follows another
    /// does not count, and is left to TCP's own timeout.
    pub fn note_move(&mut self, now: Time, ends: Ends) -> Option<IpAddr> {
        let old = self.ends()?;
        let remote = Some(old.remote.ip()).filter(|ip| *ip != ends.remote.ip());
        let left = remote.or(old.local.filter(|ip| Some(*ip) != ends.local))?;
        let last = self.moved_at.replace(now);
        last.is_none_or(|at| now > at + UNACKNOWLEDGED_MAX).then(|| left.to_canonical())
    }

    pub fn is_hidden_at(&self, address: SocketAddr) -> bool {
        !self.addresses.is_empty() && !self.addresses.contains(&address)
    }

    pub fn ends(&self) -> Option<Ends> {
        self.path.route.load().as_ref().map(|route| route.ends)
    }

    pub fn note_answered(&mut self) {
        self.path.note_answered();
        if !self.needs_session {
            self.calling = None;
        }
    }
}
