//! Pushes entries to this node's subscribers, in bundles.

use std::collections::{BTreeMap, BTreeSet};

use super::delta::Packer;
use super::{CHUNK_BYTES, Delta, ENTRY_OVERHEAD_BYTES};
use crate::grid::Level;
use crate::lattice::{Published, Seq};
use crate::node::Context;
use crate::{Message, Node, NodeId, Time};

/// A relay with this many times its fair number of subscribers takes only those that it is owed to.
const SUBSCRIBERS_FACTOR_MAX: usize = 3;
/// The lead receives such entries twice, on a link that is probably slow.
const SHORTCUT_BYTES_MAX: usize = 512;
/// Every voter receives such entries twice, while the quorum is slow.
const SCATTERED_BYTES_MAX: usize = 4 << 10;

/// An entry in the form in which its owner sent it.
#[derive(Clone)]
pub(super) enum Parcel {
    Whole(Published),
    Packed(Delta),
}

impl Parcel {
    pub fn place(&self) -> (NodeId, Seq) {
        match self {
            Self::Whole(entry) => (entry.slot, entry.seq),
            Self::Packed(delta) => (delta.slot, delta.seq),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Whole(entry) => entry.value.len(),
            Self::Packed(delta) => delta.packed.len(),
        }
    }
}

/// What this node relays at one level of the grid.
struct Outlet {
    subscribers: BTreeSet<NodeId>,
    /// Only the newest entry of each slot waits, so a slow relay skips.
    waiting: BTreeMap<NodeId, Parcel>,
    waiting_since: Time,
    sent_at: Time,
    has_news: bool,
}

pub(crate) struct Relay {
    pub levels: Vec<Level>,
    outlets: Vec<Outlet>,
    /// When a bundle last brought something new.
    pub arrived_at: Time,
    /// The highest seq that a bundle has brought.
    pub wave: Seq,
    pub(super) packer: Packer,
}

impl Relay {
    pub fn new(cx: &Context) -> Self {
        let levels = cx.grid.levels(cx.me, cx.tuning.grid_levels);
        let outlet = |level: &Level| Outlet {
            subscribers: cx.grid.subscribers(cx.me, level).into_iter().collect(),
            waiting: BTreeMap::new(),
            waiting_since: cx.now,
            sent_at: cx.now,
            has_news: false,
        };
        Self {
            outlets: levels.iter().map(outlet).collect(),
            levels,
            arrived_at: cx.now,
            wave: 0,
            packer: Packer::default(),
        }
    }

    /// The level at which `peer`'s group is a sibling of this node's, and which sibling it is.
    pub fn locate(&self, cx: &Context, peer: NodeId) -> Option<(usize, usize)> {
        self.levels.iter().enumerate().find_map(|(at, level)| {
            Some((at, level.siblings.iter().position(|group| cx.grid.contains(group, peer))?))
        })
    }

    /// Whether what comes at `level` goes on to others.
    pub(super) fn passes_on(&self, level: usize) -> bool {
        level + 1 < self.levels.len()
    }

    pub(crate) fn serves(&self, peer: NodeId) -> bool {
        self.outlets.iter().any(|outlet| outlet.subscribers.contains(&peer))
    }

    pub(super) fn enqueue(&mut self, first_level: usize, parcel: &Parcel, now: Time) {
        let (slot, seq) = parcel.place();
        for outlet in self.outlets.iter_mut().skip(first_level) {
            if outlet.waiting.is_empty() {
                outlet.waiting_since = now;
            }
            if outlet.waiting.get(&slot).is_none_or(|old| old.place().1 < seq) {
                outlet.waiting.insert(slot, parcel.clone());
                outlet.has_news = true;
            }
        }
    }
}

impl Node {
    /// Starts this node's own entry on its way.
    pub(crate) fn publish(&mut self, entry: Published) {
        let parcel = self.pack(&entry).map_or_else(|| Parcel::Whole(entry.clone()), Parcel::Packed);
        self.relay.enqueue(0, &parcel, self.cx.now);
        self.pool.note_pushed(entry.slot, entry.seq);
        if let Some(held) = self.unpack(entry) {
            self.hold(held);
        }
    }

    pub(crate) fn on_subscribe(&mut self, from: NodeId, on: bool) {
        if on {
            self.sources.skipping.peers.remove(&from);
        }
        let Some((at, sibling)) = self.relay.locate(&self.cx, from) else { return };
        let Level { own, siblings } = &self.relay.levels[at];
        let is_owed = from == self.lead()
            || self.owed_sources(from, &siblings[sibling], own).contains(&self.cx.me);
        let subscribers = &mut self.relay.outlets[at].subscribers;
        if !on {
            subscribers.remove(&from);
            return;
        }
        let is_lead = |id: &NodeId| self.peers.lead == Some(*id);
        subscribers.retain(|id| !self.peers.is_down(*id) || is_lead(id));
        let places = SUBSCRIBERS_FACTOR_MAX * siblings.len();
        if subscribers.len() >= places {
            subscribers.retain(|id| self.peers.is_usable(*id, self.cx.now) || is_lead(id));
        }
        let is_full = subscribers.len() >= places;
        if (!is_full || is_owed) && subscribers.insert(from) {
            let subscribers = Vec::from_iter(subscribers.iter().copied());
            self.thin_crowd(at, &subscribers);
        }
    }

