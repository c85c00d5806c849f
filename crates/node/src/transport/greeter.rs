//! What a node says of itself whenever it meets a peer, by TCP or by UDP, and what it remembers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stillframe_config::Config;
use stillframe_config::keys::random;
use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::handover::Progress;
use stillframe_core::lattice::Seq;
use stillframe_core::message::Lane;

use super::hello::{self, Hello};
use super::lineage::Lineage;
use super::twins::{Twin, Twins, place};

/// Two threads share it, and lock it for a moment in each handshake.
#[derive(Clone)]
pub struct Greeter(pub(super) Arc<Mutex<Introduction>>);

pub(super) struct Introduction {
    pub cluster: [u8; 16],
    pub lineage: Lineage,
    pub progress: Progress,
    pub ahead: Option<Digest>,
    pub twins: Twins,
}

/// What a peer's greeting has shown.
#[derive(Clone, Copy)]
pub struct Meeting {
    pub progress: Progress,
    /// Whether it is another process than the last that spoke for that member.
    pub is_new_process: bool,
    /// Whether the member's earlier sessions are another process's.
    pub ends_sessions: bool,
}

impl Greeter {
    pub(super) fn new(config: &Config) -> Self {
        Self(Arc::new(Mutex::new(Introduction {
            cluster: config.roster.listing().cluster,
            lineage: Lineage::of(&config.roster),
            progress: Progress::UNKNOWN,
            ahead: None,
            twins: Twins::new(config.me, &config.keys),
        })))
    }

    /// Call this once `data/` is locked and the peer port bound, and before any peer is met.
    pub fn set_place(&self, config: &Config) {
        self.0.lock().twins.place = place(config).unwrap_or_else(|_| [random(), random()]);
    }

    /// Whether this process must not sign yet, since it may be a copy of one that runs.
    pub fn is_on_probation(&self) -> bool {
        self.0.lock().twins.is_on_probation(Instant::now())
    }

    /// Takes the seq of this process's last entry, or 0.
    pub fn note_signed(&self, seq: Seq) {
        self.0.lock().twins.note_signed(seq);
    }

    pub fn note_taken(&self, seq: Seq) {
        self.0.lock().twins.note_taken(seq);
    }

    /// Another process has written the slot, and this one goes on (R2).
    pub fn note_displaced(&self) {
        self.0.lock().twins.note_displaced();
    }

    /// Its view was the newest so long `ago`.
    pub fn note_fresh(&self, ago: Duration) {
        self.0.lock().twins.note_fresh(ago);
    }

    /// A quorum of its peers are unheard, or all.
    pub fn note_cut_off(&self) {
        self.0.lock().twins.note_cut_off();
    }

    /// Whether a peer has met this key in another place.
    pub fn has_rival(&self) -> bool {
        self.0.lock().twins.has_rival()
    }

    /// Fails if this process must give way to another.
    pub fn check_for_twin(&self) -> Result<(), Twin> {
        self.0.lock().twins.check()
    }

    /// The peers whose sessions by UDP are with a process that another has followed.
    pub fn take_replaced(&self) -> BTreeSet<NodeId> {
        self.0.lock().twins.take_replaced()
    }

    /// `peer` is `None` for a key that the roster lacks.
    pub fn greeting(&self, peer: Option<NodeId>, lane: Lane) -> Vec<u8> {
        let own = self.0.lock();
        let hello = Hello {
            is_bulk: lane == Lane::Bulk,
            cards: peer.map(|peer| own.twins.cards_for(peer)),
            lineage: own.lineage.clone(),
            progress: own.progress,
            ahead: own.ahead,
        };
        hello::encode(&own.cluster, hello)
    }

    /// Whether the two can exchange messages. If not, they will find out why by TCP.
    pub fn accepts(&self, greeting: &[u8]) -> bool {
        let own = self.0.lock();
        hello::check(&own.cluster, greeting)
            .is_ok_and(|hello| hello.cards.is_some() && own.lineage.agrees_with(&hello.lineage))
    }

    pub fn meet(&self, peer: NodeId, greeting: &[u8], round_trip: Duration) -> Option<Meeting> {
        let mut own = self.0.lock();
        let Hello { cards, progress, .. } = hello::check(&own.cluster, greeting).ok()?;
        let ends_sessions = own.twins.begin_session(peer, &cards?[0]);
        let is_new_process = own.twins.handle_cards(peer, cards?, round_trip);
        Some(Meeting { progress, is_new_process, ends_sessions })
    }
}
