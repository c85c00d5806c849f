# One liar's dense messages filled the memory of voters and guests

**Found by** a model tester, on 0.5.0. An unsigned change made of the shortest edits took every correct voter to 600 MiB, and a light site to 941. Messages of empty cells took a light site to 291 MiB in a roster of 14 slots. The manual says 48.

**Cause.** Caps counted bytes on the wire, and many lists take far more once decoded. A guest's cap was that of the largest roster, whatever its own, and a light site decoded the feed's messages, which it never uses.

**Fix.** All lists in a message share [one budget](../decoding-budget.md), and edits stay encoded until their signature has been checked. A guest's cap follows its roster, and it hangs up at a kind that it has no use for.
Under the same lies a voter now takes 65 MiB, and a light site 35.

The same mistake stood in three more places. A sponsor's packed answer could unpack to 10 MB in any roster, a supply's packed entries had no budget, and a gateway charged an ask by its length on the wire.

**Tests.** `no_kind_of_message_takes_much_more_memory_than_its_length`, and `a_light_site_takes_only_kinds_that_it_uses_and_lengths_that_its_roster_allows`. `crates/wire/tests/budget.rs` shows that the densest true messages are still taken.

**Cost.** None on the wire. A guest reads a message of over 1 MiB only once it has taken all before it, since those may change its roster.
