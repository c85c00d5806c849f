# Host lists that the release took were refused as holding a placeholder

A model tester found it.

**How it showed.** `site1`, `site2`, `site3` and `hq` no longer made a cluster, nor did a short name among IP addresses.

**Cause.** The fix for rows of totals refused any name that was shaped unlike half of the others. A name's shape cannot tell a host from a placeholder.

**Fix.** Only known words for a total or a placeholder are refused, now with five more. A row that merely stands out is taken, with a note that gives its line and name.

**Test.** `a_row_that_stands_out_is_taken_and_named` and `a_word_for_a_total_or_a_placeholder_never_becomes_a_member`, in `crates/config/tests/hosts.rs`. They replace a test
that demanded the refusal.

**Cost.** An unknown word for a total becomes a member if the operator overlooks the note.

The note was no guard, so such a row is [refused again](totals-row-becomes-members.md), unless something shows that it is a host.
