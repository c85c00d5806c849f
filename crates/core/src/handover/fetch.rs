//! Fetches the values of a hand-over that this node did not vote for, and supplies them to others.
//!
//! A liar, a dead link and a thin one all look like silence. So no request is ever given up, and no wait
//! is long: when an answer is late, more peers are asked, for little, and each from another slot on. A peer
//! is asked again only once it has answered, or a tracer has shown that its answer was lost.
//! Tracers are small, so all peers can be sent one at once, and those that return none come last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use stillframe_kernel::{Contents, Held};

use super::news::{Favour, NOTE_GAP};
use super::node::Whole;
use super::site::Ground;
use super::{Note, Site};
use crate::base::ENTRY_OVERHEAD_BYTES;
use crate::crypto::Digest;
use crate::fetch::CHUNK_BYTES;
use crate::lattice::{Certificate, Entry, Published, Seq, View, is_annex};
use crate::timing::RETRY_GAP_MAX;
use crate::{Message, NodeId, Roster, Time};

/// A chunk after a late answer is this many times halved. Each timely one undoes two of those.
const HALVINGS_MAX: u32 = 4;

/// A valid hand-over, and the roster that it leads to.
#[derive(Clone)]
struct Offer {
    roster: Arc<Roster>,
    certificate: Certificate,
}

/// One request for one chunk.
struct Request {
    number: u64,
    offer: Offer,
    seqs: Vec<Seq>,
    first: NodeId,
    /// What an answer must bring if it leaves any value lacking.
    bytes_due: usize,
    is_lost: bool,
}

#[derive(Default)]
pub(super) struct Fetch {
    /// The newest from each peer.
    offers: BTreeMap<NodeId, Offer>,
    /// The views of valid hand-overs, and values that are in them. They outlive whoever supplied them.
    views: BTreeMap<Digest, View>,
    values: BTreeMap<(NodeId, Digest, Seq), Arc<Held>>,
    /// The last to each peer, until it is answered.
    requests: BTreeMap<NodeId, Request>,
    requests_made: u64,
    /// The peer that was asked last, until it answers or is late.
    awaited: Option<NodeId>,
    /// The awaited peer is asked for the next chunk too, if it answers by then.
    prompt_until: Time,
    prompt: Option<NodeId>,
    /// Those that have given an answer or an echo since they were last asked for a chunk.
    in_reach: BTreeSet<NodeId>,
    ask_at: Time,
    trace_at: Time,
    halvings: u32,
    has_any_failed: bool,
}

impl Fetch {
    /// Whether an answer from `peer` may be on its way.
    fn is_open(&self, peer: NodeId) -> bool {
        self.requests.get(&peer).is_some_and(|request| !request.is_lost)
    }

    fn open(&self) -> usize {
        self.requests.values().filter(|request| !request.is_lost).count()
    }

    /// The peers that are worth asking most, among those with no open request.
    fn candidates(&self) -> Vec<NodeId> {
        let rank = |peer: &NodeId| (self.prompt == Some(*peer), self.in_reach.contains(peer));
        let idle = self.offers.keys().copied().filter(|peer| !self.is_open(*peer));
        let best = idle.clone().map(|peer| rank(&peer)).max();
        idle.filter(|peer| Some(rank(peer)) == best).collect()
    }

    fn to_trace(&self) -> Vec<NodeId> {
        let is_in_doubt = |peer: &NodeId| {
            self.is_open(*peer) || (self.has_any_failed && !self.in_reach.contains(peer))
        };
        self.offers.keys().copied().filter(is_in_doubt).collect()
    }

