//! The bounds of each search. `docs/dev/testing.md` has their sizes.

use crate::cluster::Pick::{Forged, Guess, Liars, LiarsClaims, Owners};
use crate::cluster::{Bounds, Budget, Pick};
use crate::search::Sight::*;
use crate::search::{search, walk};

const NOTHING: Budget = Budget {
    cuts: 0,
    updates: 0,
    crashes: 0,
    blackouts: 0,
    slow_writes: 0,
    checkpoints: 0,
    lost_disks: 0,
    copies: 0,
    slow_scans: 0,
    slow_cuts: 0,
};
const ONE_CUT: Budget = Budget { cuts: 1, ..NOTHING };
const TWO_CUTS: Budget = Budget { cuts: 2, ..NOTHING };

/// The liar has one entry.
fn plain(rounds: u64, budget: Budget) -> Bounds {
    let batches: &[&[Pick]] = &[&[Liars(0, 1)]];
    Bounds { rounds: [rounds, 0], cut_rounds: [1, 0], batches, budget, ..Bounds::default() }
}

/// The liar has two values for one seq.
fn rivals(rounds: u64, budget: Budget) -> Bounds {
    Bounds { batches: &[&[Liars(0, 1)], &[Liars(0, 2)]], ..plain(rounds, budget) }
}

/// Values rest on shards, and must outlast a blackout in any state.
fn coded(rounds: u64, budget: Budget) -> Bounds {
    Bounds { is_coded: true, settles_after_blackout: true, ..plain(rounds, budget) }
}

fn two_slots(rounds: u64) -> Bounds {
    let batches: &[&[Pick]] = &[&[Owners(0)], &[Liars(0, 1)]];
    let budget = Budget { updates: 1, ..TWO_CUTS };
    Bounds { batches, cut_rounds: [2, 0], ..plain(rounds, budget) }
}

fn two_rosters(bounds: Bounds, rounds: u64) -> Bounds {
    Bounds { rounds: [bounds.rounds[0], rounds], successors: 1, ..bounds }
}

const ANY_BATCH: &[&[Pick]] = &[
    &[Owners(0)],
    &[Owners(1)],
    &[Owners(2), Liars(2, 2)],
    &[Forged],
    &[Liars(0, 1)],
    &[Liars(0, 2)],
    &[Liars(1, 1)],
    &[Liars(2, 1)],
    &[Liars(4, 1)],
];

const EVERYTHING: Budget = Budget {
    cuts: 6,
    updates: 3,
    crashes: 2,
    blackouts: 1,
    slow_writes: 4,
    checkpoints: 4,
    lost_disks: 2,
    copies: 2,
    slow_scans: 2,
    slow_cuts: 2,
};

fn walk_one_roster(walks: u64) {
    let bounds =
        Bounds { cut_rounds: [10, 0], batches: ANY_BATCH, settles: true, ..coded(12, EVERYTHING) };
    walk(bounds, 0..walks, &[OwnersEntry, Forgery, Renewal, Rebuild, Rejoin, SecondUpdate]);
}

fn walk_two_rosters(walks: u64) {
    let bounds =
        Bounds { cut_rounds: [3, 4], batches: ANY_BATCH, is_coded: true, ..plain(3, EVERYTHING) };
    walk(two_rosters(bounds, 5), 0..walks, &[TwoHandOvers, Inheritance, Rejoin]);
}

#[test]
fn rivals_lapse_and_are_renewed() {
    search(Bounds { settles: true, ..rivals(4, TWO_CUTS) }, &[Void, Renewal]);
}

#[test]
fn two_owners() {
    search(two_slots(3), &[OwnersEntry]);
}

#[test]
fn forgeries() {
    let budget = Budget { updates: 1, slow_cuts: 1, ..TWO_CUTS };
    let bounds = Bounds { batches: &[&[Owners(0)], &[Forged]], ..plain(4, budget) };
    search(bounds, &[OwnersEntry, Forgery, Renewal]);
}

#[test]
fn slow_scans() {
    search(rivals(2, Budget { slow_scans: 1, ..TWO_CUTS }), &[Void]);
}

#[test]
fn the_first_start() {
    search(Bounds { is_first_start: true, settles: true, ..plain(2, ONE_CUT) }, &[Muster]);
}

#[test]
fn a_crash_among_rivals() {
    search(rivals(1, Budget { crashes: 1, ..TWO_CUTS }), &[Void, Muster]);
}

#[test]
fn a_crash_with_unsynced_writes() {
    search(plain(2, Budget { crashes: 1, slow_writes: 1, ..ONE_CUT }), &[Muster]);
}

