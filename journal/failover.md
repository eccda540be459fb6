# Partitions, late seals and slow quorums

This continues [slow-nodes.md](slow-nodes.md). Each figure is from one fault on separate virtual machines, at
real size, with replayed updates. The faulty node led both etcd and the rounds.

## A node that is cut off

Check-ins took up to 11 s, because the gateway sent interim responses until its stores timed out.

- Only withholding those responses was not built: an agent waits 1.5 times a request's age, so about 3.5 s in all.
- Closing the port was not built either: a cluster without a quorum must answer 503.
- Chosen: answer 503, also to requests in progress, once both the peer probes and an etcd read have been silent
  for 0.7 s. Either signal alone would fire during an election or on busy peers.

Detection took 1.2 to 1.4 s, and once 2.8 s. One-way partitions then gave a check-in p99 of 1.6 and 2.2 s. It fired
wrongly twice, for 0.3 s each, beside another node's fault. Devices that were training on an open connection
still upload to that node, which wastes up to 11% of the bytes.

A partition that moves every 4 s remains slow: 12 s to a check-in and 14 s to a verdict (23 s before). A reconnected
node needs about 1.5 s to reach the others, so for part of each cycle no quorum exists. With `Retry-After: 0`, which
lets an agent pass two such nodes, it was 1.6 and 7.6 s, but the replayed load skipped that round.

## Two silent nodes of five

The timeout quadrupled even when the agent changed its address: 1.2 + 4.8 s. It is now 1.2 + 0.5 s, and grows
from the second failure on, which costs a very slow link one more attempt. Check-in p99: 2.8 s at the fault, and 2.8 to
3.4 s in the next five rounds. One survivor had 60% of the devices, because all took the next address. With an
individual second choice, two survivors of three had 64 and 55 agents instead of 79 and 41. Five nodes were not measured again.

## A late seal

A new leader publishes about 11 s late: 2 s for the lease, 7 s of replay and 2 s for the merge.

| Design | Updates in that round of 20 s |
|---|---|
| Treat an overdue head as sealed, and tell all devices to ask again | 0% in three of three faults: the version came after the last assignment |
| Keep assigning the open version, and seal it one round later (chosen) | 97% and 92%; 85% with 1,000,000 devices |

The extension costs one version. The staged updates' slots limit it to once per version, so a leader that is always
late still publishes. It cannot help if the cohorts overlap, so there contributors ask again, which needs rounds of over
twice the failover. Nor does it help between the seal and the publication. A standby would, for a second merge's CPU.

The tool first had every device in every round, which hid this difference. Each agent now plays a device of a large
fleet that is due. Its replayed load still waits for a round's slowest contact, and so starts the next round late or skips it.

## A quorum that needs a slow disk

Two of three disks at 20 IOPS, 40,000 devices, a quorum of 800. Before, in rounds of 60 s: 15,000 read timeouts in 80 s,
a lease that moved twice, and 354 updates in two rounds. Longer timeouts for all clusters would slow every failover, so
they apply only while the disk probes show such a quorum, with a longer lease and fewer, larger batches.

Afterwards two rounds of 180 s committed on time: 1,384 of 1,888 updates beside a checkpoint, and then 1,695 of 1,935.
The round lengths differ, and the three changes were not measured separately. A median check-in still took a minute.
etcd's own commits took about 80 s in the first 150, and it changed its leader about 12 times. A longer commit interval was not tried.

## 1,000,000 devices

After the first fault the replayed load was late and a round aborted. The leader then planned for the 31,955 devices that
it had seen, with rounds of 606 s, while the load kept its schedule of 20 s. Later faults are therefore not comparable. In that
state check-ins took up to 63 s after a voter was wiped, and the nodes declared themselves slow in turn. [takeover.md](takeover.md) continues from here.

## Rules and constants in 0.4.0

The agent's failover:

Each device has a first choice among equivalent addresses, and among the IP addresses of a name. After
a failure it tries another at once, also its own choice. It returns to its first choice after as long as that has been
failing, from 20 s up to a day. From the third failure in a row on, it waits before each retry. A restarted agent continues with the next
address, and with the timeout that its failures have reached.

A refusal by an isolated node postpones the backoff for 8 retries, also past the update's deadline. They start
at once while an address is left, and then after 1 to 2 s, or after `Retry-After`. An attempt that cost over 0.25% of the
daily budget gets no such retry. A long loss of the quorum thus costs 12 attempts in its first round, or under 30 kB.

A connection has failed when no byte has arrived or been acknowledged for the longest of these times,
but at most 30 s:

| Time | Reason |
|---|---|
| 1.2 s; 5 s behind a proxy. It quadruples at each timeout, except a first one with another address left, and halves with each connection without an error | A running gateway sends an interim response after 0.7 s, and whenever the request's age has doubled |
| 3 × (RTT + 4 × its deviation), from the kernel | A distant or congested link |
| 1.5 × the age of the request | A long transfer is not abandoned for a short stall |

With four or more addresses, the handshake of the second attempt gets 0.5 s instead of 1.2 s.

A payload of 8 KiB or more is sent only once the gateway has asked for it, so a node that has failed during the
training does not cost the device that upload.

A device prefers the announced addresses, then the last ones that answered, then those in its credential. It verifies the cluster's certificate at each,
so a wrong address costs only retries.

A connection has failed after 1.2 s without progress, or 5 s behind a proxy. That timeout grows on slow links and after earlier timeouts, up to 30 s.
A long loss of the quorum costs a device under 30 kB in its first round.
