# A light site's copy started beside it, and the key was marked for good

**Found by** a model tester.

**How it showed.** Both had a publisher. In 4 of 13 starts they signed one seq, and both stopped.

**Cause.** The copy signed two rounds after its first scan, and took the original's entries until then for late ones.

**Fix.** If its first scan shows a value above [the seq that its folder has noted](late-update-undoes-standbys.md#at-a-light-site), or any value if that note is a copy or from an earlier boot, a light site signs nothing for 3 s, like a voter that has moved. Counting those from its start let a copy with a late line through, as another model tester found. The poll before its first entry then shows a copy that still writes, and it stops.

**Test.** `a_site_waits_for_another_copy_unless_its_value_was_written_here`.

**Cost.** The first update of a spare waits up to 3 s. So does that of a site with a new or read-only folder, or after a reboot.

**Left.** Copies that both run, and then begin to write at one moment, can still sign one seq. So can an original that writes less often than every 3 s.
