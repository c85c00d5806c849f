//! What orders certificates: a round, and the weight of a view (H14).
//!
//! The two share 128 bits wherever they are signed, sent or stored. No round needs its top byte, so that
//! holds the weight's ninth. A weight below 2^64 is thus written as every release has written it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Round;

/// The sum of a view's seqs.
pub type Weight = u128;

/// No view weighs this much.
pub const WEIGHT_MAX: Weight = (1 << 72) - 1;
/// No roster has this round.
pub const ROUND_MAX: Round = (1 << 56) - 1;

/// Orders certificates: the view of a higher one covers the view of a lower one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
// Every poll's message holds one, and would otherwise be padded to 16 bytes.
#[repr(Rust, packed(8))]
pub struct Height {
    pub round: Round,
    pub weight: Weight,
}

impl Height {
    pub(super) fn to_words(self) -> [u64; 2] {
        let (round, weight) = (self.round.min(ROUND_MAX), self.weight.min(WEIGHT_MAX));
        [round | ((weight >> 64) as u64) << 56, weight as u64]
    }

    pub(super) fn from_words([first, second]: [u64; 2]) -> Self {
        let weight = Weight::from(first >> 56) << 64 | Weight::from(second);
        Self { round: first & ROUND_MAX, weight }
    }
}

impl BorshSerialize for Height {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.to_words().serialize(writer)
    }
}

impl BorshDeserialize for Height {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::from_words)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::crypto::{Digest, encode};
    use crate::lattice::{Ballot, Entry, View, annex_of};
    use crate::roster::{NUMBER_MAX, SLOTS_MAX};

    #[test]
    fn a_weight_of_64_bits_is_encoded_as_before_and_any_bytes_have_one_meaning() {
        let (mut rng, view) = (fastrand::Rng::with_seed(1), Digest([7; 32]));
        for _ in 0..1000 {
            let (round, weight) = (rng.u64(..=ROUND_MAX), rng.u64(..));
            let ballot = Ballot::new(round, view, weight.into(), None);
            assert_eq!(encode(&ballot.height()), encode(&(round, weight)));
            assert_eq!(encode(&ballot), encode(&(round, view, weight, [0_u8; 43])));

            let wide = Ballot { weight: rng.u128(..=WEIGHT_MAX), ..ballot };
            assert_eq!(borsh::from_slice::<Ballot>(&encode(&wide)).unwrap(), wide);
            let bytes = rng.u128(..).to_le_bytes();
            assert_eq!(encode(&borsh::from_slice::<Height>(&bytes).unwrap()), bytes);
        }
    }

    #[test]
    fn the_heaviest_views_keep_their_order_and_a_saturated_ballot_still_names_its_view() {
        let last_seq = ((u64::from(NUMBER_MAX) + 1) << 36) - 1;
        let entry = |slot, seq| Entry { slot, seq, digest: Digest::VOID };
        let mut view = View::empty(SLOTS_MAX);
        let slots = || 0..SLOTS_MAX as NodeId;
        for cell in slots().chain(slots().map(annex_of)) {
            view.join(&entry(cell, last_seq - 2));
        }
        let height = |view: &View| {
            let height = Height { round: last_seq, weight: view.weight() };
            borsh::from_slice::<Height>(&encode(&height)).unwrap()
        };
        let lower = height(&view);
        assert!(view.join(&entry(0, last_seq)) && lower.weight > u64::MAX.into());
        assert_eq!(height(&view), Height { weight: lower.weight + 2, ..lower });

        let names = |weight: u64, view: &View| {
            Ballot::new(last_seq, view.hash(), weight.into(), None).is_for(view)
        };
        assert!(names(u64::MAX, &view) && !names(u64::MAX - 1, &view));
        assert!(!names(u64::MAX, &View::empty(1)));
    }
}
