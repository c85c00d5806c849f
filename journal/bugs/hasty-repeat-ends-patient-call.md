# A repeat with a short timeout ended a patient call as `contested`

**Found by** a model tester.

**How it showed.** By reading, and then against a scripted core.

**Cause.** All calls for a claim shared the haste of the hastiest.

**Fix.** They share that of the most patient.

**Test.** `a_hasty_repeat_does_not_end_a_patient_call`.

**Cost.** The hasty call then ends in 504, and can be repeated.
