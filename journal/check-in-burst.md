# Differences in a burst of check-ins

**The problem.** In [the main job](time-profile.md), about 2,400 devices at 20 to 40 old versions check in right after each publication. With the batch gateway
and the record log, one run's check-ins took 0.54 s (median) and 3.0 s (slowest 1%), against 0.24 and 0.93 s before. Composing and encoding differences
was 30 to 36% of a gateway's samples, all before the first replies.

**A kernel for the sum and its encoding.** `downloads/difference_kernel.py` replaces hundreds of NumPy calls, each of which waits for the GIL again, with one
call that does not hold it. The table has the CPU milliseconds of one difference, as a mean over differences of 2, 4, ..., 40 versions of random moves.
Three runs, in which both alternate, on a loaded machine. All payloads had the same bytes.

| Shell size | Moves per version | NumPy | Kernel |
|---|---|---|---|
| 1,100,000 | 10,000 | 7.0, 6.5, 5.7 | 3.1, 2.5, 2.3 |
| 4,000,000 | 20,000 | 14.1, 14.5, 15.3 | 5.1, 5.0, 5.1 |
| 11,000,000 | 15,000 | 16.3, 16.3, 16.0 | 3.9, 3.8, 3.8 |

Compiling takes 2.8 to 3.7 s of CPU. The supervisor does it once, before it forks the gateways, and only from 2^22 parameters on.
Compiling on first use would cost each gateway that time while it serves, mostly with the GIL held.

**Two waits are gone.** Their gains were not measured: they need the full-size job.

- A gateway composes two differences at a time. Before, dozens filled the thread pool, and the blob writes of commits queued behind them.
- A commit waited up to 0.1 s for the check-ins whose differences were missing, which in a burst is every commit. It no longer waits for simulated devices.

**Wrong guesses.**

- The gateways of a node do not repeat a difference: they share it through `FileCache`, unless the quorum is slow or a lock is held for 2 s.
- `Pacer` does not delay the requests of simulated devices.

**What stands in the way.**

- The network. The nodes sent 29 GB in 54 rounds, which is 0.54 GB a round, replication included. Their peak rates add up to 0.66 GB/s, so a round's bytes take 0.8 s.
- The hosts took 12 and 18% of two nodes' time. These two declared themselves slow 12 times, and a slow node resets its devices' connections.
- etcd's CPU time was not profiled. On the node with a quiet host it grew by 34%, in a run that was 43% longer and had twice the gateways.

## Too many small batches

With nine nodes, a check-in still took 0.57 s, and an upload 0.43 s. During the uploads, a voter's etcd and its storage process each used up to 0.9 cores.

We timed each coroutine on a request's path in `bench round --node-count 7 --gateway-count 2 --parameter-count 162500 --update-count 600 --arrival-rate 300`, on 6 busy cores,
with `Admission._is_simulated` patched to true. Batches had 3 to 5 requests, and each gateway had up to three reads and three commits in progress. They saturated the stores, and
waited for each other there. The means of one run each, in ms:

| Wait | Three batches a stage | One a stage | A small batch waits for both stages |
|---|---|---|---|
| For the read batch | 47 | 39 | 60 |
| The read, with the log's tail | 145 | 57 | 35 |
| For the commit batch | 24 | 44 | 8 |
| Blobs and the commit | 209 | 107 | 68 |
| A whole check-in in the gateway | 452 | 253 | 179 |

The last rule is kept: a batch of under 64 requests waits until the gateway's running reads and commits have ended. It waits at most 0.2 s, and not for a batch that is older
than that, which may be waiting for a failed node. Paced batches have usually waited that long already. Three alternating runs:

| In the gateway, s | Before | After |
|---|---|---|
| Check-in, median | 0.30, 0.27, 0.33 | 0.15, 0.12, 0.17 |
| Check-in, p99 | 0.79, 0.74, 0.94 | 0.39, 0.41, 0.49 |
| Upload, median | 0.29, 0.26, 0.29 | 0.14, 0.13, 0.17 |

**Wrong guesses.** No commit conflicted with another gateway's, the table's lock took 0.1 ms, and nothing pauses the polls of a simulation's sockets.

**The slow-node rule is unchanged.** At its 13 events in the run with three nodes, the node's link carried a fifth to a half of its peak, and in 11 of them its host took
over a core. That is the narrow link which the rule is to find, and a lower threshold for saturation would delay the detection of a real one by 15 s.

**What remains.** A node that holds no copy of a batch's blob fetches it once for each of its active gateways. Each read asks two etcd members, and often a third time
because their revisions differ.