#[test]
fn a_blackout_and_its_musters() {
    search(Bounds { settles: true, ..plain(1, Budget { blackouts: 1, ..ONE_CUT }) }, &[Muster]);
}

#[test]
fn shards_outlast_a_blackout() {
    search(coded(4, ONE_CUT), &[Renewal]);
}

/// The owner's first value is 1 as well, so all three batches have one root.
#[test]
fn shards_of_equal_values_outlast_a_blackout() {
    let batches: &[&[Pick]] = &[&[Owners(0)], &[Liars(0, 1)], &[Liars(2, 1)]];
    let bounds = Bounds { batches, ..coded(1, Budget { updates: 1, ..TWO_CUTS }) };
    search(bounds, &[OwnersEntry]);
    let budget = Budget { cuts: 6, updates: 1, crashes: 1, ..NOTHING };
    walk(
        Bounds { rounds: [6, 0], cut_rounds: [6, 0], budget, ..bounds },
        0..20,
        &[OwnersEntry, Rebuild],
    );
}

#[test]
fn shards_outlast_unsynced_writes() {
    search(coded(1, Budget { slow_writes: 2, crashes: 1, ..ONE_CUT }), &[Rebuild]);
}

#[test]
fn shards_outlast_a_checkpoint() {
    search(coded(3, Budget { checkpoints: 1, ..ONE_CUT }), &[]);
}

/// Its member cannot catch up within these rounds, unless R11 ends too soon.
#[test]
fn shards_outlast_a_lost_disk() {
    search(coded(3, Budget { lost_disks: 1, ..ONE_CUT }), &[]);
}

#[test]
fn a_lost_disk_rejoins() {
    search(Bounds { settles: true, ..plain(5, Budget { lost_disks: 1, ..NOTHING }) }, &[Rejoin]);
}

#[test]
fn an_owner_loses_its_disk() {
    search(plain(3, Budget { lost_disks: 1, updates: 2, ..NOTHING }), &[SecondUpdate]);
}

/// The entry from before the loss may be certified before the one after it, with it, or later.
#[test]
fn an_owner_loses_its_disk_and_then_claims() {
    let budget = Budget { lost_disks: 1, updates: 2, ..TWO_CUTS };
    let batches: &[&[Pick]] = &[&[Owners(0)], &[Owners(1)]];
    search(
        Bounds { batches, cut_rounds: [2, 0], claims: true, ..plain(2, budget) },
        &[ValueUnderClaims],
    );
}

/// A value may come below an annex, at its seq or above it, and an annex may be void.
const WITH_CLAIMS: &[&[Pick]] = &[
    &[Owners(0)],
    &[Owners(1), LiarsClaims(4, 1)],
    &[Owners(2), Liars(2, 2)],
    &[Liars(0, 1)],
    &[LiarsClaims(0, 1)],
    &[LiarsClaims(2, 1)],
    &[LiarsClaims(2, 2)],
    &[Liars(6, 1)],
];

#[test]
fn annexes_outlast_restarts_on_walks() {
    let bounds = Bounds { batches: WITH_CLAIMS, claims: true, ..coded(12, EVERYTHING) };
    let sights = [ValueUnderClaims, Void, Rebuild, Rejoin];
    walk(Bounds { cut_rounds: [10, 0], settles: true, salvages: true, ..bounds }, 0..100, &sights);
}

#[test]
fn annexes_outlast_a_change_on_walks() {
    let bounds = Bounds { batches: WITH_CLAIMS, claims: true, ..plain(3, EVERYTHING) };
    let bounds = Bounds { cut_rounds: [3, 4], is_coded: true, salvages: true, ..bounds };
    walk(two_rosters(bounds, 5), 0..200, &[TwoHandOvers, Inheritance, Rejoin]);
}

#[test]
fn a_roster_ends_among_rival_successors() {
    search(Bounds { successors: 2, ..plain(2, ONE_CUT) }, &[TwoHandOvers]);
}

#[test]
fn a_roster_ends_with_a_crash() {
    search(Bounds { successors: 1, ..plain(1, Budget { crashes: 1, ..ONE_CUT }) }, &[TwoHandOvers]);
}

/// The fourth member may also keep every rule, so this covers runs with no liar.
#[test]
fn a_roster_that_has_ended_takes_no_later_entry() {
    let budget = Budget { updates: 1, slow_cuts: 1, ..ONE_CUT };
    let bounds = Bounds { batches: &[&[Owners(0)]], successors: 1, ..plain(1, budget) };
    search(Bounds { settles: true, ..bounds }, &[LateEntry, OwnersEntry, TwoHandOvers]);
}

