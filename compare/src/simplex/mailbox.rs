//! Turns the engine's calls into events for the chain.

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        scheme::ed25519::Scheme,
        types::{self, Activity},
    },
    types::Round,
};
use commonware_cryptography::{blake3::Digest, ed25519::PublicKey};
use commonware_utils::channel::oneshot;
use tokio::{sync::mpsc, time::Instant};

use crate::load::Kind;

pub type Context = types::Context<Digest, PublicKey>;

pub enum Event {
    /// The site starts an operation that was due at this time.
    Submit(Kind, Instant),
    Propose(Context, oneshot::Sender<Digest>),
    Broadcast(Digest),
    Verify(Context, Digest, oneshot::Sender<bool>),
    Certify(Digest, oneshot::Sender<bool>),
    Saved(Digest),
    Finalized {
        view: u64,
        digest: Digest,
    },
}

#[derive(Clone)]
pub struct Mailbox(mpsc::Sender<Event>);

pub fn new() -> (Mailbox, mpsc::Receiver<Event>) {
    let (sender, receiver) = mpsc::channel(1 << 16);
    (Mailbox(sender), receiver)
}

impl Mailbox {
    pub fn send(&self, event: Event) -> Feedback {
        let full = matches!(self.0.try_send(event), Err(mpsc::error::TrySendError::Full(_)));
        assert!(!full, "the chain has stopped reading its events, so this run measures nothing");
        Feedback::Ok
    }

    fn ask<T>(&self, event: impl FnOnce(oneshot::Sender<T>) -> Event) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.send(event(sender));
        receiver
    }
}

impl Automaton for Mailbox {
    type Context = Context;
    type Digest = Digest;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<Digest> {
        self.ask(|reply| Event::Propose(context, reply))
    }

    async fn verify(&mut self, context: Context, digest: Digest) -> oneshot::Receiver<bool> {
        self.ask(|reply| Event::Verify(context, digest, reply))
    }
}

impl CertifiableAutomaton for Mailbox {
    async fn certify(&mut self, _: Round, digest: Digest) -> oneshot::Receiver<bool> {
        self.ask(|reply| Event::Certify(digest, reply))
    }
}

impl Relay for Mailbox {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, digest: Digest, _: Self::Plan) -> Feedback {
        self.send(Event::Broadcast(digest))
    }
}

impl Reporter for Mailbox {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Activity::Finalization(finalization) = activity else { return Feedback::Ok };
        let (view, digest) = (finalization.view().get(), finalization.proposal.payload);
        self.send(Event::Finalized { view, digest })
    }
}
