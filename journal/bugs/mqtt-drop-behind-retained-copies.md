# The bridge missed a drop behind retained copies

**Found by** reading, and then shown in the broker's model.

**How it showed.** Retained copies filled the broker's queue as the bridge subscribed. `on` took the last place, and `off` was dropped. The slot showed `on` as present for good.

**Cause.** Only live messages counted towards a flood, since a flood ends the retained copies too, and each fetch would have undone the last.

**Fix.** A queue of over 64 KiB of any kind ends the present values. It leaves the retained copies, and fetches none again. A value that the broker has just sent as its copy stays under `retained`.

A model tester then showed that with overlapping filters each copy came twice, so that a fetch which fits the slot ended every value. The bridge now subscribes to no filter that another covers. Two that only overlap in part can still do that.

**Tests.** `a_filter_that_another_covers_is_left_out`, `a_drop_behind_retained_copies_ends_the_present_value`, `a_present_value_that_retained_copies_end_keeps_its_own_copy`.

**Cost.** If a site's retained messages do not fit its slot, each fetch ends its present values until their next messages.