    /// Any answer of `peer`'s to a request up to `number` would have come before this.
    pub fn handle_echo(&mut self, peer: NodeId, number: u64) {
        // The node's own tracers have random numbers.
        if number > self.requests_made {
            return;
        }
        if let Some(request) = self.requests.get_mut(&peer) {
            request.is_lost |= request.number <= number;
        }
        if !self.is_open(peer) {
            self.in_reach.insert(peer);
        }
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
        if self.node.base.cx.is_due(self.fetch.ask_at) {
            let mut count = 1;
            if let Some(late) = self.fetch.awaited.take() {
                self.blame(late);
                // The peers that are asked double, so that a few waits get past any number of liars.
                (self.fetch.halvings, count) = (HALVINGS_MAX, self.fetch.open().max(1));
            }
            (0..count).for_each(|_| self.ask_for_chunk());
        }
        if self.node.base.cx.is_due(self.fetch.trace_at) {
            self.fetch.trace_at = self.node.base.cx.after(RETRY_GAP_MAX);
            let tracer = Message::Tracer(self.fetch.requests_made);
            self.node.base.cx.send_all(self.fetch.to_trace(), tracer);
        }
    }

    /// The slots that may be lacking, and that no open request begins with.
    fn unasked(&self) -> Vec<NodeId> {
        let mut slots = match self.fetch.views.values().next() {
            Some(view) => self.gather(view).err().iter().flatten().map(|it| it.slot).collect(),
            None => Vec::from_iter(self.roster().owners().iter()),
        };
        let open = self.fetch.requests.values().filter(|request| !request.is_lost);
        let begun = BTreeSet::from_iter(open.map(|request| request.first));
        slots.retain(|slot| !begun.contains(slot));
        // Annexes are small and come last, so answers that began with them would all go on to the same first values.
        if !slots.iter().all(|slot| is_annex(*slot)) {
            slots.retain(|slot| !is_annex(*slot));
        }
        slots
    }

    /// Each chunk's peer is picked afresh unless the last was prompt, so one that dawdles has only its share of them.
    fn ask_for_chunk(&mut self) {
        let (base, fetch) = (&mut self.node.base, &self.fetch);
        // Demerits could keep a public liar ahead of the hidden members for good.
        let peer = match fetch.has_any_failed {
            false => base.pick_peer(fetch.offers.keys().copied().filter(|it| !fetch.is_open(*it))),
            true => base.cx.pick(&fetch.candidates()),
        };
        let Some(peer) = peer else { return };
        let open = fetch.open();
        let offer = self.fetch.offers[&peer].clone();
        let view = offer.certificate.ballot.view;
        let known = self.fetch.views.get(&view);
        let (slots, own) =
            (offer.roster.previous().map_or(0, Roster::slots), self.node.base.kernel.snapshot());
        let mut seqs: Vec<_> = match known {
            Some(view) => view.cells().map(|(_, version)| version.seq).collect(),
            None => (0..slots as NodeId).map(|slot| own.view.version(slot).seq).collect(),
        };
        let lacking = known.and_then(|view| self.gather(view).err()).unwrap_or_default();
        let cells = Vec::from_iter(known.into_iter().flat_map(View::cells).map(|it| it.0));
        lacking.iter().flat_map(|it| cells.binary_search(&it.slot)).for_each(|at| seqs[at] = 0);
        let bytes = CHUNK_BYTES >> self.fetch.halvings;
        // Until the view is known, a request cannot name all that is lacking.
        let bytes_due = if known.is_some() { bytes } else { 0 };
        let unasked = self.unasked();
        let cx = &mut self.node.base.cx;
        let first = match open {
            0 => 0,
            _ if unasked.is_empty() => cx.below(seqs.len()) as NodeId,
            _ => unasked[cx.below(unasked.len())],
        };
        if open == 0 && !self.fetch.has_any_failed {
            self.fetch.trace_at = cx.after(RETRY_GAP_MAX);
        }
        let want = Note::WantValues { view, seqs: seqs.clone(), first, bytes: bytes as u32 };
        self.send(vec![peer], want);
        self.fetch.requests_made += 1;
        let number = self.fetch.requests_made;
        let request = Request { number, offer, seqs, first, bytes_due, is_lost: false };
        self.fetch.requests.insert(peer, request);
        let wait = self.node.base.pace.step() * 2 + self.node.base.cx.time_for(CHUNK_BYTES) * 2;
        self.fetch.ask_at = self.node.base.cx.after(wait);
        self.fetch.awaited = Some(peer);
        (self.fetch.prompt, self.fetch.prompt_until) = (None, self.node.base.cx.now + wait);
        self.fetch.in_reach.remove(&peer);
    }

