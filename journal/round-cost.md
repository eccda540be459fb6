# The cost of a full round

After the integrity checks and timed batches, `bench round` reached 1,322 updates/s for 26.1 CPU
seconds, against 1,495 for 24.6 in 0.1.0.

## Blob writes

`perf` showed 2.2 of 30 CPU seconds in the kernel's zeroing of new page cache for segments. Linux sizes
a folio by the write, and a VM with free page reporting returns free blocks of 2 MiB to its host. The
likely cost is the host's page faults. CPU seconds for 50 files of 4 MiB with fsync, on a busy VM:

| Write size | Two runs | Kept |
|---|---|---|
| 4 MiB | 0.77, 0.80 | |
| 256 KiB | 0.12, 0.12 | Yes: in a round, the zeroing fell from 2.2 s to 0.03 |
| 64 KiB | 0.16, 0.15 | No |
| 4 MiB, then `POSIX_FADV_DONTNEED` | 0.14, 0.13 | No: the merge and a new leader would read the disk |

Bare metal probably gains nothing; it was not measured.

## Wall time

A timeline of the samples showed idle gateways during accept pauses and the last batches, and then
0.35 s in which only the benchmark ran: it unpickled the contacts' results before it ended the round.
Single runs, while other work fell from about 12 cores to 4, so the rows overstate the gains:

| Change | Updates/s | CPU s | Kept |
|---|---|---|---|
| Blob writes only | 1,108 | 26.2 | |
| No accept pauses at all | 1,348 | 23.9 | No: they save a fleet 7% |
| Instead, with 160 waiting requests: no pauses, and a delay of 0.1 s | 1,337 | 26.0 | Yes |
| Also, results are collected after the timing | 1,435 | 25.2 | Yes |
| Also, that delay shrinks with the number of waiting requests | 1,647 | 22.1 | Yes |
| The same with 0.05 s | 1,642 | 25.2 | No |
| The same with 0.15 s | 1,606 | 22.8 | No |

Collecting later corrects the measurement, and makes the product no faster. A fair comparison gives
0.1.0 the same correction. Screening has 2% of the nodes' Python samples, and garbage collection 0.5%
of a gateway's, so neither was changed.

## Result

Medians of 3 alternating runs, with the worst; all verified. Both columns collect the load generator's
results after the timing. Unchanged, 0.1.0 reached 1,577 and 1,582 updates/s for 28.0 and 26.2 CPU s.

| | 92c1f96 | 0.1.0 |
|---|---|---|
| Updates/s | 1,620 (1,455) | 1,604 (1,578) |
| CPU s | 24.3 (27.7) | 26.8 (27.1) |
| Last verdict to publication, s | 0.33 (0.37) | 0.46 (0.52) |
| Acknowledgement p99, s | 0.52 (0.56) | 0.61 (0.64) |
| Sum of peak RSS per node, MiB | 1,666 (1,670) | 1,586 (1,603) |

The throughput is equal within the noise: 0.1.0 was faster in two of the three pairs. Against Flower's
earlier 259 updates/s for 19.3 s, this is 6.3 times the rate for 1.26 times the CPU; the goals are 8 and 0.7.

`bench fleet` at 280 contacts/s cost 6.5 and 6.7 ms per update with the saturation rule, and 6.3 and 6.6
without it. In the second pair, no gateway had 150 waiting requests, so the rule never applied.

## With the Kronecker optimizer

Medians of 3 alternating runs on 32 cores, with the worst, and the same load generator:

| | Updates/s | CPU s | Last verdict to publication, s |
|---|---|---|---|
| `de21493` | 1,135 (1,094) | 30.6 (32.0) | 0.92 (0.95) |
| With `--gateway-count 4 --process-count 16` | 1,519 (1,374) | 30.0 (31.7) | 0.84 (1.11) |
| 0.2.0 | 1,349 (1,302) | 26.7 (28.6) | 0.32 (0.32) |
| Flower 1.42 | 251 (219) | 19.9 (22.9) | |
| Flower with TLS | 242 (206) | 20.7 (24.3) | |

This is slower than 0.2.0, and the publication explains 0.6 of the 0.7 s. Of the further CPU, the controller has 1.4 s, the gateways 1.4
and etcd 0.5. Smaller batches, the shared socket and `GOGC=40` are the suspects for the last two; the noise hid each by itself.

The roofline is now 7.3 core-seconds: the earlier 6.7, and 0.6 for the step, half of it in 212 eigendecompositions. Eight times Flower
allows 2.5 s in all, but six gateways need 3.1 s, and then the step is serial. Four gateways are not the default, for their memory.

| Threads | 1 | 2 | 4 | 8 | 12 |
|---|---|---|---|---|---|
| `apply_sums`, s | 0.44, 0.52 | 0.31 | 0.31, 0.33 | 0.41 | 0.45 |

With 12 threads and a sparse product for every block, the publication took 1.3 to 1.9 s. This benchmark's long round may move every
weight, so blocks with many moves now use the dense product.
