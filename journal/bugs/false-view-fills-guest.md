# A lying gateway made a guest hold the largest value for every slot

**Found by** a model, by reading, and then shown with a real guest's core and a scripted gateway.

**How it showed.** With a true certificate and 600 false values, one gateway made a guest hold 37 MiB. A guest has three jobs, each of which takes views from two gateways at a time.

**Cause.** A view's hash proves nothing until its last slot has come, and the guest kept every value until then.

**Fix.** It keeps 8 MiB more than those slots are known to take, and of further values only the digests. If those prove the view, it asks again with room for it. Otherwise it hangs up. No message changes.

**Tests.** `a_guest_holds_little_of_a_false_view` weighs the heap, and `a_view_that_has_no_room_is_asked_for_again_only_if_it_is_true` has both endings, for whole views and for parts.

**Cost.** A true view that has grown by over 8 MiB since the guest last had those slots crosses the link twice. A first scan of 600 voters with 2 KiB and 9,400 light sites with 256 bytes has 3.5 MiB.

**Left.** A voter on a thin link still keeps all that its sponsor sends, which is one view at a time. That is part of [the open bug of voters' memory](liars-fill-memory.md).
