# What the promises assume

Six of the rows that this moved [are known issues again](bugs/bugs-were-listed-as-assumptions.md).

**Problem.** The known issues had 29 rows of lost data or wrong answers. Rules have ended half of them. Patches for the rest had been tried again and again, and each had stranded an intact fleet or slowed every call.
Listed as bugs, they hid the real ones, and told an operator nothing of what to do.

**Decision.** A case moves to [the assumptions](../docs/assumptions.md) only if it takes more than f faulty voters, a stolen key or an operator's wrong word, or if the history is still linearizable. Its test stays, and still fails, so a change in behaviour shows.
We count a voter as faulty if it lies, or starts on other data than it last synced. A crash, a reboot or a cut link on an intact disk never counts.

## Why each case may move

| Case | It takes | Why no rule can end it |
|---|---|---|
| Disk images serve an earlier roster | Over f of that roster on old disks. A quorum of it had closed, so over f of any quorum that serves again have forgotten that | They have the same bytes, and hear the same, as intact disks after a blackout, which must serve |
| No alert afterwards | The case above. It adds no wrong answer of its own | A scan leaves no trace, and later values can cover a lost one |
| A hot backup restored in place | Over f old disks. Up to f do no harm | Every byte and time is as after a crash and a `chown -R` |
| A rollback with memory | The same | The process is like one that was paused |
| Over f disks lost | By its name | No salvage holds the data |
| A site that was not salvaged | That disaster, and steps in another order than the manual's | The rest cannot wait for a site that may be gone |
| A disk spoils synced blocks | Over f such disks, and even then no answer is wrong | The disk chooses which sectors share a block |
| A hidden pause | f liars and a restored disk, so f+1 faulty voters in one run, and a clock that is wrong too | A poll after each certificate would, for updates only. It stalled thin voters |
| A wrong word to a command | The operator | No node can check it |
| A proof of 0.2.0 under a rival | A verifier that is given a roster which never held | The proof has the same bytes under both, and saved proofs must go on passing |
| A thief gives a sale back | That site's key. The limit is promised only for correct sites | The thief is the owner to every check |
| A false floor | The client's own node lies, and the result is a refusal | It would take a proof of every slot in every answer |
| A late update with no ticket | Nothing. But the call had no answer, so it overlaps every later one | It looks like an update that has just begun |
| An opening with `keep` | A slow voter. The late entry was never acknowledged, and lands before the opening's | Voters would have to store every entry that they vouch for |

## The closest calls

- **Disk images.** A fleet that grew from 5 to 10 tolerates 3 faults. Three founders on old images and one correct site that missed the change make a quorum of the first roster, and that site's scans are stale. So it is within the new f, though three times the old one.
  The page therefore says that an earlier roster keeps its f while a voter may start under it. That is an assumption on restoring, since crashes, cut links and f liars of each roster never lead there.
- **The hidden pause.** The manual stops counting a restored disk once it is ready, which promises more than a fixed set of f faulty voters would. Only that extra rests on clocks.

## A second reading

A model tester who wrote neither the page nor the code read each row against its test and its entry in `bugs/`, and moved none back.

| Rows | Why they lie outside |
|---|---|
| Disk images, and no alert afterwards | The closest. The run has f faults by the new roster's count, so it stands only because each roster keeps its own f, as in any protocol that changes its members. It also takes an operator who restores images |
| A hot backup, a rollback with memory, lost disks, a site that was not salvaged, spoilt blocks | Over f voters have lost or forgotten what they synced |
| A hidden pause | Over f in all. A muster misses at most f of the 2f+1 voters for the update, so f+1 of them must forget or lie. That can be several restored disks and one liar, and the page now says so |
| A wrong word, an edited first roster, a proof of 0.2.0 | The operator gives a false word, or a roster that never held |
| A thief, a false floor | The site's own key or node is faulty, and other sites' scans stay right |
| A late update, an opening with `keep` | The update had no answer, so it may take effect at any later point |

Another model tester later added two rows.

| Row | Why it lies outside |
|---|---|
| Two copies under wire version 8 | It takes an operator who runs one key twice at once, so that the site signs against itself. Version 8 cannot change, and version 9 ends it, so no fix is outstanding. But every upgraded fleet passes through version 8, and one with no operator's key stays there. So it needs a trigger and a remedy, and stays in the README |
| A guest whose folder lacks a mark | A mark is what one node has learned, and no promise says that a liar is marked. The guest has also started on less than it knew |

A third model tester read all 16 rows at eef1c366, and moved none back. Only two need neither an operator's deed, a stolen key nor over f voters. One is the update with no answer, whose history stays linearizable.
The other is the guest's mark, which no promise covers: a correct site's grants count the same whether or not a liar is marked.

## What moved last

Too early a `--free-from` first stayed a known issue, since the commands took one that was only a little early. It now needs a thief or a disaster to erase a sale, and then an operator who overrules the check, or a sale 200 periods past all that other sites list.
The third tester confirmed that row only after [a hole in the check](audit-of-0.5.md#what-showed) had been closed.

## A last reading

A model tester read every row of the known issues, and each line of the README's. Three were wrong answers, and are now only on the page of assumptions. Two take a stolen key, and one an operator who runs a site twice under wire version 8.
The rest are stalls, memory, or power that stays unsold. Three misjudge the margin, so the heading now says which answers are never wrong.
One comes close: a liar that spent 2⁴⁸ hashes on a value under 0.3.0 can spoil the upgrade from that release. That is an outage, since each node keeps its old log.

The row on a guest's marks now also covers a disk that is mended while the guest is off. It may stand, since it takes an operator's deed and a lying gateway, and no value or grant rests on a mark. Totals there do add the liar's slot.

Each fix of a wrong answer was also run against 0.4.1, where its script must fail.

| Case | Script in `tests/open` | 0.4.1 | 5edd57a4 |
|---|---|---|---|
| A read-only folder | `read_only_folder_serves_earlier_roster` | An old value | Held |
| An effect without its cause | `restart_keeps_effect_without_cause` | The replaced value, [once the script forced its case](checks-that-had-weakened.md#the-rest-at-5edd57a4) | Held |
| Copies of a site | `copies_write_and_sell_under_faults` | The slot was marked | Held |
| An early update | `early_update_misses_unmet_standby` | It replaced the standby's | Held |
| A quiet watch | `curl_fails_at_a_cut_off_watch` | No `curl` ended | Held |
| A guest's marks | `guest_reaches_only_a_liar`, `guest_shows_a_mark_of_one_voter` | Taken back | Held |
| MQTT | `mqtt_retained_again_is_ignored`, `mqtt_hidden_crash_sets_topic_back` | An old message was present | Held |

The other five rows of MQTT and light sites' signatures have unit tests and lines in `scripts/weaken`, and no script that 0.4.1 could run.
