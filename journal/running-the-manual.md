# Running the manual's commands

**The problem.** CI runs the tutorial as it is written. The other pages' commands were tested only in other words, and `--free-from` had never been given to `rekey` or `restart` on real processes.

`tests/manual/run` now takes the blocks out of those pages and runs them. Pages about one machine get a network of their own. The rest go on in the tutorial's fleet of 36, whose sites meet by ssh.
It takes over ten minutes, so it is a step of a release and not of CI. These are the results at `1af5f43e`. **No page and no command needed a fix.**

| Page | Commands that ran and passed | Also checked |
|---|---|---|
| README | `up`, and the three `curl`s | The value is in the slot |
| tutorial | Every block | What CI checks |
| api | Every `curl`, and the ticket | `free` gives the page's figures |
| cli | `update` in three ways, `scan --slots`, `--slot`, `--proof`, `watch`, `status`, `verify`, each `--help` | `--slot` writes the last line |
| clients | `pip install`, the Python block, `help` | |
| mqtt | `mqtt`, with Mosquitto | The topic reaches the slot |
| reservations | The Python block, the dispatcher with and without `--naive`, `roster pool`, `--periods`, `settle`, `reserve --json`, `verify` | Only `--naive` oversells. `settle` frees a retired site's rating |
| guests | `up`, both `curl`s, `init --light-hosts --observer-hosts`, `keygen`, `admit`, `limit`, `demote` | The guests and the demoted site serve |
| configuration | `node --set`, `STILLFRAME_SET`, `roster set` and its `--help` | |
| monitoring | `status`, `status --fleet`, `--log-level debug` | |
| roster | `show`, `--dry-run`, `apply`, `add`, `retire`, `move`, `operator`, `withdraw`, `submit` | The added and the moved site serve |
| | `rekey --free-from` | The slot keeps its value. The site is refused an earlier period, and the named one grants the limit and no more |
| | `salvage`, `restart --free-from` and `begin`, after 14 of 34 voters have lost their disks | The last update survives. The periods behave as after `rekey` |
| runbook | `trust-copy`, and the steps after a lost `data/` | Both sites serve |
| operations | The archive's four lines, `init --hosts`, `first-start`, `node`, `systemctl reload`, and the move to the package | The new certificate is served |
| upgrades | From 0.3.0: `stage`, `arm`, `cancel`, and `arm` again for 20 s. To the release of `tests/next`: `stage`, `now`, `roster version 9`, and back | Four sites run each version in turn, and keep a value |
| performance | `scripts/bench/fleet`, on two sites | Its history passes |

Flags that a page names with no whole command are left to the tests in CI: `apply --retire`, `add --hosts`, `restart --empty` and `--stopped`, `version --leave-behind`, and `mqtt --password-file`.

These were run by hand, and passed:

| Where | Commands |
|---|---|
| A fresh clone of `1af5f43e` | `cargo run --release -- up --demo`, `cargo install --locked --path .`, `cargo install --locked --git file://… stillframe`, `cargo doc -p stillframe-client`, `scripts/release`, and `systemd-analyze verify` of the unit |
| That release's packages | `scripts/check-release`, and the tutorial on Debian 11 |
| Builds of an hour earlier | The Rust block. `scripts/bench/local` and `crowded` with 7 nodes, `regions` and `stillframe-sim measure` with 16, and `light-traffic` with 4 voters |

## What was not run

The machine had no container engine, and systemd was not its init.

| Command | What ran in its place |
|---|---|
| `docker build`, `docker run` | The Containerfile's `RUN`, `COPY`, `ENTRYPOINT` and `CMD`, the last two as its `USER`, on a fresh Debian 12. By hand, a node that was process 1 stopped on SIGTERM |
| `systemctl enable --now`, `start`, `stop`, `restart` and `reload`, under systemd | The same words, through Debian's `systemctl` package. It runs the unit's `ExecStart` and `ExecReload`, but **the unit's sandbox is untried** |
| `systemctl reenable stillframe` | `disable` and `enable` |
| `systemctl show --property StatusText`, inside `upgrade now` | The script's `READY` variable, set to ask `/readyz` |
| `journalctl -u stillframe` | Nothing |

The README's `scripts/test` is what CI runs.

**A wrong guess.** One run failed, since 600 kW was refused in the period that `restart --free-from` had named. The check was at fault. A site had been retired with no period, and the page's `settle --free-from 2000003` frees its rating only from a later one.
So the fleet was right to count that site in full, and the check now names a period past both.
