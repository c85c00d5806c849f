//! Shows a slot's new holder that no value of an earlier process can still land (R25).
//!
//! A value is **late** once a view has a higher take of its slot. No voter vouches for such a value, but it may have
//! been sealed before, and then lives for as long as that seal is renewed (R9). Voters must renew it, since it may
//! be in a lock. So the holder waits until only a renewal can be live, and asks a quorum whether they have made one.
//! That **sweep** is a poll whose nonce names a round. Claims can be late too, but no poll asks for those.

use std::collections::BTreeMap;

use crate::crypto::{Digest, hash_of};
use crate::lattice::{Entry, LIVE_ROUNDS, Round, View, take_of};
use crate::{Filled, Kernel, NodeId, Nonce};

/// It was drawn at random. The low 16 bits of the round follow it. The other 56 are enough, since no answer
/// that counts can be had before that round.
const PREFIX: [u8; 3] = *b"\x9d\x4e\xb7";
/// A voter can tell which round is meant for this many rounds.
const ROUNDS_TOLD: Round = 1 << 15;

impl Nonce {
    /// The same, as the nonce of a sweep from `round`.
    pub(crate) fn sweeping(mut self, round: Round) -> Self {
        self.0[..3].copy_from_slice(&PREFIX);
        self.0[3..5].copy_from_slice(&(round as u16).to_le_bytes());
        self
    }

    pub(crate) fn is_sweep(&self) -> bool {
        self.0.starts_with(&PREFIX)
    }

    /// The round of its sweep, unless a voter that states a vote of round `stated` has yet to reach that.
    fn swept_round(&self, stated: Round) -> Option<Round> {
        let low = u16::from_le_bytes(*self.0.strip_prefix(&PREFIX)?.first_chunk()?);
        let since = Round::from((stated as u16).wrapping_sub(low));
        stated.checked_sub(since).filter(|_| since < ROUNDS_TOLD)
    }
}

/// What a voter's tag is made on, in place of `said`, if it objects.
pub(crate) fn objection(said: Digest) -> Digest {
    hash_of("objection", &said)
}

/// What a poll asks beyond the voters' last votes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sweep {
    pub round: Round,
    /// How many of this member's sweeps had ended before.
    number: u64,
}

impl Sweep {
    /// Whether an answer with a vote of that round counts. A voter that is behind could still renew.
    pub fn heeds(self, stated: Round) -> bool {
        (self.round..self.round + ROUNDS_TOLD).contains(&stated)
    }
}

fn is_late(entry: &Entry, view: &View) -> bool {
    entry.seq < view.version(take_of(entry.slot)).seq && view.is_raised_by(entry)
}

/// What a member's polls and answers need to know of sweeps.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sweeps {
    /// The round from which its own polls sweep, and how often they have stopped.
    own: Option<Round>,
    ended: u64,
    /// R11: an earlier process may have renewed anything in the rounds below this.
    pub floor: Option<Round>,
    /// By slot, the last round in which it has renewed a late value, and the highest of those.
    renewed: BTreeMap<NodeId, (Round, Entry)>,
}

impl Sweeps {
    pub fn set_own(&mut self, round: Option<Round>) {
        self.ended += u64::from(self.own.is_some() && round.is_none());
        self.own = round;
    }

    /// What a poll that begins now must ask.
    pub fn own(&self) -> Option<Sweep> {
        self.own.map(|round| Sweep { round, number: self.ended })
    }

    /// Once nothing waits for a sweep, its polls are plain ones. An objection would otherwise keep them open for ever.
    pub fn is_awaited(&self, sweep: &Sweep) -> bool {
        sweep.number == self.ended
    }

    /// Whether this voter, which states a vote of round `stated` and holds `view`, must object: it may have
    /// renewed a late value of the scanner's so lately that the value can still land.
    pub fn objects_to(
        &self,
        (scanner, nonce): (NodeId, Nonce),
        stated: Round,
        view: &View,
    ) -> bool {
        nonce.swept_round(stated).is_some_and(|swept| {
            let can_be_renewed = |round: Round| round + LIVE_ROUNDS >= swept;
            let renewed = self.renewed.get(&scanner);
            self.floor.is_none_or(|floor| can_be_renewed(floor - 1))
                || renewed.is_some_and(|(round, it)| can_be_renewed(*round) && is_late(it, view))
        })
    }
}

impl Kernel {
    /// Whether [`Kernel::vouch`] refuses this entry, as one from before its slot's last take.
    pub fn is_late(&self, entry: &Entry) -> bool {
        is_late(entry, &self.snapshot().view)
    }

    /// It must run before the vouch for a renewal in `round` leaves.
    pub(crate) fn note_renewal(&self, round: Round, filled: &Filled) {
        let values = filled.batch().entries().iter().filter(|it| it.cell() == it.slot);
        for entry in values.filter(|it| self.is_late(it)) {
            let mut sweeps = self.witness.sweeps();
            let last = sweeps.renewed.entry(entry.slot).or_insert((round, *entry));
            *last = (round.max(last.0), *entry.max(&last.1));
        }
    }
}
