# Two encodings of an accent made two regions

**Found by** a model tester.

**How it showed.** `Zürich` with a composed accent in one row, and a separate one in another, became two regions. That costs speed.

**Cause.** Regions were compared byte for byte, but for their case.

**A failed attempt.** Normalizing only a list's regions made the same bytes differ from those of `--region`, or of an older roster.

**Fix.** Lists and `--region` are compared with the roster's regions in one plain form, and take the spelling that the roster has.

**Tests.** `an_accent_makes_one_region_however_it_is_encoded`, `a_region_keeps_the_rosters_spelling_in_lists_and_flags`.

**Cost.** A roster that already has both spellings keeps them until `roster move --region` is run for the sites of one.
