# Liars kept a thin voter in the rounds

**Found by** a model tester.

**How it showed.** 33 of 100 voters said that they were behind. A voter on a thin link then never left, and served nothing.

**Cause.** A node stayed once half of f said so, since the whole fleet might be overloaded.

**Fix.** It takes over f others.

**Test.** `liars_that_say_they_are_behind_do_not_keep_it_in_the_rounds`.

**Cost.** In an overloaded fleet of over 100, up to twice as many voters may leave the rounds.
