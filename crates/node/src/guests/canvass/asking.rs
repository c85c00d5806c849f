//! Whom a canvass asks, each on a link of its own.
//!
//! A voter is first asked for a poll whose tags cover the voters' marks. That reaches those behind NAT too, and usually
//! ends the canvass. If the tags fit no set that the guest knows of, the voter is asked for its own proofs.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillframe_config::keys::random;
use stillframe_core::kernel::{MarksPolls, Nonce};
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;
use stillframe_core::message::Tags;
use stillframe_core::message::guest::{Ask, Errand, KNOCK, MARKS_MAX, Runs, ToGateway, ToGuest};
use stillframe_core::{Guest, LinkId, NodeId, Roster};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use super::tally::Tally;
use super::{WAITING, longer};
use crate::guests::frames::PATIENCE;
use crate::guests::link::{Arrival, Dialler, Link};

/// More handshakes at once could fill a thin link.
const ASKED_AT_ONCE: usize = 32;
/// While no voter answers, one more is asked this often. Liars can dawdle, but so do busy gateways.
const HEDGE_EVERY: Duration = Duration::from_millis(1500);
/// The dial and the handshake may take [`PATIENCE`] by themselves, as on the farthest links. Hedges do not wait for this.
const ASK_TAKES_MAX: Duration = PATIENCE.saturating_mul(3);
/// Several hubs may report one voter, and a liar may make up any number of tags.
const TAGS_PER_VOTER_MAX: usize = 16;

pub(super) struct Asking {
    roster: Arc<Roster>,
    polls: MarksPolls,
    dialler: Rc<Dialler>,
    /// These are asked first, since the guest is known to reach them.
    gateways: Members,
    tally: RefCell<Tally>,
    /// Told when the tally has grown, and when a voter has answered to no avail.
    news: Notify,
    wants_more: Notify,
}

/// One ask, on a link that closes when this is dropped.
struct Call {
    _link: Link,
    arrived: mpsc::Receiver<(LinkId, Arrival)>,
}

impl Call {
    /// `None` once the link has closed.
    async fn next(&mut self) -> Option<ToGuest> {
        loop {
            match self.arrived.recv().await?.1 {
                Arrival::Message(message) if message != ToGuest::BUSY => return Some(message),
                Arrival::Closed => return None,
                _ => {}
            }
        }
    }
}

impl Asking {
    pub fn new(
        core: &Guest,
        dialler: &Rc<Dialler>,
        shown: Vec<Equivocation>,
        must_be_held: bool,
    ) -> Self {
        let proofs = shown.into_iter().map(|it| (it.0.entry.slot, it)).collect();
        let mut tally = Tally { must_be_held, proofs, ..Tally::default() };
        tally.shown = tally.proofs.keys().copied().collect();
        Self {
            roster: core.roster().clone(),
            polls: core.marks_polls(),
            dialler: dialler.clone(),
            gateways: core.gateways().collect(),
            tally: tally.into(),
            news: Notify::new(),
            wants_more: Notify::new(),
        }
    }

    /// Asks again and again until there is a verdict. Correct voters pass their proofs on, so they come to agree.
    pub async fn run(self) -> Vec<Equivocation> {
        let ask = async {
            let mut pause = Duration::ZERO;
            loop {
                self.ask_each().await;
                pause.is_zero().then(|| tracing::warn!("{WAITING}"));
                pause = longer(pause);
                sleep(pause).await;
            }
        };
        let judge = async {
            loop {
                self.news.notified().await;
                if let Some(proofs) = self.verdict() {
                    return proofs;
                }
            }
        };
        tokio::select! { biased; proofs = judge => proofs, never = ask => never }
    }

    fn verdict(&self) -> Option<Vec<Equivocation>> {
        self.tally.borrow().verdict(self.roster.quorum())
    }

    /// Begins with one voter. Each that fails gives way to another, and each that answers to no avail to two.
    async fn ask_each(&self) {
        let mut voters = Vec::from_iter(self.roster.voters().iter());
        voters.sort_by_cached_key(|it| (self.gateways.contains(*it), u64::from_le_bytes(random())));
        let mut open = FuturesUnordered::new();
        while !(voters.is_empty() && open.is_empty()) {
            if open.len() < ASKED_AT_ONCE {
                open.extend(voters.pop().map(|voter| self.ask(voter)));
            }
            tokio::select! {
                _ = open.next() => {}
                () = self.wants_more.notified() => {}
                () = sleep(HEDGE_EVERY) => {}
            }
        }
    }

