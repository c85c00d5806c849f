# A voter whose link had recovered stayed out of the rounds

**Found by** a model tester, in a change since 0.5.0. One of seven voters had 200 kbit/s for a minute. Once its link was free, it came back and left again at once, over and over, and was still away after 80 to over 130 s. No call failed, but it counted among the f.

**Cause.** Trains had measured the thin link. A probe then passed and brought the voter back, but the trains' rates stayed, so its next look sent it away. Each relapse quadrupled the wait.

**Fix.** A voter that returns of its own accord forgets rates that still say thin. There is no cost: if the probe was wrong, it leaves once it lags, as 0.5.0 does.

**Test.** `thin_voter_stays_away`.
