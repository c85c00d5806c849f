# Why liars sank the real fleet and not the simulated one

> This entry was written for release 0.1.0. It has been replaced by [datagrams](datagrams.md).

**The problem.** The simulator gave 109 / 482 ms for scan / acknowledgment p99 with 199 mixed liars. On 145 machines nearly the same code gave 945 / 3,840, with stalls of over 2 s.

**Finding it.** A throwaway build of the simulator charged each node for its work, at 2.5 times these costs: 1.1 ms a pairing, 25 µs a signature, 8 µs a message, 0.4 ms at each
end of a new connection, and some for bytes. With no liars it gave 98 / 400, where the fleet had about 100 / 390. With liars it collapsed as the fleet had. It is not in the tree.

**The cause.** Every detour ended at the lead, and most members had no connection to it. One late wave brought hundreds of handshakes, on the thread that also sends the calls.
The lead fell silent and was replaced. Its successor met the same, and had to find every bad share anew, in one turn of dozens of pairings.

| Step | Hung lead: longest update | Mixed liars: scan p99 / acknowledgment p50 / p99 |
|---|---|---|
| Before | 1,101 | 1,264 / 3,190 / unfinished |
| Members hold back while the whole fleet waits. Repeats go to fewer voters. A new lead gets more time | 810 | 1,014 / unfinished |
| The lead and three successors connect to everyone beforehand, and offers use those connections (`80b0bc6`) | 610 | Leads still fell every second or two |
| The search for bad shares takes four pairings a turn. Five successors. Voters allow for a slow fleet before they side with a pleader | | 85 / 527 / 732 |
| Single shares that are not needed are left out. The lead checks ahead only doubted owners' signatures (`51355c6`) | | 92 / 404 / 627 |

These are at 600 members, one run each, after 3 to 5 s of warm-up. From the third row the model also let one connection serve both ways, as the real transport does,
so that row's gain is somewhat overstated.

**Wrong guesses.**

- That holding back would do. It only moved the storm to the moment at which the wait ran out.
- That the lead should check every signature for a minute after one forgery. That cost it 33 ms a wave, which it took for a busy fleet, and stretched every wait to match.
  Checking only doubted owners had `garble` spoil one cut after another. It now checks all for 2 s, and cuts again at once (`a1fea2f`).

**Still open.** With work charged, 71 `garble` liars among 216 members give acknowledgments of 1.3 to 1.6 s, and leads still change. Each liar costs every head that meets it a
search, and each forged entry costs a part's claims.
