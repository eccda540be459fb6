# Slow and silent nodes

## Problem

On separate machines, with real agents: 300 ms of delay on etcd's leader removed 95% of the
acknowledgements while every node stayed ready. A paused node stalled its agents for 30 s. Agents
stayed on the last node that had worked, so after each node had failed once, all were on one.

## The agent's timeout

A fixed timeout of about 1 s would also abandon a slow link, and a gateway that waits for an
election or a batch. Each such retry of an upload costs its bytes again. The kernel's counters separate
the first case, but not the second: a paused process still acknowledges bytes. So a running gateway sends
an interim response after 0.7 s, and the agent gives up after 1.2 s of silence.

Three contacts on each of six emulated links with real TCP, from 8 to 480 kbit/s, with up to 700 ms of
round trip and up to 10% of loss: no transfer timed out. Two connection attempts did. One of them
showed that the meter missed the late responses to its SYNs, by 49 of 64,358 bytes; it now charges them.

## Who decides that a node is slow

The node itself, by comparing its probes with those of the voters. The latency of requests cannot
decide it, because a slow leader makes every node's requests slow. It closes its port instead of
answering 503, which would cost a device a handshake over the slow link. It resets open connections,
because its kernel would go on delivering a buffered download.

With 300 ms of delay, the node is out after 0.75 to 0.9 s, and etcd has a new leader after 1.2 to 1.4 s.
At 20 IOPS, etcd had elected another leader by itself in two of three cases.

Packet loss took three attempts:

| Rule | Result with 10% of loss |
|---|---|
| Retransmitted share above 1% and twice the peers', confirmed by stalled probes | 1.2 to 2.6 s under light load, because the peers retransmit too when their acknowledgements are lost. Up to 5.7 s at real size, and the node returned while the loss went on |
| Above 2%, and twice the peers' stalls | 0.9 to 1.5 s under light load. But at real size the share was only 1 to 4%, since most segments are acknowledgements |
| Above 0.2%, 4% of the probes stall, and twice the peers' stalls (chosen) | 1.0 to 2.8 s at a load average of 120 on 32 cores |

With equal loss on all three nodes for 20 s, none left at 1%, also at 60 ms of round trip. One left at 10%.

## A fault at the seal

At real size and 280 contacts/s, with a delay or a pause 0.8 s before a round's end, verdicts had a p99
of at most 1.04 s, but check-ins 3.5 to 5.3 s, and whole rounds were lost. There were three causes:

- The slow leader sealed and then released its lease. Its successor replayed for 8 s with the head
  sealed. A slow leader now first publishes a version that is due.
- Each check-in waited 2 s for the version. They filled the listener's backlog, so that further
  handshakes timed out. They now share one wait of 1.2 s for each sealed head.
- After that wait a device came back only in the next round. It now gets a time in the same one.

The successor of a paused or killed leader still needs 2 to 10 s for its replay. A standby that merges
every version would avoid that, for twice the merge's CPU and memory. It was not built.

A wrong measurement: the tool's check-in time first ended in the trainer, so it included the agent's
computation of 16 million weights. The check-in figures above have that error.

After these changes, at a tenth of the size and 20 replayed contacts/s on one machine, with the fault on
the lease holder: check-in p99 1.7 s for a delay and 1.9 s for a pause. That round still had only 48% and
77% of its updates. Every device of the tool is in every round, so those that come before the late seal
have already contributed. The next round had 94%.

## Rules and constants in 0.4.0

While devices are active, each node measures its disk and its links to the voters four times a second,
and otherwise every 10 s. It is slow if a majority of the voters, without itself, is ready and:

| Measurement | Threshold | Compared with that majority |
|---|---|---|
| Round trip to the nearest quorum | For 0.75 s, above 150 ms and 3 times the node's shortest ever, which counts up to 0.4 s | 3 times as long |
| Write and `fdatasync` | Above 150 ms for 1.5 s; etcd's leadership moves after 0.75 s | 3 times as long |
| Retransmitted TCP segments | Above 0.2%, and 4% of the probes to the nearest quorum stall | A higher share, and over twice the stalls |

A node's own traffic can fill its link. The link counts as **saturated** for 5 s after it had a high latency while it
carried over 1 Mbit/s and at least 70% of its recent peak at a normal latency, in either direction. Such a node
is not part of the majority above, and its link makes it slow only if it exceeded the thresholds for 15 of the last 20 s,
not counting the time in which it may still be copying a blob of over 32 MiB at 2 MB/s.
For 60 s after its own or a voter's link was saturated, a node waits 12 s longer for the metadata, 20 s longer for a blob, and 15 s for the
lease. Requests then get slower instead of status 503, and the log has `links_saturated`.

A slow node closes its device port, resets its device connections, and gives up etcd's leadership, and
after 8 s the coordinator's lease. It still votes and stores blobs. `/readyz` and `status` give the cause, and the log has
`node_is_slow`. It serves again after 5 s without the symptom (up to 80 s after relapses), or
as soon as the others are no longer a ready majority.

A node is **isolated** once neither a quorum of the voters nor any etcd member has answered for 0.7 s
(1.2 s while it writes a checkpoint, and up to 2 s while its link still carries 70% of its peak). Until one does, its requests get status 503 with `Retry-After: 0`,
those in progress too. A node needs about 2 s to reconnect, so a partition that moves every few seconds causes repeated short outages.

A node that reaches too few blob ports to store an update, in three attempts of up to 3 s, refuses requests in the
same way. It is unready and gives up the lease, even if etcd works.

A voter that returns as a learner compares all its keys with two other voters before it votes. A fault of another node only
interrupts that comparison. It starts again if the learner's etcd restarts or gets a new database file. With three voters,
such a fault is an outage until the learner votes.

If every quorum has needed a disk above 150 ms for 3 s, the log has `quorum_needs_slow_disk`. For the next
80 s, metadata requests may take 12 s longer, the lease lasts 30 s, no node becomes slow, etcd is compacted only
hourly, and gateways collect writes for as long as a commit takes, up to 4% of a round.

Load or distance that affects all nodes makes none slow. A node that has always been more than 150 ms from the others
serves devices, and gives up only etcd's leadership. With an empty disk, it learns its earlier round trips from the voters. Only a node with a new name or
host takes a delay at its start for its distance, until the delay ends.

A full link that delays a node's probes for over 2 s makes it isolated. In 34 minutes at 5 Mbit/s that happened once, and 0.14% of the requests got status 503.
