# A second reading of the open losses and wrong answers

A model that wrote none of these arguments checked each against the code. **Nothing here was built.** Where the table names a way, the bug has a fix left to try. [Another page](fixes-left-to-try.md#fixes-that-have-been-built) lists those that have been built since.

| Bug | Does the argument hold? | What is left to try |
|---|---|---|
| [An update with no ticket](bugs/late-update-undoes-newer.md#an-update-with-no-ticket) | Yes. The API promises that updates take effect in the order in which they arrive, and a held-up request differs from a new one in nothing else. Refusing the first request of a connection that was opened before the last update would also refuse true ones, from every pool of connections | Nothing, while a plain `PUT` must work |
| [Disk images](bugs/earlier-roster-serves.md) | Yes. The same disks after a plain blackout must serve, and hear the same. A witness outside the quorum, such as an archive or a follower, could only add alarms, since the fleet must start without it | Nothing |
| [A death after `submit`](bugs/submit-counts-dead-site.md) | Only for a fleet whose new sites do not run yet. That is two absent voters of five. A return to the old roster is no way out, since its voters have closed, and the dead one may have voted under the new | Refuse a change until its new sites run. That ends the manual's order, in which a site starts once it has been added |
| [A false floor](bugs/false-floor.md) | Yes, for a client with one node. Its floor protects an update that only that node has told it of, so a true floor after a restore and a false one after a lie are the same bytes | A client that holds the roster, and keeps only floors with a certificate. It would have no floor at a node of 0.4.0 |
| [A pause that no clock counts](bugs/forgotten-vote.md#a-pause-that-no-clock-counts) | Yes. A poll that is sent beside the entry would be cheap, but its answers can be from before the restore too. Only one that begins after the certificate helps, and that was built and made stalls | Nothing that keeps calls within their timeout on thin links |
| [An opening and a late entry](bugs/opening-undoes-late-entry.md) | Steps 2 to 4 do. Takes change nothing, since a view joins a late value whatever take it has | Voters refuse to vouch below a take, and tell the opener what they have vouched for. It holds only once a quorum has that rule, and needs a new record |
| [A guest's lost mark](bugs/guest-takes-mark-back.md#a-folder-that-is-lost), and [a guest with no disk behind NAT](bugs/diskless-guest-needs-public-quorum.md) | Asking fewer than a quorum cures the second and widens the first: a liar and one voter that lags make f+1 | Polls already reach hidden voters. A guest could ask by a pattern in its nonce that their tags cover their marks. That would end both, and replace the canvass. Hubs add tags up by the last vote, so they would have to group them by marks too, which a flood of proofs could split |
| [A full list forgets a cancelled id](bugs/full-list-forgets-ids.md) | Yes, for the list. The new grant is a true one, and counts | A file of those ids would outlast a restart, though not a lost disk |
| [Selling far ahead with no calendar](bugs/full-list-forgets.md) | Yes. The script's calls begin those of a site that sells day after day, which must never be refused. Forty days of uneven amounts do not fit, so the first must go. Rounding the past up to a few even runs would fit, but 0.5.0 would list those as sales | Nothing, short of a calendar for every pool |
