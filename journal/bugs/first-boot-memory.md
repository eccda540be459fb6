# A unit that enrolled at its first boot exceeded 64 MB

**Found by** a model that tested the device, as a lead. With 16,250,000 parameters, 10 columns and two replacements, a
provisioned unit of the 128 MB tier peaked at 64.4 MB, and one from `enroll` at 63.1 (one run each, Python 3.11 on Debian 12).

**Cause.** The command lowered glibc's threshold for `mmap` only after the enrollment, so the forecasts before it had
already grown the heap.

**Fix.** It does so before it creates any host. The provisioned unit peaked at 62.8 MB.

**Cost.** A unit does not know its tier before it has enrolled. In a larger tier, its first process keeps the lower
threshold, and so has more page faults. That was not measured.

**Test.** `test_heap_is_limited_before_the_host_of_a_first_boot`.