/// The liar has a guess at the owner's entry vouched for, in any of the first `cut_rounds` rounds.
fn guesses(cut_rounds: u64, rounds: u64, budget: Budget) -> Bounds {
    let bounds = plain(rounds, Budget { updates: 1, ..budget });
    let (batches, cut_rounds): (&[&[Pick]], _) = (&[&[Guess]], [cut_rounds, 0]);
    Bounds { batches, cut_rounds, successors: 1, chooses: true, ..bounds }
}

#[test]
fn nor_one_that_the_liar_has_guessed() {
    search(Bounds { signs_late: true, ..guesses(1, 6, ONE_CUT) }, &[LateGuess, TwoHandOvers]);
}

#[test]
fn walks_to_a_choice() {
    let budget = Budget { cuts: 2, crashes: 1, slow_writes: 2, slow_cuts: 1, ..NOTHING };
    walk(Bounds { settles: true, ..guesses(3, 12, budget) }, 0..100, &[Decision, OwnersEntry]);
}

#[test]
fn walks_to_the_end_of_a_roster() {
    let bounds = Bounds { cut_rounds: [6, 0], batches: ANY_BATCH, ..plain(8, EVERYTHING) };
    walk(Bounds { successors: 1, settles: true, ..bounds }, 0..100, &[LateEntry, Renewal]);
}

#[test]
fn a_roster_begins_with_a_new_site() {
    let bounds = Bounds { cut_rounds: [1, 1], ..plain(1, ONE_CUT) };
    search(two_rosters(bounds, 1), &[TwoHandOvers, Inheritance, Muster]);
}

#[test]
fn salvages_keep_what_is_certified_across_a_change() {
    let bounds = Bounds { salvages: true, ..plain(1, ONE_CUT) };
    search(two_rosters(bounds, 2), &[TwoHandOvers, Inheritance]);
}

fn walk_with_salvages(is_coded: bool) {
    let bounds = Bounds { batches: ANY_BATCH, is_coded, salvages: true, ..plain(3, EVERYTHING) };
    let within = Bounds { rounds: [12, 0], cut_rounds: [10, 0], ..bounds };
    walk(within, 0..100, &[OwnersEntry, Renewal, Rejoin]);
    let across = two_rosters(Bounds { cut_rounds: [3, 4], ..bounds }, 5);
    walk(across, 0..200, &[TwoHandOvers, Inheritance, Rejoin]);
}

#[test]
fn salvages_keep_what_is_certified_on_walks() {
    walk_with_salvages(false);
}

#[test]
fn salvages_keep_what_is_certified_on_walks_with_shards() {
    walk_with_salvages(true);
}

#[test]
fn a_roster_begins_during_a_slow_scan() {
    search(two_rosters(plain(1, Budget { slow_scans: 1, ..ONE_CUT }), 1), &[Inheritance]);
}

#[test]
fn walks_in_one_roster() {
    walk_one_roster(100);
}

#[test]
fn walks_across_rosters() {
    walk_two_rosters(200);
}

/// Each takes up to some minutes, and some gigabytes.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn rivals_in_five_rounds() {
        search(Bounds { settles: true, ..rivals(5, TWO_CUTS) }, &[Void, Renewal]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_owners() {
        search(two_slots(4), &[OwnersEntry, Renewal]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_slow_scan_across_a_crash() {
        search(
            plain(2, Budget { crashes: 1, slow_writes: 1, slow_scans: 1, ..ONE_CUT }),
            &[Muster],
        );
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_blackout_and_its_musters() {
        search(Bounds { settles: true, ..plain(2, Budget { blackouts: 1, ..ONE_CUT }) }, &[Muster]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn shards_outlast_a_checkpoint() {
        search(coded(4, Budget { checkpoints: 1, ..ONE_CUT }), &[Renewal]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn shards_outlast_a_lost_disk() {
        search(coded(4, Budget { lost_disks: 1, ..ONE_CUT }), &[Renewal, Rejoin]);
    }

    /// The owner may also sign before the hand-over, and so make the guess valid while the roster serves.
    #[test]
    #[ignore = "takes minutes"]
    fn a_guess_that_comes_true_at_any_time() {
        search(guesses(1, 6, ONE_CUT), &[LateGuess, OwnersEntry, Renewal, TwoHandOvers]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_roster_begins_among_rivals() {
        search(two_rosters(rivals(1, TWO_CUTS), 1), &[Void, Inheritance]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_roster_begins_with_a_crash() {
        search(two_rosters(plain(1, Budget { crashes: 1, ..ONE_CUT }), 1), &[Inheritance]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn walks_in_one_roster() {
        walk_one_roster(5_000);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn walks_across_rosters() {
        walk_two_rosters(10_000);
    }
}
