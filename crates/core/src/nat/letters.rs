//! What one member sends another through a third, which can neither alter nor repeat it.
//!
//! A letter is for one **life** of its reader, which is one process, and has a number that this life
//! takes once. The writer learns the life, and where its numbers must go on, from an [`Echo`].
//!
//! A relay can tell probes from letters, so an echo also says how the letters themselves fared.

use std::collections::BTreeMap;

use stillframe_wire::nat::{Echo, Label, Letter, Life, Probe};

use crate::context::Context;
use crate::crypto::{Digest, SecretKeys, encode};
use crate::ids::Id;
use crate::window::Window;
use crate::{NodeId, Time};

/// Of one writer's letters in one lane, the latest so many are timed.
const TIMED_MAX: usize = 256;

pub(super) struct Letters {
    pub life: Life,
    keys: SecretKeys,
    pair_keys: BTreeMap<NodeId, [u8; 32]>,
    taken: BTreeMap<(NodeId, bool), Taken>,
}

#[derive(Default)]
struct Taken {
    window: Window,
    /// By number, of the letters that the writer may still ask about.
    transits: BTreeMap<u64, i64>,
}

/// How long something took to come, plus the difference between two clocks, which two transits share.
fn transit(now: Time, sent_micros: u64) -> i64 {
    (now.as_micros() as u64).wrapping_sub(sent_micros) as i64
}

impl Letters {
    pub fn new(cx: &mut Context, keys: SecretKeys) -> Self {
        let life = Life::from_le_bytes(*cx.entropy().first_chunk().expect("entropy is longer"));
        Self { life, keys, pair_keys: BTreeMap::new(), taken: BTreeMap::new() }
    }

    /// Only for a member whose key has changed, which voids all its old letters.
    pub fn forget(&mut self, peer: NodeId) {
        self.pair_keys.remove(&peer);
        self.taken.retain(|(from, _), _| *from != peer);
    }

    pub fn label(
        &mut self,
        cx: &Context,
        to: NodeId,
        place: Option<(Life, u64)>,
        digest: Digest,
    ) -> Option<(NodeId, Label)> {
        let tag = self.tag(cx, to, &encode(&(Id(cx.me), Id(to), place, digest)))?;
        Some((to, Label { place, tag: Digest(tag.into()) }))
    }

    pub fn is_genuine(&mut self, cx: &Context, from: NodeId, label: Label, it: &Letter) -> bool {
        let right = self.tag(cx, from, &encode(&(Id(from), Id(cx.me), label.place, it.digest())));
        right.is_some_and(|right| right == label.tag.0)
    }

    /// Takes a genuine letter, unless it was for another life or has come before. Says whether it
    /// is its writer's latest.
    pub fn take(
        &mut self,
        now: Time,
        from: NodeId,
        it: &Letter,
        place: (Life, u64),
    ) -> Option<bool> {
        let Taken { window, transits } = self.taken.entry((from, it.is_bulk)).or_default();
        (place.0 == self.life && window.admit(place.1)).then_some(())?;
        transits.insert(place.1, transit(now, it.at_micros));
        if transits.len() > TIMED_MAX {
            transits.pop_first();
        }
        Some(window.highest() == place.1)
    }

    pub fn echo(&mut self, now: Time, from: NodeId, probe: Probe) -> Echo {
        let Taken { window, transits } = self.taken.entry((from, probe.is_bulk)).or_default();
        let numbers = probe.numbers.clone().rev().take(Window::SPAN as usize);
        let missing = numbers.filter(|number| !window.has(*number)).count() as u16;
        // The relay may drop this echo, so letters stay until the writer has stopped asking.
        transits.retain(|number, _| *number >= probe.numbers.start);
        let slowest = transits.range(..probe.numbers.end).map(|(_, it)| *it).max();
        let lag = slowest.map_or(0, |it| it.saturating_sub(transit(now, probe.at_micros)));
        let lag_micros = lag.clamp(0, u32::MAX.into()) as u32;
        Echo { probe, life: self.life, highest: window.highest(), missing, lag_micros }
    }

    /// Only this node and `peer` can make it. Comparing it takes constant time.
    fn tag(&mut self, cx: &Context, peer: NodeId, bytes: &[u8]) -> Option<blake3::Hash> {
        let theirs = cx.roster.keys(peer).filter(|_| peer != cx.me)?;
        let key = self.pair_keys.entry(peer).or_insert_with(|| {
            let material = encode(&(cx.roster.listing().cluster, self.keys.shared_with(theirs)));
            blake3::derive_key("stillframe forwarding key", &material)
        });
        Some(blake3::keyed_hash(key, bytes))
    }
}
