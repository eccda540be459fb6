# A NumPy boolean from a host stopped all check-ins

**Found by.** A model that tested the Python API.

**Symptom.** Each attempt ended with a `TypeError`.

**Cause.** The host's values reached the encoder unconverted.

**Fix.** The reporter converts them.

**Cost.** None.

**Test.** `test_host_may_return_numpy_scalars`.
