# A lying gateway doubled a guest's wait with each scan

**Found by** a model tester. The liar sent each view at once, and its tags when the guest asked another voter. The eighth scan took 34 s.

**Cause.** The winner of a race set the estimates, and the late gateway could be that winner.

**Fix.** A race raises them to at most twice the time for which a loser had tried. Beyond 600 ms only a loser that was dialled for that race counts, since two liars could take turns. A slow rate earns no more time than the longest view that has borne it out.

**Cost.** A guest whose answers are always just late keeps asking a second voter.

**Test.** `liars_that_win_every_race_just_in_time_teach_no_long_wait`, `a_link_on_which_every_gateway_is_slow_is_soon_given_its_time`
