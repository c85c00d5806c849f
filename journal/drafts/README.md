# Unfinished fixes

These patches are for [open bugs](../../docs/limits.md#known-issues). None has passed CI, and none is in the product. Unpack one with `xz -d`, and apply it with `git am -3`, or the last two with `git apply -3`, and delete it once its fixes are in.

| Patch | Is for | State |
|---|---|---|
| `views-and-disks` | Two views with one hash, the stray cell, replaced and restored logs, old values that end like claims | Has tests, with no recorded results |
| `two-processes`, first commit | A reservation that signs an old value | The testers' scripts and the kernel's tests pass. A refused fence or an overtaken ticket still repeats an old value |
| `two-processes`, second commit | A light site's old copy | Fails `a_floods_polls_share_packets_and_its_entries_share_checks`. By reading, two live copies can still erase a grant |
| `reservations` | Settling, doubts, late give-backs, oversized claims, dropped periods, receipts | The testers' scripts pass, but for the refusal below a floor, which gives no verdict. It lacks the specification and its lines in `scripts/weaken`. The seeds and the audit have not run. It changes two tests and the search's oracle, which need a second reader |
| `gateways` | Broken CBOR, doubt behind NAT, the gateway's budgets, hidden voters that are away | No recorded results. It adds two kinds of note with no new wire version |
| `operator` | `begin`, `apply`, versions and joining | Incomplete |
| `expected-failures` | A strict runner for `tests/open` | Incomplete: each folder needs a `cases.toml` |

## Leads, from reading only

- `Draft` remembers claims for ever, so a plain update at a woken original may erase its standby's grants.
- A ticket from before a failover stays valid at the woken original.
- Merging salvages drops the other files' evidence.
- `roster version` also submits unrelated pending changes.
- `take_report` in the gateway believes hubs about who answered.
- A liar's late echoes may add 4 s to every way's patience in `nat/ways.rs`.
- An agent that runs across a `rekey` may exit with `Replaced`.

A model tester's checked load held in seven runs over links that delay, reorder and repeat packets. Faults at delays of 150 ms or more are still untried.
