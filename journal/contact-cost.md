# What remains in the cost of a contact

This continues [the batch gateway](batch-gateway.md), which left 2.9 ms a contact at 400 contacts/s, against a limit of 0.65.

## The account

`experiments/cluster/contact_cost.py` has each thread's time. The roles below are from `bench fleet` at `b3cb077e` with training, 1,625,000 parameters and
400 contacts/s, on 6 cores of an idle EPYC VM (median of 3). The shares within a role are from sampled profiles on a busy Xeon, and are approximate.

| Role | ms | Of which |
|---|---|---|
| Gateways | 1.86 | Python 46%, OpenSSL 20%, the kernel 12%, libc 9%. Of the Python: decisions 24%, parsing and authentication 15%, the table on all nodes 8%, commits and gRPC 15% |
| Storage | 0.55 | Health probes 45%, replicas of blobs 25%, the table's scrub 10% |
| etcd | 0.54 | About 75 calls a second: 27 from gateways, 22 from controllers, 20 from storage processes, 6 from members |
| Controllers | 0.28 | Half is the merge and the step on leader and standby. The rest is polls, and the lease |
| Members and supervisors | 0.16 | Checks of etcd, which do not depend on the load |
| All | 3.38 | |

About 1 ms of that follows the time or the seven batches a second, and not the contacts. It alone exceeds the aim without training, which is 0.75 ms.
A slower rate of probes would delay the detection of a slow node, and fewer batches would take the p99 above 1 s. The gateway's profile has no function above 2%.

## What was tried

| Change | Result | Kept |
|---|---|---|
| The leader polls after a tenth of a round instead of a hundredth, but at least every 1 ms per device of the cohort. The table's scrub reads no log, and pauses between the passes of a small table | etcd 0.44 ms instead of 0.54, controllers 0.25 instead of 0.28 (medians of 3). The total stayed within its noise | Yes |
| Sockets are polled every 90 to 110 ms instead of 50 | One node of three, with 100 downloads a second on the busy machine: 4.3 s against 5.0, and 6.2 with 20 ms. With training on the idle one: no gain in 3 runs, and the median check-in took 0.45 s instead of 0.38 | No |
| The products of the move selection on three threads | The real-size step took 0.63 and 0.64 s instead of 0.54 and 0.55. The blocks are too small to release the GIL for long | No |
| The load generator without certificate checks, or on pyOpenSSL | Its handshake took 0.85 and 0.78 ms instead of 0.78 (one run). It got shards instead | No |

Not built: deciding on the cached view, and reading only in the commit. It would save two of a batch's four calls, but a reply without a write would then rest on an old head.

At `e51f715`, alternating with 0.3.1 on 6 cores each, **both aims are still missed:**

| ms a contact | Now | 0.3.1 | Ratio of medians | Aim |
|---|---|---|---|---|
| With training | 2.83, 3.07, 2.55 | 4.62, 4.48, 4.44 | 0.63 | 0.4 |
| Without | 2.54, 2.83, 2.54 | 2.84, 2.78, 2.86 | 0.89 | 0.25 |

## The version of the main job

Its 0.70 s are the server step, not the merge: with 300 updates of the inner shell, `apply_version` alone took 0.55 s on 3 busy cores. The eigendecompositions
are 28% of that, and the products of the move selection 12%. No other line has 6%.
