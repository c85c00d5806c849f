# After an outage, no cut was sealed because each cutter had lost its own vouch

A model tester found it with the lie `drain`.

**How it showed.** After an outage of 8 s, with the liar dead, no update finished for 106 s.

**Cause.** The liar had each voter vouch for a dozen cuts, which pushed its vouch for its own cut out of its own collector. A repeated cut brings every other voter's vouch back, but the repeat was not sent to the cutter itself.

**Fix.** A repeat goes to the same members as the first offer. The other repeat, a stand-in's call for shares, already included the caller.

**Test.** `a_cutter_whose_own_vouch_was_pushed_out_gets_its_seal`, in `crates/sim/tests/stalls/outages.rs`. **Cost.** None.
