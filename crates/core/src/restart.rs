//! How a node comes back, whatever its disk says (R11, R12).

use std::time::Duration;

use crate::crypto::{Digest, Statement};
use crate::io::Standing;
use crate::lattice::{Certificate, Round, Seq};
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Time};

/// R11 gets this long, and the node's patience, before a sound disk is trusted instead.
const MUSTER_AFTER: Duration = Duration::from_millis(300);

pub(crate) struct Restart {
    pub standing: Standing,
    started_at: Time,
    /// The standing before this one, and the write that records the change.
    before: (Standing, u64),
    /// r: no certificate made before this start has a higher round.
    horizon: Option<Round>,
    /// Views that this node's lock equalled when it was asked to muster.
    pub mustered_views: Recent<(), 8>,
    /// The round of a fresh muster that this node's lock covers.
    muster: Option<Round>,
    pub wants_muster: bool,
    /// H6: a later roster may be in force, so the disk is not to be trusted.
    pub is_in_doubt: bool,
}

impl Restart {
    pub fn new(sound: bool, now: Time) -> Self {
        let standing = if sound { Standing::CatchingUp } else { Standing::Blank };
        Self {
            standing,
            before: (standing, 0),
            started_at: now,
            horizon: None,
            mustered_views: Recent::default(),
            muster: None,
            wants_muster: false,
            is_in_doubt: false,
        }
    }

    /// R11: the lowest seq that this node cannot have signed or vouched for before it started.
    pub fn floor(&self) -> Option<Seq> {
        self.horizon.map(|horizon| horizon + 2)
    }

    /// Whether no quorum has answered since this node started. Peers may then be starting too, so
    /// neither a closed port nor a late view says anything about them or about this node's link.
    pub fn awaits_quorum(&self) -> bool {
        self.horizon.is_none()
    }

    pub fn may_vote(&self) -> bool {
        matches!(self.standing, Standing::Mustered | Standing::Voting)
    }

    pub fn is_sound(&self) -> bool {
        self.standing != Standing::Blank
    }

    /// Whether the node needs a certificate to be shown fresh, for R11 or R12.
    pub fn needs_nonce(&self) -> bool {
        self.horizon.is_none() || (self.wants_muster && self.muster.is_none())
    }

    /// `round` is that of a certificate shown fresh since this node started.
    pub fn learn_horizon(&mut self, round: Round) {
        self.horizon.get_or_insert(round);
    }
}

impl Node {
    pub(crate) fn advance_restart(&mut self) {
        self.advance_rebuild();
        if self.restart.standing == Standing::Voting || self.rebuild.is_some() {
            return;
        }
        let snapshot = self.chain.snapshot.certificate.height();
        if self.restart.floor().is_some_and(|floor| snapshot.round >= floor) {
            // R11: this view covers every vote of an earlier life that could ever count.
            self.lock.voted = self.lock.voted.max(snapshot);
            self.become_(Standing::Voting);
            // This opens the grid's connections, which the first wave would otherwise wait for.
            self.cx.send_all(self.sources.current(), Message::Subscribe { on: true });
            return;
        }
        let progress_at = self.restart.horizon.map(|_| self.chain.round_at).unwrap_or_default();
        let stalled_at = progress_at.max(self.restart.started_at) + MUSTER_AFTER;
        self.restart.wants_muster = self.restart.standing == Standing::CatchingUp
            && !self.restart.is_in_doubt
            && self.cx.is_due(stalled_at + self.patience());
        // The others may be voting with a liar's help, and have no quorum for this node alone.
        let is_joined = || self.scans.has_answers(self.cx.roster.correct() - 1, snapshot);
        let joined = (self.restart.wants_muster && is_joined()).then_some(snapshot.round);
        if let Some(round) = self.restart.muster.or(joined).filter(|_| self.restart.wants_muster) {
            self.lock.raise_voted(round);
            self.become_(Standing::Mustered);
        }
    }

    fn become_(&mut self, standing: Standing) {
        let before = self.saved_standing();
        self.restart.standing = standing;
        self.restart.wants_muster = false;
        self.lock.stated = self.lock.voted;
        // R15: a whole snapshot stands in for any shards that an earlier life lost.
        self.restart.before = (before, self.save_checkpoint());
        self.jobs.retry();
    }

    /// An operator who sees that a node has caught up may take the next one down.
    pub(crate) fn saved_standing(&self) -> Standing {
        let (before, write) = self.restart.before;
        if self.disk.is_synced(write) { self.restart.standing } else { before }
    }

    /// The round that a restarting node asks a certificate of (R11).
    pub(crate) fn restart_round(&self) -> Round {
        let floor = self.restart.floor().filter(|_| self.restart.standing != Standing::Voting);
        floor.map_or(0, |floor| floor.min(self.chain.current_round()))
    }

    /// R12: a vote that the disk does not remember shows that the disk is old.
    pub(crate) fn check_disk_against(&mut self, certificate: &Certificate) {
        if matches!(self.restart.standing, Standing::CatchingUp | Standing::Mustered)
            && certificate.votes.signers.contains(self.cx.me)
            && certificate.height() > self.lock.voted
        {
            self.distrust_disk();
        }
    }

    /// The node counts among the f until R11 ends.
    pub(crate) fn distrust_disk(&mut self) {
        self.rebuild = None;
        self.become_(Standing::Blank);
    }

    /// R12: n - f members stated, after this node drew `nonce`, that the view is their lock.
    pub(crate) fn on_muster(&mut self, from: NodeId, muster: &Certificate, nonce: Option<Digest>) {
        let restart = &self.restart;
        if restart.standing != Standing::CatchingUp
            || nonce.is_none()
            || !restart.mustered_views.contains(muster.ballot.view)
            || muster.ballot.round > self.chain.current_round()
        {
            return;
        }
        let roster = &self.cx.roster;
        let topic = Statement::Muster(&muster.ballot).topic(roster);
        if roster.is_multi_signed(topic, &muster.votes, roster.correct()) {
            self.restart.muster = Some(muster.ballot.round);
        } else {
            self.shun(from);
        }
    }
}
