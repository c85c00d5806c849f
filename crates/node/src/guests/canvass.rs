//! A **canvass** asks a quorum of voters for their proofs of equivocation, each on a link of its own.
//!
//! No certificate covers marks, so one gateway can withhold them. A guest that cannot save its proofs
//! would then take back a mark that it showed before it started. So it shows no view until it has canvassed.

use std::collections::BTreeMap;
use std::future::ready;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use stillframe_config::keys::random;
use stillframe_core::lattice::Equivocation;
use stillframe_core::message::guest::{Ask, Errand, MARKS_MAX, Runs, ToGateway, ToGuest};
use stillframe_core::{GuestOutput, NodeId, RequestId, Roster};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::frames::PATIENCE;
use super::link::{Arrival, Dialler};

/// More handshakes at once could fill a thin link.
const ASKED_AT_ONCE: usize = 32;

/// The true proofs so far. Voters mostly have the same ones, which are checked only once.
type Found = std::cell::RefCell<BTreeMap<NodeId, Equivocation>>;

#[derive(Default)]
pub(super) struct Canvass {
    /// The number of the roster whose voters are being asked.
    under: Option<u32>,
    asking: JoinSet<Vec<Equivocation>>,
    /// The views for clients that wait for its end, in order.
    pub views: Vec<GuestOutput>,
}

impl Canvass {
    /// Begins, or begins anew if the roster is another. A scan must have shown that its voters are up.
    pub fn ask(&mut self, roster: &Arc<Roster>, dialler: &Rc<Dialler>) {
        if self.under.replace(roster.number()) != Some(roster.number()) {
            self.asking = JoinSet::new();
            self.asking.spawn_local(ask_quorum(roster.clone(), dialler.clone()));
        }
    }

    /// Keeps a view, and returns any other output.
    pub fn sift(&mut self, output: GuestOutput) -> Option<GuestOutput> {
        match output {
            GuestOutput::Advanced(_) => {
                self.views.retain(|it| !matches!(it, GuestOutput::Advanced(_)));
            }
            GuestOutput::Scanned { .. } | GuestOutput::Updated { .. } => {}
            _ => return Some(output),
        }
        self.views.push(output);
        None
    }

    pub fn cancel(&mut self, gone: RequestId) {
        use GuestOutput::{Scanned, Updated};
        self.views.retain(
            |it| !matches!(it, Scanned { request, .. } | Updated { request, .. } if *request == gone),
        );
    }

    /// What the voters hold, or `None` if it has not begun. Safe to cancel.
    pub async fn proofs(&mut self) -> Option<Vec<Equivocation>> {
        self.asking.join_next().await?.ok()
    }
}

/// Ends once a quorum has answered, or every voter has been tried: most may be behind NAT.
async fn ask_quorum(roster: Arc<Roster>, dialler: Rc<Dialler>) -> Vec<Equivocation> {
    let (found, mut voters) = (Found::default(), Vec::from_iter(roster.voters().iter()));
    voters.sort_by_cached_key(|_| u64::from_le_bytes(random()));
    stream::iter(voters)
        .map(|voter| timeout(PATIENCE, ask_voter(voter, &roster, &dialler, &found)))
        .buffer_unordered(ASKED_AT_ONCE)
        .filter(|outcome| ready(matches!(outcome, Ok(Some(())))))
        .take(roster.quorum())
        .count()
        .await;
    found.take().into_values().collect()
}

/// Adds the voter's proofs to `found`. `None` if it gives no answer, or a false one.
async fn ask_voter(voter: NodeId, roster: &Roster, dialler: &Dialler, found: &Found) -> Option<()> {
    loop {
        let marked = Runs::of(found.borrow().keys().copied());
        let proofs = proofs_beyond(&marked, voter, roster, dialler).await?;
        for proof in &proofs {
            let slot = proof.0.entry.slot;
            // A liar could otherwise be asked without end.
            (!marked.contains(slot)).then_some(())?;
            if !found.borrow().contains_key(&slot) {
                found.borrow_mut().insert(slot, proof.is_valid(roster).then_some(*proof)?);
            }
        }
        if proofs.len() < MARKS_MAX {
            return Some(());
        }
    }
}

/// Proofs come at the head of a view of all slots. It hangs up on the rest.
async fn proofs_beyond(
    marked: &Runs,
    voter: NodeId,
    roster: &Roster,
    dialler: &Dialler,
) -> Option<Vec<Equivocation>> {
    let (arrivals, mut arrived) = mpsc::channel(1);
    let member = roster.listing().members[usize::from(voter)].clone();
    let link = Rc::new(Dialler { arrivals, ..dialler.clone() }).dial(0, member);
    let (number, any_height, slots, held) = Default::default();
    let (errand, marked) = (Errand::Watch(any_height), marked.clone());
    let ask = Ask { number, roster: roster.number(), errand, slots, held, marked };
    link.send(ToGateway::Ask(ask.into()));
    loop {
        match arrived.recv().await?.1 {
            Arrival::Message(ToGuest::View { marks, .. }) => return Some(marks),
            Arrival::Message(_) | Arrival::Closed => return None,
            _ => {}
        }
    }
}
