# Homes: restarts, large changes and laggards

**Questions for other machines.** A scale model of the crowd collapsed on our machine with and without a change, but each thread there waited a second in every second for a core. Does the change cure it on 16 idle cores?
And beside 600 sites on real links, do 100,000 homes now return after a restart, and can they be admitted with no failed call?
