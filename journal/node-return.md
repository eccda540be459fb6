# A node's return

**Problem.** A node that came back from a pause harmed the cluster more than its absence had. With a table 12,600 batches behind, it was ready after 10 s and held check-ins
for 30 s. A voter 4,000 entries behind, on links of 50 Mbit/s, made the others send up to 557 MB for 6 MB of entries, and was unready for 22 s to over 60 s.

## When a node closes its device port

| Criterion | Decision |
|---|---|
| A catch-up takes over 2 s | Rejected, not built. An election, a full link, an overload or a pause of all nodes delays every node's read, so all ports would close together |
| One read of the log is incomplete | Rejected, not built. A node without devices follows the log only every 2 s, and would reset connections for a backlog that takes milliseconds |
| A read is incomplete or the table needs a rebuild, and the table is still not current 1 s later | Chosen |

A writer applies the log up to its own entry, so the last writer's node never has a backlog, and a pause of all nodes adds no entry. Whichever process finds the backlog
reports it, usually a gateway with its first batch. That replaced the storage process's poll for a missing table, which missed the replay after a quickly loaded checkpoint.

## What a replay transfers

- A read has 256 keys instead of 4,096. It grows only if a page is so large that the read would have no new entry.
- While a process knows of a backlog, its batches carry no range. Each used to carry up to 6 MB from two members, and discarded it as incomplete.
- One process replays, under a lock of its own. Before, each gateway, the controller and the storage process read every entry and blob. A waiter joins in if the table has not advanced for 2 s.
- A group has up to 48 entries with 16 blobs, instead of 8 entries. Each group costs a round trip, which takes 50 ms behind a full queue.

## etcd's duplicates

In the source of etcd 3.4.23, each `MsgHeartbeatResp` clears `ProbeSent`, so a follower in `StateProbe` gets the same 1 MB for each heartbeat, and every linearizable read causes one.
The stream's queue has 4,096 messages. When it is full, a dropped message reports the follower as unreachable, which starts the next probe. Closing the connection discards the queue.

| Option | Decision |
|---|---|
| Smaller messages, or a limit on probes | etcd has no option for either |
| Rejoin as an empty learner | Rejected, not built. It gives up a vote, adds a verification, and a cluster with under 6,000 entries sends the learner its whole log, by the same probes |
| Pad the log until the leader sends a snapshot | Rejected, not built. It loads the healthy members, and leaves a voter with an unverified copy |
| Restart from the own disk, once for each megabyte | Chosen. The stop record makes it a pause, so the member keeps its vote and the entries that have arrived |

The duplicates number the heartbeats during the first message, so the time to wait for them grows with the square of the link's slowness, and that of the restarts only linearly.
A restarted member answers no client until it is current, so its progress is read from its log file. A growing download of the leader's database counts as progress.

Each row adds one change. A follower of three was paused for 4,000 entries, on links of 50 Mbit/s with a queue of 50 ms. Readiness was polled every 4.2 s, and the goal is 15 s.
Each node had one core of an idle VM, except in the rows marked *shared*, where all had two cores of a busy machine. The updates were replayed.

| Change | Ready after, s | Raft messages, MB |
|---|---|---|
| `e6d7c404`, as its finder measured it | 22 to 27, twice over 60 | Up to 174 |
| Short reads and one replay (*shared*) | 17 | 22 |
| **Failed:** one restart, after 2 s without progress | 21, 21, 22, 26, and 8 without a stall | 54 to 69, and 10 |
| **Failed:** that restart waits for the table's replay | 17, 21, 22, 22 | 44 to 57 |
| Instead, a restart after each message, while 200 entries are missing (*shared*) | 21 | 47 |
| Also after the last large message (*shared*) | 17 | 14 |
| Blob repair waits for the table and the vote (*shared*) | 13, 25 | 8, 83 |
| Also if the log does not grow (`430dae24`) | 8, 8, 9, 13, 17 | 8 to 16, and 57 |
| The first restart counts the writes since the last check, not the current lag (`0d8c6a5e`) | 12.4 to 13.3 in ten runs, **16.6** in one | 8 to 26 |

**Wrong guesses.** I took the duplicates for the answers to heartbeats that were buffered during the pause, and then for an effect of the replay on the same link. A new process on a quiet link gets about 40 too.
In the run of 25 s, the member's log did not grow, presumably because the leader had missed an acknowledgement. In that of 17 s, the member had received all missed entries, and then waited behind their duplicates.

**What stands in the way.** In the run of 16.6 s, the member was current after 12.5 s, but the table was not. Its replay shared one core with the restarts, in which the member's process took up to 0.3 cores.
A replay reads a page, fetches its blobs and applies them in turn, and reads each entry from two members. Goodput stayed at 91% or more in the last row.

