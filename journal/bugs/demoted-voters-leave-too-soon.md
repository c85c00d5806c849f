# Demoted voters left before anyone who stayed had the hand-over

**Found by** a model tester. Nine of thirteen voters were demoted while the other four had lost their link. The nine ended the roster alone and became followers, and the hand-over went with their memory. The fleet stayed down, with every disk intact.
With no fault, `apply` and `submit` failed at a node that they demoted, since it started again before it answered.

**Cause.** The node saved the new roster at the hand-over, and a demotion that was only submitted gave the folder its role. So a file that an operator had handed out had the same effect after a blackout. A voter whose retirement was only submitted refused to start, which is the same mistake.

**Fix.** H17. A site has the role of the last roster that its file proves, or of a later restart. A demoted voter saves the roster only with a certificate of it, and changes over once it has answered its open submissions.
After a crash it is a closed voter again, and helps to make another hand-over. A file that lists the change as submitted still puts it in doubt (H6). A guest now looks at its role with every report, so one whose disk was full at its promotion needs no restart.

**Tests.** `a_voter_whose_leaving_is_only_submitted_still_votes_after_a_blackout`, `a_voter_answers_the_submission_of_its_own_demotion`.

**Cost.** A follower whose file has no certificate of its demotion starts as a voter, and changes over once a voter has shown it one. A site that cannot write to its folder needs the current file, where a submitted one did before.
