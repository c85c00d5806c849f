# A liar's salvage could mislead a restart in two ways

**Found by** a model tester, from reading. Both then showed in tests of the kernel.

**Too late a round.** `roster restart` says after which round updates may be lost. It took that from a file's outer view, and a roster's empty view needs no signature. The round now comes only from certified views, restarts and whole hand-overs (`a_later_rosters_empty_view_makes_no_further_round_safe`).

**A file that `begin` refuses.** A hand-over may lack values, and a file stores each value once, by digest. So the joined file could gain an entry that the signed view lacked. Joined salvages are now read back before they are signed for (`joined_salvages_give_the_same_view_once_they_are_read_back`).

**Cost.** Those commands hash each value a few more times.