With a paused table, 3,700 batches behind in the runs that printed it, the check-in p99 of the next 10 s was 1.2 to 1.3 s in four runs, and every sum and charge was right. The release was not measured at that lag. It had 8.7 s at 7,100 batches.

## Two killed voters, and the campaign's slow recoveries

**The p99 after two kills has not fallen.** `time_large_fleet.py --device-count 200000 --contacts-per-second 150 --gateway-count 1 --process-count 1`, with three double kills on three cores, both commits at once on one VM:

| | `dda41162` | `0d8c6a5e` |
|---|---|---|
| Check-in p99 of the worst round, s | 17.9, 17.0, 17.8 | 17.0, 15.4, 21.3 |
| The first node's table is loaded, s | 7.4, 7.0, 7.5 | 6.8, 6.5, 8.4 |
| Its gateway serves, s | 11.9, 13.9, 13.1 | 12.4, 12.6, 14.6 |

So a stale table is not the cause. The quorum is missing for 6 to 8 s, of which 3 to 4 are imports, and the gateways start 5 to 7 s after the table. [Earlier](record-log-operations.md#latency-after-a-fault), that was Numba.

Campaign seeds 44101 and 41002 passed once each, on two idle cores, with a worst recovery of 1.4 and 2.8 s. Nothing was changed for them. The final scoring that 44101 had counted as recovery has run in another process since `ea6fefaa`.
41002 had failed when a node's imports took 14 s, and was not repeated on starved cores.

## Ten million devices on separate machines

One machine has neither the memory and cores for three such nodes and their load, nor a network on which a node's recovery competes with devices. The question: does one run with
10,000,000 devices get through a table checkpoint, an overload and the return of a node without its table, without an operator and with exact sums, and does that return keep the check-in p99 under 2 s?
The smallest cluster that answers it has three nodes of 4 cores, and enough load machines to offer over twice their capacity.

`bench fleet --attach CONFIG --parameter-count 1625000 --device-count 10000000 --contacts-per-second 1200 --training-share 0.1 --duration-seconds 1200 --fault external --overload-factor 7 --overload-start-seconds 80 --overload-seconds 60`,
at `430dae24`, in 7 shards of 8 cores with 7 processes each. One run, with replayed updates, on [VMs with tunnels](separate-machines.md). Enrolling took 509 s. A real fleet of this size makes 556 contacts/s, and two nodes had served 2,200.

**Yes.** It was verified: 60 versions have exactly the 129,579 acknowledged updates, and nobody repaired anything. Contacts count in the phase in which they started.

| Seconds | Phase | Offered, served per s | Check-in median, p99, s | Verdict p99, s |
|---|---|---|---|---|
| 20 to 80 | Base load | 1,194, 1,194 | 0.37, 0.65 | 0.59 |
| 80 to 140 | Overload | 8,397, 2,686 | **53, 82** | 2.6 |
| 140 to 240 | The backlog drains | 1,200, 2,854 | 1.1, **60** | 1.8 |
| 660 to 744 | The leader writes a table checkpoint of 2.4 GB | 1,201, 1,197 | 0.40, 0.80 | 0.67 |
| 774 to 785 | The leader's processes are killed, without closing their connections | 1,168, 1,120 | 0.25, 1.43 | 0.83 |
| 785 to 806 | Two nodes | 1,213, 1,216 | 0.30, 0.66 | 0.64 |
| 806 to 901 | It starts without its table, serves after 34 s, and a minute passes | 1,188, 1,190 | 0.38, **0.72** | 0.73 |

No 2 s of the return had a p99 over 0.91 s. The node voted after 5 s, had checked its blobs after 9, loaded the checkpoint after 29 and replayed the log after 34.
Its blobs were kept, and it had missed only 32 s. The 155 s of an earlier run were at 3,000 contacts/s and without a checkpoint, so the two do not compare.

- **The overload lasted twice as long as its cause.** The p99 was under 2 s again 60 s after its end, which makes the whole run's p99 31 s. The overload had 6,442 acknowledged updates against 6,471 in the minute before (`overload_update_share` is 0.91), and 177,411 downloads gave up or were not sent.
- It was verified only just: 1.93% of the regular contacts were shed, against a limit of 2%, nearly all while the backlog drained.
- The nodes served 2,686 contacts/s under the overload, and 4,084 in the best 20 s of the drain. That is 66%, so **the goal of 80% of the peak is missed here.** Each node's tunnel and its VM's agent took 1.3 cores meanwhile.
- The load generator left 4% of the overload's contacts unsent, and started some up to 1.6 s late.
- The log grew by only 8 batches a second, so the checkpoint was brought forward: erasing one device that had no contact makes it due after 6,250 batches instead of 25,000. The log was not trimmed, which takes a second checkpoint.
- Two rounds without an injected fault had a p99 of 1.7 and 1.3 s. They were not analysed.
- The report has `includes_scrub` false, although each node logged 31 scrubs of its metadata. A restart resets the count that it compares.
