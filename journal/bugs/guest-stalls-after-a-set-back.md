# A light site answered no scan after its voters were set back

**Found by** a model tester, also on 0.4.0.

**How it shows.** All voters are restored with `trust-copy` while a light site runs on. If a slot then gets another value at the seq that the light site holds, that site answers no scan until the slot is written again. No wrong answer was seen.

**Cause.** A guest names what it holds by seq, so gateways left the new value out. The view then did not fit its certificate, and the guest took each gateway in turn for a liar.

**Fix.** After more than f such views for one errand, or four, the guest asks for all the values. It then also forgets the cells that are no longer written.

**Test.** `guest_stalls_after_a_set_back`.

**Cost.** That many false views in a row make a guest fetch the whole of what it chose.
