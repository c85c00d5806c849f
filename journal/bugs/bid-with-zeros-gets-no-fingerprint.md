# The repeat of a bid that began with zeros was refused

**Found by** a model tester, with a day's bid for solar power.

**How it showed.** The site had dropped the night, and later the first hours of sun. After a restart, the true repeat got `dropped`.

**Cause.** A bid got its fingerprint when it first lost an amount, and only if it was still whole. A dropped period in which it has a 0 already ends that.

**Fix.** It gets the fingerprint then too, which takes about 9 bytes of the list.

**Test.** `a_bid_whose_zeros_were_dropped_first_is_still_known_after_a_restart`.
