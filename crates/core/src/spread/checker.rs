//! Checks light sites' signatures ahead of the node, on any thread.
//!
//! An entry keeps its verdict, so the node finds the work done. It checks whatever is left when that is due, and so
//! never waits for this.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use stillframe_kernel::Held;

use super::light::{CHECKS_PER_TURN, UNCHECKED_MAX};
use crate::Roster;
use crate::lattice::Entry;

/// Entries that a node under `roster` will check soon.
pub struct Unchecked {
    pub(crate) roster: Arc<Roster>,
    pub(crate) entries: Vec<Arc<Held>>,
}

pub struct Checker {
    /// The newest are last.
    waiting: Option<Unchecked>,
    /// A late site sends its entry to several gateways, and the node gives all copies the verdict of the first.
    seen: BTreeSet<Entry>,
    rng: ChaCha20Rng,
}

impl Checker {
    /// `entropy` must be fresh, since no peer may be able to guess a batch's weights.
    pub fn new(entropy: [u8; 32]) -> Self {
        Self { waiting: None, seen: BTreeSet::new(), rng: ChaCha20Rng::from_seed(entropy) }
    }

    pub fn add(&mut self, Unchecked { roster, entries }: Unchecked) {
        // A signature that is good under one roster is bad under any other.
        self.waiting.take_if(|it| it.roster.digest() != roster.digest());
        let waiting =
            &mut self.waiting.get_or_insert(Unchecked { roster, entries: vec![] }).entries;
        if self.seen.len() > 4 * UNCHECKED_MAX {
            self.seen.clear();
        }
        waiting.extend(entries.into_iter().filter(|it| self.seen.insert(*it.entry())));
        waiting.drain(..waiting.len().saturating_sub(UNCHECKED_MAX));
    }

    /// Checks one batch, and says whether any entries are left. It takes the newest, since the node takes the oldest.
    pub fn advance(&mut self) -> bool {
        if let Some(Unchecked { roster, entries }) = &mut self.waiting {
            let batch = entries.split_off(entries.len().saturating_sub(CHECKS_PER_TURN));
            Held::check_all(roster, &batch, &mut self.rng);
        }
        self.waiting.take_if(|it| it.entries.is_empty());
        self.waiting.is_some()
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::crypto::{Digest, Work};
    use crate::lattice::{Published, seq_of};
    use crate::roster::{GuestEdit, GuestKeys, Limits};
    use crate::{Machine, Message, Node, NodeId, Site, Time, Tuning};

    const VOTERS: NodeId = 16;
    const SITES: u64 = 100;

    /// The signatures that a checker and the node check, once two row mates have sent the same entries. And whom
    /// the node then shuns.
    fn checks(has_checker: bool, is_forged: bool) -> ([u64; 2], Vec<NodeId>) {
        let slots = VOTERS..VOTERS + SITES as NodeId;
        let keys = slots.clone().map(|slot| Digest::plain(&slot.to_le_bytes()).0);
        let keys = keys.map(|key| GuestKeys { signing: key, exchange: key }).collect();
        let admit = GuestEdit::Admit(keys, Some(Limits::default()));
        let (roster, keys) = Roster::stand_in_with(VOTERS as usize, 1, vec![admit]);
        let (roster, records) = (Arc::new(roster), vec![Node::first_record()]);
        let (own, tuning) = (keys[0].clone(), Tuning::default());
        let mut site = Site::new(roster.clone(), 0, own, tuning, records, [0; 32], Time::ZERO);
        let entry = |slot| {
            let signer = keys[0].signing_for(slot + NodeId::from(is_forged));
            Published::sign(&roster, &signer, slot, seq_of(1), "charging".into()).into()
        };
        let message = Message::Light(slots.map(entry).collect());
        let mut checker = Checker::new([0; 32]);
        for mate in [1, 2] {
            site.handle_message(Time::ZERO, mate, message.clone());
            site.take_unchecked().into_iter().for_each(|it| checker.add(it));
        }
        assert!(site.take_unchecked().is_none());
        let (ahead, now) =
            (Work::of(|| while has_checker && checker.advance() {}), Duration::from_millis(500));
        let own = Work::of(|| (0..10).for_each(|_| site.advance(now)));
        ([ahead.signatures, own.signatures], site.status(now).shunned)
    }

    #[test]
    fn a_checker_spares_the_node_every_signature_and_hides_no_forger() {
        assert_eq!(checks(false, false), ([0, SITES], vec![]));
        assert_eq!(checks(true, false), ([SITES, 0], vec![]));
        assert_eq!(checks(true, true).1, [1, 2]);
    }
}
