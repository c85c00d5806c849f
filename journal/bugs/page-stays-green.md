# The page stayed green after its node went silent

**Found by** a model tester, in Chromium. It said "Serving" for over 5 s after its node was paused, and again for 5 s on return to a hidden tab, whose title said so throughout.

**Cause.** Only a request's timeout ended the last answer, and a hidden tab makes no requests.

**Fix.** An answer is greyed out 2.5 s after it came. A tab says "Paused" as soon as it is hidden, since a browser may hold back its timers.

**Tests.** `test_it_greys_out_before_a_silent_nodes_request_fails` and `test_a_hidden_tab_does_not_go_on_saying_serving`.

**Cost.** Over a link on which an answer takes more than 2 s, the page is grey between answers.
