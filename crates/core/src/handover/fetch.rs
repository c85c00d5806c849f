//! Fetches the values of a hand-over that this node did not vote for, and supplies them to others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stillframe_kernel::{Contents, Held};

use super::news::Favour;
use super::node::Whole;
use super::site::Ground;
use super::{Note, Site};
use crate::base::ENTRY_OVERHEAD_BYTES;
use crate::context::doubled;
use crate::crypto::Digest;
use crate::fetch::CHUNK_BYTES;
use crate::lattice::{Certificate, Entry, Published, Seq, Version, View};
use crate::{NodeId, Roster, Time};

const WAIT_MAX: Duration = Duration::from_secs(60);

/// A valid hand-over, and the roster that it leads to.
#[derive(Clone)]
struct Offer {
    roster: Arc<Roster>,
    certificate: Certificate,
}

/// This node's snapshot, as far as one peer has turned it into the hand-over.
struct Attempt {
    peer: NodeId,
    offer: Offer,
    view: View,
    values: BTreeMap<NodeId, Arc<Held>>,
    /// Slots must come in order, so that a peer cannot go on for ever.
    next_slot: usize,
    /// When to ask for more, if that has not been done, and when to give up.
    ask_at: Option<Time>,
    until: Time,
}

#[derive(Default)]
pub(super) struct Fetch {
    /// The newest from each peer.
    offers: BTreeMap<NodeId, Offer>,
    attempt: Option<Attempt>,
    timeouts: u32,
}

impl Fetch {
    /// Whether `certificate` has been checked as a hand-over to `roster`.
    pub fn knows(&self, certificate: &Certificate, roster: &Roster) -> bool {
        certificate.ballot.successor == Some(roster.digest())
            && self.offers.values().any(|offer| offer.certificate == *certificate)
    }
}

impl Site {
    /// H3: a node may not give up its roster for a hand-over whose values it lacks.
    pub(super) fn on_hand_over(&mut self, from: NodeId, roster: Arc<Roster>, proof: Certificate) {
        self.fetch.offers.insert(from, Offer { roster, certificate: proof });
        self.advance_fetch();
    }

    pub(super) fn advance_fetch(&mut self) {
        if self.fetch.offers.is_empty() {
            return;
        }
        let held = self.fetch.offers.values().take(2).find_map(|offer| {
            Some((offer.clone(), self.node.base.kernel.contents_of(&offer.certificate.ballot)?))
        });
        if let Some((Offer { roster, certificate }, contents)) = held {
            return self.enter(roster, Ground::HandOver(Whole { certificate, contents }));
        }
        if self.fetch.attempt.take_if(|attempt| self.node.base.cx.is_due(attempt.until)).is_some() {
            self.fetch.timeouts += 1;
        }
        if self.fetch.attempt.is_none() {
            self.fetch.attempt = self.begin_attempt();
        }
        if let Some(attempt) = &mut self.fetch.attempt
            && attempt.ask_at.take_if(|at| self.node.base.cx.is_due(*at)).is_some()
        {
            let seqs = attempt.view.0.iter().map(|version| version.seq).collect();
            let (peer, view) = (attempt.peer, attempt.offer.certificate.ballot.view);
            self.send(vec![peer], Note::WantValues { view, seqs });
        }
    }

    fn begin_attempt(&mut self) -> Option<Attempt> {
        let peer = self.node.base.cx.pick(&Vec::from_iter(self.fetch.offers.keys().copied()))?;
        let offer = self.fetch.offers[&peer].clone();
        let slots = offer.roster.previous()?.slots();
        let kernel = &self.node.base.kernel;
        let mut view = kernel.snapshot().view.clone();
        let held =
            |Entry { slot, seq, digest }| Some((slot, kernel.find(slot, seq, Some(digest))?));
        let values = view.entries().flat_map(held).collect();
        view.0.resize(slots, Version::default());
        let (ask_at, until) = (Some(self.node.base.cx.now), self.fetch_deadline());
        Some(Attempt { peer, offer, view, values, next_slot: 0, ask_at, until })
    }

    fn fetch_deadline(&mut self) -> Time {
        let wait = self.node.base.pace.step() * 2 + self.node.base.cx.time_for(CHUNK_BYTES) * 2;
        self.node.base.cx.after(doubled(wait, self.fetch.timeouts / 2, WAIT_MAX))
    }

    pub(super) fn on_values(
        &mut self,
        from: NodeId,
        of: Digest,
        slots: Vec<(NodeId, Seq, Option<Bytes>)>,
    ) {
        let is_asked = |it: &mut Attempt| (it.peer, it.offer.certificate.ballot.view) == (from, of);
        let Some(mut attempt) = self.fetch.attempt.take_if(is_asked) else { return };
        let mut bytes = 0;
        for (slot, seq, value) in slots {
            let at = usize::from(slot);
            let held = match value {
                Some(value) => Held::new(Published { slot, seq, signature: [0; 64], value }),
                None => Some(Held::void(slot, seq)),
            };
            let Some(held) =
                held.filter(|_| (attempt.next_slot..attempt.view.0.len()).contains(&at))
            else {
                break;
            };
            bytes += held.value().len() + ENTRY_OVERHEAD_BYTES;
            let digest = if seq == 0 { Digest::default() } else { held.entry().digest };
            (attempt.view.0[at], attempt.next_slot) = (Version { seq, digest }, at + 1);
            attempt.values.insert(slot, held);
        }
        let find = |entry: &Entry| attempt.values.get(&entry.slot).cloned();
        if let Some(contents) =
            Contents::gather(attempt.view.clone(), find).ok().filter(|it| it.hash() == of)
        {
            let Attempt { offer: Offer { roster, certificate }, .. } = attempt;
            self.enter(roster, Ground::HandOver(Whole { certificate, contents }));
        } else if bytes >= CHUNK_BYTES {
            // No sooner than the peer allows.
            attempt.ask_at = Some(self.node.base.cx.now + super::news::NOTE_GAP);
            attempt.until = self.fetch_deadline();
            self.fetch.attempt = Some(attempt);
        } else {
            self.fetch.offers.remove(&from);
        }
    }

    pub(super) fn on_want_values(&mut self, from: NodeId, view: Digest, seqs: &[Seq]) {
        let held = self.hand_over().filter(|whole| whole.certificate.ballot.view == view);
        let Some(Whole { contents, .. }) = held.filter(|_| self.allows(from, Favour::Supply))
        else {
            // It has something better by now.
            return self.tell(from, self.roster().number().saturating_sub(1));
        };
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for ((slot, held), (version, value)) in
            (0..).zip(seqs).zip(contents.view().0.iter().zip(contents.values()))
        {
            if version.seq != *held && bytes < CHUNK_BYTES {
                bytes += value.len() + ENTRY_OVERHEAD_BYTES;
                slots.push((
                    slot,
                    version.seq,
                    (version.digest != Digest::VOID).then(|| value.clone()),
                ));
            }
        }
        self.send(vec![from], Note::Values { view, slots });
    }
}
