//! The older snapshots that peers are still fetching values from.
//!
//! Each peer holds at most one. No request can end another peer's hold before that has had its time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::base::Base;
use crate::crypto::Digest;
use crate::timing::IDLE_AFTER;
use crate::{NodeId, Snapshot, Time};

/// Once half of them are taken, new pins come so slowly that each lasts its whole time.
const PINS_MAX: usize = 8;
/// A quick peer needs no pin.
const RECENT_MAX: usize = 3;
/// A slow one may need an older one, to fetch from or to be fed from.
const RECENT_FOR_SLOW_MAX: usize = 8;
/// Liars can fill their slots with the largest values, so fewer of each are kept beyond this.
const BYTES_MAX: usize = 16 << 20;
/// A pin lasts long enough for a link of this rate.
const BYTES_PER_SECOND_MIN: u64 = 12_000;

struct Pin {
    snapshot: Arc<Snapshot>,
    /// When each holder last used it.
    holders: BTreeMap<NodeId, Time>,
}

#[derive(Default)]
pub(super) struct Pins {
    /// Each with the bytes of its values that the next snapshot has replaced.
    recent: VecDeque<(Arc<Snapshot>, usize)>,
    pins: VecDeque<Pin>,
    next_at: Time,
}

fn bytes_of(snapshot: &Snapshot) -> usize {
    snapshot.values.bytes()
}

/// How many snapshots may be kept, as pins and as recent ones each, if each takes so many bytes.
fn affordable(bytes: usize) -> usize {
    (BYTES_MAX / bytes.max(1)).max(1)
}

impl Pins {
    pub fn note_passed(&mut self, base: &Base, old: Arc<Snapshot>) {
        // Snapshots share the values that have not changed, which among many homes are nearly all.
        let apart = old.values.bytes_apart_from(&base.kernel.snapshot().values);
        self.recent.push_front((old, apart));
        let most = if base.peers.slow.is_empty() { RECENT_MAX } else { RECENT_FOR_SLOW_MAX };
        let each = self.recent.iter().map(|(_, apart)| *apart).max().unwrap_or(0);
        self.recent.truncate(base.cx.cap(most.min(affordable(each)), 0));
        self.release(base, None);
    }

    fn release(&mut self, base: &Base, peer: Option<NodeId>) {
        self.pins.retain_mut(|pin| {
            pin.holders.retain(|id, at| Some(*id) != peer && base.cx.now < *at + IDLE_AFTER);
            !pin.holders.is_empty()
        });
    }

    /// The newest snapshot that can be kept for `peer`.
    pub fn pin(&mut self, base: &Base, peer: NodeId) -> Arc<Snapshot> {
        self.release(base, Some(peer));
        let (snapshot, now) = (base.kernel.snapshot(), base.cx.now);
        let most = base.cx.cap(PINS_MAX.min(affordable(bytes_of(snapshot))).max(2), 2);
        let is_pinned = self.pins.back().is_some_and(|pin| Arc::ptr_eq(&pin.snapshot, snapshot));
        let is_scarce = self.pins.len() >= most / 2;
        if !is_pinned && (!is_scarce || now >= self.next_at) {
            if is_scarce {
                let lasts =
                    Duration::from_secs(2 + bytes_of(snapshot) as u64 / BYTES_PER_SECOND_MIN);
                self.next_at = now + lasts / (most / 2) as u32;
            }
            self.pins.drain(..(self.pins.len() + 1).saturating_sub(most));
            self.pins.push_back(Pin { snapshot: snapshot.clone(), holders: BTreeMap::new() });
        }
        let pin = self.pins.back_mut().expect("there was one, or it has just been made");
        pin.holders.insert(peer, now);
        pin.snapshot.clone()
    }

    /// `peer` wants values of the view with this hash. Says whether it holds that view's pin.
    pub fn note_use(&mut self, now: Time, peer: NodeId, view: Digest) -> bool {
        let pins = self.pins.iter_mut().filter(|pin| pin.snapshot.certificate.ballot.view == view);
        let used_at = pins.filter_map(|pin| pin.holders.get_mut(&peer)).next();
        used_at.map(|at| *at = now).is_some()
    }

    /// Their values have no signatures, which a batch may need, so the oldest serve only views.
    pub fn snapshots(&self, is_for_view: bool) -> impl Iterator<Item = &Arc<Snapshot>> {
        self.recent
            .iter()
            .map(|(snapshot, _)| snapshot)
            .take(if is_for_view { usize::MAX } else { RECENT_MAX })
            .chain(self.pins.iter().map(|pin| &pin.snapshot))
    }
}
