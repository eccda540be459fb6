# The processes of a node

## Problem

A node has four jobs with different failure modes: keeping etcd alive, serving blobs to other nodes,
merging, and serving devices. Python needs a process for each, and importing aiohttp, gRPC, NumPy and
structlog takes about a second of CPU. Tests and the demo start many clusters, also on two cores.

## Decision

The supervisor imports everything once, creates no thread or channel, and forks the services:
`member`, `storage`, `controller` and the gateways. They share one small struct in anonymous memory
and a membership file. A restart of a service is a fork. Three nodes are ready 1.6 s after the
command, and a single node after 1.3 s (32-core VM, shared with other load).

Blobs are served by `storage`, not by the controller, because a merge holds the controller's GIL.
With one node down, that would delay every write quorum. This was reasoned, not measured.

## What failed

- **`signal.sigtimedwait`** as the supervisor's sleep. If its timeout passes while the process is
  stopped, CPython 3.11 returns an uninitialized result instead of `None`. Every paused node drained
  and exited when it was resumed. The supervisor now sleeps and calls `sigpending`.
- **`preexec_fn`** to set the parent-death signal. In a parent that uses gRPC, the child sometimes
  aborted in gRPC's poller or never reached `exec`. A wrapper script now sets the signal and executes
  the command. The signal is tied to the parent *thread*, so the launcher spawns from one long-lived
  thread.
- **structlog's own logger** raises when its file is on a full disk. That ended the supervisor's loop
  while its children lived on, so nothing restarted them. Logs now go through a standard handler.
- **`aiofastnet.patch_loop()`**, which also gave outgoing connections its faster TLS transport. A
  leader with a full disk, which has to read segments from the other nodes, then stopped for good:
  each new connection's handshake timed out, while the peers answered other clients. That happened in
  3 of 3 runs with the patch and in 0 of 5 without. We did not find the cause inside the library. Only
  the HTTP listeners use it now.

## Partitions without root

All local nodes have one IP address, and etcd's peer URLs are the same for every member, so a proxy
cannot tell a connection's source from its address. Go ignores `HTTPS_PROXY` for loopback addresses,
and network namespaces need privileges. The proxy therefore finds the process that owns the
connecting socket in `/proc`. It is used only when a scenario has partitions.

The first version searched once per connection, which held up healthy connections for so long that
the majority side lost its quorum too. The second missed gRPC, whose sockets are IPv6 even for IPv4
addresses, so the isolated node still read from the other members. Now one search covers all open
connections and both socket tables.

## Rules and constants in 0.4.0

A process whose event loop has not run for 60 s, or an etcd that has used no CPU time for as long, is restarted too, unless it
waits for a disk. The log has `process_hung`.
