# A busy processor or a silent name server delayed widening

**Found by.** Models that used the agent as a network engineer would, and that read its sampling.

**Symptom.** Beside four busy processes, widening took 70 s, and the agent killed its own hook for a timeout. With silent name servers, 4 of 21
rows had a line.

**Cause.** The whole process had nice 19, which the hook inherited. It sampled only between its other tasks, and `getaddrinfo` blocks.

**Fix.** [Only training has nice 19, and a thread samples while the main thread is late](../process-priorities.md). A name is looked up on a thread,
while the hosts are polled. The systemd unit no longer has the I/O class `idle`. The two cases now widen after 1.2 and 0.0 s, and each row has a line.

**Cost.** Forecasts and contacts compete with other programs at the normal priority. Two threads add 4 MB to what `RLIMIT_DATA` counts.

**Test.** `test_sampler.py`, `test_low_priority_trainer.py`, `test_name_lookup.py` and `test_device_trains_and_keeps_its_model_offline_after_a_kill`.
