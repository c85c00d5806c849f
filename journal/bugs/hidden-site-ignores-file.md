# A hidden site never dialled the addresses in a file with no certificate

**Found by** a model tester, on real processes.

**How it showed.** Every public site had moved while it was off. With the fleet's file, as 0.2.0 wrote it, the site dialled the old addresses for ever.

**Cause.** Without a certificate a node stays under its disk's roster, and the transport knew no other addresses.

**Fix.** Every other dial goes to the address in the file's last roster, and for a retired member to that of an added one. Whoever answers there shows the certificate (H7).
Keys name peers, so a wrong address does no harm.

**Test.** `a_site_that_no_one_can_dial_tries_the_addresses_of_a_file_with_no_certificate`.

**Cost.** While a signed move is not in force, reaching that member again can take one more failed dial, of up to 2.2 s.
