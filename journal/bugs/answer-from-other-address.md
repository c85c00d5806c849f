# A host with two addresses answered datagrams from the wrong one

**Found by** a model tester, with real nodes behind the kernel's NAT.

**How it showed.** The roster listed each public host's second address, as with a floating one. Hidden sites had no datagrams with anyone, and their scans failed for a minute when two relays stopped.

**Cause.** The socket is bound to every address, and sent with no source. The kernel picked the first, and the NATs dropped each answer. The failed scans were [the choice of relay](one-path.md).

**Fix.** A datagram's local address is read with it, and kept with the peer's route. Calls to a peer that does not answer also try the kernel's own choice, since the address may have gone.

**Test.** `a_host_with_several_addresses_answers_from_the_one_that_was_asked`, on an IPv4 socket and on one for both families.

**Cost.** A control message with each datagram, and a system call for each run of datagrams with one source. Neither was measured.
