# At a full light site the bridge wrote every 25 s

**Found by** a model tester.

**How it showed.** With hundreds of topics that did not fit, the site looked dead.

**Cause.** Each refusal shed one topic, and cost a poll.

**Fix.** The bridge takes the limit from the first refusal, and packs to it. It tries a longer write once a minute, in case the limit was raised.

**Test.** `one_refusal_is_enough_to_fill_a_light_site`.

**Cost.** A raised limit is used up to a minute late.
