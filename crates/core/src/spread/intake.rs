//! Takes in the bundles that this node's sources push.

use super::relay::Parcel;
use super::{Check, Delta, Held};
use crate::lattice::{Entry, Published, Seq};
use crate::{Node, NodeId, VALUE_BYTES_MAX};

/// Entries may arrive this many rounds before the certificates that allow their seqs.
const SEQ_AHEAD_MAX: Seq = 4;

impl Node {
    pub(crate) fn on_bundle(
        &mut self,
        from: NodeId,
        level: u8,
        entries: Vec<Published>,
        deltas: Vec<Delta>,
    ) {
        let Some((at, sibling)) = self.relay.locate(&self.cx, from) else { return };
        let group = match at == usize::from(level) {
            true if self.accepts_bundle(from, at, sibling) => {
                self.relay.levels[at].siblings[sibling].clone()
            }
            false if level == 0 && self.takes_shortcuts() => self.cx.grid.alone(from),
            _ => return,
        };
        let parcels =
            entries.into_iter().map(Parcel::Whole).chain(deltas.into_iter().map(Parcel::Packed));
        let (mut opened, mut places) = (Vec::new(), Vec::new());
        for parcel in parcels.take(2 * group.len()) {
            let (slot, seq) = parcel.place();
            if self.cx.grid.contains(&group, slot) {
                places.push((slot, seq));
                self.note_arrival(slot, seq);
                self.note_if_ahead(from, slot, seq);
                if self.is_worth_taking(&parcel) {
                    opened.push((self.open_parcel(from, &parcel), parcel));
                }
            }
        }
        if self.must_check(from, at) {
            let held = opened.iter_mut().flat_map(|(held, _)| held);
            let is_new = |entry: Entry| entry.seq > self.pool.pushed(entry.slot);
            let mut new: Vec<_> = held.filter(|held| is_new(held.signed.entry)).collect();
            self.check_together(&mut new);
        }
        for (held, parcel) in opened {
            if held.as_ref().is_none_or(|held| held.check != Check::Invalid) {
                self.pass_on(at + 1, &parcel);
                held.into_iter().for_each(|held| self.hold_pushed(held));
            }
        }
        if level > 0 && self.sources.is_current(from, at, sibling) {
            self.time_source(at, sibling, &places);
        }
    }

    /// Whether owners may send their entries straight here. That lets one keep its entry from the
    /// voters, so it is allowed only where it saves much.
    fn takes_shortcuts(&self) -> bool {
        self.peers.roll.is_quorum_slow()
            || (self.lead() == self.cx.me && self.peers.pings.is_row_far())
    }

    fn is_worth_taking(&self, parcel: &Parcel) -> bool {
        let (slot, seq) = parcel.place();
        let seq_max = self.chain.current_round() + SEQ_AHEAD_MAX;
        (self.chain.snapshot.view.seq(slot) + 1..=seq_max).contains(&seq)
            && parcel.len() <= VALUE_BYTES_MAX
            && self.may_spread(slot, seq, parcel.len())
            // Its rivals would crowd out the one that the lead batches, which it must offer (R5).
            && !self.peers.is_proven_liar(slot)
    }

    /// `None` for a difference that this node cannot read. Its subscribers may be able to.
    fn open_parcel(&mut self, source: NodeId, parcel: &Parcel) -> Option<Held> {
        let held = match parcel {
            Parcel::Whole(entry) => self.unpack(entry.clone()),
            Parcel::Packed(delta) => self.unpack_delta(delta).and_then(|it| self.unpack_pushed(it)),
        };
        Some(Held { source: Some(source), ..held? })
    }

    /// A difference may have been far smaller than its value.
    pub(super) fn unpack_pushed(&self, entry: Published) -> Option<Held> {
        let is_in_turn = self.may_spread(entry.slot, entry.seq, entry.value.len());
        is_in_turn.then(|| self.unpack(entry)).flatten()
    }

    /// One a seq, so that an owner cannot have its neighbours flood theirs.
    fn pass_on(&mut self, first_level: usize, parcel: &Parcel) {
        let (slot, seq) = parcel.place();
        if seq > self.pool.pushed(slot) {
            self.pool.note_pushed(slot, seq);
            self.relay.enqueue(first_level, parcel, self.cx.now);
            self.relay.arrived_at = self.cx.now;
            self.relay.wave = self.relay.wave.max(seq.min(self.chain.current_round()));
        }
    }

    pub(super) fn hold_pushed(&mut self, held: Held) {
        self.sealer.note_relayed(&held.signed);
        self.hold(held);
    }
}
