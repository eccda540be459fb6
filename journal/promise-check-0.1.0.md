# Independent check of the promises of 0.1.0

Checked commit: `06a07b8f082d5b63e00a0b9b235f288f2495669c`.

Of 16 runs on that commit, 14 passed all 21 checks, including all four on separate machines. Two
**failed** the check that an agent's versions increase: after a read error at its start, an agent
forecasts with version 0 or a narrower slice until it has read its state (finding 14). That behavior
was kept, the guarantees now state it, and the rule was replaced. No run lost or doubled an update, a
version or any mass.

## Method

`sparsefed audit` shares its authors and its simulated clock with the product. This check was done by
a model that did not write the code, with the recorder and checker in
[tools/promise_check](../tools/promise_check/README.md). They use no audit, simulator,
merge, optimizer or ledger code. They do share the message and payload codecs, and the launcher for
local clusters. An earlier check, of e7c8c2e, gave findings 1 to 8.

The recorder stores the raw bytes of every request and response, on the real clock. The load of every
run is:

- 30 scripted devices in rounds of 1 to 2 seconds. A quarter of their uploads race the seal, and up to
  4% are invalid.
- 3 real agents with the real forecaster, killed at random and during exchanges. A relay decrypts their
  requests, and the interface counters of a network namespace count their wire bytes.
- An operator who changes the quorum and the round length, pauses, revokes and rolls back.
- For the last 30 seconds, a budget of 2 bytes per parameter. 3 scripted devices and 3 real agents
  then download the model again and again.
- Each request goes to a random node. 5% are cut, 15% are sent three times at once, 10% are replayed up
  to 6 seconds later, and 12% of the responses are withheld.

Partial sums need uncompressed updates, which the tables call *dense*. A first attempt, with 80 devices
and ternary updates at 90% density, reached only one partial sum in 41 versions.

## Faults

On one machine, faults follow each other at intervals of 2 to 5 seconds. Each hits f nodes, for
2f + 1 voters, with the leader among them at least half of the time. A single node gets only the kills
and pauses.

| Faults | |
|---|---|
| Processes | SIGKILL of the nodes, of single processes (etcd, member, storage, controller, gateway), of a majority, of all nodes, and of all nodes while some rejoin; SIGSTOP |
| Network | A partition between the nodes, while devices reach both sides |
| Disks | Wiped, replaced by an old copy, or with every blob truncated; wiped or old while all nodes are down |
| Corrupt files | The JSON files, etcd's log, its snapshots and database, or all files are emptied, truncated, zeroed, randomized or get a flipped bit; also while all nodes are down. No bit is flipped in the database |
| Membership | A voter or a non-voting node is added, the victims return with empty disks, and the new node is removed, dead or running |
| Combined | Nodes are cut off, the victims then return with an old disk, and the only node with the newest writes is paused |
| Flash errors, where stated | 2% of the real agents' `fsync` calls and file opens fail with EIO |

On separate machines, seven hosts ran four clusters at once, and an eighth ran the recorders. In 240
seconds there were:

- Power loss, which drops unsynced writes: twice on one host, and twice on all. After the first loss on
  all, one disk was old, and of the 5 nodes another was empty. After the second, every file of one host
  was empty.
- SIGKILL of each leader, a partition, a one-way partition, and a host paused for 17 seconds.
- On five hosts in turn, the clock stepped back by 47 years and forward again four times, and was then
  a year ahead for 2 seconds.
- UTC midnight, during another partition and under the scarce budget.

The single node had its own host, and got only the kill, the two power losses on all, and midnight.

## Runs on the checked commit

The model has 30,000 parameters and the linear recipe, unless stated. The local machine was a 32-core
VM with other load, and eight of its runs ran at once. Many requests go to nodes that are down.

