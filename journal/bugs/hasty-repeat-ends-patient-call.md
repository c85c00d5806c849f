# A repeat with a short timeout ended a patient call as `contested`

**Found by** a model tester.

**How it showed.** By reading, and then against a scripted core.

**Cause.** All calls for a claim shared the haste of the hastiest.

**Fix.** They share that of the most patient.

**Test.** `a_hasty_repeat_does_not_end_a_patient_call`.

**Cost.** The hasty call then ends in 504, and can be repeated.

**A bug of this fix,** found by a model tester. Two programs that repeated one id out of step got only 504s beside a dead rival, since one was always patient. Once a call has run out of time, only those that were waiting then have a say (`repeats_that_always_overlap_come_to_an_end`).
