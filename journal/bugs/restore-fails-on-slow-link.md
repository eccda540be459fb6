# A restore failed on a slow link

**Found by.** A model that read the operator's commands.

**Symptom.** At 1.5 Mbit/s, six parallel requests of 4 MiB, as `restore` sends them, ended after 51 s with "no node answered".

**Cause.** The client's timeout of 25 s applied to the write of a whole body, and then to the kernel's buffer. The node
expected 100 kB/s from each of the six connections.

**Fix.** The client writes 64 KiB at a time, with as little unsent data in the kernel. The routes of a restore expect 5 kB/s.
The same requests then arrived after 144 s. Limiting only the kernel's buffer had changed nothing.

**Cost.** An operator's stalled request of 4 MiB holds its memory for up to 15 minutes.

**Tests.** `tests/backup/test_slow_link.py`.
