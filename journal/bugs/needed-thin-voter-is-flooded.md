# A quorum that needed a very thin link flooded it

**Found by** a model, in the simulator.

**How it showed.** Of 16 voters, five were dead and one had 130 kbit/s. It came back to vote, and a round then took 4 s or more for good. Operations at healthy sites took 20 s.

**Causes.** Its peers waited as for a quick link. Their stand-ins sent it five times what it could carry, and it answered each. Once polls were late, every scanner repeated its poll through several hubs, and the answers to those alone kept its uplink full.

**Fix.** Such a voter is drafted (`lifeline/draft.rs`) if it is called back just after a slow view. With no such view, or when its pings queue while no member is to spare, it first times some [ballast](thin-voter-returns-too-soon.md). It does that again every 4 s, and the draft ends once 12 and then 36 KiB come in time.

- It says at once that it is slow. That word already stretches everyone's waits if a quorum needs its speaker, so a liar gains nothing new. The voter stretches its own waits and spaces its polls alike.
- If its link fills all the same, it answers each hub twice a second, and each scanner that asks for itself as often.

The longest operation as the five die now meets the timeout. In a draft of the fix it took 4.0 s, and later ones under 1 s, at five rounds a second.

**Failed attempts.**

- A draft that ended after a minute brought the whole stall back.
- One that needed no test, and lasted for as long as the need, also slowed fleets whose links had recovered or were only long. Four tests failed.
- Without the rations, a link that had once filled stayed full.
- With one ration for each asker, hubs' questions pushed out the scanners' own, and scans took up to 9 s.

**Tests.** `a_quorum_that_needs_it_goes_at_a_pace_that_its_link_can_carry`, which was an expected failure, and `a_bare_quorum_finds_its_pace_after_one_link_has_become_thin`. `the_fleet_is_quick_again_once_it_is_needed_no_more` shows the draft's end.

**Cost.** The tests take 3 KB a second of that link. Any voter can draw 8 KB of zeros a second from each peer. Peers on 0.4.0 send none, so among those the slower pace lasts for as long as the need.

## A link that becomes thin while the quorum needs it

Operations then waited for 30 s. In the first second, peers sent the voter six seconds' worth of repeats. Each small cut drew a larger share, so its uplink stayed full, and its word that it is slow was lost or late.

Each row adds to the one above. The figures are the longest wait in simulated seconds, over six or eight seeds of the test below.

| Change | Seconds |
|---|---|
| None | 27 to 34 |
| Of many cutters with one cut, not all are asked to repeat it | 26 to 28 |
| In a bare quorum it pings eight times a second while a round is open. After three with no pong, it stretches its own waits and answers each peer's repeats once a second. One late pong then drafts it | 8 to 12 |
| Reminders are spaced by twice the silence so far, up to 125 ms for every four collectors | 6 to 11 |
| A poll's repeats are spaced by its age, up to 250 ms (**kept**) | 5 to 8 |
| Sixteen pings a second | 4 to 8 |

The last would let a hiccup of 0.2 s draft a voter. Drafting on three lost pings, with no late pong, took 2 to 8 s, but would slow a fleet whose links only lose packets.
Rationing answers by the round's age, with no pings, took 21 to 28 s.

**Tests.** `repeats_do_not_keep_a_link_full_that_has_just_become_thin_in_a_bare_quorum`. Repeats still queued for about 3 s, until [polls and waits followed late rounds](../backing-off.md). That test now allows only 5 s, where it allowed 12.

**Cost.** Six more pings a second in a busy bare quorum. On near links, a message that is lost several times is repeated up to 250 ms later.

A hidden voter, or one with a peer that says that it is slow, does not go by its pings. It finds its pace only as slowly as before.
