# `verify` refused a true proof whose evidence was out of order

**Found by** a model tester.

**How it showed.** By reading, and then with a file of evidence that had two liars in falling order.

**Cause.** A node takes up proofs as they come to hold under its roster, and `verify` expects the order of the slots.

**Fix.** The server sorts all evidence that it is given.

**Test.** `a_proof_verifies_in_whatever_order_the_node_took_up_its_evidence`.

**Cost.** None.
