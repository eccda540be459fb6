# The gateway's server

## Problem

A real-size round took 26 CPU seconds against Flower's 18, and the gateways took 17.6 of them. A
Python profiler had shown a flat profile, so we had blamed the interpreter. `perf` by library showed
something else: a quarter of the gateways' time was in the system's `libcrypto`.

Debian 12 has OpenSSL 3.0, whose AES-GCM ran at 1.7 GB/s here. The wheel of `cryptography`, which we
already needed for certificates, has OpenSSL 4.1 with the VAES code: 7.2 GB/s. A round encrypts 5.3 GB.

## Choice

pyOpenSSL directly on the non-blocking socket, with httptools for the request head. No asyncio
transport can use pyOpenSSL, so aiohttp had to go too. The blob transport uses the same stream.

Medians of 3 alternating runs of `bench round` on an idle 32-core VM. The second column also has a
faster merge kernel, a lighter load generator and etcd on one thread.

| | 387b357 | f544794 |
|---|---|---|
| Updates per second | 1,262 | 1,623 |
| Gateways, CPU seconds | 17.6 | 15.5 |
| etcd | 3.1 | 2.3 |
| Leader | 3.6 | 2.7 |
| Replicas | 1.85 | 2.2 |
| Total (Flower: 17.8) | 26.3 | 22.8 |

## Each change by itself

On a busy machine, where whole rounds varied by 15%:

| Change | Result | Kept |
|---|---|---|
| pyOpenSSL and httptools for devices | Of the gateways' samples, the cipher fell from about 3 s to 0.5, and the interpreter from 5.5 s to 4.5 | Yes |
| The same for blobs, 840 MB, both ends | 0.77 to 0.98 s against 1.12 to 1.87. The receiver alone got slower, because it returns to Python for each 16 kB record | Yes |
| etcd with `GOMAXPROCS=1` instead of 2 | 2.6 and 3.1 s against 3.7 and 3.9 | Yes |
| Also `GOGC=400` and a backend batch of 1 s | 2.5 and 2.7 s, and 100 MiB more | No |
| Sending 4.4 GB record by record under `TCP_CORK` | 3.4 to 3.9 s | Yes |
| Without `TCP_CORK` | 4.6 to 5.4 s | No |
| Through a memory BIO, in writes of 64 or 128 kB | 4.7 to 6.8 s. We expected fewer system calls to win, but the copies cost more | No |
| A handshake with OpenSSL 4.1 instead of 3.0 | 0.38 ms against 0.31. `SSL_MODE_NO_AUTO_CHAIN` changed nothing | |
| Handshakes in bursts of 32, and large sends grouped apart from the Python steps, for the caches | 3% of the gateways' time | No |
| Higher trim and mmap thresholds of `malloc` | A fifth fewer page faults in the gateways, no measurable time, 130 MiB more | No |

## What is left

Of a gateway's time, the kernel's TCP path takes about a quarter, handshakes 15%, and the interpreter
30%, in 1,400 calls per contact with none above 3%. Skipping the read before an upload would save
perhaps 0.3 s, but a verdict could then rest on settings that an operator has already changed.

## Faults that the independent check found in the first version

- With OpenSSL 3.6, a write to a reset connection leaves an entry in the thread's error queue, and
  the next healthy connection fails on it. Before 4.1, `SSL_OP_NO_TICKET` still sends TLS 1.3 tickets,
  and pyOpenSSL cannot set their number. A node refuses an OpenSSL before 4.0. Flower pins `cryptography` 50, which has 4.0.
  Accepting its two tickets (158 bytes) **failed**: the meter counts their segment as a duplicate, and charged up to twice the
  interface's bytes. With that release, a node sets `NumTickets = 0` through `OPENSSL_CONF`.
- A connection could not be evicted once it had sent one byte, and the blob port gave an
  unauthenticated connection an hour.

## The miss

The checked commit takes 21.1 to 25.3 CPU seconds against Flower's 18.7, so the goal is still missed.
We saw no remaining change that is worth more than a second by itself.

## Own code against libraries

Medians of 3 on a busy machine. A server's cost per contact with an upload of 85 kB (`experiments/cluster/tls_servers.py`):

| Server | CPU ms with 40 kB down | With 885 kB | KiB per open connection |
|---|---|---|---|
| `TlsStream` | 1.05 | 1.65 | 13, 12 |
| aiofastnet | 1.19 | 2.50 | 122, 343 |
| uvloop | 1.26 | 4.44 | 202, 1,217 |

Sending 530 MB takes 0.66 CPU seconds in blob frames and 1.23 with aiohttp. A call of `WorkerPool` takes 0.1 ms, and a result of 130 MB
0.8 s (single runs). pebble needs 1.5 ms and 6.4 s. `ProcessPoolExecutor` needs 0.4 ms and 0.8 s, but its future was still running
5 s after its worker had been killed during a result. All three stay.
