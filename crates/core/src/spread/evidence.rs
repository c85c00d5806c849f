//! Checks the proofs that peers show, and passes new ones along the grid (R5).

use std::collections::{BTreeMap, VecDeque};

use stillframe_kernel::Filled;

use super::Relay;
use crate::base::Base;
use crate::context::shuffle;
use crate::members::Members;
use crate::message::{Convicted, Proof, URGENT_PROOFS_MAX};
use crate::{Message, NodeId, Output, Time};

const PROOFS_PER_MESSAGE_MAX: usize = 64;
/// A peer's place shrinks to its share of this many proofs, as more peers have some unchecked.
const UNCHECKED_SHARED: usize = 4096;

#[derive(Default)]
pub(crate) struct Evidence {
    /// What each peer has shown. Its first false one loses it the rest.
    unchecked: BTreeMap<NodeId, VecDeque<Proof>>,
    /// The equivocators whose proofs the driver has been given.
    given: Members,
    checked_for: NodeId,
    check_at: Time,
    tell_at: Time,
}

impl Evidence {
    pub fn handle_proofs(&mut self, base: &mut Base, from: NodeId, proofs: Vec<Proof>) {
        if from == base.cx.me {
            return Self::recall(base, proofs);
        }
        let share = UNCHECKED_SHARED / (self.unchecked.len() + 1);
        let most = base.cx.cap(share.clamp(URGENT_PROOFS_MAX, 4 * PROOFS_PER_MESSAGE_MAX), 1);
        let place = self.unchecked.entry(from).or_default();
        let new = proofs.into_iter().take(PROOFS_PER_MESSAGE_MAX).filter(|it| !base.peers.has(it));
        place.extend(new.take(most.saturating_sub(place.len())));
    }

    /// Takes in at once those of this site's own proofs that hold under this roster. While one waited
    /// its turn, the node would take that key's entries.
    pub fn recall(base: &mut Base, proofs: impl IntoIterator<Item = Proof>) {
        for proof in proofs {
            convict(base, proof);
        }
    }

    /// Those whose shares are said to be bad. A collector leaves them out if it can do without them.
    pub fn accused(&self) -> Members {
        let accused = |proof: &Proof| {
            if let Proof::BadShare(share) = proof { Some(share.voter) } else { None }
        };
        self.unchecked.values().flatten().flat_map(accused).collect()
    }

    /// The proofs that the owners of any of `slots` have equivocated, as far as they fit in a message.
    fn equivocations_of(base: &Base, slots: impl Iterator<Item = NodeId>) -> Vec<Proof> {
        let pairs = slots.flat_map(|slot| base.kernel.equivocations().get(&slot));
        pairs.map(|pair| Proof::Equivocation(*pair)).take(PROOFS_PER_MESSAGE_MAX).collect()
    }

    /// Shows `cutter` why its batch gets no vouch: the proofs against the owners in it.
    pub fn explain_refusal(base: &mut Base, cutter: NodeId, filled: &Filled) {
        let mut slots = Vec::from_iter(filled.batch().entries().iter().map(|entry| entry.slot));
        // If there are many, so are the voters, and each shows other ones.
        shuffle(&mut slots, &mut base.cx.rng);
        let mut proofs = Self::equivocations_of(base, slots.into_iter());
        proofs.truncate(URGENT_PROOFS_MAX);
        base.cx.send(cutter, Message::Proofs(proofs));
    }

    /// The proofs other than those that are `known`.
    pub fn proofs_beyond(base: &Base, known: &Convicted) -> Vec<Proof> {
        let equivocators =
            base.kernel.equivocations().keys().filter(|id| !known.equivocators.contains(**id));
        let shares = base.peers.bad_shares.iter().filter(|(id, _)| !known.spoilers.contains(**id));
        Self::equivocations_of(base, equivocators.copied())
            .into_iter()
            .chain(shares.map(|(_, share)| Proof::BadShare(share.clone().into())))
            .take(PROOFS_PER_MESSAGE_MAX)
            .collect()
    }

    pub fn advance(&mut self, base: &mut Base, relay: &Relay) {
        if !self.unchecked.is_empty() && base.cx.is_due(self.check_at) {
            // The round goes first, so a pairing ends the turn. But it may wait for an equivocator to be left out.
            (0..PROOFS_PER_MESSAGE_MAX).all(|_| self.check_next(base));
            self.check_at = base.cx.after(base.pace.linger());
        }
        for proof in &base.peers.untold {
            if let Proof::Equivocation(pair) = proof
                && !self.given.contains(pair.0.entry.slot)
            {
                self.given.insert(pair.0.entry.slot);
                base.cx.outputs.push_back(Output::Equivocation(Box::new(*pair)));
            }
        }
        // Both of a light site's values reach every voter anyway, and nothing that a guest does is trouble.
        let voters = base.cx.roster.voters();
        base.peers.untold.retain(|proof| {
            !matches!(proof, Proof::Equivocation(pair) if !voters.contains(pair.0.entry.slot))
        });
        if base.peers.untold.is_empty() || !base.cx.is_due(self.tell_at) {
            return;
        }
        self.tell_at = base.cx.now + base.pace.step();
        base.pace.note_trouble(base.cx.now);
        let to = [relay.listeners(base), relay.subscribers(base)].concat();
        for proofs in std::mem::take(&mut base.peers.untold).chunks(PROOFS_PER_MESSAGE_MAX) {
            base.cx.send_all(to.clone(), Message::Proofs(proofs.to_vec()));
            for proof in proofs {
                if let Proof::Equivocation(pair) = proof
                    && pair.0.entry.slot == base.cx.me
                {
                    base.kernel.halt_if_twin(pair.0.entry.seq);
                }
            }
        }
    }

    /// Peers take turns. Says whether it has convicted an equivocator, which takes no pairing.
    fn check_next(&mut self, base: &mut Base) -> bool {
        self.unchecked.retain(|_, place| {
            place.retain(|proof| !base.peers.has(proof));
            !place.is_empty()
        });
        let later = self.unchecked.range(self.checked_for + 1..).chain(&self.unchecked);
        let Some(peer) = later.map(|(peer, _)| *peer).next() else { return false };
        self.checked_for = peer;
        let Some(proof) = self.unchecked.get_mut(&peer).and_then(VecDeque::pop_front) else {
            return false;
        };
        let is_equivocation = matches!(proof, Proof::Equivocation(_));
        let holds = convict(base, proof);
        if !holds {
            self.unchecked.remove(&peer);
            base.ban(peer);
        }
        holds && is_equivocation
    }
}

/// Convicts the member if `proof` holds, and says whether it does.
pub(crate) fn convict(base: &mut Base, proof: Proof) -> bool {
    let holds = match &proof {
        Proof::Equivocation(pair) => base.kernel.convict(*pair),
        Proof::BadShare(share) => share.convicts(&base.cx.roster),
    };
    if holds {
        base.peers.convict(proof);
    }
    holds
}
