# A large period was read as its neighbour

**Found by** a model tester. `9007199254740991.0` was claimed as 9007199254740990.

**Cause.** The JSON parser's fast path can be off by one in the last place.

**Fix.** It uses `float_roundtrip`.

**Tests.** `test_curl_reserves_and_is_told_what_is_wrong`.

**Cost.** None.
