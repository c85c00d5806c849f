# The old fleet served beside a restarted one

**Found by** a model tester. Four sites ran, and six additions were signed and never submitted. The restart was signed on that file, and seven of its ten sites began: one founder and the
six new ones. The other three founders were only cut off, and went on acknowledging updates, which vanished when the cut healed.

**Cause.** The argument for a restart said that its quorum has the same members as the last roster. That helps only if the last roster is the one in force. For an older view the command gave advice about retired
keys, none about additions, and none at all with `--empty`.

**Fix.** `roster restart` counts, for each roster from the view's to the file's last, how many members can still vote there once a quorum of the restart has begun. It allows for that roster's f liars, who
vote on both sides. If they are a quorum, it signs nothing. The operator gives a later view, or stops sites and names them with `--stopped`.

**Tests.** `no_restart_is_signed_that_an_earlier_roster_could_outlive` and `a_restart_after_a_new_key_takes_a_view_that_shows_the_old_one_gone`.

**Cost.** A restart from a view of an earlier roster, or with `--empty` after changes, may need `--stopped`. The promise then rests on that statement.

**Dropped.** Letting the restarted fleet wait until enough old members have begun needs no statement, but waits for ever when those sites are truly gone, which is the usual disaster. The first version of the test expected two stopped
founders to be enough. They are for the first roster, but the third, of six sites, could still serve.
