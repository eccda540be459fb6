# The device table, its records and the fleet's totals

**Problem.** With [the record log](record-log.md), each node keeps all device records itself. With 10,000,000 devices, a node has 6 GiB, and
`status` has 2 s for totals that are at most 10 s old. Decoding and classifying every record took 20 µs a device, or 200 s.

The scripts are in `experiments/device_table/`. Unless a line says otherwise, figures are three runs at `9d4e768c` on an AMD EPYC with 32 cores, which ran
these measurements side by side and nothing else.

## Fixed slots, not LMDB

| `measure_table.py`, 2,000,000 devices, CPU µs per record | Fixed slots | LMDB (`lmdb_table.py`) |
|---|---|---|
| Apply, in shuffled batches of 32 | 14.3, 14.9, 17.4 | **9.9, 11.0, 11.4** |
| Random read | 4.5, 4.6, 7.0 | **3.0, 3.1, 3.5** |
| Checkpoint | 2.1, 2.3, 2.7 | **1.7, 1.9, 2.1** |
| Rebuild | **2.0, 2.2, 2.8** | 4.7, 5.0, 6.4 |
| Read all summary rows | **0.03, 0.03, 0.04** | 0.57, 0.59, 0.68, without verifying them |
| With 10,000,000, one run on a machine with a load average of 130: the files, which are all in the page cache | **3.96 GiB** | 5.22 GiB |
| The same run: apply, checkpoint, rebuild, scan, in CPU s | 205, 65, **74, 1.1** | **184, 34**, 107, 12.1 |

LMDB is faster on each contact, by 6 µs. That was a wrong guess: slots need four system calls per write, and LMDB's leaves are in a map. Slots won on what the
targets need. LMDB's pages split as records grow, and leave a node 0.8 GiB. Its scan alone takes 6 s. And by its design, a flipped page number
crashes the process or shows an older copy of a record with a valid checksum; this was not tried. Slots have no pointers between records.

- **Atomic batches** need a redo journal, and **snapshots** an undo file. Readers take no lock. `kill_writers.py`, one run: 1,199 kills in 21,104 batches,
  29,412 reads and 4,395 snapshots, all exact. Another 285 snapshots failed, because a kill had cut an undo record. Since shared memory has the size of the
  complete ones, none of 1,151 failed in 237 kills.
- **No boot ID and no fsync.** A restored disk image has the same boot ID and mixed pages. The header has the sum of all row checksums instead, which the first
  process verifies in 0.7 s.
- **Large folios.** The first version loaded chunks with one write each. Linux then cached the file in large folios, and ext4 took 32 µs for each later write, instead of
  3.7 µs after writes of 64 KiB (one run, busy machine).

## Dropped writes

A disk that lost the writes of both a row and its slot, [without an error](bugs/table-writeback-error.md), left a valid but old record. Its node could serve a revoked
device until a start or a checkpoint compared the digest.

| Option | Result |
|---|---|
| A tree of sums on the disk, with its root in the header | Not built. A read needs two more pages, and every batch changes the upper ones, so long reads without a lock would seldom succeed |
| Each record's revision in memory, as a lower bound | Not built. After a restore, a stale page of the earlier load has higher revisions, and would pass |
| **Each record's value checksum in memory that the node's processes share** | Chosen: 40 MB for 10,000,000 devices, and one NumPy lookup per batch |

The first process fills the memory while it verifies the digest. The header's revision is there too, so a table that is old as a whole counts as not loaded.
The cost is below a busy machine's noise (`measure_table.py`, 100,000 devices, alternating, µs per record): an apply took 26, 25 and 19 before and 31, 17 and 15 after,
and a random read 6.5, 7.7 and 3.5 before and 6.8, 5.1 and 4.4 after.

A process that was paused with the table's lock blocked its node until the watchdog's 60 s. The supervisor now kills a child that has been stopped for 2 s with the lock's file open.
A limit on the holder's CPU time would also kill one that waits for a checkpoint's blobs.

## Records

| Bytes; µs to encode and to decode (the best of 100 repeats, in the median of three runs; busy machine) | Before | Now |
|---|---|---|
| With a factory key, a renewal key and all reports | 547; 2.3 and 4.3 | 481; 6.2 and 2.7 |
| A benchmark's device | 430; 2.0 and 3.3 | 364; 4.7 and 2.0 |
| Never seen | 82; 0.5 and 1.1 | 214; 2.9 and 1.1 |

Storing a transfer's parts without their field names saves 174 bytes and a third of the decoding. The **summary row** costs 108 bytes and 3 to 4 µs, so a contact's codec
is 1.5 to 2.5 µs slower than before. `omit_defaults` did not shorten msgspec's arrays. A device takes 416 bytes of the table up to a record of 388 bytes, and 544 up to 516: a fleet
with all reports needs 5.1 GiB, which leaves a node of 6 GiB too little.

