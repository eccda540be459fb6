# Concurrent exports multiplied the controller's memory

**Found by.** A model that read the operator API.

**Symptom.** With the 65 MB model, 32 concurrent downloads of a version took the controller's peak from 195 MB to 1,941 MB.

**Cause.** Each request computed its lattice at once.

**Fix.** A node computes one at a time. The peak was then 569 MB.

**Cost.** Concurrent exports wait for each other. Each response that is still being sent keeps its 16 MB.

**Test.** `tests/operations/test_concurrent_exports.py`.
