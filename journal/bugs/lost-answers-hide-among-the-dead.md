# A starting node took 12 s to ask again for its last few answers

**Found by** simulator seed 595685: 600 voters after a blackout, of which 199 stayed faulty.

**How it showed.** Rounds went on, and a few correct nodes held every view but answered no call for up to 13 s.

**Cause.** R11 needs a quorum's answers. A large fleet repeats its question to a random sample: 12 voters that it has heard and 12 that it has not, every half second.
But the last live voters whose answers were lost had not been heard either. So they hid among the faulty, and each had a chance of one in ten or so at each repeat.

**Fix.** Once over f have answered, further answers have dried up, and the processor is not full, the sample has up to 100 of each kind, which is what a small fleet asks anyway. Those that the last sample left out come first.
Among 600 voters, each is then asked within a second.

**Test.** `lost_answers_are_soon_asked_for_again_among_many_dead_voters`, which failed without the fix.

**Cost.** A node that lacks a quorum sends up to 400 small datagrams a second in place of 48.

**A first attempt** widened only the sample of the heard voters, and the seed still stalled.

**Left.** A node whose processor is full keeps to the small samples.
