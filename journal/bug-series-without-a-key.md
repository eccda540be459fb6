# Series without a key are read at an interval of seconds

This follows [an earlier fix](bug-undetected-series.md).

**Open.** A model that reviewed forecasts found that two series 2 s apart without a key, or 40 numbered ones, are read at an interval of
seconds, as by 0.3.0. No fix has been tried. `test_two_series_without_a_key_are_refused` is expected to fail.
