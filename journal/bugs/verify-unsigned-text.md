# `verify` accepted a forged answer after a true one, and unknown keys

**Found by** a model tester. A CBOR scan was "Verified" with a second, forged answer after it.

**Cause.** The decoder stopped after the first item, and skipped keys that it did not know.

**Fix.** Decoding fails if bytes are left. A saved scan is also checked against the list of keys that an answer has, in both formats, and for `roster restart` and `begin` too.
The clients still skip unknown keys, so that a later node can add some.

**Test.** `only_a_view_that_a_quorum_of_this_roster_signed_is_verified`.

**Cost.** A file to which someone has added a key of their own no longer verifies. A new key of the answer must be added to that list.
