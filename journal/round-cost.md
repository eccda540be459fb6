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
