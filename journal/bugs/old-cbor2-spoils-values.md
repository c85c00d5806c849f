# The Python client returned bytes that nobody wrote

**Found by** a model tester.

**How it showed.** With cbor2 6.1.0, which the client allowed, 45 of 100 scans had a value with bytes added, and no error.

**Cause.** cbor2 before 6.1.2 repeats bytes in a string that passes the end of its buffer. Only the newest version of each library was tested.

**Fix.** The client asks for 6.1.2, and CI also runs the tests of the decoder and the client with the oldest version of each library that it allows. Checking each value against its digest would not do: a plain scan carries none.

**Test.** `test_a_value_that_is_far_longer_than_those_before_it_is_unchanged`, which fails with 6.1.0.

**Cost.** A program that pins an older cbor2 must raise it. So must one with aiohttp before 3.12.14: the first run with the oldest versions showed that 3.12.0 leaves a TLS socket open when the client closes.
