# A collector's drift added up until no load was present

**Found by** a model that read the [load clock](../load-clock.md). It was shown on simulated clocks only, because it takes days.

**Symptom.** A collector on another machine starts with the agent's date, and loses 100 ppm. Its samples look 9 s older each day. The hold shrinks by as much,
and from the timeout on the link never widens: after a day with rows of 3 s, and after 104 days with rows of 300 s.

**Cause.** Once the two clocks had agreed, every difference between them counted as a delay.

**Fix.** Up to 500 ppm of each gap is taken for drift.

**Cost.** A constant delay of such a collector looks 43 s shorter each day.

**Test.** `test_drift_of_the_collector_does_not_accumulate_as_a_delay`.
