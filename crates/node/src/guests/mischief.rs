//! Where a test can have a feeder lie, or a follower turn hostile. The program itself uses none of this.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use stillframe_config::GuestConfig;
use stillframe_core::message::feed::KNOCK;
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use stillframe_core::{LinkId, NodeId};
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use super::link::{Arrival, Callee, Dialler};
use super::routes::Routes;
use crate::metrics::PeerMetrics;
use crate::transport::Tls;

const TURN_EVERY: Duration = Duration::from_millis(5);

/// Stands between a correct gateway or feeder and its guests, which it knows by `Guest`.
pub trait Meddler<Guest>: Send {
    /// What the server is given in place of `message`.
    fn hear(&mut self, guest: Guest, message: ToGateway) -> Vec<ToGateway>;
    /// What is sent in place of `message`, in order, and after how long.
    fn tell(&mut self, guest: Guest, message: ToGuest) -> Vec<(Duration, ToGuest)>;
}

pub type FeedMeddler = Box<dyn Meddler<SigningKey>>;

/// What the tasks of a feeder's connections share. With no meddler, it changes nothing.
pub(super) struct Meddling(Option<Rc<RefCell<FeedMeddler>>>);

impl Meddling {
    pub fn new(meddler: Option<FeedMeddler>) -> Self {
        Self(meddler.map(|it| Rc::new(it.into())))
    }

    pub fn hear(&self, key: SigningKey, message: ToGateway) -> impl Iterator<Item = ToGateway> {
        let (kept, made) = match &self.0 {
            Some(meddler) => (None, meddler.borrow_mut().hear(key, message)),
            None => (Some(message), Vec::new()),
        };
        kept.into_iter().chain(made)
    }

    /// What a connection is to write, in place of `unsent`.
    pub fn tell(
        &self,
        key: SigningKey,
        mut unsent: mpsc::Receiver<Vec<ToGuest>>,
    ) -> mpsc::Receiver<Vec<ToGuest>> {
        let Some(meddler) = self.0.clone() else { return unsent };
        let ((hold, mut held), (send, told)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        spawn_local(async move {
            while let Some(messages) = unsent.recv().await {
                let (now, mut meddler) = (Instant::now(), meddler.borrow_mut());
                for (delay, message) in messages.into_iter().flat_map(|it| meddler.tell(key, it)) {
                    hold.send(((!delay.is_zero()).then_some(now + delay), message)).ok();
                }
            }
        });
        spawn_local(async move {
            while let Some((at, message)) = held.recv().await {
                if let Some(at) = at {
                    sleep_until(at).await;
                }
                send.send(vec![message]).await.ok();
            }
        });
        told
    }
}

/// Dials voters with a follower's key. It names each connection by its voter and a number.
pub trait Intruder {
    /// What it sends now. A connection's first message opens it.
    fn turn(&mut self) -> Vec<((NodeId, u8), ToGateway)>;
    /// `None` is the end of the connection.
    fn hear(&mut self, connection: (NodeId, u8), message: Option<ToGuest>);
    /// If not, what voters send it backs up.
    fn reads(&self) -> bool;
}

/// Runs `intruder` on this thread, for ever.
pub fn intrude(config: &GuestConfig, mut intruder: impl Intruder) -> Result<()> {
    let (arrivals, mut arrived) = mpsc::channel(1);
    let dialler = Rc::new(Dialler {
        knock: KNOCK,
        tls: Tls::new(&config.roster, &config.keys)?.client.into(),
        arrivals,
        pace: None,
        metrics: PeerMetrics::new(&mut Default::default()),
        routes: Routes::new(config.folder.addresses()).into(),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let (mut links, mut turns) = (HashMap::new(), interval(TURN_EVERY));
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = turns.tick() => for (connection @ (voter, number), message) in intruder.turn() {
                    let id = LinkId::from(voter) << u8::BITS | LinkId::from(number);
                    let dial = || dialler.clone().dial(id, Callee::of(&config.roster, voter));
                    // One that reads nothing learns in no other way that its connection has ended.
                    if !links.entry(id).or_insert_with(dial).send(message) && !intruder.reads() {
                        links.remove(&id);
                        intruder.hear(connection, None);
                    }
                },
                Some((id, arrival)) = arrived.recv(), if intruder.reads() => {
                    let connection = ((id >> u8::BITS) as NodeId, id as u8);
                    match arrival {
                        Arrival::Message(message) => intruder.hear(connection, Some(message)),
                        Arrival::Closed => {
                            links.remove(&id);
                            intruder.hear(connection, None);
                        }
                        _ => {}
                    }
                }
            }
        }
    })
}
