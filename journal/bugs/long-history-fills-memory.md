# A long history of ratings filled a voter's memory

**Found by** a model tester, also on 0.4.0. After 500 changes of one rating each, among 600 sites with ratings of their own, a voter took 412 MiB. The manual asks for 128.

**Cause.** A change of a pool repeats all its ratings, so `roster.toml` had 7.7 MiB. The TOML library took 37 times that to read it, at each start and each change. Every copy of the roster also had each list of ratings four times.

**Fix.** The file is read one change at a time, and copies share their lists. The same run now peaks at 91 MiB, and settles at 50.

**Test.** `a_long_history_of_ratings_takes_a_few_times_its_files_size`. Without the fix it takes 133 MB to read, and with it 7.

**Cost.** None. A file with a mistake is still read whole, so that the error names the true line.

## Each change still repeated all ratings

With 4,000 ratings and 200 changes, or 21 MiB, a voter peaked at 170 MiB, and `submit` passed its timeout. Wire version 9 brought an edit that names only the changed ratings, but the commands used it only in large changes, since it ends the way back to version 8.

**Fix.** Any command uses it if that saves a kilobyte, except within 16 changes of a switch of the version, while a fleet may want to go back. `submit` first looks for guests of 0.4.1, which cannot read it.

**Tests.** `a_change_names_only_its_own_ratings_unless_version_9_is_on_trial`, and the script `one_rating_repeats_all`.

**Cost.** Such a change ends the way back, and the command says so. One that takes a site's own rating away still repeats the rest, as does any under version 8.
