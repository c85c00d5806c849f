# The salvage route ignored unknown query keys

**Found by** a model tester, who asked every route with `?bogus=1`. This one answered 200.

**Cause.** Its handler did not read the query at all.

**Fix.** It refuses every key by name, as the other routes do.

**Test.** `every_route_refuses_an_unknown_key_by_name`.

**Cost.** None.
