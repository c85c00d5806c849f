# A change that was never submitted kept its sites from starting, or moved their port

**Found by** a model tester, on real processes.

**How it showed.** After a blackout, sites that an unsubmitted change retired or re-keyed exited with `has retired this node's key`. Moved ones listened where no one dialled.

**Cause.** `Folder::load` took the slot and the port from the file's last roster, whatever had become of it.

**Fix.** It leaves out the unsubmitted changes, unless they bring the node's key. The change may have been submitted since the file was copied, so a moved site takes TCP at its later port too.

**Test.** `an_unsubmitted_change_shuts_out_no_site_that_it_concerns`.

**Cost.** A site that starts at a new port with a file from before `submit` takes no datagrams there until its next start.

A model tester then found that a moved site stopped if its old port was in use on its new host. It now takes the later one:
`a_site_with_a_signed_move_starts_though_its_old_port_is_taken`.
The later port could also be a neighbour's on the present host, which then did not start. It is now left alone: `a_signed_move_to_another_host_takes_no_neighbours_port`.
That was not the end: see [the ports of a moved site](moved-site-takes-wrong-port.md).
