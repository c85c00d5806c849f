# A voter on a thin link asked every peer for the view that its roster had ended with

**Found by** a model, when a change to the rounds took `it_stays_away_when_the_roster_changes` to 15.2 s, where 15 are allowed. Other seeds took 10 to 14.

**Cause.** The search (H12) asked one more voter every 0.2 s. The first answer was queuing behind the feed, so all 14 sent the view.

**Fix.** The wait doubles for each view that is on its way, up to 2 s.

**Cost.** Voters that show the hand-over and keep no view, such as liars, make the search longer. It can take 27 s, where it took 3.

**Test.** That one.