    /// A member that restarts expects its default sources, and has forgotten any others.
    pub(super) fn restore_subscriber(&mut self, peer: NodeId) {
        let Some((at, sibling)) = self.relay.locate(&self.cx, peer) else { return };
        let Level { own, siblings } = &self.relay.levels[at];
        if self.cx.grid.source(peer, &siblings[sibling], own) == self.cx.me {
            self.relay.outlets[at].subscribers.insert(peer);
        }
    }

    pub(crate) fn advance_relay(&mut self) {
        self.retry_deltas();
        for level in 0..self.relay.outlets.len() {
            let outlet = &mut self.relay.outlets[level];
            if outlet.waiting.is_empty() {
                continue;
            }
            let (since, sent_at) = (outlet.waiting_since, outlet.sent_at);
            let has_news = std::mem::take(&mut outlet.has_news);
            let own = &self.relay.levels[level].own;
            let skew = if self.cx.grid.is_in_one_region(own) {
                self.peers.pings.near / 2
            } else {
                self.peers.round_trip
            };
            // Where packets are lost, a group is seldom complete, and voters fetch what comes late.
            let linger = match self.peers.pings.is_row_far() {
                true => self.linger() * level.min(1) as u32,
                false => (self.linger() + skew) * level as u32,
            };
            let is_rested = self.cx.now >= sent_at + linger;
            if (has_news && is_rested && self.is_wave_complete(level))
                || self.cx.is_due(since + linger)
            {
                self.send_bundle(level);
            }
        }
    }

    /// Whether every member of the group that took part in the last wave is in this one, or lags.
    fn is_wave_complete(&self, level: usize) -> bool {
        let seqs = self.relay.outlets[level].waiting.values().map(|parcel| parcel.place().1);
        // In a far fleet, a round may end while its wave still travels.
        let round = self.chain.current_round() - Seq::from(self.peers.pings.is_fleet_far());
        let wave = seqs.min().unwrap_or(0).max(round);
        let members = self.cx.grid.members(&self.relay.levels[level].own);
        let awaited = members.iter().filter(|id| !self.peers.laggards.contains(**id));
        awaited.map(|id| self.pool.pushed(*id)).all(|seq| seq == 0 || seq + 1 != wave)
    }

    /// Who gets this node's waiting entry straight from it, as well as by the grid.
    fn shortcuts(&self) -> Vec<NodeId> {
        let fits = |most| self.relay.outlets[0].waiting.values().all(|it| it.len() <= most);
        if self.goes_direct() && fits(SCATTERED_BYTES_MAX) {
            let voters = self.cx.roster.voters().iter();
            voters.filter(|id| !self.is_skipping_neighbour(*id)).collect()
        } else if self.peers.pings.is_row_far() && fits(SHORTCUT_BYTES_MAX) {
            // The lead can then call for vouchers while the wave still travels.
            vec![self.lead()]
        } else {
            Vec::new()
        }
    }

    fn send_bundle(&mut self, level: usize) {
        let (me, lead, now) = (self.cx.me, self.lead(), self.cx.now);
        let mut to = if level == 0 { self.shortcuts() } else { Vec::new() };
        let outlet = &mut self.relay.outlets[level];
        outlet.sent_at = now;
        to.retain(|id| *id != me && !outlet.subscribers.contains(id));
        to.extend(&outlet.subscribers);
        // The lead first, since everyone waits for its batch; then each relay in its own order.
        to.sort_by_key(|id| (*id != lead, id.wrapping_sub(me)));
        for chunk in chunks(std::mem::take(&mut outlet.waiting).into_values(), Parcel::len) {
            let (mut entries, mut deltas) = (Vec::new(), Vec::new());
            for parcel in chunk {
                match parcel {
                    Parcel::Whole(entry) => entries.push(entry),
                    Parcel::Packed(delta) => deltas.push(delta),
                }
            }
            self.cx.send_all(to.clone(), Message::Bundle { level: level as u8, entries, deltas });
        }
    }
}

/// Splits `entries` among messages. `len` gives the size of an entry's value.
pub(super) fn chunks<T>(
    entries: impl Iterator<Item = T>,
    len: fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    let mut entries = entries.peekable();
    std::iter::from_fn(move || {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = entries.next_if(|_| bytes < CHUNK_BYTES) {
            bytes += len(&entry) + ENTRY_OVERHEAD_BYTES;
            chunk.push(entry);
        }
        (!chunk.is_empty()).then_some(chunk)
    })
}
