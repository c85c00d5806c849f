# A row of totals or a placeholder in a host list became members

A model tester found it.

**How it showed.** Four hosts and a last row `Summe;;4` gave eight members, so the four real ones were short of a quorum. `TBD` gave a fifth.

**Cause.** Only three English words were refused.

**Fix.** A row is judged against the others, and refused by its line and name: a short name where at least half are full, a plain word where at least half are numbered
or have the region that it lacks, and a last word with no region whose count is the sum of those above. A few more words are refused anywhere. `HOST:PORT` always passes.

**Test.** `a_row_that_stands_out_never_becomes_a_member`, in `crates/config/tests/hosts.rs`.

**Cost.** A real short name among full ones now needs its port. An unknown placeholder among plain words, with a region, still cannot be told from a host.

The refusal of every row that stands out also hit real lists, and for a while was [a note](real-hosts-refused.md). That let an unknown placeholder become a member, and `apply` move a site to it.
Now such a row is taken only if the roster has its host, a key file is named after it, or it is written `HOST:PORT`. So only `init`, and a move, can refuse a real one. `an_unknown_placeholder_is_no_sites_host` tests that.

A plain word among plain words still passed: the same list is right for a fleet that has a host of that name, and `init` may run where no name resolves.
So every short name without a digit now needs one of those three signs, which also replaces the rules about regions and sums (`placeholder_becomes_a_member`).
The cost is that a new fleet with such names must write them as `HOST:PORT`. A made-up `site99` among `site1` and `site2` is a wrong host, which no list shows.
