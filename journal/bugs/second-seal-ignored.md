# A peer's valid seal was taken for a repeat of its invalid one

A model tester found it with the lie `swap`, and wrote the first version of the fix.

**How it showed.** Among 13 members, four voted for a seal that the other eight never got, and a quorum is nine. The fleet stayed down after the liar was killed.

**Cause.** A collector announces a seal before it knows it to be valid. The liar then gave the collectors alone a seal of the same cut with other signers, which was valid.
Offers were known by their warrant, so whenever a collector showed that one, its peers only renewed the time of the first. Nor did it announce a warrant twice.

**Fix.** A peer's seal with other signers replaces its earlier one: at once the first time, and then at most each 250 ms. A collector announces again when the signers that it joined are not those that it announced.

**Test.** `a_collector_can_show_a_seal_again_with_other_signers`, in `crates/sim/tests/stalls/sieges.rs`.

**Cost.** A liar can cause 32 more pairings a second, which wait behind older offers. A collector that joins another collector's sum sends one more seal to all.
