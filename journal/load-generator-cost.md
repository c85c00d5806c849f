# What the load generator costs

**Problem.** On one machine the generator shares the cores with the nodes. For 600 sites it sends 12,000 updates and reads
3,000 views of 1.2 MB a second.

**Method.** 600 real HTTP servers in front of an in-process store with a round every 100 ms, so that the protocol
did not limit the rate. Runs of 4 or 5 s on a 32-core machine that was busy with other work (load average 20 to 45), so
differences of a few percent mean nothing.

| Variant | Cores, each run |
|---|---|
| A thread for every 25 sites | 4.18, 4.10, 4.14 |
| The same, updates only | 1.27 |
| Eight threads | 3.22, 3.02 |
| The allocator never returns memory | 3.92, 4.06, and 5.78 in a run that the machine could not hold |
| XXH3 with AVX2 chosen at run time (twox-hash) | 4.70, 4.19, 3.00, 3.58 |

In a steady-state profile, clearing fresh pages took 11% of the samples, the socket's copy 10%, the copy into the answer's
buffer 10%, hashing 8%, and waking threads about 6%. Nothing else reached 2%.

**Wrong guess.** Hashing every value was expected to dominate. It is under a tenth, and the wider instructions made no
difference that could be seen, so they were dropped.

**Choice.** A thread for every 25 sites stays the default. Eight threads save a core, but one certificate releases hundreds of
scans at once, and they then queue in the generator: in the calmer pair of runs, scan p99 was 218 ms against 160. `--threads` trades
one for the other. The fleet scripts tell the allocator to keep freed memory, which cut page clearing from 32% to 7% of
a whole run's samples.
