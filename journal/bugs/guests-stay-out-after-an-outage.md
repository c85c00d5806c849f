# Light sites never returned after an outage

**Found by** a model tester. Four voters with 2,400 light sites were off for 3 s. Over a third of the sites were still out 90 s later.

**Cause.** The gateway began more handshakes than its share of a core could end, and each newcomer aborted the one nearest to its end. Guests with no link dialled four times a second, which kept that going.

**Fix.** A connection waits for its turn before it costs any work, and turns come no faster than handshakes end. A full line turns away the newest of the address that has the most. Guests that no voter answers slow down, with jitter. A full gateway closes its longest idle seat.

The first attempt lacked that last rule, and left 9 sites out. After an outage each guest keeps up to three links, so spares filled all seats, and a guest that was distant from all four voters lost at each.

**Cost.** A voter admits 100 guests a second, and their handshakes are no longer part of its twentieth of a core. An idle guest of a full gateway must dial again.

**Test.** `a_handshake_that_has_begun_outlasts_a_crowd`, `idle_seats_keep_no_guest_out_of_a_full_gateway`
