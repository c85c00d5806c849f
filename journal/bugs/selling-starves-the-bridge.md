# At a light site that sold, the bridge never wrote

**Found by** a model tester. With a gap of 8 s and one sale after another, the slot kept one old message as present for 81 s, and the bridge logged nothing.

**Causes.** A value had its turn only if it was waiting when the claims before it were shown, and a write with a timeout below the gap never is. The bridge also slept until the gap was over, by which time the next claim had used it.

**Fix.** The owner counts the entries of claims since a value came, whether or not its call still waits. The bridge comes a second before the gap ends, with a timeout of four gaps more. It now writes once in three gaps, and the message was at most 42 s old.

**Cost.** A site that sells without a pause and also writes values gets a grant in three gaps, where it had one in two. A value that comes between a claim and its mark can go first, if an earlier one had given up.

**Tests.** `twins::values_get_their_turn_though_each_gives_up_before_the_claims_are_shown`, and `python/tests/test_mqtt_selling.py`.
