# Old loads switched the radio, and present ones did not

**Found by** a model that tested the width decision of 0.4.0 with real agents.

**Symptom.** Samples that were weeks old caused 18 hook calls in 16 s, and a row that had stayed open for three weeks widened an idle link. A load from 30 rows
ago widened the link when its collector wrote a buffer. A restart narrowed a link at 130% of its capacity. A hold of 50 s ended after 8.

**Cause.** The decision dated a load by the moment at which it was recorded. Three rules corrected that for single cases: an interval for each row, a check of
the wall clock at the start, and a limit of 5 s for a backlog. Nothing of the decision was stored.

**Fix.** [One clock](../load-clock.md) gives each sample and row the time of its measurement, and the checkpoint stores the clock and the decision. Each line of a
CSV file is now a load too, and an integer's limit is none. So an overload that the cleaner clips in a backlog still counts. A forecast that a new version
repeats can widen the link.

**Cost.** The checkpoint has optional fields of about 150 bytes, and a poll with input writes the journal twice. The first start after the upgrade, and each
boot, has the default width until the next load. So has a first file whose dates are hours behind the agent's clock.

**Test.** `tests/samples/test_source_widths.py`, whose property-based test compares all sources with a model of `docs/width.md`.
