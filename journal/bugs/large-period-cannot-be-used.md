# A large period was granted, but was of no use in a receipt or a command

**Found by** a model tester. jq rounded a period in nanoseconds, so its true receipt failed. `--free-from` stopped at 2⁶³.

**Cause.** Periods had three ranges.

**Fix.** They are below 2⁶⁴ everywhere. An answer gives a period as text if a double would change it, and a request may do so too.
Refusing large periods would break fleets that use them. Letting `verify` pass a rounded period would let a liar pass one period's receipt off as its neighbour's.

**Tests.** `test_every_period_works_in_a_receipt_and_in_a_command`.

**Cost.** The clients of 0.4.0 cannot read the answer for such a period.
