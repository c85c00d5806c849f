//! Fetches a whole certified view that this node did not vote for.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::lattice::{Certificate, Entry, View};
use crate::message::Wanted;
use crate::node::doubled;
use crate::{Message, Node, NodeId, Snapshot, Time};

const WAIT_MAX: Duration = Duration::from_secs(4);

struct Partial {
    certificate: Certificate,
    view: View,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    /// When the snapshot fell behind the best certificate, if it has not caught up since.
    behind_since: Option<Time>,
    /// Who showed the best certificate.
    holder: Option<NodeId>,
    /// Whom this node is fetching from, and when it gives up on them.
    asked: Option<(NodeId, Time)>,
    failures: u32,
    partial: Option<Partial>,
    /// Values fetched so far, one a slot. They outlive a peer that fails half way.
    values: BTreeMap<NodeId, (Entry, Bytes)>,
}

impl CatchUp {
    pub fn note_holder(&mut self, holder: NodeId) {
        self.holder = Some(holder);
    }

    pub fn behind_since(&self) -> Option<Time> {
        self.behind_since
    }

    fn is_asking(&self, peer: NodeId) -> bool {
        self.asked.is_some_and(|(asked, _)| asked == peer)
    }
}

impl Node {
    pub(crate) fn advance_catch_up(&mut self) {
        if !self.chain.is_caught_up() {
            self.adopt_if_held();
        }
        if self.chain.is_caught_up() {
            if self.catch_up.behind_since.is_some() {
                self.catch_up = CatchUp::default();
            }
            return;
        }
        let since = *self.catch_up.behind_since.get_or_insert(self.cx.now);
        match self.catch_up.asked {
            Some((_, until)) if !self.cx.is_due(until) => return,
            Some(_) => self.catch_up.failures += 1,
            // The proposal for this view may be waiting only for the last of the wave.
            None if self.jobs.has_ballot_for(self.chain.best.ballot.view)
                && !self.cx.is_due(since + self.fetch_grace()) =>
            {
                return;
            }
            None => {}
        }
        // A near peer spares the one who showed the certificate, who is often a busy head.
        let row = self.cx.grid.row_members(self.cx.row()).to_vec();
        let holder = self.catch_up.holder.filter(|holder| *holder != self.cx.me);
        let peer = match self.catch_up.failures % 3 {
            0 => {
                let signers = &self.chain.best.votes.signers;
                let near: Vec<_> = row.into_iter().filter(|id| signers.contains(*id)).collect();
                self.pick_peer(&near).or(holder)
            }
            1 => holder,
            _ => None,
        };
        if let Some(peer) = peer.or_else(|| self.pick_voter()) {
            self.catch_up.partial = None;
            self.ask_for_view(peer, Message::WantView(self.chain.snapshot.certificate.height()), 0);
        }
    }

    /// A slow link needs longer for `bytes` than a ping shows, so each failure doubles the wait.
    fn ask_for_view(&mut self, peer: NodeId, want: Message, bytes: usize) {
        let base = self.fetch_grace() * 2 + self.cx.time_for(bytes) * 4;
        let wait = doubled(base, self.catch_up.failures + self.sources.slowness(), WAIT_MAX);
        self.catch_up.asked = Some((peer, self.cx.after(wait)));
        self.cx.send(peer, want);
    }

    pub(crate) fn on_view(&mut self, from: NodeId, certificate: Certificate, view: View) {
        // An answer that comes late is still good, unless another peer's is under way.
        if self.chain.is_caught_up()
            || self.catch_up.partial.is_some()
            || certificate.height() <= self.chain.snapshot.certificate.height()
        {
            return;
        }
        if view.0.len() != self.cx.roster.slots() || view.hash() != certificate.ballot.view {
            return self.shun(from);
        }
        if self.check_certificate(from, &certificate) {
            self.catch_up.partial = Some(Partial { certificate, view });
            self.continue_view(from);
        }
    }

    /// Keeps the fetched values that the view under way needs.
    pub(crate) fn on_view_values(&mut self, from: NodeId, fetched: &[(Entry, Bytes)]) {
        let CatchUp { partial: Some(partial), values, .. } = &mut self.catch_up else { return };
        let mut is_useful = false;
        for (entry, value) in fetched.iter().filter(|(entry, _)| partial.view.holds(entry)) {
            let old = values.insert(entry.slot, (*entry, value.clone()));
            is_useful |= old.is_none_or(|(old, _)| old != *entry);
        }
        if is_useful && self.catch_up.is_asking(from) {
            self.continue_view(from);
        }
    }

    fn continue_view(&mut self, peer: NodeId) {
        let Some(Partial { certificate, view }) = self.catch_up.partial.take() else { return };
        let fetched = |entry: &Entry| {
            let (held, value) = self.catch_up.values.get(&entry.slot)?;
            (held == entry).then(|| value.clone())
        };
        match view.values(|entry| fetched(entry).or_else(|| self.find_value(entry))) {
            Ok(values) => {
                let since = self.catch_up.behind_since;
                self.catch_up = CatchUp { behind_since: since, ..CatchUp::default() };
                self.adopt(Snapshot { certificate, view, values });
            }
            Err(missing) => {
                self.catch_up.partial = Some(Partial { certificate, view });
                let wanted = missing.iter().map(Wanted::from).collect();
                self.ask_for_view(peer, Message::WantEntries(wanted), crate::spread::CHUNK_BYTES);
            }
        }
    }
}
