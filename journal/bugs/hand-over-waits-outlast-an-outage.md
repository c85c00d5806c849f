# After an outage, a late node sat out long waits for the hand-over, and one liar could have several

A model tester found it, with the lie `tout` and with no liar.

**How it showed.** One of four members missed a change of the roster, got its peers' offers of the hand-over, and lost its links for 20 s. The liar made its first offer after they had healed.
The new roster needed the late member, and saved no update for 88 to 95 s. With no liar, outages of 45 to 130 s were followed by 7 to 35 s without an update.

**Cause.** There was one request at a time, and its wait doubled over all timeouts up to a minute, as a thin link needs. An outage stretched it just as well. [An earlier fix](hand-over-asked-of-a-liar.md) asked only the peers with the
fewest failures, so a newcomer got as many of those waits in a row as the outage had cost each of the others.

**Fix.** A request is never given up, so a thin link needs no long wait. When an answer is late, one more peer is asked, at random among those with no open request. The wait stops growing at a second.
That request is for 48 KiB, from a random slot on, and timely answers bring the size back to 768 KiB. Twice a second, each peer with an open request is asked for a receipt, in the same lane.
A receipt with no answer before it shows that the peer is in reach and the answer was lost, and only then is it asked again. So a silent liar costs one wait, and one that gives receipts has only its share of the picks.

**Tests.** `crates/sim/tests/stalls/hand_overs.rs`: outages with no liar and with f, and thin links.

**Cost.** Two new notes, and two more fields in `WantValues`. A thin link carries some values twice: among 25 members with 60 KB values, the fetch took 75 s at 256 kbit/s, where 45 s is the least, and 7.5 s at 2 Mbit/s, where 5.8 s is.
A link that cannot carry a view and 48 KiB in a second gathers open requests, up to one for each peer.

**What is left.** Each liar that is picked costs up to a second. [A later fix](silent-liars-hold-up-a-hand-over.md) puts silent ones last.

A node that restarts during the fetch begins it again, since the values are only in memory. Among 25 at 2 Mbit/s, restarted after 0.3 to 5 s, it crossed by itself 8 to 11 s later.

**Ways not taken.** Asking the least recently asked: liars that have never been asked would all come first. A wait that a peer's slow answer stretches: a liar can answer slowly once. Asking the same peer again on a timer: a thin link fills with copies.
