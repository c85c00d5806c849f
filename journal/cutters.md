# A new cutter each round, or a standing one

A standing cutter can learn the waves' timing, but liars can aim at it, and a slow one stays. Both are built: `tuning.cutter_rounds` is how long one order stands.

| On the fleet, one run each, driver at nice 2 | Scan p50/p99 | Acknowledgment p50/p99 |
|---|---|---|
| A new order each round | 63/146 | 394/750 |
| One order for ever | 59/171 | 480/796 |

The standing cutter gained nothing with no fault, so the default is a new order each round. The two were not compared among liars or on mixed links.
