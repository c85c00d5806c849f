//! Tells who is hidden, and keeps the paths between hidden and public members open.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Nat;
use crate::context::{Context, doubled, shuffle};
use crate::members::Members;
use crate::timing::{KEEP_OPEN_GAP, WORD_HOLDS_FOR};
use crate::{NodeId, Time};

/// The gaps between knocks double from this.
const GAP_MIN: Duration = Duration::from_millis(250);
/// So many of the listed get a knock all the same, since liars may be the only ones to be asked.
const DOUBTED: usize = 3;

#[derive(Default)]
pub(super) struct Knocks {
    is_hidden: bool,
    /// Until when each member is known to be hidden, or public.
    hidden: BTreeMap<NodeId, Time>,
    public: BTreeMap<NodeId, Time>,
    /// Those that are not worth a knock, as one public member says. Each time another is asked, so a
    /// liar's word does not last.
    listed: Members,
    lister: Option<NodeId>,
    count: u32,
    knock_at: Time,
}

impl Knocks {
    /// The peer may have restarted, and forgotten this node's knock.
    pub fn note_met(&self, cx: &mut Context, peer: NodeId) {
        if self.is_hidden {
            cx.send(peer, Nat::Knock { lists: false });
        }
    }

    pub fn handle_knock(&mut self, cx: &mut Context, from: NodeId, lists: bool) {
        self.public.remove(&from);
        self.hidden.insert(from, cx.now + WORD_HOLDS_FOR);
        if !self.is_hidden {
            cx.send(from, Nat::Open(lists.then(|| self.hidden.keys().copied().collect())));
        }
    }

    pub fn handle_open(&mut self, cx: &Context, from: NodeId, hidden: Option<Members>) {
        self.hidden.remove(&from);
        self.public.insert(from, cx.now + WORD_HOLDS_FOR);
        if let Some(hidden) = hidden.filter(|_| self.lister == Some(from)) {
            self.listed = hidden;
        }
    }

    pub fn public(&self) -> impl Iterator<Item = NodeId> {
        self.public.keys().copied()
    }

    /// What `peer` said was of another place.
    pub fn forget(&mut self, peer: NodeId) {
        self.public.remove(&peer);
        self.hidden.remove(&peer);
        self.listed.remove(peer);
    }

    /// `peer` answers through a relay. If it has lost its open port, its knock cannot say so.
    pub fn note_unreached(&mut self, peer: NodeId) {
        self.public.remove(&peer);
    }

    pub fn advance(&mut self, cx: &mut Context, is_hidden: bool) {
        for known in [&mut self.hidden, &mut self.public] {
            known.retain(|id, until| cx.roster.peers().contains(*id) && !cx.is_due(*until));
        }
        if std::mem::replace(&mut self.is_hidden, is_hidden) != is_hidden {
            (self.count, self.knock_at) = (0, cx.now);
            if !is_hidden {
                cx.broadcast(Nat::Open(None).into());
            }
        }
        if !is_hidden || !cx.is_due(self.knock_at) {
            return;
        }
        self.knock_at = cx.after(doubled(GAP_MIN, self.count, KEEP_OPEN_GAP));
        self.count = self.count.saturating_add(1);
        self.lister = cx.pick(&Vec::from_iter(self.public.keys().copied()));
        let mut listed = std::mem::take(&mut self.listed);
        if self.public.len() <= cx.roster.faults() {
            let mut doubted = Vec::from_iter(cx.other_peers().filter(|id| listed.contains(*id)));
            shuffle(&mut doubted, &mut cx.rng);
            doubted.into_iter().take(DOUBTED).for_each(|id| listed.remove(id));
        }
        let is_worth = |id: &NodeId| self.public.contains_key(id) || !listed.contains(*id);
        let to = cx.other_peers().filter(|id| is_worth(id) && Some(*id) != self.lister).collect();
        cx.send_all(to, Nat::Knock { lists: false });
        cx.send_all(Vec::from_iter(self.lister), Nat::Knock { lists: true });
    }

    /// Those to count as hidden, and those of them that this node tries through a relay first.
    pub fn verdicts(&self, cx: &Context) -> (Members, Members) {
        if !self.is_hidden {
            return (self.hidden.keys().copied().collect(), Members::default());
        }
        let others =
            Members::from_iter(cx.other_peers().filter(|id| !self.public.contains_key(id)));
        let hidden = others.iter().chain([cx.me]).collect();
        (hidden, if self.public.is_empty() { Members::default() } else { others })
    }
}