| Where | Nodes (voters) | Seed | Requests | Acknowledged | Refused | Versions | Result |
|---|---|---|---|---|---|---|---|
| One machine, 27 faults, flash errors | 3 | 401 | 27,774 | 831 | 355 | 96 | **Failed**: finding 14 |
| One machine, 21 faults, default recipe | 5 | 402 | 24,566 | 883 | 359 | 87 | Passed |
| One machine, 23 faults, flash errors | 1 | 403 | 20,013 | 477 | 154 | 44 | **Failed**: finding 14 |
| One machine, 25 faults, dense, 106 partial sums | 7 (3) | 404 | 28,277 | 695 | 359 | 80 | Passed |
| One machine, 24 times corrupt files, 12 of them before a cold start | 3 | 405 | 36,176 | 756 | 436 | 93 | Passed |
| One machine, 20 faults, flash errors, 1,300,000 parameters | 3 | 406 | 23,053 | 344 | 153 | 44 | Passed |
| One machine, 14 faults, upgrade from 387b357, 1,300,000 parameters | 3 | 407 | 14,276 | 256 | 169 | 37 | Passed |
| One machine, 18 faults, dense, 21 partial sums, 300,000 parameters | 7 (3) | 408 | 6,466 | 386 | 267 | 54 | Passed |
| Separate machines | 5 | 421 | 17,341 | 1,736 | 701 | 145 | Passed |
| Separate machines | 3 | 422 | 18,136 | 1,636 | 783 | 163 | Passed |
| Separate machines, dense, 83 partial sums | 6 (3) | 423 | 17,380 | 1,659 | 633 | 147 | Passed |
| Separate machines | 1 | 424 | 16,795 | 1,913 | 468 | 123 | Passed |

