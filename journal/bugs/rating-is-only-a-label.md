# A host list's ratings were only labels

**Found by** a model tester, who followed the manual.

**How it showed.** A new fleet's list had the column `rating:line`, with 50 for one site. That site was granted 600, while `roster show` printed its 50.

**Cause.** There are two readers of host lists, and only that of `admit` and `label` knew the column. For `init`, a first `roster`, `add` and `apply` it was a label like any other.

**Fix.** Both use `hosts/ratings.rs`. A new fleet has the ratings in its first roster, and `add` and `apply` sign them ahead of the sites. A column that names no pool is refused.
At first `add` put the ratings into the sites' change, which has to be small. A tester found that it then refused one voter beside 6,500 ratings, so they have a change of their own.

**Cost.** A list with such a column needs its pool first. A fleet that was made from one must read it again, since a label that is already signed cannot be told from one that was meant.

**Tests.** `a_new_fleet_gets_the_ratings_of_its_lists` and `each_roster_command_reads_a_lists_ratings`.
