//! A second proposer beside the node's own. It seals a secret entry and proposes views with it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stillframe_core::crypto::{Digest, MultiSignature, hash_of};
use stillframe_core::lattice::{Ballot, Batch, Certificate, Published, Seal};
use stillframe_core::members::Members;
use stillframe_core::message::{Body, Notice, Outcome};
use stillframe_core::{Message, NodeId};

use crate::context::Context;

const OPEN_MAX: usize = 16;

struct Open {
    topic: Digest,
    body: Body,
    nonces: Vec<Digest>,
    shares: BTreeMap<NodeId, MultiSignature>,
}

#[derive(Default)]
pub(crate) struct Proposer {
    /// Voters get the entry only by fetching it, so no other proposer batches it at once.
    secret: Option<(Published, Arc<Batch>)>,
    seal: Option<Seal>,
    open: VecDeque<Open>,
}

impl Proposer {
    /// Whether it holds a seal that no certified view covers.
    pub fn has_seal(&self, cx: &Context) -> bool {
        let entries = self.seal.iter().flat_map(|seal| seal.batch.entries());
        entries.into_iter().any(|entry| cx.snapshot.view.is_raised_by(entry))
    }

    /// Asks everyone to vouch for a new entry of this size, at most once a round.
    pub fn seal(&mut self, cx: &mut Context, term: u64, bytes: usize) {
        if self.secret.as_ref().is_none_or(|(entry, _)| entry.seq < cx.round()) {
            let entry = cx.entry_of(cx.round(), bytes);
            self.seal_entry(cx, term, entry, None);
        }
    }

    pub fn seal_entry(
        &mut self,
        cx: &mut Context,
        term: u64,
        entry: Published,
        claims: Option<MultiSignature>,
    ) {
        let batch = Batch::new(vec![entry.signed_entry().entry]).expect("one entry is in order");
        let body = Body::Vouch { batch: batch.name(), wave: false, claims };
        self.secret = Some((entry, Arc::new(batch)));
        self.open(cx, cx.everyone(), term, body, Vec::new());
    }

    /// Proposes the certified view, joined with its own seal and no other.
    pub fn propose(&mut self, cx: &mut Context, to: Vec<NodeId>, term: u64) {
        let mut view = cx.snapshot.view.clone();
        let seal = self.seal.as_ref().filter(|seal| view.join(&seal.batch.entries()[0]));
        let nonces = vec![cx.digest()];
        let ballot = Ballot {
            round: cx.round(),
            view: view.hash(),
            weight: view.weight(),
            challenge: hash_of("nonces", &nonces),
            term,
            proposer: cx.me,
            successor: None,
        };
        let seals = seal.map(Seal::name).into_iter().collect();
        self.open(cx, to, term, Body::Propose { ballot, seals, muster: false }, nonces);
    }

    fn open(
        &mut self,
        cx: &mut Context,
        to: Vec<NodeId>,
        term: u64,
        body: Body,
        nonces: Vec<Digest>,
    ) {
        let topic = body.topic(&cx.roster).expect("it asks for signatures");
        let call = cx.call(term, body.clone());
        cx.tell(to, call);
        let shares = [(cx.me, cx.keys.share(cx.me, topic))].into();
        self.open.truncate(OPEN_MAX - 1);
        self.open.push_front(Open { topic, body, nonces, shares });
    }

    /// Counts replies and supplies the secret entry. Returns what is for the node.
    pub fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        match (&message, &self.secret) {
            (Message::Sum { topic, sum, .. }, _) => {
                if let Some(at) = self.open.iter().position(|open| open.topic == *topic) {
                    self.count(cx, at, from, sum);
                    return None;
                }
            }
            (Message::WantEntries(wanted), Some((entry, _)))
                if wanted
                    .iter()
                    .any(|wanted| (wanted.slot, wanted.seq) == (entry.slot, entry.seq)) =>
            {
                cx.send(vec![from], Message::Entries(vec![entry.clone()]));
            }
            (Message::WantBatch(id), Some((_, batch))) if batch.id() == *id => {
                cx.send(vec![from], Message::Batch(batch.entries().to_vec()));
            }
            _ => {}
        }
        Some(message)
    }

    fn count(&mut self, cx: &mut Context, at: usize, from: NodeId, share: &MultiSignature) {
        let open = &mut self.open[at];
        open.shares.insert(from, share.clone());
        if open.shares.len() < cx.roster.quorum() {
            return;
        }
        let total = cx.roster.add_up(open.shares.values());
        let Some(Open { body, nonces, .. }) = self.open.remove(at) else { return };
        match (body, &self.secret) {
            (Body::Vouch { batch: name, .. }, Some((_, batch))) if batch.id() == name.id => {
                self.seal = Some(Seal {
                    batch: batch.clone(),
                    coding: None,
                    vouchers: total,
                    origin: None,
                });
            }
            (Body::Propose { ballot, .. }, _) => {
                let certificate = Certificate { ballot, votes: total };
                let notice = Notice {
                    outcome: Some(Outcome { certificate, muster: false, nonces }),
                    heard: Members::default(),
                    abstaining: Members::default(),
                    evidence: Vec::new(),
                };
                let [_, to] = cx.halves(&cx.everyone());
                let call = cx.call(ballot.term, Body::Notice(notice));
                cx.tell(to, call);
            }
            _ => {}
        }
    }
}
