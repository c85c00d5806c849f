# What each speed step gains on the fleet

One machine cannot hold 600 nodes at the full rates, and has neither the fleet's delays nor its four nodes on two cores. So these questions needed the fleet.

## First set of machines

**Question.** Where do a round and a scan spend their time at 600 nodes? What do the rounds' thread, values handed over ahead, and each change to the waves gain alone?