Seeds 401 and 403 passed the other 20 checks. These runs have the [replaced rule](#changes-to-this-checker)
and flash errors. They do not cancel the two failures.

| Where | Nodes (voters) | Seed | Requests | Acknowledged | Refused | Versions | Result |
|---|---|---|---|---|---|---|---|
| One machine, 30 faults | 3 | 431 | 37,211 | 1,655 | 546 | 128 | Passed |
| One machine, 41 faults | 1 | 432 | 42,267 | 1,596 | 507 | 123 | Passed |
| One machine, 28 faults, dense, 131 partial sums | 6 (3) | 433 | 31,873 | 1,678 | 503 | 127 | Passed |
| One machine, 27 faults, 1,300,000 parameters | 3 | 434 | 27,718 | 832 | 270 | 78 | Passed |

## Earlier runs

Seeds 301 to 315 ran on one machine, on commits from 18d9e72 to 6ee6c3a.

| Seeds | Result |
|---|---|
| 301 to 303, 305, 307, 309, 311 to 314 | Passed |
| 304 | **Failed**: an upgrade run emptied the files of a node that still ran 387b357, which reproduced finding 7. Upgrade runs now leave out that fault |
| 306 | **Failed** on one status 413, which the protocol documents. The rule was wrong, and the stored record passes its replacement |
| 308 | No result: a planted defect dropped other updates in each replay, so the new leader rightly refused to go on |
| 310 | Found seven planted defects |
| 315 | **Failed**: finding 14. Its result was read only after the checked commit had been chosen |

In the earlier check, all six runs on e7c8c2e passed. Of nine on d409fe0, two **failed** on separate
machines (seeds 111 and 112): an old disk was copied back without `sync`, and a later power loss emptied
its files. They gave findings 7 and 8. The checker had missed finding 8, which showed only in its counts
of replies by day, so it has since compared the day with the recorder's clock.

## Promises

Every row was checked in each of the 16 runs, under that run's load and faults.

| Promise | What the record must show | Result |
|---|---|---|
| P1: an acknowledged update is applied exactly once, to the version that it names | Each version's counts and sum digests equal those of the payloads that were acknowledged on its base. The rest are staged on every node. With the linear recipe, every published weight is within rounding of a float64 recomputation from those payloads, across failovers and rollbacks | Held |
| P1: verdicts are final | Every update has one verdict over all copies, replays and gateways. No cut, invalid or over-norm update is acknowledged. A device counts once per version | Held |
| P2: no device is charged more than its budget, and a retry is free | The bytes that moved are charged, the charge fits the budget and never falls, and all repeats of a transfer show one charge. A transfer is sent at most 9 times | Held |
| P2: traffic over the budget is not sent | The Ethernet frames of each real agent fit its budget on every day | Held. Agents that tried to exceed it reached at most 91% of 59,998 bytes and 97% of 2,599,928 |
| P2: the day is the UTC day while a minority of clocks is wrong | Every reply names a day of the recorder's clock | Held |
| P3: no mass is lost | For each real agent and index, the changes that its trainer made equal residual + pending + acknowledged | Held, also with flash errors |
| P4: versions are durable | After the faults, every node returns every version's record and weights as they were first seen | Held |
| P4: versions increase | No reply names an older version than one that had ended before it began. Real agents activate only published weights, in increasing order across kills | Held, **except** after a read error at an agent's start: finding 14 |
| P4: a stale device gets a catch-up or a refusal | Parts lead forward from what the device holds. All copies of a difference are the same bytes, and give exactly the published weights. A reply without parts has a reason | Held |
| P5: a round commits with quorum or aborts cleanly | Each version has the quorum in force, unless an operator consented. Updates of aborted rounds are in a later version (P1) | Held |
| P6: telemetry stays local | Requests hold only the protocol's fields. The error ratio is a multiple of 5. No request contains the marker value that is in a fifth of the telemetry rows | Held |
| A rollback publishes the old weights once, as a new version | The rollback versions equal the accepted requests, and have their targets' weights | Held |
| A revoked device gets no model bytes or assignment; a pause stops assignments; settings apply without a restart | No reply after the operator's answer contradicts it | Held |
| Failures cost time only, also corrupt files, failed partial sums and changes of membership; without a quorum the answer is 503 | Every node is ready again without an operator, locally within 180 s, and new devices then produce versions. No other error status occurs, apart from 413 after the upload limit was lowered. No device is told to wait for days | Held |

Three more checks ran once, on 18d9e72 or b221dac:

| Check | Result |
|---|---|
| Data of 387b357: a simulation's history is audited and reported, and its 3-node cluster is started | No violation, and all 13 versions. Seed 407 covers nodes and agents that are upgraded under faults |
| The merge kernel, with bounds checks, against the codec: 11,471 valid payloads with flipped bits and unusual Rice parameters | Equal sums |
| 15 malformed or unexpected HTTP requests, and TLS 1.2 | Status 400, 404 or 426, and a refused handshake. No traceback |

Not covered by this check:

- The default optimizer's arithmetic. With the default recipe, only the sums are recomputed.
- Wire bytes under packet loss, and against a gateway instead of the relay. Power loss on a device.
- Normalization statistics as markers. A request has no field for them, and the sizes of all fields
  are checked.
- Partial sums of ternary updates at real size. The leaders logged only 6 failures of a merge peer.
- Overload: the gateways' queue and limits are never reached.
- Full disks, flipped bits in a database, the removal of an original voter, `cluster recover`, and
  versions beyond the retention window of 1,024.
- Forecast quality, memory and speed.

## The checker finds planted defects

Nine defects were planted in copies of the checked commit, and each failed the check that it should.

| Seed | Defects |
|---|---|
| 409 | Dropped updates, a charged retry, a meter that undercounts, lost refused mass, a rollback to other weights, a commit below quorum and an unrounded error ratio |
| 410 | The unpublished part of the master weights is lost at a failover. No digest or checksum shows it, and only the check of the weights failed |
| 435 | Partial sums are counted but not added. This run had no faults. Seed 411 had pauses and gave no result, because the next leader refused to replay the wrong sums |

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | A paused etcd member can answer a linearizable read with stale data. After a seal, the merge could then omit an acknowledged update | etcd's issue; not reproduced | f5c37e8: a client rejects a revision below one that it has seen. `test_stale_answer_of_an_etcd_member_is_never_returned` |
| 2 | One wrong clock silenced devices for years, through a stored due time or the wait in a reply. Beside a missing node, it moved all nodes to 1970 | Reproduced by calling the decisions: waits of 365 and 20,825 days | 13f6f4a, bbf26ca: such a gateway answers 503, and the agent caps its wait. `test_gateway_with_a_wrong_clock_schedules_nothing`, `test_wrong_gateway_clock_cannot_silence_a_device_for_long` |
| 3 | A delayed rollback or settings request could take effect after its retry and later changes | Reading | 13f6f4a, 0719149. `test_delayed_copy_of_a_rollback_request_publishes_nothing`, `test_delayed_attempt_does_not_undo_a_later_change` |
| 4 | The guarantees named a missing option, overstated the ledger's limit on uploads, and omitted limits of clocks and corrupt disks | Reading | 3266943, a7ef725: the page was corrected |
| 5 | The device's state directory was created without `fsync` of its parent | Reading | bbf26ca. `test_first_write_makes_the_new_state_directory_durable` |
| 6 | The example services wrote forecasts to a file in memory that nothing could truncate | Reading | bbf26ca: they append, and the firmware truncates. `tests/device/test_service_files.py` |
| 7 | A node with an empty `identity.json` exited, so a cold start waited for it, although a corrupt disk was said to be tolerated | Separate machines, seeds 111 and 112 | 9a7b7d4: the node restores its files. `test_cold_start_with_every_file_of_one_node_corrupt`; seeds 405 and 421 to 423 |
| 8 | `read_node_times` takes offsets against the leader's wall clock and adds them to a later reading of it. A step in between, for which an unreachable node leaves a second, shifts every node's time. One clock so moved the day from 20,826 to 38,187, which renewed every budget once | Separate machines, seed 111; reproduced by stepping `time.time` during the call | e7c8c2e: the offsets are taken against the monotonic clock. `test_step_of_the_leaders_clock_does_not_move_the_other_nodes_times` |
| 9 | A single node with an empty `metadata.sqlite-wal` started at version 0 and reported itself ready. Before the first checkpoint, the database file holds only a header, which passed the check at the start | Reproduced at version 3, with 12 blobs on the disk | eeae443: the node compares its head with its blobs, and exits. `test_single_node_does_not_start_without_its_write_ahead_log`. A smaller loss [remains](#limits-that-remain) |
| 10 | After a write to a reset connection, pyOpenSSL leaves the error in the thread's queue. With OpenSSL 3.6.5, other connections then failed at their next wait. The declared dependencies allowed such a build | Reproduced with conda-forge's build. OpenSSL 4.0.1 and 4.1.1 are unaffected | bd388ab: a node needs OpenSSL 4.1. `test_older_openssl_is_refused`, `test_write_to_a_reset_connection_does_not_affect_another` |
| 11 | `OP_NO_TICKET` did not stop TLS 1.3 tickets before OpenSSL 4.1, and they cost bytes of the budget | Reproduced with 3.6.5, and with 4.0.1 in the wheel of cryptography 49 | bd388ab. `test_gateway_sends_no_session_ticket` |
| 12 | An unauthenticated connection could hold the blob port's descriptor for an hour, and could not be evicted from a gateway after its first byte. Without a free descriptor, both listeners spun | Reading | bd388ab. `test_silent_connection_to_the_blob_port_is_closed`, `test_longest_idle_connection_gives_way_at_the_limit`, `test_accepting_pauses_while_no_descriptor_is_free` |
| 13 | The race test was loosened | Reading 7688428 | b212647 reverts it |
| 14 | After a read error at its start, an agent forecasts with version 0 (the file `owner` or `shell-0`) or a narrower slice (`download-N`, an outer shell), until its retry a minute later. It sends nothing meanwhile. The device's page said so, but the limits of P4 did not | Seeds 315, 401 and 403; reproduced by failing single files | **Not changed in the system.** The alternative is no forecast at all. The guarantees now state the limit |

The earlier check also missed a defect that the fault campaign found: a delayed duplicate of a check-in
that came too late in its round was charged (cfc897f). This checker still does not bound a charge from
above when no client kept the reply.

## Changes to this checker

Two rules were replaced after they had failed. A model that did not write them read both.

| Rule | Before | Now |
|---|---|---|
| Statuses | Only 200 and 503 | Also 413, but only after the last change of the recipe, and for an upload above the limit of every later assignment |
| Order of activations | Every activation. Reads of shell files never failed | All reads may fail. A process's activations are exempt from the order until it has first read every shell. They must still be published weights |

## Changes to tests by others

These were judged by reading the differences of `tests/` since 387b357, and those of the earlier check.

| Commit | Change | As strict as before? |
|---|---|---|
| 7688428 | The race test waited for an applied update after its operator and faults had stopped | **Looser**: it could pass without any update during the races. Finding 13 |
| b212647 | Instead, the operator's rollbacks wait for version 1 | Yes. The assertions are those of 387b357, and the operator runs throughout |
| df1ddc5 | The audit's charge rule after a lost check-in | Stricter. It removes most of the allowance of 6916ecd, which the earlier check had found slightly looser |
| 05ca68f | The corruption tests reach an etcd snapshot after 100 entries | Yes. They still wait for the snapshot |
| 9a7b7d4 | A cold start with a promotion that only the learner has now starts the two voters | Yes. That entry cannot be committed, and a new case keeps the situation that must wait |
| Several | `node_patches.py` captures the new TLS stream as well. The defect `apply_update_twice` and the merge's tests follow renamed internals. Duplicate tests of access and secrets were merged | Yes |
| 3266943, f30d9c3 | Planted defects moved to a script, and a fixed recipe for the coordinator's tests | Yes, by the earlier check |

## Assumptions

| Assumption | Source | Result |
|---|---|---|
| pyOpenSSL: one connection's failure does not affect another | `Connection._raise_ssl_error` of 26.5.1; quotations of `SSL_get_error(3)`, which requires an empty error queue | **Wrong** with OpenSSL 3.6.5: finding 10. For 4.1.1 the evidence is an experiment and a test, not its documentation |
| OpenSSL: `OP_NO_TICKET` without a session cache sends no ticket | Handshakes with three releases | **Wrong** before 4.1: finding 11. The gateway's side of a handshake has 535 bytes, against 533 at 387b357 |
| OpenSSL: mode 1 is `SSL_MODE_ENABLE_PARTIAL_WRITE`, and a repeated write may have a moved buffer | `openssl/ssl.h`; the installed binding; `Context.__init__` of pyOpenSSL | Holds |
| llhttp rejects a length that is repeated, not decimal or beside an encoding | Requests to a gateway with httptools 0.9.0 | Holds, also for an empty or 30-digit length |
| `TCP_CORK` overrides `TCP_NODELAY`, and clearing it sends the rest | The comment above `__tcp_sock_set_cork` in `net/ipv4/tcp.c`, and a quotation of it | Holds |
| `TCP_INFO`: the first byte is the state, and 1 is established | `linux/tcp.h`, `netinet/tcp.h` | Holds |
| SQLite: a database file with content has the data | An experiment | **Wrong** in WAL mode: finding 9 |

The earlier check compared these, and they were not looked up again. Since then, devices and blobs have
moved to pyOpenSSL, whose checks of certificates are in `tests/test_tls_stream.py`.

| Assumption | Source | Result |
|---|---|---|
| etcd: a range, and a transaction of only ranges, is linearizable unless marked serializable. A transaction with a write goes through Raft | `etcdserver/v3_server.go` of etcd | Holds by design |
| etcd: a linearizable read is never stale | etcd issue 20418 and pull requests 21399, 21421 and 21423; the retry's log message in the 3.4.23 executable | **Wrong** before 3.4.42 and 3.5.28: finding 1 |
| etcd: the accepted releases have no known bug that loses a write | The track record in etcd's `tests/robustness/README.md` | It lists a revision that decreases after a crash during compaction. By issue 17780 that needs a newest revision with only deletions, and every deletion here shares its transaction with a write. The other entries for these releases concern watches, authentication, defragmentation and reads of compacted revisions, which the product does not use |
| etcd: `--strict-reconfig-check=false` is safe | `etcd --help` | The check only protects availability. A node removes only its own stopped member, a stopped learner, or a node that an operator removes |
| TLS: each listener trusts only its own authority | Handshakes with a local cluster | The agent rejects the operator and peer certificates. All four peer ports close the connection without a certificate, and with a device or operator certificate. The four listeners outside etcd refuse TLS 1.2 |
| TLS: `0x200000` disables only the validity dates | `X509_V_FLAG_NO_CHECK_TIME` in `openssl/x509_vfy.h` | Holds. The signature is still checked, as the rejections show |
| `TCP_INFO`: the offsets of the nine fields | `offsetof` with `linux/tcp.h` | All match |
| `TCP_INFO`: `bytes_sent` includes retransmissions, and segment counts are those on the wire despite offloading | `__tcp_transmit_skb` in `net/ipv4/tcp_output.c`; `tcp_segs_in` in `include/net/tcp.h` | Holds: both add the number of segments in a buffer |
| `fsync` of a file, a rename and `fsync` of the directory make a replacement durable | `fsync(2)` | Holds. One new directory lacked the `fsync` of its parent: finding 5 |
| SQLite: WAL mode with `synchronous = FULL` syncs each commit | The commit path of `wal.c`, and quotations of the `PRAGMA synchronous` page | Holds |
| SQLite: several processes may share the file | A report of the 3.51.3 release notes | Earlier releases can corrupt a WAL database if a checkpoint and a write of two connections coincide. The store holds a file lock through each commit, which is where automatic checkpoints run, so they do not coincide |

The warnings and options of the pages on guarantees, deployment, operations, configuration and devices
were read again. `cluster recover` needs `--accept-data-loss`, a rollback below quorum needs
`--allow-below-quorum`, a revoked device needs `--replace-revoked`, secrets must have mode 600, and a
node refuses a data directory of another cluster or of an unknown owner. Only `/healthz` and `/readyz`
need no credential. The unsafe defaults were findings 6, 9 and 10.

The deflated residual (d9bbdf9) and the checksums of a node's JSON files (9a7b7d4) kept format version 1.
New code reads the old files; a return to an earlier release was not tried.

## Limits that remain

[Guarantees](../docs/guarantees.md) states each of these. The first two can give a wrong answer.

- A cold start does not detect corrupt values in an etcd database file that still opens, and a single
  node does not in SQLite's. A checksum in each value would.
- A single node does not notice a lost `-wal` file that held only enrollments, updates or one version.
- A power loss on all nodes can need an operator while a node is being promoted. No run met this case.
- A node that has lost both `identity.json` and its marker file needs an empty data directory.
- A node's clock that jumps ahead within the day is served for about a second.
- An agent that cannot read its state forecasts with version 0 or a narrower slice.
