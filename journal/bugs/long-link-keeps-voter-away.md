# A voter stayed away once its link had become longer

**Found by** [a sweep of seeds](../hundred-thousand-seeds.md#the-first-sweep).

**How it showed.** A voter had left the rounds. Its link then had room, but a round trip of 300 ms. It stayed away for minutes.

**Cause.** Pings that took longer than the link's old round trip counted as a standing queue, and while that stood no probe was made. One that did return took its pings for late in the same way, and left again within 2 s.

**Fix.** [A packet train](../known-links.md) shows a link's rate whatever its length, so slow pings no longer stop one, and its verdict outweighs them. A voter that returns of its own accord measures its round trips afresh.

**Cost.** A link whose queue is kept full by others' traffic may now pass. Its voter then leaves again, and waits four times as long before the next try.

**Test.** `one_whose_link_has_become_longer_and_has_room_votes_again`, now under wire version 9 and with six seeds.
