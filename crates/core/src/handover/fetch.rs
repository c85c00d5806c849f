//! Fetches the values of a hand-over that this node did not vote for, and supplies them to others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stillframe_kernel::{Contents, Held};

use super::news::{Favour, NOTE_GAP};
use super::node::Whole;
use super::site::Ground;
use super::{Note, Site};
use crate::base::ENTRY_OVERHEAD_BYTES;
use crate::context::doubled;
use crate::crypto::Digest;
use crate::fetch::CHUNK_BYTES;
use crate::lattice::{Certificate, Entry, Published, Seq, View};
use crate::{NodeId, Roster, Time};

const WAIT_MAX: Duration = Duration::from_secs(60);

/// A valid hand-over, and the roster that it leads to.
#[derive(Clone)]
struct Offer {
    roster: Arc<Roster>,
    certificate: Certificate,
}

/// One request for one chunk.
struct Request {
    peer: NodeId,
    offer: Offer,
    seqs: Vec<Seq>,
    until: Time,
}

#[derive(Default)]
pub(super) struct Fetch {
    /// The newest from each peer.
    offers: BTreeMap<NodeId, Offer>,
    /// The views of valid hand-overs, and values that are in them. They outlive whoever supplied them.
    views: BTreeMap<Digest, View>,
    values: BTreeMap<(NodeId, Digest, Seq), Arc<Held>>,
    request: Option<Request>,
    ask_at: Time,
    timeouts: u32,
    /// How many requests each peer has failed. Demerits alone could keep a liar ahead of the rest for good.
    failures: BTreeMap<NodeId, u32>,
}

impl Fetch {
    /// The peers with an offer that have failed least often.
    fn candidates(&self) -> impl Iterator<Item = NodeId> + '_ {
        let least = self.offers.keys().map(|peer| self.failures.get(peer)).min();
        self.offers.keys().copied().filter(move |peer| Some(self.failures.get(peer)) == least)
    }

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
        let base = &mut self.node.base;
        if let Some(late) = self.fetch.request.take_if(|request| base.cx.is_due(request.until)) {
            base.peers.strike(late.peer, base.cx.now);
            self.fetch.timeouts += 1;
            *self.fetch.failures.entry(late.peer).or_default() += 1;
        }
        // A peer that has long been the only one may have made the wait a minute.
        if self
            .fetch
            .request
            .as_ref()
            .is_some_and(|it| self.fetch.candidates().all(|id| id != it.peer))
        {
            self.fetch.request = None;
        }
        if self.fetch.request.is_none() && base.cx.is_due(self.fetch.ask_at) {
            self.ask_for_chunk();
        }
    }

    /// Each chunk's peer is picked afresh, so one that dawdles has only its share of them.
    fn ask_for_chunk(&mut self) {
        let (base, candidates) = (&mut self.node.base, Vec::from_iter(self.fetch.candidates()));
        // Or every public liar would have its wait before any hidden member was asked.
        let peer = match self.fetch.timeouts {
            0 => base.pick_peer(candidates.into_iter()),
            _ => base.cx.pick(&candidates),
        };
        let Some(peer) = peer else { return };
        let offer = self.fetch.offers[&peer].clone();
        let view = offer.certificate.ballot.view;
        let known = self.fetch.views.get(&view);
        let held = known.unwrap_or(&self.node.base.kernel.snapshot().view);
        let mut seqs = Vec::from_iter(held.0.iter().map(|version| version.seq));
        seqs.resize(offer.roster.previous().map_or(0, |roster| roster.slots()), 0);
        let lacking = known.and_then(|view| self.gather(view).err()).unwrap_or_default();
        lacking.iter().for_each(|entry| seqs[usize::from(entry.slot)] = 0);
        self.send(vec![peer], Note::WantValues { view, seqs: seqs.clone() });
        self.fetch.request = Some(Request { peer, offer, seqs, until: self.fetch_deadline() });
    }

    fn gather(&self, view: &View) -> Result<Arc<Contents>, Vec<Entry>> {
        Contents::gather(view.clone(), |&Entry { slot, seq, digest }| {
            let fetched = self.fetch.values.get(&(slot, digest, seq)).cloned();
            fetched.or_else(|| self.node.base.kernel.find(slot, seq, Some(digest)))
        })
    }

    fn fetch_deadline(&mut self) -> Time {
        let wait = self.node.base.pace.step() * 2 + self.node.base.cx.time_for(CHUNK_BYTES) * 2;
        self.node.base.cx.after(doubled(wait, self.fetch.timeouts / 2, WAIT_MAX))
    }

    pub(super) fn on_values(&mut self, from: NodeId, view: View, slots: Vec<(NodeId, Bytes)>) {
        let Some(request) = self.fetch.request.take_if(|it| it.peer == from) else { return };
        let Request { offer: Offer { roster, certificate }, mut seqs, .. } = request;
        // No sooner than a peer allows.
        self.fetch.ask_at = self.node.base.cx.now + NOTE_GAP;
        if view.hash() != certificate.ballot.view {
            return self.drop_offer(from);
        }
        let mut bytes = 0;
        for (slot, value) in slots {
            let (at, signature) = (usize::from(slot), [0; 64]);
            let asked = view.0.get(at).filter(|version| version.seq != seqs[at]);
            let held =
                asked.and_then(|it| Held::new(Published { slot, seq: it.seq, signature, value }));
            let Some(held) = held.filter(|held| view.holds(held.entry())) else { break };
            let Entry { seq, digest, .. } = *held.entry();
            (seqs[at], bytes) = (seq, bytes + held.value().len() + ENTRY_OVERHEAD_BYTES);
            self.fetch.values.insert((slot, digest, seq), held);
        }
        if let Ok(contents) = self.gather(&view) {
            return self.enter(roster, Ground::HandOver(Whole { certificate, contents }));
        }
        // Until the view was known, a request could not name all that is lacking.
        let was_known = self.fetch.views.insert(certificate.ballot.view, view).is_some();
        if was_known && bytes < CHUNK_BYTES {
            self.drop_offer(from);
        }
    }

    fn drop_offer(&mut self, peer: NodeId) {
        self.fetch.offers.remove(&peer);
        *self.fetch.failures.entry(peer).or_default() += 1;
        self.node.base.peers.strike(peer, self.node.base.cx.now);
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
            let has_value = version.seq > 0 && version.digest != Digest::VOID;
            if has_value && version.seq != *held && bytes < CHUNK_BYTES {
                bytes += value.len() + ENTRY_OVERHEAD_BYTES;
                slots.push((slot, value.clone()));
            }
        }
        self.send(vec![from], Note::Values { view: contents.view().clone(), slots });
    }
}
