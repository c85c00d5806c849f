# A guest answered a scan of chosen slots with broken CBOR

**Found by** a model tester. At a guest, one client scanned slots of 64 KiB or more while another scanned all slots. About half of the first one's answers had status 200, and a list that ended early.

**Cause.** While a scan of all slots waits, the node encodes its newest view, which at a guest can be a part. A later scan of just that part used those bytes, and opened its list with the number of all slots.

**Fix.** The encoded slots carry their own count. It costs nothing. The API's other readers of the newest view were read: they ask which slots it has, or need only its round or the node's own slot.

**Test.** `a_part_that_was_encoded_during_a_scan_of_all_slots_is_still_a_part`
