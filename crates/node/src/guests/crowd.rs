//! Runs thousands of light sites on one thread, for the load generator.
//!
//! Each has its own key, connections and [`Guest`], and so makes every check that a process of its own would. They
//! share the roster. They have no folder and no HTTP server, and show no marks.

use std::collections::HashMap;
use std::io::Result;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use stillframe_api::Clock;
use stillframe_config::keys::random;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::{Body, Seq};
use stillframe_core::members::Members;
use stillframe_core::{Guest, GuestOutput, LinkId, NodeId, RequestId, Roster, Snapshot};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, LocalSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use super::link::{Callee, Dialler, Link};
use super::routes::Routes;
use crate::metrics::PeerMetrics;

/// What a call has returned.
pub struct Answer {
    /// It has the slots that the call chose.
    pub snapshot: Arc<Snapshot>,
    /// For an update: the seq that saved it, and whether a later value took its place.
    pub saved: Option<(Seq, bool)>,
}

enum Call {
    /// It is a scan unless it has a value.
    Begin {
        value: Option<Bytes>,
        slots: Members,
        reply: oneshot::Sender<Answer>,
    },
    Cancel,
}

type Calls = mpsc::UnboundedSender<(RequestId, Call)>;

/// One site of a crowd. It stops when the last copy of this is dropped.
#[derive(Clone)]
pub struct LightSite(Calls);

/// Cancels its request when dropped.
struct Pending<'a>(&'a Calls, RequestId);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.send((self.1, Call::Cancel)).ok();
    }
}

impl LightSite {
    /// `None` if the site has stopped.
    pub async fn scan(&self, slots: Members) -> Option<Answer> {
        self.call(None, slots).await
    }

    /// `value` must be within the site's limit.
    pub async fn update(&self, value: Bytes, slots: Members) -> Option<Answer> {
        self.call(Some(Body::setting_value(value)), slots).await
    }

    async fn call(&self, value: Option<Bytes>, slots: Members) -> Option<Answer> {
        static REQUESTS: AtomicU64 = AtomicU64::new(0);
        let pending = Pending(&self.0, REQUESTS.fetch_add(1, Ordering::Relaxed));
        let (reply, answer) = oneshot::channel();
        self.0.send((pending.1, Call::Begin { value, slots, reply })).ok()?;
        answer.await.ok()
    }
}

/// Starts the `sites` one after another, over at least `ramp`, on a new thread. The roster must have wire version 9.
pub fn start_crowd(
    roster: Arc<Roster>,
    sites: Vec<(NodeId, SecretKeys)>,
    ramp: Duration,
) -> Result<Vec<LightSite>> {
    let (handles, inboxes): (Vec<_>, Vec<_>) =
        sites.iter().map(|_| mpsc::unbounded_channel()).unzip();
    let run = async move {
        let (began, gap) = (Instant::now(), ramp / sites.len().max(1) as u32);
        let (metrics, mut running) = (PeerMetrics::new(&mut Default::default()), JoinSet::new());
        for (place, ((me, keys), calls)) in (0..).zip(sites.into_iter().zip(inboxes)) {
            sleep_until(began + gap * place).await;
            // A start takes a key exchange for each voter, and those that run must not wait for all.
            yield_now().await;
            running.spawn_local(serve(roster.clone(), (me, keys), metrics.clone(), calls));
        }
        running.join_all().await;
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name("crowd".into());
    thread.spawn(move || LocalSet::new().block_on(&runtime, run))?;
    Ok(handles.into_iter().map(LightSite).collect())
}

async fn serve(
    roster: Arc<Roster>,
    (me, keys): (NodeId, SecretKeys),
    metrics: PeerMetrics,
    mut calls: mpsc::UnboundedReceiver<(RequestId, Call)>,
) -> Option<()> {
    let (mut core, clock) = (Guest::new(roster, me, keys.clone(), random()), Clock::start());
    let routes = Routes::new(Default::default());
    let (dialler, mut arrived) = Dialler::of_guest(&core, &keys, routes, metrics).ok()?;
    let (dialler, mut links) = (Rc::new(dialler), HashMap::<LinkId, Link>::new());
    let mut replies = HashMap::<RequestId, oneshot::Sender<Answer>>::new();
    loop {
        core.advance(clock.now());
        while let Some(output) = core.poll_output() {
            let mut answer = |request, snapshot, saved| {
                replies.remove(&request).map(|it| it.send(Answer { snapshot, saved }));
            };
            match output {
                GuestOutput::Dial { link, voter } => {
                    let voter = Callee::of(core.roster(), voter);
                    links.insert(link, dialler.clone().dial(link, voter));
                }
                GuestOutput::Send { link, message } => {
                    let is_sent = links.get(&link).is_some_and(|it| it.send(message));
                    if !is_sent {
                        core.handle_closed(link);
                        core.advance(clock.now());
                    }
                }
                GuestOutput::Close(link) => _ = links.remove(&link),
                GuestOutput::Scanned { request, snapshot } => answer(request, snapshot, None),
                GuestOutput::Updated { request, seq, superseded, snapshot } => {
                    answer(request, snapshot, Some((seq, superseded)))
                }
                GuestOutput::Halt(_) => return None,
                _ => {}
            }
        }
        tokio::select! {
            call = calls.recv() => match call? {
                (request, Call::Begin { value, slots, reply }) => {
                    replies.insert(request, reply);
                    match value {
                        Some(value) => core.handle_update(request, value, Some(slots)),
                        None => core.handle_scan(request, Some(slots)),
                    }
                }
                (request, Call::Cancel) => {
                    replies.remove(&request).inspect(|_| core.handle_cancel(request));
                }
            },
            Some((link, arrival)) = arrived.recv() => arrival.hand_to(&mut core, clock.now(), link),
            () = sleep(core.deadline().saturating_sub(clock.now())) => {}
        }
    }
}
