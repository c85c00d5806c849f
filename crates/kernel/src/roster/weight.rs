//! Keeps every view's weight below 2^64, by limiting how often a roster of a given size can change (H14).
//!
//! A weight is the sum of a view's seqs, and each change raises the seqs by 2^36. Heights order views
//! only while that sum is exact.

use super::{ROUND_BITS, RosterError};

/// The most seqs that a slot adds to a weight, under any wire version: those of its value, its claims
/// and its holder.
const CELLS_PER_SLOT: u64 = 3;
/// The limit of a small roster, since every node keeps and replays the whole history.
const NUMBER_MAX: u32 = (1 << 14) - 1;
/// New slots lower the limit. They must leave this many changes, so that a stolen key can still be replaced.
const CHANGES_KEPT: u32 = 50;

/// The highest number that a roster with so many `slots` may have.
pub fn number_max(slots: usize) -> u32 {
    // Each seq of roster k is below (k + 1) << ROUND_BITS.
    let rosters = (u64::MAX >> ROUND_BITS) / (CELLS_PER_SLOT * slots.max(1) as u64);
    (rosters as u32).saturating_sub(1).min(NUMBER_MAX)
}

/// Whether the change with that `number` may take a roster from `before` slots to `slots`.
pub(super) fn check_room(number: u32, before: usize, slots: usize) -> Result<(), RosterError> {
    let most = number_max(slots);
    if most < number_max(before) && number + CHANGES_KEPT > most {
        return Err(RosterError::TooLateToGrow { slots, most, kept: CHANGES_KEPT });
    }
    (number <= most).then_some(()).ok_or(RosterError::TooManyChanges { slots, most })
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::Roster;
    use crate::crypto::{Digest, SecretKeys};
    use crate::lattice::{Entry, View, annex_of, may_cut};
    use crate::roster::{Change, Edit, GuestEdit, GuestKeys, Limits, SLOTS_MAX, SignedChange};

    /// The highest seq of the roster with that `number`.
    fn last_seq(number: u32) -> u64 {
        ((u64::from(number) + 1) << ROUND_BITS) - 1
    }

    #[test]
    fn the_heaviest_view_of_any_size_fits_and_one_more_change_would_not() {
        let heaviest = |slots: usize, number| 3 * slots as u128 * u128::from(last_seq(number));
        for slots in 1..=1 << 20 {
            let most = number_max(slots);
            // A muster takes the highest weight to be above every vote.
            assert!(heaviest(slots, most) < u64::MAX.into(), "{slots} slots");
            assert!(most == NUMBER_MAX || heaviest(slots, most + 1) > u64::MAX.into(), "{slots}");
        }
        let limits = [600, 5461, 5462, 16_384, 100_000, 250_000].map(number_max);
        assert_eq!(limits, [16_383, 16_383, 16_381, 5460, 893, 356]);
    }

    /// Changes that follow `roster` up to that `number`, of which the last makes `edits`.
    fn changes(roster: &Roster, number: u32, mut edits: Vec<Edit>) -> Vec<SignedChange> {
        let (operator, mut previous) = (SecretKeys::from_seed(&[0; 32]), roster.digest());
        let sign = |next| {
            let edits = if next == number { std::mem::take(&mut edits) } else { Vec::new() };
            let change = Change { number: next, previous, faults: 1, edits };
            previous = change.digest();
            change.sign(&operator)
        };
        (roster.number() + 1..=number).map(sign).collect()
    }

    #[test]
    fn a_full_roster_changes_up_to_its_limit_and_no_further() {
        let keys = |site: usize| {
            let key = Digest::plain(&site.to_le_bytes()).0;
            GuestKeys { signing: key, exchange: key }
        };
        let slots = SLOTS_MAX.min(1 << 14);
        let admit = GuestEdit::Admit((4..slots).map(keys).collect(), Some(Limits::default()));
        let (first, most) = (Roster::stand_in(4, 1).0, number_max(slots));
        let small = first.follow(&changes(&first, most - CHANGES_KEPT - 1, vec![])).unwrap();
        let admitted_in =
            |number| small.follow(&changes(&small, number, vec![Edit::Guests(admit.clone())]));
        let too_late = RosterError::TooLateToGrow { slots, most, kept: CHANGES_KEPT };
        assert_eq!(admitted_in(most - CHANGES_KEPT + 1).unwrap_err(), too_late);
        let full = admitted_in(most - CHANGES_KEPT).unwrap();

        let last = full.follow(&changes(&full, most, vec![])).unwrap();
        let restart = Edit::Restart { view: Digest::default(), weight: 0 };
        for edits in [vec![], vec![restart]] {
            let refusal = last.follow(&changes(&last, most + 1, edits)).unwrap_err();
            assert_eq!(refusal, RosterError::TooManyChanges { slots, most });
        }

        // No cut of the last roster has a higher seq, and the heaviest view still gains weight.
        assert!(!may_cut(last_seq(most) + 1, last_seq(most)));
        let mut view = View::empty(slots);
        let entry = |slot, seq| Entry { slot, seq, digest: Digest::VOID };
        let cells = last.owners().iter().chain(last.owners().iter().map(annex_of));
        for (count, cell) in (1..).zip(cells) {
            assert!(view.join(&entry(cell, last_seq(most))));
            if count % 4096 == 0 {
                assert_eq!(u128::from(view.weight()), count * u128::from(last_seq(most)));
            }
        }
    }
}
