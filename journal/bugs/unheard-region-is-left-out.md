# A region that could not send has its updates fail after the healing

**Found by** a model tester, on 600 real voters.

**How it showed.** One region could not send for 10 s. After the healing its scans returned at once, but its updates failed for 8 s more, and the scans' p99 on fibre was 4.3 s meanwhile.

**Cause,** inferred from the matching times. Its voters leave the rounds about 3 s into the cut. They say so after 0, 1, 3, 7 and 15 s, and not when the cut heals. A voter that has missed the word drops their entries from bundles, and must then fetch those whole.
A small fleet hides this, since there a voter may return after 2 s, and soon reminds all who send it anything.

**Fix.** No entry rests on the word any more. A voter that is away answers no polls, so every peer soon finds it silent by itself, and takes a silent voter's entries from any gateway, after checking their signatures.
The word itself is said again, from the start of its schedule, when the feed answers after a silence. It also answers the inquiry of a peer that has just started. The word of a return is repeated until after a quorum has answered.

**Rejected.** Taking any voter's entry from any gateway. Liars could then have each row relay every correct voter's entry. A silent voter is in no wave of its own.

**Cost.** Up to four more broadcasts after an outage.

**Tests.** `a_region_whose_word_was_missed_is_not_left_out` loses the region's words for 8 s after the healing. Before the fix, 78 of its updates timed out. `every_peer_hears_that_it_is_away_soon_after_a_cut_has_lost_its_words` shows the repeat.
