# Reports of the model's error were dropped

**Found by.** A model that tested the device agent.

**Symptom.** With a trainer whose `measure_error_ratio` returned `None`, a model twice as bad as the regression raised
no alert. A failed contact also dropped a report for up to 6 hours.

**Cause.** The agent and the gateway took the second ratio only with the first, and a report counted as made once it was
measured.

**Fix.** Without the first ratio, the agent reports the second as both, which every release of the gateway stores. A report
is repeated until a gateway has answered it.

**Cost.** The dashboard's error ratio of such a trainer has the regression as its baseline.

**Test.** `test_report_is_repeated_after_a_failed_check_in`, `test_regression_ratio_counts_without_an_error_ratio`.
