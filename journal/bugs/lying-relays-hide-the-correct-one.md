# Over 16 lying relays hid the correct one for half a minute

**Found by** a model, by reading, and then shown in the simulator.

**How it showed.** Of 55 members, 18 public ones passed probes and sat on letters, one public one was correct, and the rest were hidden. The first two rounds of operations took 19.5 and 15.9 s. Among 76, two did not end in 20 s.

**Cause.** A node [spread its searches](../routes.md#many-lying-relays) over only the first 16 relays, so it found the liars out a few at a time.

**Fix.** It spreads them over all relays against which nothing is known. The longest round now takes 5.0 s among 55, 4.7 among 58 and 5.8 among 76, and the second longest under 2.

**Test.** `no_number_of_lying_relays_hides_the_correct_one`, in the simulator's `nat`.

**Cost.** A way that leaves a relay may now find a far one first, and keeps it until it retries the nearest.

**Still open.** The first operations can still pass 5 s (`known_issue_many_lying_relays_stall_the_first_operations`). A node with one relayed way still tries one liar a second.
A relay that delays letters by under half a second is kept, since it looks like a far one. That makes operations take up to 1.1 s, and fails none.

**An attempt that failed.** The budget for searches seemed to set the rest of the time, so a first step to a relay that is known to deliver was made to cost a tenth. The three runs then took 4.8, 4.5 and 5.0 s, which did not pay for one more rule.
