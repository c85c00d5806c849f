# A shorter manual

**The problem.** At `ab9454db`, the README and the pages for users and operators had 29,500 words, without the two pages of figures. Each fix had added a clause, and the pages held the protocol's rules and internal limits beside an operator's steps.
The aim was 13,200 words in plain sentences, with no fact lost.

**What was tried.** The first draft sent error codes, refusal reasons and formats to `--help` and the OpenAPI document, and came to 9,933 words. We had guessed that the count would force that. It did not, so those went back into the manual, where one can search them with no node running.
What is left to `--help`, OpenAPI, the metrics' help texts and the Python docstrings was already there, but for the settings.

| Old page | Facts | Home |
|---|---|---|
| README | Promises, main limits | README |
| | Other limits, and each known issue with its test | `limits.md`, or the page of the feature |
| api | Calls, errors, marks, `slots`, `since`, values ahead, watch, tickets, stamps, fences, floors, tokens | `api.md` |
| | The list of routes, and the fields of status, fleet, overview and proof | OpenAPI |
| | Which connection is closed at each limit; every answer to a ticket or stamp | `dev/internals.md` |
| | The Rust client | `clients.md` |
| cli, mqtt, python | Exit statuses, what a proof shows, the MQTT value, errors, limits | `cli.md`, `mqtt.md`, `clients.md` |
| | Flags, arguments and their defaults | `--help`, docstrings |
| configuration | The folder, the host list, the roster's format | `configuration.md` |
| | Each setting and its default | A new folder's `node.toml`, whose defaults a test checks, and `roster set --help` |
| operations | Installing, sizing, NAT, first starts, the disk, versions | `operations.md`; the set-up's steps only in the tutorial |
| | The margin, slow members, alerts | `monitoring.md` |
| | Each metric | Its help text |
| | Queues, packets, thresholds of slowness, how a log is recovered and a copy is told | `dev/internals.md` |
| reservations, dispatcher | Calls, refusals, pools, doubts, receipts, the example | `reservations.md` |
| | Measured waits | [reservations.md](reservations.md#waits) here |
| guests | Admitting, limits, a thin voter as its users see it | `guests.md` |
| roster | Each procedure and refusal | `roster.md` |
| | Cases outside the promises | `limits.md` |
| runbook, upgrades | Every step | The same pages. Log messages that say what to do themselves are not repeated |
| Several | The rules P, G and H, and those for a new wire version | `dev/spec.md` |

## The manual of 0.5.0

A model followed the pages on followers, light sites, totals, bids and the archive as a newcomer would. It also gave the commands about 240 variants of host lists, rosters, settings, bids and receipts, as spreadsheets and people write them.
No file was misread in silence. **The traps were in what is typed on the command line:**

| Typed | Was taken for | Now |
|---|---|---|
| `--calendar 15M` | Periods of 15 months, for good | `m` and `M` are refused, as they were for `--keep-for` |
| `--open-until 20270124` | A period in the year 2548. A horizon only rises, so every later doubt would have been for good | With a calendar, one that is over five years away is refused |
| `bid line@5=1,200` | Two periods, and the answer repeated `1,200` | The answer counts the amounts |
| `give-back --id` with a slip | A give-back that had overtaken its bid, so it said that the bid now holds nothing | It says that it knows of no amounts under that id |
| `verify` of a receipt that was cut short | A scan with an unknown field | It says where the JSON ends |

A label such as `10,5` is kept as text, so a total's `bound_by` counts that site as `unbounded`. We left that, since the answer shows it.

The known issues now have a trigger, an effect and a remedy each. Two rows that needed a stolen key moved to the assumptions. One row had said that updates take minutes where clients leave a voter's rounds 0.5 ms of processor time a second, since one check of a signature takes 1.25 ms.
The changelog had grown by a line for each change, and was cut by a third. Comparing it with the last release's files showed a missing step: installing the new alerts. The page on upgrades had left out that a calendar ends the way back.
