# Fencing late updates

The dispatcher is safe only while a site's slot never drops below what the site has sold. Listing what could follow an
unknown outcome turned up a way for it to drop: the abandoned request is still in a socket, the dispatcher claims more on a new
connection and sells, and then the old request arrives and replaces the claim. That is linearizable, since the old update never
returned, so no history check objects. `test_a_late_request_undoes_a_sale_only_without_its_fence` forces it on real nodes, and two
sites then sell 1,200 kW over a 1,000 kW line.

| Option | Why not |
|---|---|
| Wait a while after an unknown outcome | A paused node or a retransmitting link can outlast any wait |
| Never give up on a request | A dispatcher that crashes leaves one behind all the same |
| Stop selling until the old value shows | It may never show |
| Number the values, and have readers ignore older ones | A reader that never saw the newer value cannot tell |
| Compare-and-set on the slot's seq | It works, but the API would have to know which updates the core still holds, and seqs rise by themselves when an entry is signed again |

So a node refuses an update whose fence is not above all that it has taken. That is one number in the API's memory. A view's
round serves as the fence: a node's rounds never fall, so a restarted dispatcher needs neither a disk nor a clock.
