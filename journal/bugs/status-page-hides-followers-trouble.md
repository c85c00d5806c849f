# The status page hides a follower's trouble

**Found by** a model tester, in Chromium.

| How it showed | Cause |
|---|---|
| A paused follower was "Following", 0 rounds behind, for 153 s and 359 rounds | Not traced. Its connection stays open |
| With a dead follower the page was green, and said "Unheard 0". Only a closed table named it | The map and the warnings go by the status, whose `unheard` has only voters |
| A follower's own page said "Unheard 0" with two voters dead | The legend counts every state, even one that only a voter knows |
| A follower's slot was a "Light site" that "Only dials out" | The overview says only whether a slot is light |

**Fix.** None: these are open.

**Tests.** The first four in `tests/web/test_page_known_issues.py`.
