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
| Restart from the own disk, after 2 s without progress at 500 revisions behind a quorum | Chosen. The stop record makes it a pause, so it keeps the vote and the entries that have arrived |

A growing download of the leader's database counts as progress. The timeout doubles with each restart, so a link that needs over 2 s for 1 MB still catches up.

## Ten million devices on separate machines

One machine has neither the memory and cores for three such nodes and their load, nor a network on which a node's recovery competes with devices. The question: does one run with
10,000,000 devices get through a table checkpoint, an overload and the return of a node without its table, without an operator and with exact sums, and does that return keep the check-in p99 under 2 s?
The smallest cluster that answers it has three nodes of 4 cores, and enough load machines to offer over twice their capacity.
