# Overload and recovery on 600 sites

## The questions

The cures for late homes, crowded hubs, stalled rounds and thin voters were each shown on a small fleet or in the simulator. One machine cannot run 600 voters at the full rates, nor 100,000 homes that each make every check. So the mixed fleet must say:

1. With all 600 voting, do calls fail as a load begins, after a blackout, after a region could not send, or when f voters start on empty disks or on their own?
2. Are 100,000 homes served beside 121 voters and 479 followers, and how soon do they return after all voters restart?
3. Do calls fail among 40 lying voters and 100 hostile followers that have machines of their own?
4. Is a calm fleet as quick as with 0.5.0?
