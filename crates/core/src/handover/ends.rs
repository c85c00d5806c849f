//! Keeps the views that rosters ended with, and asks for the one that this node has missed (H12).
//!
//! Later values hide an update that was saved after its roster's end, but the hand-over's view does not.

use std::collections::{BTreeMap, BTreeSet};

use super::news::Favour;
use super::{Note, Site};
use crate::context::doubled;
use crate::crypto::Digest;
use crate::lattice::{Certificate, View};
use crate::roster::number_at;
use crate::timing::SAMPLE_MAX;
use crate::{NodeId, Time};

/// The kept views have at most so many slots together, at 40 bytes each. The last is kept whatever its size.
const SLOTS_MAX: usize = 1 << 15;
/// Those who have restarted since keep no view, so the search must end.
const ASKED_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Ends {
    /// The hand-overs that this process has entered on, by the number of the roster that each ended.
    kept: BTreeMap<u32, (Certificate, View)>,
    pub search: Search,
}

#[derive(Default)]
pub(super) struct Search {
    asked: BTreeSet<NodeId>,
    /// The first hand-over that each of those has shown, until it has sent a view for that.
    shown: BTreeMap<NodeId, Option<Certificate>>,
    ask_at: Time,
}

impl Ends {
    pub fn keep(&mut self, hand_over: &Certificate, view: &View) {
        self.kept.insert(number_at(hand_over.ballot.round), (hand_over.clone(), view.clone()));
        while self.kept.len() > 1
            && self.kept.values().map(|(_, view)| view.slots()).sum::<usize>() > SLOTS_MAX
        {
            self.kept.pop_first();
        }
    }

    /// The hand-over that ended the roster with this number.
    pub fn of(&self, number: u32) -> Option<&Certificate> {
        self.kept.get(&number).map(|(hand_over, _)| hand_over)
    }
}

impl Site {
    /// Asks one voter at a time, once a view of the new roster shows that they are in reach.
    pub(super) fn advance_ends(&mut self) {
        let (base, search) = (&mut self.node.base, &mut self.ends.search);
        let Some(number) = base.kernel.unseen_end() else { return };
        let has_view = base.kernel.snapshot().round() > base.cx.roster.first_round();
        if !has_view || search.asked.len() == ASKED_MAX || !base.cx.is_due(search.ask_at) {
            return;
        }
        let unasked = Vec::from_iter(base.cx.others().filter(|it| !search.asked.contains(it)));
        let Some(peer) = base.cx.pick(&unasked) else { return };
        search.asked.insert(peer);
        // On a thin link the views that it has asked for are still queuing.
        let underway = search.shown.values().flatten().count() as u32;
        search.ask_at = base.cx.after(doubled(base.pace.patience(), underway, SAMPLE_MAX));
        self.send(vec![peer], Note::Behind(number));
    }

    /// `from` says that `hand_over` ended an earlier roster.
    pub(super) fn on_end(&mut self, from: NodeId, hand_over: &Certificate) {
        let (kernel, search) = (&mut self.node.base.kernel, &mut self.ends.search);
        let is_awaited = search.asked.contains(&from) && !search.shown.contains_key(&from);
        if !is_awaited || kernel.unseen_end() != Some(number_at(hand_over.ballot.round)) {
            return;
        }
        search.shown.insert(from, Some(hand_over.clone()));
        kernel.compare_with_end(hand_over, None);
        if kernel.unseen_end().is_some() {
            let view = hand_over.ballot.view;
            self.send(vec![from], Note::WantValues { view, seqs: Vec::new(), first: 0, bytes: 0 });
        }
    }

    /// Answers a request for a hand-over's view with none of its values.
    pub(super) fn on_want_end(&mut self, from: NodeId, hash: Digest) {
        let kept = self.ends.kept.iter().find(|(_, (hand_over, _))| hand_over.ballot.view == hash);
        if let Some((&number, _)) = kept
            && self.allows(from, Favour::Supply)
        {
            let view = self.ends.kept[&number].1.clone();
            self.send(vec![from], Note::Values { view, slots: Vec::new() });
        }
    }

    pub(super) fn on_view_of_end(&mut self, from: NodeId, view: &View) {
        if let Some(hand_over) = self.ends.search.shown.get_mut(&from).and_then(Option::take) {
            self.node.base.kernel.compare_with_end(&hand_over, Some(view));
        }
    }
}
