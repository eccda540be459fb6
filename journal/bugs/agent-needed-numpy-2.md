# With NumPy 1.26.4 the agent never trained

**Found by.** A model that compared the OpenWrt package with its feed.

**Symptom.** The agent started, forecast only persistence, and logged an `AttributeError` in each training.

**Cause.** `vecdot` and `bitwise_count` are new in NumPy 2. NumPy 1 also keeps a float32 array's type in a product with a float64 scalar, on which
the cleaner relied against an overflow.

**Fix.** A matrix product replaces `vecdot`, and a table counts bits where NumPy cannot. The cleaner names its type. The agent requires 1.26.4, and
the coordinator still 2.1.

**Cost.** On NumPy 2.4 the product had the same bits for 12 shapes and types, and took 0.5 to 2 µs more for each call.

**Test.** `scripts/test_lowest_versions.sh` runs the codecs, the forecaster and a real agent's training with 1.26.4.
