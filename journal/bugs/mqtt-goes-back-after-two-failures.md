# A topic went back after two failed writes

**Found by** a model tester.

**How it showed.** At a light site, one write landed with no acknowledgment. The next failed too, and later proved too long. The topic went back to what had been acknowledged.

**Cause.** The bridge remembered only the last write of unknown outcome.

**Fix.** It remembers each that no later, shorter one has replaced, up to 32.

**Test.** `nor_does_it_after_a_second_write_that_proves_too_long`.

**Cost.** None.
