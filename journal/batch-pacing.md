# Batch pacing and the gateways' CPU

[The batch gateway](batch-gateway.md) has since changed these constants.

The first real-size round took 117 CPU seconds, against Flower's 18.7. Batches had no timer, and
each node ran eight gateways, so a batch held very few items.

CPU of three etcd members per call, on a busy host:

| Keys | Read, ms | Write, ms |
|---|---|---|
| 1 | 3.2 | 8.1 |
| 30 | 3.4 | 9.7 |
| 150 | 5.1 | 14.9 |

The client adds about 3 ms to each call. So the number of calls matters, and the number of keys
hardly does. A fixed timer would slow down the simulator, whose few threads wait for each reply.
The interval between batches therefore depends on how many calls are waiting in the process.

Single runs on an otherwise idle VM. The host's speed differed between groups of rows, so compare
only within a group. Pacing, the merge kernel and aiofastnet came in one step, and were not
measured apart.

| Group | Variant | Updates/s | CPU s | Of which etcd |
|---|---|---|---|---|
| A: 1 gateway per node, 512 contacts, 0.5 ms per call up to 50 ms, `mallopt` | No `mallopt`, default garbage collection | 779 | 30.5 | 5.6 |
| A | etcd with `GOMAXPROCS=2`, `GOGC=400` | 797 | 29.0 | 4.8 |
| A | TLS buffers of 257 KiB instead of 33 and 129 | 797 | 29.4 | 5.4 |
| A | Interval up to 100 ms | 824 | 27.3 | 5.0 |
| B: 1,024 contacts, linear up to 100 ms | 2 gateways per node | 1,088 | 36.2 | 6.5 |
| B | 1 gateway per node | 901 | 23.6 | 3.1 |
| C: 1,536 contacts, quadratic up to 120 ms | **2 gateways per node** | 1,236 | 27.7 | 3.3 |
| C | 1 gateway per node | 843 | 24.4 | 3.1 |
| C | Up to 200 ms, 2,048 contacts | 1,188 | 29.1 | 4.0 |
| C | Larger TLS buffers | 1,182 | 30.2 | 4.4 |

`mallopt` and larger buffers gained no more than the noise, and were dropped. Two gateways are the
default, for their throughput. The price of pacing is an acknowledgement median of 0.35 s at
saturation, instead of 0.17 s. At half of the peak rate little is paced: p99 is 0.11 s, and the round
takes 97 CPU seconds.

## The miss

The goal was Flower's CPU, and we use 1.5 times as much. In a gateway, handshakes, reads and the
event loop take 24% of the samples and TLS writes 22%. The rest is flat: aiohttp about 9%, and no
function of ours above 2%. Two ideas were estimated but not built: an HTTP protocol of our own
(1.3 s), and skipping the read before an upload (larger batches, but no fewer calls per cycle).
Neither closes a gap of 9 s.

## Timed batches

