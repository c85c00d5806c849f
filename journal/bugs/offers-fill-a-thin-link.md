# Offers of a hand-over filled the link that was to fetch it

**Fixed. Found by** running the simulator's tests under wire version 9. A voter on 64 kbit/s had not fetched a hand-over of 180 KB after ten minutes. No answer was wrong.

**Cause.** A voter that is behind goes on with its old roster's rounds, and each of its messages drew the same offer, up to 50 times a second from each peer. Three peers sent it 9 KB a second, which is more than its link.
Version 8 hid that here, since the first answer was ahead of the queue and had all the values. Under version 9 the takes need a second request.

**Fix.** The gap before a peer is told the same again doubles, up to 640 ms. A certificate is other news, and goes at once. It costs a peer that has lost several offers that much more time.
To stop the voter's own messages was rejected: if those who offer withhold the values, a further hand-over needs its vote.

**Test.** `a_hand_over_crosses_a_thin_link_and_little_of_it_twice`. The tests of that file now run under version 9.
