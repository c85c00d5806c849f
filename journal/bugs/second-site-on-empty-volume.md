# A fleet of one took a second site that could never vote, and stayed down

**Found by** a model tester, on real processes.

**How it showed.** The new site ran on an empty `data/`. `submit` took the change, nothing served, and `withdraw` failed.

**Cause.** `submit` asked only whether the site had called or took a call. An empty disk catches up from a quorum of others, and a pair has one other.

**Fix.** Such a site refuses to start, and says what it needs. So it is not met, and `submit` refuses.

**Test.** `a_fleet_of_one_takes_no_second_site_whose_data_is_empty`.

**Cost.** None: it could have done nothing. If the fleet has grown since its file was written, it needs a current one.

**Not used.** Letting it vote. It cannot know that it has not voted under that roster before.
