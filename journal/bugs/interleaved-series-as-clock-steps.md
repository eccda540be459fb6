# An interleaved series counted as clock steps

This follows [an earlier fix](overlapping-devices-merged.md).

**Regression.** A model that tested this fix found that each row of an interleaved series with slightly earlier times counted as a
corrected clock step, so the series were merged. A step is now none if the earlier label continues without a gap. That alone left
13 new misreadings in 300 files, some with missing rows, so four steps within 27 rows are none either, and no new one remains. A correction must be the first gap, within 2 hours:
a later outage had matched by chance. Of 300 concatenated series with gaps, 13 are read as one (0.3.0: 105), and 0.3.0 refused one of
those 13. Tests: `test_interleaved_series_*` and `test_later_outage_of_a_second_series_corrects_no_clock`.
