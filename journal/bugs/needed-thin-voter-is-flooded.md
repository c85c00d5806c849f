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

**Left.** If the link becomes thin while the quorum already needs it, its queue fills before its pings show that. With a simulated queue of 5 s, operations wait for up to 30 s (`known_issue_a_bare_quorum_stalls_as_one_link_becomes_thin`).
