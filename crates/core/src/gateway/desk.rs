//! What a gateway and the rest of its node leave for each other under one roster. No answer rests on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use stillframe_kernel::Held;

use crate::grid::Grid;
use crate::lattice::{Certificate, Equivocation, Round};
use crate::message::{Nonce, Report, Request, Tags};
use crate::{NodeId, Roster};

/// Each list is emptied at its reader's next turn, so this is reached only if that thread hangs.
const WAITING_MAX: usize = 4096;

pub(crate) type Marks = Arc<BTreeMap<NodeId, Equivocation>>;

/// A guest's nonce, and how hard to try for the voters' answers.
pub(crate) struct GuestPoll {
    pub request: Request,
    pub effort: u8,
    /// It is for all slots, which cost so much more that sharing its packets is worth no wait.
    pub is_urgent: bool,
}

/// A hub's report on a guest's poll.
#[derive(Clone)]
pub(crate) struct GuestReport {
    pub hub: NodeId,
    /// Whose poll it was. Several guests can name one nonce, and only the hub itself knows which did.
    pub guest: Option<NodeId>,
    pub report: Report,
}

impl GuestReport {
    /// Its parts, with voters named by id. The read path has checked that the hub is of the report's block.
    pub fn parts_by_id(&self, grid: &Grid) -> Vec<Tags> {
        let members = grid.block_members(self.report.block.into());
        let by_id = |part: &Tags| {
            let ids = part.voters.iter().flat_map(|place| members.get(place as usize).copied());
            let (ids, mut tags) = (Vec::from_iter(ids), part.tags.clone());
            // A block that spans regions is not in the order of ids.
            if tags.len() > 1 {
                tags = BTreeMap::from_iter(ids.iter().zip(tags)).into_values().collect();
            }
            Tags { voted: part.voted, voters: ids.into_iter().collect(), tags }
        };
        self.report.parts.iter().map(by_id).collect()
    }
}

/// What a light site needs of the rounds.
pub(super) enum Work {
    /// Its signature has been checked.
    Entry(Arc<Held>),
    Round(Round),
}

#[derive(Default)]
pub(crate) struct Desk {
    /// For the read path, which answers with the hubs' reports.
    pub polls: Vec<GuestPoll>,
    pub(super) reports: Vec<GuestReport>,
    /// For the node: the same, on the polls of the voters that it sponsors.
    pub(super) sponsored: BTreeMap<Nonce, Vec<GuestReport>>,
    /// For the node: light sites' entries, and the round that they need to end.
    pub entries: Vec<Arc<Held>>,
    pub wanted_round: Round,
    /// From the node: its proofs of equivocation.
    pub marks: Marks,
    /// From the node: how many voters cannot be dialled, and whether light entries far exceed their total.
    pub hidden_voters: usize,
    pub is_flooded: bool,
    /// From a site that has been retired: the roster that does without it, and a certificate of that.
    /// From any other: its own roster, and the hand-over that stands in until that has a certificate.
    pub later: Option<(Arc<Roster>, Certificate)>,
    pub(super) awaits_view: bool,
    pub(super) waker: Option<Waker>,
}

fn add<T>(list: &mut Vec<T>, item: T) -> bool {
    list.extend((list.len() < WAITING_MAX).then_some(item));
    list.len() == 1
}

impl Desk {
    /// Says whether the read path must be woken.
    pub fn add_poll(&mut self, poll: GuestPoll) -> bool {
        add(&mut self.polls, poll)
    }

    pub(super) fn add_work(&mut self, work: Work) {
        match work {
            Work::Entry(entry) => _ = add(&mut self.entries, entry),
            Work::Round(round) => self.wanted_round = self.wanted_round.max(round),
        }
    }

    /// Says whether the node must be woken.
    pub fn add_report(&mut self, it: GuestReport) -> bool {
        let sponsored = self.sponsored.get_mut(&it.report.nonce);
        let is_for_node = sponsored.is_some_and(|list| add(list, it.clone()));
        if self.awaits_view && add(&mut self.reports, it) {
            self.ring();
        }
        is_for_node
    }

    /// The snapshot or the marks have changed.
    pub fn note_view(&self) {
        if self.awaits_view {
            self.ring();
        }
    }

    pub fn ring(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }
}