    async fn ask(&self, voter: NodeId) -> Option<()> {
        let (nonce, mut heard) = (self.polls.next_nonce(), Vec::new());
        let mut sets = vec![Members::default(), self.tally.borrow().shown.clone()];
        timeout(ASK_TAKES_MAX, self.poll(voter, nonce, &sets, Some(&mut heard))).await.ok()??;
        self.verdict().is_none().then_some(())?;
        sets.push(timeout(ASK_TAKES_MAX, self.ask_for_proofs(voter)).await.ok()??);
        self.count(nonce, &sets, &heard);
        self.verdict().is_none().then_some(())?;
        self.wants_more.notify_one();
        // Liars may have filled the first quorum, and the correct voters that it lacks may be behind NAT.
        timeout(HEDGE_EVERY * 2, self.poll(voter, self.polls.next_nonce(), &sets, None))
            .await
            .ok()?
    }

    /// Counts the tags that come. If it is to keep them in `heard`, it ends with the voter's first view.
    async fn poll(
        &self,
        voter: NodeId,
        nonce: Nonce,
        sets: &[Members],
        mut heard: Option<&mut Vec<Tags>>,
    ) -> Option<()> {
        let errand = Errand::Poll { nonce, effort: heard.is_none().into(), singly: true };
        let mut call = self.call(voter, errand, Some(Runs::default()), Runs::default());
        let mut left = self.roster.voters().len() * TAGS_PER_VOTER_MAX;
        loop {
            match call.next().await? {
                ToGuest::Tags { parts, .. } => {
                    let claimed = parts.iter().map(|it| it.voters.len().max(it.tags.len()).max(1));
                    left = left.checked_sub(claimed.sum())?;
                    self.count(nonce, sets, &parts);
                    heard.iter_mut().for_each(|it| it.extend_from_slice(&parts));
                }
                ToGuest::View { .. } | ToGuest::Slots { .. } if heard.is_none() => {}
                ToGuest::View { .. } => return Some(()),
                _ => return None,
            }
        }
    }

    /// Takes each voter whose tag fits one of `sets` to have answered with that.
    fn count(&self, nonce: Nonce, sets: &[Members], parts: &[Tags]) {
        let mut tally = self.tally.borrow_mut();
        for Tags { voted, voters, tags } in parts {
            let voters = Vec::from_iter(voters.iter());
            let fitting = |set| self.polls.check(nonce, set, (*voted, &voters, tags));
            fitting(None).into_iter().for_each(|voter| tally.note_old(voter));
            for set in sets {
                tally
                    .answers
                    .extend(fitting(Some(set)).into_iter().map(|voter| (voter, set.clone())));
            }
        }
        self.news.notify_one();
    }

    /// Counts the voter's whole answer, and returns its slots. `None` if it gives none, or a false one.
    async fn ask_for_proofs(&self, voter: NodeId) -> Option<Members> {
        let mut slots = Members::default();
        loop {
            // Proofs come at the head of a view of all slots. It hangs up on the rest.
            let (errand, marked) = (Errand::Watch(Default::default()), Runs::of(slots.iter()));
            let ToGuest::View { marks, .. } = self.call(voter, errand, None, marked).next().await?
            else {
                return None;
            };
            let mut tally = self.tally.borrow_mut();
            for proof in &marks {
                let slot = proof.0.entry.slot;
                // A liar could otherwise be asked without end.
                (!slots.contains(slot)).then_some(())?;
                if let Entry::Vacant(place) = tally.proofs.entry(slot) {
                    place.insert(proof.is_valid(&self.roster).then_some(*proof)?);
                }
                slots.insert(slot);
            }
            if marks.len() < MARKS_MAX {
                tally.answers.insert(voter, slots.clone());
                return Some(slots);
            }
        }
    }

    fn call(&self, voter: NodeId, errand: Errand, slots: Option<Runs>, marked: Runs) -> Call {
        let (arrivals, arrived) = mpsc::channel(1);
        let dialler = Dialler { knock: KNOCK, arrivals, pace: None, ..(*self.dialler).clone() };
        let link = Rc::new(dialler).dial(0, self.roster.listing().members[voter as usize].clone());
        let (roster, held) = (self.roster.number(), Default::default());
        link.send(ToGateway::Ask(Ask { number: 1, roster, errand, slots, held, marked }.into()));
        Call { _link: link, arrived }
    }
}