The pacing above acts only near saturation, so at a [fleet's pace](fleet-benchmark.md) batches were
nearly empty. It was replaced. Requests now wait up to 0.45 s for one shared read. Their decisions
then run back to back, and one transaction commits the check-ins and the uploads together. Up to three
batches overlap, so a slow round trip does not delay the next batch.

A timer harms clients that wait for each response. So the delay starts when requests overlap, ends
early when arrivals stop, and backs off if it gathered few. Retries, queries for a verdict and
simulated devices have none. Each of them also ends the delay of the others in its batch, so a fleet
that loses many responses has smaller batches; that cost was not measured.

CPU ms per update of `bench fleet --contacts-per-second 280 --duration-seconds 30`. The variants of a
group ran at the same time on separate cores of a quiet VM, or in two such sets. Compare within a group.

| Group | Change | Runs | Kept |
|---|---|---|---|
| A | None | 12.7, 13.0 | |
| A | Timed batches with one transaction | 8.9, 9.0 | Yes |
| A | Also validation in a Numba kernel | 8.0, 8.1 | Yes |
| A | Both, and cached records for uploads | 8.4, 7.7 | No |
| A | Both, and one gateway per node | 8.1, 7.7 | No: 30% less throughput in `bench round` |
| B | Both, one wait for a publication, secrets in the batch's read, and the leader's watches | 6.9 | Yes; these three were not measured apart |
| B | Connections are accepted every 0.1 s | 6.4 | Yes, under load |
| B | An idle event loop sleeps for 15 ms | 7.0 | No |
| B | One gateway, batches of 256 | 6.6 | No: p99 1.2 s |
| B | Cached records for uploads | 7.1 | No |

We expected cached records (`experiments/cluster/cached_records.patch`) to halve the reads. But a device
checks in about hourly, at any gateway, so a check-in needs the read, and the uploads of its batch then
cost only keys. A verdict would also rest on older settings. [Logs](segment-storage.md) lost their gain
for the same reason: the cost is per call, and there are now few calls.

Check-ins that waited for a publication had each read their record ten times a second. The kernel is
compiled before the supervisor forks, so that all processes share its memory.

Medians of 3, with the worst run. The second column includes the work on the leader and on idle time.

| | 68db5b3 | 2b43b3a | Goal |
|---|---|---|---|
| 280 contacts/s, ms per update | 15.7 (16.7) | 5.8 (6.1) | 4 |
| Its acknowledgement p99, s | 0.50 (0.54) | 0.57 (0.65) | 1 |
| The planner's pace, cores | 1.02 and 1.04 | 0.33 (0.33) | 0.25 |

`bench round` did not gain, because its batches were already full: 25.9 CPU seconds at 1,216 updates/s,
against 24.6 at 1,495 for 0.1.0, which has no integrity checks, and Flower's 19.3 at 259. Two thirds of
the lost time are after the seal. The gateways alone take 16 s, more than the goal of 13.5 for
everything: about 4.8 in the interpreter, 3.8 in TLS and 3.6 in the kernel.

At 7a3727e the leader reads segments during its kernel, and scans participants after the publication.
The time after the seal fell from 0.73 to 0.31 s, and the round reached 1,322 updates/s for 26.1 CPU
seconds. Accepting in bursts makes no difference to it: 1,217 updates/s with, and 1,253 without.

## The rule in 0.3.0

A gateway collects requests for as long as 64 usually take to arrive, at most 0.45 s. It reads their records in one call, decides,
[screens](../docs/quarantine.md) the updates, writes one segment, and commits one transaction that compares each
record. Up to three batches overlap. Requests that do not overlap, retries and simulated devices have no delay.

## A fixed delay

The pacer had grown to 16 constants, and the median verdict from 0.06 s to 0.3. Single runs of `bench fleet` on a slow 8-core VM. Those at
the planner's pace were concurrent; the others were consecutive, with the machine near saturation.

| Delay | Planner's pace: cores | Median verdict, s | 280 contacts/s: ms per update | Median, p99, s |
|---|---|---|---|---|
| 0.2.0 | 0.43 | 0.28 | | |
| Adapting to late requests and to saturation | 0.41 | 0.15 | 10.1 | 0.37, 1.06 |
| Fixed: 0.03 s, and 0.1 s at 280 contacts/s | 0.56 | 0.07 | 10.5 | 0.43, 1.39 |
| 64 mean gaps between arrivals, at most 0.45 s | 0.37 | 0.36 | 8.3 | 0.33, 0.82 |

A median of 0.07 s costs half as much CPU again, for devices that make one contact an hour, so it was not restored. Under load a short
delay is even slower, because the stores do more work. The last rule replaces seven constants. The rule that ends a delay when arrivals stop
stays, for clients that wait for each response. With both, the median is 0.28 s at the planner's pace, and 0.19 s at 280 contacts/s (0.2.0: 0.27).
