# A long history of ratings filled a voter's memory

**Found by** a model tester, also on 0.4.0. After 500 changes of one rating each, among 600 sites with ratings of their own, a voter took 412 MiB. The manual asks for 128.

**Cause.** A change of a pool repeats all its ratings, so `roster.toml` had 7.7 MiB. The TOML library took 37 times that to read it, at each start and each change. Every copy of the roster also had each list of ratings four times.

**Fix.** The file is read one change at a time, and copies share their lists. The same run now peaks at 91 MiB, and settles at 50.

**Test.** `a_long_history_of_ratings_takes_a_few_times_its_files_size`. Without the fix it takes 133 MB to read, and with it 7.

**Cost.** None. A file with a mistake is still read whole, so that the error names the true line.

**Left.** Memory still grows with the file. With 4,000 ratings and 200 changes, or 21 MiB, the peak fell from 934 to 170 MiB. Each change then takes a voter 6 s of processor time in a debug build, so `submit` passes its timeout, though no update failed.
An edit that names only the changed ratings would end the growth, but needs a new wire version. `one_rating_repeats_all` is expected to fail.
