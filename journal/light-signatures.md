# Every voter checks a light site's signature

**Problem.** A light site put a 64-bit tag on each entry for each voter, and a voter that found its tag right checked no signature ([guests](guests.md)).
With a lying relay, a hostile site could so get a value into its slot that it had never signed. The promise is that a slot holds only signed values.
Two such values also made a void with no proof against their owner.

## Options

| Option | Outcome |
|---|---|
| Keep the tags, and state the limit | It breaks a promise within f faults |
| Check every entry's signature, voters' too | [Tried before](bugs/liars-own-entries.md): scan p99 went from 100 to 434 ms. It is needless too, since a voter's vouch is its own signature over its entry (R4) |
| Check when a cut comes | Not built. It would put 470 checks, or 12 ms, into every round among 9,400 light sites |
| **Check light entries in batches as they spread** | **Chosen.** The path was there already, for entries with a wrong tag |

## When to check

A voter gathers entries so that they share a batch, and so that the wave which they came with spreads first. The path for wrong tags waited one gathering time. We guessed that this would do for all entries, and it did not:
cuts then named entries that some voters had yet to take in, and cutters began to probe. Half of that time ended most of it.

These are seeds 0 and 1 of `stillframe-sim measure -n 64 --light 2000 --work 1 --cores 1 --telemetry --warm-up 7s --span 5s --settle 3s --drain 2s`.

| | Tags | After one gathering time | **After half** |
|---|---|---|---|
| A voter's processor, ms a second | 101, 101 | 111, 111 | 111, 111 |
| Voters' scan p99, ms | 26.5, 26.5 | 26.5, 27 | 26.5, 26.5 |
| Voters' acknowledgment p99 | 144.5, 144.5 | 145, 145 | 145.5, 144.5 |
| Light sites' acknowledgment p99 | 484, 506 | 524, 520 | 488, 502 |
| Probes that a voter answers a second | 0, 0 | 2.2, 2.4 | 0.4, 0.4 |

With `-n 31 --light 9400 --settle 7s --drain 5s`, in one run each, a voter went from 113 to 132 ms a second. Voters' p99s were 32.5 / 143 ms with tags and 32 / 143.5 without.
In both, 31 gateways were too few, and light sites waited up to 20 s. At 25 µs each, all 1,880 entries a second of 9,400 sites would take 0.047 of a core. No run had 600 voters.

The simulator charges 25 µs for each signature. That fits: the library took 39 µs for one alone, and 20 to 26 µs each in batches of 8 to 256, as the best of 200 tries on a busy machine. Both include the key's decompression.

## Batches and single checks must agree

If a batch took a signature that a single check refused, a hostile site could split the correct voters on a cut. `ed25519-zebra` follows ZIP 215 in both.
`a_batch_accepts_exactly_what_single_checks_accept` holds it to that, with 1,300 cases: every encoding of a point of small order as key and as nonce, such points added to ordinary ones, scalars that are not reduced, and bytes that are no point.

## What is left of the tags

No message changed. A gateway of 0.4.1 refuses an entry that lacks one tag for each voter, so a guest sends that many zeros while the roster has wire version 8. Voters of 0.4.1 then check the signature, as for any wrong tag.
Voters pass on no padding, which took an eighth off the bytes of `Light` messages among 64. Under a later version a light site sends 4.8 KB less for each entry among 600.

Sixteen voters and two light sites served in three mixes of 0.4.1 and this build: an old fleet with a new guest, the reverse, and every second node new. During a roll, old voters still vouch on a tag.

## A test that counted too little

`a_light_operation_costs_the_voters_few_signatures_and_packets` allowed 15 signatures for an entry among 49 voters, and went on passing when every voter checked each one.
Work is counted for each thread, and most turns ran on others. It now runs on one thread, and demands about one check at each voter.
