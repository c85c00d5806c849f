# A voter's tests of its thin link made its calls time out

**Found by** `thin_voters_calls_time_out`, which failed on a busy machine once voters timed their links with trains of datagrams. Bisection gave that commit, and a switch that sent no trains held in 3 runs of 3, where 7 others failed 9 to 16 calls.

**Cause.** In a small fleet, a voter that was away asked for a train each second. On 200 kbit/s that is a quarter of the link, and unlike a probe it does not share it with the feed as TCP does.

**Fix.** Trains go only where a probe cannot tell: in a large fleet, on a link that was long at the start, and after each four probes that have failed. Two tries that waited for slow pings left a voter away whose link had become long.

**Test.** That script, which shows it only beside about a hundred busy processes. It then held 6 times of 6, while the earlier build failed.

**Cost.** A short link that has become long is noticed 5 to 12 s later.
