# A certificate of one roster was valid under any other with its number

**Found by** a model tester, with four scripts on real processes.

**How it showed.** A change was signed, given to a joining site with an empty `data/`, and withdrawn. Another took its number. The site took the fleet's certificates
for those of the withdrawn roster. It listed a member as retired, answered `submit` of the withdrawn file with success, and led a member that had been off into that
roster for good. `verify` passed a scan with `retired` edited in, and `withdraw` took the wrong roster for the one in force.

**Cause.** A signature's topic has the cluster and the roster's number, and nothing of its contents. Rivals usually share their keys.

**Fix** (H9). A ballot had three fields that only old certificates use. Under every roster but the first they now hold the roster's digest and a mark, so the encoding
and the topics stay as they were. A certificate that names one roster is invalid under any other.

An old certificate names none. It still counts as a view, so stores and saved proofs open. It moves a node only with something that tells rivals apart: it comes with
a hand-over to that roster, the node has closed for it, more than f members name it, or it is in the node's own `roster.proof` and the file has no rival. Nodes save, and report
to `submit`, only certificates that name their roster. The first round after an upgrade makes one.

**Tests.** The traces `a_certificate_puts_no_rival_of_its_roster_in_force`, `a_certificate_that_names_no_roster_is_followed_on_the_word_of_more_than_f` and
`a_folders_proof_that_names_no_roster_is_followed_unless_the_file_has_a_rival`, with four weakenings, and `a_scan_of_one_roster_proves_nothing_of_its_rival` on real processes.

**Cost.** No bytes and no pairings. Old and new nodes vote for different ballots, which the new wire version covers. A proof that an earlier release saved still
verifies with a rival's file, since nothing in it tells them apart.

**A first try** had no hand-over beside the certificate. A model tester shrank a fleet of 0.2.0 from seven to four while one site was off, upgraded it, and started that
site in place of another. Too few were left to name the roster, and the fleet stayed down. Those who made a roster's first certificate keep the hand-over that they entered
on, so they now send it along (`a_certificate_that_names_no_roster_is_followed_on_one_members_hand_over`). Members that have had
new disks since hold none, so the word of a new member counts too, which the node hears on a visit (`the_word_of_a_new_member_counts_for_such_a_certificate_and_a_strangers_does_not`).
If neither is enough, as after a fleet has shrunk, copy a member's `roster.proof` to the node.

**Not done.**

- The digest in the topic, with the old topic as a second try. A false certificate would cost two pairings, and no one could tell an old one from a new one without a pairing.
- Refusing every old certificate as an entrance. A fleet that was killed in mid-change may need the member that lags to make its first new one.
- Naming the first roster. A cluster has only one, and operators who edit its addresses by hand keep their `data/` today, as the fixtures' tests do.
- Refusing old proofs in `verify`. Such a proof has the same bytes whichever rival was in force, so it passes with both files or with neither, and saved proofs must go on passing. Its values are still a quorum's (`known_issue_an_unnamed_certificate_is_valid_under_a_rival`).
