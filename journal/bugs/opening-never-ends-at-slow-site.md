# No program could open a slow light site's slot

**Found by** a model tester. With a gap of 6 s, every opening got 429 or 504, and the running program was shut out too.

**Cause.** An opening is saved twice, but was admitted on the wait for one entry. Each try spent what the next needed.

**Fix.** The second entry goes at once, on credit, and the entry after it waits the longer. Voters allow that much already.
That alone still took up to 37 s, since an opening was admitted with only 200 ms left for both. It now needs 2 s, or half its timeout.

**Not chosen.** To refuse an opening until two entries are due. A program that writes as often as it may would never let that happen.

**Test.** `an_opening_needs_only_one_entry_of_a_light_sites_rate`.

**Cost.** The first update after an opening waits up to one gap more.