Rejected by estimate, and not built: parsing MessagePack in Numba (no row, but 3 s more per scan); columns in the controller (as much memory, and 80 s after each start); counters that follow each write
(time and the head change most devices' state without one).

## Totals

One set of functions classifies a row. Python runs it for one device and for small fleets, and Numba compiles it from 150,000 devices on. With a threshold of 50,000, the 6 s of compiling on each node were 40% of a short
benchmark's CPU time. On 20,000 random records, all results equalled the earlier code's, except the first report's time where a next check-in is 0.

| `measure_scan.py`, 10,000,000 random records in 14,000 interleaved sites | CPU s |
|---|---|
| A scan, on two threads | 2.0 to 3.2 (nine scans) |
| The first one, which compiles and reads the sites' names | 8.3, 9.0, 9.9 |
| The summary, of 1.6 MB | 0.09 to 0.21 |
| Reading all IDs, at a node's first search for a part of one | 33, 41, 41 |
| A later search | 0.24, 0.25, 0.32 |

The kernel was the slower half of that pipeline, so two threads now run it, with separate sums. IDs are cut out of the slots with NumPy, and verified by the rows' ID hashes.
With 2,000,000 devices on three busy cores, a scan took 0.70, 0.73 and 0.73 s before and 0.46, 0.41 and 0.46 s after, at the same CPU time. Reading the IDs took 12.1 s before and 1.4 s after (one run each).

Random records are the worst case. On a busy machine, the kernel took 45 ns for an active device whose site's devices are consecutive, 190 ns with interleaved sites, and 110 ns once a short loop loaded
the sums of the next 128 sites. Random states add 45 ns or more.

Two results grew with the fleet, and are now bounded. The quality history stored a number for each reporting device in etcd, and now covers a fixed sample. A summary had three histograms for every site, and now lists 2,000 sites.

| `time_large_operations.py`, three local nodes, devices never seen, s | `9e23ef8f`, 40,000 | 40,000 | 1,000,000 |
|---|---|---|---|
| `provision` | 4.6, 5.1, 5.7 | 3.6, 4.2, 5.0 | 45, 53, 53 |
| `status` with a new scan | 1.1, 1.2, 1.6 | 0.8, 1.2, 1.3 | 0.7, 0.8, 0.9 |
| `status --site` | 1.1, 1.1, 1.3 | 0.4, 0.5, 0.5 | 0.8, 0.9, 1.0 |
| The dashboard with a new scan | 0.67, 0.78, 0.85 | 0.46, 0.51, 0.56 | 0.28, 0.29, 0.37 |
| A node's first search | 0.04, 0.04, 0.05 | 0.15, 0.17, 0.22 | 1.3, 1.4, 1.5, with a part of the IDs |

## Enrollment

On separate machines 2 ms apart, requests of 2,000 devices took 250 ms, with an idle controller: each has about 15 sequential round trips. Requests now have 16,000 devices. Locally that gave 37 and 63 µs a device instead of 95 and 96 (busy machine).
The operator's change log takes 18 bytes a device, so it keeps 128 such entries instead of 1,024.

Those entries were the reason why etcd needed 606 MiB after the enrollment of 10,000,000 devices. Raft keeps its last 5,000 entries in memory, whatever their size, and
the database's history and Go's heap multiply them. The hashes of a request with over 128 subjects are now in a blob. `experiments/operations/measure_enrollment.py`, one run each:
etcd's RSS grew from 37 to 284 MiB with 2,000,000 devices before, and to 40 MiB with 1,000,000 after. Shorter hashes were rejected by estimate: with 32 bits, 6% of
two large requests would seem to share a device.

## What stands in the way

- **Scan.** The limit is one pass over 1.3 GB: the 0.35 s of reading and verifying the rows. The rest is branches and each site's sums. A third kernel thread would take the gateways' cores.
- **Apply.** Four system calls of 2 to 4 µs each. A mapped write took 1 to 2 µs, but turns a full or failing disk into SIGBUS. At 3,300 writes a second, a node spends 5% of a core.
- **`provision`.** The client spends 15 to 18 µs and 0.7 kB on a row, and validates the whole file before its first request. The controller's profile is flat: no function has 15%, and a device takes 24 µs on a quiet core. Requests are serial, because each compares the device counts.
- Each process that looks up an ID or a factory key holds 8 bytes per device for each. Revocations stay in etcd, and a node reads all of them after each.
- A summary row covers only the default model.
