# Three wrong counts that no view can tell from right ones

**Found by** reading. Each has an expected failure in `crates/reserve/tests/search/known_issues.rs`. The options in the second table were weighed, and not built.

A site that has just started has only the roster and a fresh view. So it counts alike in any two histories that end in the same roster and view.

| Wrong count | The history that looks the same, where that count is right |
|---|---|
| A thief gives back a sold claim | The owner gives it back, with the same key and the same bytes |
| Too early a `--free-from` frees what a thief hid, or what a dropped period held at an earlier rating | The site had sold nothing there, and the operator's word is true |
| A liar keeps back a rating that was lowered | A correct site sold that much before the change, and the operator named too early a period. [Capping it oversold](../reservations.md) |

| Option | Why not |
|---|---|
| Refuse a `--free-from` in which other sites have sold | The word is only about the sites concerned, so that refuses true ones. One far below their sales [is now refused](slip-frees-sold-periods.md) |
| Refuse one that the site's own list contradicts | Listed claims count anyway, and a thief has emptied the list |
| Count a dropped period at the highest rating for good | No change could then free the periods that a faulty site had dropped |
| Remember the claims of earlier views | A thief's give-back still looks like the owner's, and guests and new disks remember nothing |

A wrong word can be made harmless from then on, by lowering the limit to 0 and raising it again from the right period. The manual now says so.

## Binding a liar's list

The commit "Try binding each site's list at the change that lowers its rating" counted a site for no more than its new rating, or what it had listed in the counter's first view under that roster.
In `cargo test -p stillframe-reserve --test search a_bound_list`, a site that had seen the change then had 9 of 10 free, as it should. One that started later had 4, and so had a receipt's check, which has only one view.
So the liar could have made a correct site's receipt fail, which is worse. The operator would have to sign the lists into a further change, and replacing the liar's key does as much today.

**Cost.** The attempt was undone, so it costs nothing. The first two wrong counts can oversell a pool by what that site had sold. The third leaves power unsold, up to the liar's earlier rating.
