# Scanners keep records, and portals go direct

> This entry was written for release 0.1.0. It has been replaced by [hubs](hubs.md).

**The problem.** Once [portals followed from the roster](portals.md), a lying one kept its place. Simulated in four regions, scan p99 was 102 ms under `skim`, 90 under `garble`
and 65 under `delay`, against 30. Among real processes `silent` and `garble` cost 2.2x and 2.1x.

**Method.** A throwaway build printed each poll, question and result, in the simulator and among real processes. With the code, it showed five causes.

| Cause | Change |
|---|---|
| A scanner went back to a portal after one good poll | A portal that lost rests, and is then polled beside a trusted one for 16 polls or more |
| A portal that was slow, but never late, was kept | After two slow polls it is raced against another, ever more rarely |
| A portal whose heads failed answered nothing, so its scanners spread over portals that had to learn the same | It asks the missing voters itself, at most 2,000 a second, and tries [all deputies at once](deputies.md) |
| Each scanner had to meet a spoilt sum | A portal is a scanner of its own questions, and drops what fails its own tag |
| A scanner with its answers waited for its head's certificate | It asks the portal for that |

A poll is also hedged sooner: at 1.5 times the second longest of the last 16.

| Other options | Verdict |
|---|---|
| Always poll two portals | [Tried before](portals.md), and doubles the heads' work |
| Scanners warn each other | It needs trust. And a hedge comes after a third of the time between scans, so many have paid by then. Not built |
| Portals go direct even when short of processor, if they have met a wrong tag | At `--work 6`, better in three runs of six and worse in three. Not committed |

**Simulated** scan p99 in ms, with 33 of 100 lying in four regions, where no liars give 30 before and after. "After" is `8c59ed5` on the left, and about `af934c1` on the right.

| | 6 s after the lies begin, the worse of two seeds: before | After | The first 10 s, three seeds: before | After |
|---|---|---|---|---|
| `skim` | 102 | 32 | 104, 99, 101 | 74, 64, 75 |
| `garble` | 90 | 36, and 53 on an earlier commit | 146, 101, 102 | 72, 63, 76 |
| `delay` | 65 | 35 | 100, 65, 66 | 76, 57, 64 |
| `silent` | 39 | 39, at `ce7ffcd` | 187, 100, 109 | 96, 64, 66 |

**Real processes**, one run each, on a machine with other work. Over 15 s, with no liars at 20 to 22, `silent` went from 34 to 29, `garble` from 55 to 47 and `mixed` from 72 to 30.
Over 30 s `garble` gave 37 against 29, and in a noisier run 102 against 34.

## What went wrong

- **Counting a row's answers only while the question was open.** A finished question made every late row look short, so a calm fleet took deputies: 42 messages an operation for 28.
- **Four prompt polls to regain trust.** A portal that loses a quarter passes that one time in three.
- **A race that began at the hedge** took the late portal and its rival for equals.
- **Hedging by the longest of the last polls.** One poll from start-up kept the hedge late for 3 s.
- **Spare portals went direct too.** In a calm fleet of 600, one that was polled for the first time connected to 400 voters, and its own scan took 392 ms. It now connects to at most 100.
- **Slow links.** With 600 members on cellular links, direct questions and early hedges filled the portals' links. Both are off there (`7ed5147`).

## What it leaves

- Each scanner still pays one slow scan for a lying portal: about 100 ms at 600 members, where calm p99 is 41. Over 3 s that is more than 1% of scans.
- A spare portal knows nothing of bad heads until it is polled, and asks for the same scanner only once in five gaps.
- With 199 mixed liars of 600, three seeds gave 58, 110 and 149 over the first 3 s, and 52, 56 and 126 over the first 10 s. In the last, the lead lies.
- Calm and simulated at 600, p99 is 41 as before. With `--work 2.5` it was 54 at `ec0a9d6` and 56 to 58 at `8c59ed5`. Other changes lie between the two.
