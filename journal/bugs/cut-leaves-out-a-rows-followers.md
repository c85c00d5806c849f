# A cut left out a whole row's followers

**Found by** a trace of each entry on 600 sites. About one round in eight lacked 40 followers' entries, though it had their gateways'. That was 63% of all that followers missed, and each miss costs a round.

**Cause.** A cutter whose source is late asks a row mate for the entries that it awaits, and it awaits only voters. Once it had those, it cut.

**Fix.** It notes in which row's bundle each follower's entries come. It asks for those of a late row first, so they are in once the voters' are.

**Not chosen.** Awaiting followers would have every cut wait for the ten or so whose packets are lost. A second source for each row [lost](../when-followers-sign.md#what-each-change-gained).

**Cost.** In such a round the cutter fetches about 100 KB in place of 20, which can take two more round trips within its region.

**Test.** `a_cutter_whose_source_is_late_gets_that_rows_followers_from_a_row_mate`.
