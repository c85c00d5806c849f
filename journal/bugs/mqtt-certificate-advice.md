# The bridge's advice on certificates misled

**Found by** a model tester.

**How it showed.** It advised what it had been given.

**Cause.** One sentence served for every fault of TLS.

**Fix.** The bridge and the Rust client share the remedies.

**Test.** `the_advice_on_a_certificate_names_its_fault`.

**Cost.** None.
