# A gateway that handles requests in batches

## Problem

A contact cost 3.7 to 5.0 ms of CPU against a limit of 0.65, and the gateways had 60% of it. Their profile was flat, and half of it was
the interpreter: each request had a task, two timeouts, an interim timer, two futures and a chain of six coroutines.

## Design

- One epoll holds all device sockets. One callback reads the ready ones, and then parses and authenticates them. Under load, polls are
  up to 50 ms apart, so that each stage runs for several connections in a row.
- One task reads a batch's records and decides its requests. Its source of differences raises an error instead of waiting. That request
  then repeats its decision in a task of its own, so a slow difference still delays no other request. Credentials have a task too.
- `protocol/binary.py` compiles one function per record type and direction, at its first use.
- We kept pyOpenSSL's public calls and Python's `socket.accept`. Their own Python code is about 3% of a gateway.

## Result

Both aims are missed. All runs at `005e93b`, which has the record log too; [Performance](../docs/performance.md#coordinator) has the method.

| | Runs | Baseline | Ratio of medians | Aim |
|---|---|---|---|---|
| A contact with training, ms | 2.92, 3.29, 2.91 | 0.3.1: 4.74, 4.66, 4.98 | 0.62 | 0.4 |
| Without training, ms | 2.74, 2.95, 2.77 | 0.3.1: 2.93, 3.00, 2.99 | 0.93; 0.58 of its contact with training | 0.25 |
| The round, updates/s | 1,369, 1,313, 1,412 | Flower: 257, 285, 287 | 4.8 | 10 |
| The round, CPU s | 26.6, 27.5, 24.8 | Flower: 19.4, 17.5, 17.4 | 1.5 | 0.8 |

At 400 contacts/s, the processes other than the gateways take 1.3 ms a contact with or without training, so their cost follows the time and
the batches. That alone exceeds the second aim. Without training the gateways gain only 14%, and the storage processes take twice the
released time, probably because every batch now writes a blob of records. Ten times Flower leaves 1.75 s for a round, of which the
publication takes 0.9. The round's earlier 23.0 s, with two gateways per node and without the log, suggest that twelve gateways cost CPU.

## Each change by itself

*Busy* is 4 cores of a machine whose speed varied by a factor of 2. Single runs, unless a row says otherwise.

| Change | Result | Kept |
|---|---|---|
| Batches, the codec, the screening kernel and the pacer, before the record log | 400 contacts/s: gateways from 3.04 to 1.79 ms a contact, all processes from 4.98 to 3.36. Round: gateways from 17.0 to 13.8 s | Yes |
| Pauses between polls | Not measured by itself | Yes |
| The generated codec (busy, best of 3) | A check-in decodes in 9.8 µs instead of 16.3, and a reply encodes in 9.9 instead of 19.1. An agent's peak RSS: 61.3 and 62.0 MB against 61.5 twice. All 42 types would keep 90 kB more | Yes |
| Small integers inline in that code | Within the noise, and more code for an agent to compile | No |
| A kernel for the screened prefix of an update (busy) | 30 µs instead of 166, for a large or sampled update. 0.9 s more to compile | Yes |
| The pacer ignores lulls (busy, 150 contacts/s, with the row above and faster decisions) | 101 batches in 20 s instead of 192. etcd 5.0 s instead of 7.2 | Yes |
| Batches of 48 instead of 192 at real size | 1,154 updates/s instead of 786 to 1,033. So transferred bytes now count as arrivals | Yes |
| Four gateways instead of two, in the round | 1,082 updates/s for 25.8 s, against 1,190 for 23.0, before the row above | Yes: with two, bursts waited on 8-core nodes that were 70% idle |
| No steering, and 20 load processes; blobs in memory | 1,033 and 1,001 updates/s: neither is the limit | No |
| OpenSSL without chain building, with one cipher, or keeping its buffers (`experiments/cluster/handshake_options.py`) | At most 7% of a handshake | No |
| Handshakes in groups of 1, 8 and 32 (the same script) | 498, 449 and 389 µs | Yes |

## Wrong guesses

- We expected the requests to dominate. Once they were cheap, the batches did: on the busy machine one cost as much as a hundred
  requests, in etcd calls and blob writes. After a gateway had decided a batch, the pacer took the gap in arrivals for their end, and
  half of all batches had under ten requests.
- Pausing by `remove_reader` and `add_reader` looked free. But Linux visits every socket of an epoll that is added to another one. With
  thousands of open connections that took 12% of a gateway, and the sweeps for timers 9%. Now a timer polls between pauses, and only
  one sweep a second visits idle connections. We did not repeat that profile.

## Overload

The queue before the handshake was first in, first out. Under lasting overload its head is then always a device that is about to time
out, and that handshake is wasted. Now the newest go first once the oldest has waited 0.5 s. One gateway, 12,000 devices that arrive at
4,000 a second with a fixed timeout of 1.2 s, one concurrent pair of runs:

| Order | Updates/s | Failed attempts | Gateway CPU, s |
|---|---|---|---|
| Oldest first | 326 | 115,384 | 33.9 |
| Newest first after 0.5 s | 503 | 60,643 | 20.6 |

At the limit on connections, a gateway used to close the longest idle one, which is that of a device that is training. It now keeps one
such connection per device until the deadline. A query for a verdict has the higher limit of an upload. A device that has lost its
connection in mid-round still waits with the new ones: nothing in a ClientHello tells them apart.

## What stands in the way

Shares of a gateway's main thread in a sampled profile, on the busy machine:

| | `bench fleet`, 1,625,000 parameters | `bench round`, real size |
|---|---|---|
| OpenSSL's reads, with the handshake and the kernel | 27% | 17% |
| Its writes | 3% | 31%, a fifth of it for replicas |
| Decisions, with validation and screening | 20% | 12% |
| Reading, applying and writing records | 13% | 7% |
| Parsing and authentication | 9% | 10% |
| Accepting, polling, encoding, etcd's client, the event loop | 28% | 23% |

No Python function has 2% by itself. About 40% of a handshake is X25519 and Ed25519, whose fixed-base code in OpenSSL is portable C.
Only another transport would remove it, and a pre-shared key has no forward secrecy.

## The roofline at `005e93b`

The limits follow from the byte counts and these rates, which were measured alone on a busy machine.

| Stage | Work | Rate | Limit, core-seconds | Measured |
|---|---|---|---|---|
| AES-GCM | 6.5 GB, replication included | 7.2 GB/s | 0.9 | |
| Handshakes | 5,000 | 0.38 ms | 1.9 | |
| Socket and page cache copies | 7.8 GB | 5 GB/s (assumed) | 1.6 | |
| SHA-256 and validation | 0.42 GB | 1 GB/s (assumed) | 0.4 | |
| Gateways and replicas | The four rows above | | 4.8 | 20.8 |
| Device records (measured: etcd) | 10,000 reads and writes | 60 µs per pair, without the cost per call | 0.6 | 2.1 |
| Merge and publication | 368 million values | 2.5 ns within the L2 cache, plus 0.35 s | 1.3 | 3.7 |
