# `submit` took changes that left the running sites unable to serve

**Found by** a model tester, with four scripts on real processes.

**How it showed.** Nothing served, and `withdraw` failed, after each of these:

1. Retiring down to a pair of which one was off.
2. Adding a second site that did not run, or that the first could never meet.
3. Retiring the last sites that can be dialled.
4. Adding two sites to four before they ran, and then restarting one of the four.

**Cause.** `submit` counted the running members that stay against H4's bound, which is 1 for any pair, and it ignored who is hidden. In the last case H4 lets more than f
sites be new, and a muster waited for n−f.

**Fix.** `submit` asks for a real quorum. A pair's new site counts once it has dialled the node with its key, or its port takes a call. A running public site must stay if
there is one. A change is refused if a restart would work before it and not after it. A muster no longer waits for a site that a change brought and that has never
written, but it always takes a quorum.

**Tests.** Those of `crates/api/src/roster/prospects`, `a_cluster_of_one_grows`, the trace `a_restart_waits_for_no_added_site_that_has_never_run`, and
`a_muster_does_without_only_new_sites_that_have_never_written`.

**Cost.** A fleet of one must start its second site before `submit`. Where n−f is above a quorum, a muster has less slack against old disks beyond f while a new site is
absent and has not written. A call that a port takes does not show whose it is, so another program there passes for the pair's new site.

**Not done.** Refusing the last case: sites may start after `submit`, and fleets grow that way. A muster of a quorum everywhere: that would give up the slack in every
fleet, such as one of three with an old disk.
