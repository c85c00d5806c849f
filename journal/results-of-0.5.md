# The aims of 0.5.0, and its results

## The questions for the fleet

What does the released code give on 600 sites, in turn with 0.4.1: calm, with a region hung, among liars, and with slow sites side by side? Do thin voters now hold for 90 s? Has the even fleet lost anything?
One machine cannot run 600 sites at the full rates, so these take 150 machines, once with slow links and small packets and once without.
