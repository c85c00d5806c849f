# Topics behind a huge retained message were never saved

**Found by** a model tester.

**How it showed.** Of 1,150 topics behind an image of 8 MB, 150 were neither saved nor named.

**Cause.** The broker drops them from its full queue at every subscription, and the bridge could ask again only for names that it knew.

**Fix.** It lists the names over MQTT 5, with a largest packet that leaves the image out. If that fails, an error says so.

**Test.** `mqtt_first_survey_loses_topics`, `topics_that_the_first_survey_loses_behind_a_huge_message_are_fetched_or_reported`.

**Cost.** A brief second connection, only in that case.
