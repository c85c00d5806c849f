//! Peers' requests that wait for their answers, in a bounded amount of memory.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;
use crate::crypto::Digest;
use crate::message::Want;

/// Requests may name this many entries in all, which take 3 MiB, before any is cut short.
const SHARED_ENTRIES: usize = 1 << 16;
/// Whatever others hold, a peer's requests may name this many together, and each the second number.
/// A request that is cut short is answered in part, and its peer then asks for the rest.
const PEER_ENTRIES: usize = 256;
const REQUEST_ENTRIES: usize = 16;

#[derive(Default)]
pub(super) struct Requests {
    places: BTreeMap<NodeId, VecDeque<(Digest, Want)>>,
    entries: usize,
}

impl Requests {
    /// Replaces any request of that peer's for the same job. A peer may have `most` waiting, and one outline among them.
    pub fn push(&mut self, peer: NodeId, job: Digest, mut want: Want, most: usize) {
        let place = self.places.entry(peer).or_default();
        let earlier = place.iter().position(|(earlier, _)| *earlier == job);
        self.entries -=
            earlier.and_then(|at| place.remove(at)).map_or(0, |(_, it)| entries_in(&it));
        let has_outline = |it: &Want| matches!(it, Want::Changes { .. });
        if place.len() >= most || has_outline(&want) && place.iter().any(|it| has_outline(&it.1)) {
            return;
        }
        if let Want::Entries { wanted, .. } = &mut want {
            let own = place.iter().map(|(_, it)| entries_in(it)).sum();
            let room =
                SHARED_ENTRIES.saturating_sub(self.entries).max(PEER_ENTRIES.saturating_sub(own));
            wanted.truncate(room.max(REQUEST_ENTRIES));
            wanted.shrink_to_fit();
        }
        self.entries += entries_in(&want);
        place.push_back((job, want));
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Takes the oldest request of the peer that has the lowest `rank`.
    pub fn pop<K: Ord>(&mut self, rank: impl Fn(&NodeId) -> K) -> Option<(NodeId, Digest, Want)> {
        let (&peer, place) = self.places.iter_mut().min_by_key(|(peer, _)| rank(peer))?;
        let (job, want) = place.pop_front()?;
        if place.is_empty() {
            self.places.remove(&peer);
        }
        self.entries -= entries_in(&want);
        Some((peer, job, want))
    }
}

pub(super) fn entries_in(want: &Want) -> usize {
    if let Want::Entries { wanted, .. } = want { wanted.len() } else { 0 }
}

#[test]
fn liars_among_two_thousand_hold_little_and_leave_a_correct_peer_its_share() {
    use crate::message::Wanted;

    let wanted = vec![Wanted { slot: 0, seq: 0, digest: None }; 2000];
    let (mut requests, want) = (Requests::default(), Want::Entries { wanted, bytes_max: u32::MAX });
    for (liar, job) in (1..=666).flat_map(|liar| (0..20).map(move |job| (liar, job % 10))) {
        requests.push(liar, Digest([job; 32]), want.clone(), 8);
    }
    requests.push(0, Digest([0; 32]), want.clone(), 8);
    let take = |requests: &mut Requests| requests.pop(|peer| *peer).map(|(.., it)| entries_in(&it));
    assert_eq!(take(&mut requests), Some(PEER_ENTRIES));
    let bytes = std::iter::from_fn(|| take(&mut requests)).sum::<usize>() * size_of::<Wanted>();
    assert!(bytes < 20 << 20, "{bytes} bytes");

    requests.push(0, Digest([0; 32]), want, 8);
    assert_eq!(take(&mut requests), Some(2000), "with room, nothing is cut short");
}
