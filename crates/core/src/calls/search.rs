//! Finds the bad parts of a sum of signatures, by halving.
//!
//! That can take dozens of pairings. It takes one a turn, so that the node still relays and answers.

use std::time::Duration;

use crate::crypto::{Digest, MultiSignature};
use crate::node::Context;
use crate::{Roster, Time};

const PAUSE: Duration = Duration::from_micros(50);

/// Signatures, and the key under which the searcher knows their sender.
pub(super) type Part<K> = (K, MultiSignature);

struct Pile<K> {
    parts: Vec<Part<K>>,
    /// Its sum is known to be bad.
    is_bad: bool,
    /// So many at its start are likely to be good.
    likely: usize,
}

pub(crate) enum Finding<K> {
    /// Their sum is good. Bad parts can cancel, so that says nothing of any one.
    Good(Vec<Part<K>>),
    Bad(K),
}

pub(crate) struct Search<K> {
    /// The last is looked at first.
    piles: Vec<Pile<K>>,
    step_at: Time,
}

impl<K> Default for Search<K> {
    fn default() -> Self {
        Self { piles: Vec::new(), step_at: Time::ZERO }
    }
}

impl<K> Search<K> {
    pub fn is_done(&self) -> bool {
        self.piles.is_empty()
    }

    /// Takes parts that share no signer. If their sum is bad, the likely ones are set apart first.
    pub fn check(&mut self, parts: Vec<Part<K>>, is_likely_good: impl Fn(&Part<K>) -> bool) {
        let (mut parts, rest): (Vec<_>, Vec<_>) = parts.into_iter().partition(is_likely_good);
        let likely = parts.len();
        parts.extend(rest);
        self.push(Pile { parts, is_bad: false, likely });
    }

    /// The same for parts whose sum has been found bad.
    pub fn suspect(
        &mut self,
        cx: &mut Context,
        parts: Vec<Part<K>>,
        is_likely_good: impl Fn(&Part<K>) -> bool,
    ) {
        let at = self.piles.len();
        self.check(parts, is_likely_good);
        self.piles[at..].iter_mut().for_each(|pile| pile.is_bad = true);
        self.step_at = cx.after(PAUSE);
    }

    fn push(&mut self, pile: Pile<K>) {
        if !pile.parts.is_empty() {
            self.piles.push(pile);
        }
    }

    /// Goes on by one pairing at most, if that is due.
    pub fn step(&mut self, cx: &mut Context, topic: Digest) -> Option<Finding<K>> {
        if self.is_done() || !cx.is_due(self.step_at) {
            return None;
        }
        self.step_at = cx.after(PAUSE);
        self.look(&cx.roster, topic)
    }

    fn look(&mut self, roster: &Roster, topic: Digest) -> Option<Finding<K>> {
        let Pile { mut parts, is_bad, mut likely } = self.piles.pop()?;
        if is_bad && parts.len() == 1 {
            return parts.pop().map(|(key, _)| Finding::Bad(key));
        }
        let mut rest = Vec::new();
        if is_bad {
            rest = parts.split_off(if (1..parts.len()).contains(&likely) {
                likely
            } else {
                parts.len() / 2
            });
            likely = 0;
        }
        let sums = || parts.iter().map(|(_, sum)| sum);
        let signers = sums().map(|sum| sum.signers.len()).sum();
        let is_good = roster.is_multi_signed(topic, &roster.add_up(sums()), signers);
        // If one half of a bad sum is good, the other is not.
        self.push(Pile { parts: rest, is_bad: is_good, likely: 0 });
        if is_good {
            return Some(Finding::Good(parts));
        }
        self.push(Pile { parts, is_bad: true, likely });
        None
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::NodeId;

    #[test]
    fn every_set_of_bad_shares_is_found_and_no_good_one_is_blamed() {
        let (roster, keys) = Roster::stand_in(7, 1);
        let (topic, other) = (Digest::of(b"asked"), Digest::of(b"other"));
        for liars in 0..1 << 7 {
            let lies = |id: &NodeId| liars >> id & 1 == 1;
            let share =
                |id| (id, keys[usize::from(id)].share(id, if lies(&id) { other } else { topic }));
            let (mut search, mut good, mut bad) = (Search::default(), Vec::new(), Vec::new());
            search.check((0..7).map(share).collect(), |(id, _)| id % 3 == 0);
            while !search.is_done() {
                match search.look(&roster, topic) {
                    Some(Finding::Good(parts)) => good.extend(parts.iter().map(|(id, _)| *id)),
                    Some(Finding::Bad(id)) => bad.push(id),
                    None => {}
                }
            }
            good.sort_unstable();
            bad.sort_unstable();
            assert_eq!((bad, good), (0..7).partition(lies));
        }
    }
}
