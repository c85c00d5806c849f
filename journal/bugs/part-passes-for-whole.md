# A scan with a proof at a follower showed an acknowledged slot as unwritten

**Found by** a model reviewer who read the code, and shown by two model testers. With no fault, 50 of 108 first scans of a light site's slot with `proof=true` answered seq 0. At an observer, `scan --proof` listed 4 of 16 slots.

**Cause.** A follower that is fed only the main slots fetches the rest when a scan needs them, and a poll confirms that whole view before its certificate comes. For a proof, the server swapped it for the newest certified view that was as high. That was still the part, of the very same view.
Nothing checked afterwards that the view had the slots which the answer listed: the request's choice simply replaced the part's.

**Fix.** The swap waits for a view that is as high and has all the slots of the one that it replaces, and keeps asking for those meanwhile. `Shown`, from which every answer reads its slots, refuses a choice that its view lacks. That covers scans, proofs, `since`, values ahead, watches, totals and update-then-scan, which gets a 504 because its update has been saved.

The status page had the same mistake in small. After a restart from a disaster, it took the seq 0 of a slot that the node does not hold for a sign that the slot was still lost.

**Tests.** `a_proof_waits_for_a_certified_view_that_has_its_slots` and `no_answer_is_made_of_a_part_that_lacks_a_chosen_slot`.

**Cost.** Such a scan waits for the whole view's certificate. No value is sent ahead while the node's newest view lacks a chosen slot.
