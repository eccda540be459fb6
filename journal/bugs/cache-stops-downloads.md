# The file cache could stop a node's downloads

**Found by** models that tested storage, recorded histories and stalls. A node whose disk was full at its first request
answered every device with 500. A gateway that was paused while it held a file's lock blocked the other gateway for good.

**Cause.** `FileCache` created its directory in the constructor, outside the handling of a full disk, and polled the lock
without a timeout.

**Fix.** The directory is created with each file. After any `OSError`, or 2 s without the lock, a process computes the result
itself.

**Cost.** Two gateways both compute a difference that takes over 2 s. While one is paused with a lock, the first request
for that difference waits 2 s.

**Tests.** `tests/coordinator/test_file_cache.py`.
