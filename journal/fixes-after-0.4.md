# What the fixes after 0.4.0 cost, and what has yet to be checked

## The main job

`scripts/bench/local target/release/stillframe 100` ran on an otherwise idle machine with 32 cores, in turn on 0.4.0 (a0f60aef) and on a5b9f1e4, which has most of the fixes. No call failed, and every history passed. Waits are in ms.

| Run | Scan p50 / p99 | Acknowledgment p50 / p99 | Cores a node |
|---|---|---|---|
| 0.4.0 | 5.8 / 14.8 | 94.5 / 145.0 | 0.178 |
| Fixed | 5.2 / 13.8 | 94.7 / 139.8 | 0.178 |
| 0.4.0 | 4.8 / 11.8 | 87.2 / 130.2 | 0.173 |
| Fixed | 4.7 / 12.5 | 91.9 / 133.9 | 0.174 |
| 0.4.0 | 4.7 / 12.1 | 88.1 / 131.0 | 0.174 |
| Fixed | 4.8 / 12.3 | 91.2 / 133.5 | 0.172 |

The host was busier during the first pair. In the other two, acknowledgments take 3 to 5 ms longer, mostly in the stages that sync. The log's new checks for a restore are the likely cause, but that was not traced.

## Checks that second readers found weaker

Model testers read most of the changed tests. What they found weaker was restored, and nobody has read the restored tests. These gaps remain:

- The simulator ignores `Output::Displaced`.

## Leads, from reading only

- In a host list, `Err:502` becomes a host and a port, and a heading of `# host,port` turns ports into regions. A line that only gets a note does not stop `apply --retire`.
- If removing an old anchor fails during a checkpoint, an intact log may count as a copy.
- Liars' slow echoes may add 4 s to every way's patience in `nat/ways.rs`.