    fn gather(&self, view: &View) -> Result<Arc<Contents>, Vec<Entry>> {
        Contents::gather(view.clone(), |&Entry { slot, seq, digest }| {
            let fetched = self.fetch.values.get(&(slot, digest, seq)).cloned();
            fetched.or_else(|| self.node.base.kernel.find(slot, seq, Some(digest)))
        })
    }

    pub(super) fn on_values(&mut self, from: NodeId, view: View, slots: Vec<(NodeId, Bytes)>) {
        let Some(request) = self.fetch.requests.remove(&from) else { return };
        let Request { offer: Offer { roster, certificate }, mut seqs, bytes_due, .. } = request;
        self.fetch.in_reach.insert(from);
        if self.fetch.awaited.take_if(|peer| *peer == from).is_some() {
            self.fetch.prompt = (self.node.base.cx.now <= self.fetch.prompt_until).then_some(from);
            // No sooner than a peer allows.
            self.fetch.ask_at = self.node.base.cx.now + NOTE_GAP;
            self.fetch.halvings = self.fetch.halvings.saturating_sub(2);
        }
        if !certificate.ballot.is_for(&view) {
            return self.drop_offer(from);
        }
        let (cells, mut bytes) = (Vec::from_iter(view.cells().map(|it| it.0)), 0);
        for (slot, value) in slots {
            let Some(at) = cells.binary_search(&slot).ok().filter(|at| *at < seqs.len()) else {
                break;
            };
            let (version, signature) = (view.version(slot), [0; 64]);
            let asked = Some(version).filter(|version| version.seq != seqs[at]);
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
        self.fetch.views.insert(certificate.ballot.view, view);
        if bytes < bytes_due {
            self.drop_offer(from);
        }
    }

    fn drop_offer(&mut self, peer: NodeId) {
        self.fetch.offers.remove(&peer);
        self.fetch.prompt.take_if(|prompt| *prompt == peer);
        self.blame(peer);
    }

    fn blame(&mut self, peer: NodeId) {
        self.fetch.has_any_failed = true;
        self.node.base.peers.strike(peer, self.node.base.cx.now);
    }

    pub(super) fn on_want_values(
        &mut self,
        from: NodeId,
        view: Digest,
        seqs: &[Seq],
        first: NodeId,
        bytes_wanted: u32,
    ) {
        let held = self.hand_over().filter(|whole| whole.certificate.ballot.view == view);
        let Some(Whole { contents, .. }) = held.filter(|_| self.allows(from, Favour::Supply))
        else {
            // It has something better by now.
            return self.tell(from, self.roster().number().saturating_sub(1));
        };
        let (mut slots, mut bytes) = (Vec::new(), 0);
        let all = contents.view().cells().zip(seqs.iter().zip(contents.values().iter()));
        let (before, after): (Vec<_>, Vec<_>) = all.partition(|((slot, _), _)| *slot < first);
        for ((slot, version), (held, value)) in after.into_iter().chain(before) {
            let has_value = version.seq > 0 && version.digest != Digest::VOID;
            if has_value && version.seq != *held && bytes < CHUNK_BYTES.min(bytes_wanted as usize) {
                bytes += value.len() + ENTRY_OVERHEAD_BYTES;
                slots.push((slot, value.clone()));
            }
        }
        self.send(vec![from], Note::Values { view: contents.view().clone(), slots });
    }
}
