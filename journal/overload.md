# Overload

A gateway answers 503 before it reads a payload, but after the TLS handshake. When all devices
connect at once, it accepted up to 4,096 connections per loop iteration, and spent its time on
handshakes of requests that it then refused or that timed out.

Single runs of `sparsefed bench round` with `--concurrency` equal to `--update-count`:

| Accepts per iteration | Devices | Updates/s | Peak at that commit | Retries | Node RSS, MiB |
|---|---|---|---|---|---|
| Up to 4,096 | 20,000 | 454 | 936 | 123,292 | 3,063 |
| 8, with a kernel queue of 1,024 | 15,000 | 796 | 1,088 | 11,256 | 2,435 |
| 8 | 40,000 | 920 | 1,153 | 72,633 | 4,030 |
| 2 | 40,000 | 897 | 1,223 | 77,036 | 4,276 |

With 3, 8 and 24, an ordinary round ran at 1,087, 1,088 and 1,010 updates/s, so the limit costs
nothing. Open-loop arrivals at twice the peak rate now run at 1,311 updates/s in 2.0 GiB.

The guess that 2 instead of 8 would cut the memory was wrong: the two are equal within the noise,
and the last run had a busy host. The goal of 80% of the peak is missed, and the cause of the 4 GiB
was not found. The likely one is open connections, with up to 162 KiB of TLS buffers each, which
nothing limits.

## A queue before the handshake

The kernel's queue was the wrong place to wait. It drops what does not fit, and the clients'
retransmission timers then leave the server idle at the end. Now a gateway accepts every connection at
once, up to 16,384, and keeps it in a queue of its own, without TLS state. It skips those whose device
has given up, which `TCP_INFO` shows. At the limit, it closes the connection that has been idle longest.

Single runs with 40,000 devices on a busy machine, where the ordinary round ran at 1,100 to 1,200:

| Variant | Updates/s | Retries | Node RSS, MiB |
|---|---|---|---|
| Handshakes start while fewer than 256 requests wait for the stores | 698 | 75,079 | 2,771 |
| The same, with a load generator that does not use aiohttp | 1,160 | 42,526 | 2,220 |

So much of the earlier miss was the load generator's: with 3,300 sessions per process, its own event
loop ran into the timeouts. Of the remaining retries, 16,231 were 503s after a handshake, because
handshakes ran ahead of their requests. Handshakes younger than a second therefore count as load too.
A count of open connections would not do, because slow devices keep theirs for minutes.
[Performance](../docs/performance.md) has the result.

## Priorities before the handshake

In a storm, the connections of devices that had a turn waited, and timed out, in one queue with the returning ones. The gateway learns who is calling only after the
handshake, which is the cost that it must shed. So the device says it in the ClientHello.

| Signal | Result |
|---|---|
| A second port | Not built. Every load balancer and firewall would need it |
| The segment size, the source port or the IP header | Not built. They cost no byte, but routers rewrite them |
| A mark on the urgent connections | Not built. Agents of 0.3.1 would lose their turns to new ones, and any client could claim it |
| **An ALPN name on the connections that can wait** | 8 bytes, only in large fleets with large budgets. The gateway already peeked at each socket |

Deferrable connections get 640 of the 960 requests that a gateway lets wait, so the others find room at once.

`experiments/cluster/short_storm.py`: one node on one core of a busy machine, 162,500 parameters, 100 contacts/s, and 14,400 devices that boot within 10 s and ignore
the boot spread. That is about three times what the node serves. The runs alternated, and the load generator was up to 1.7 s late in them.

| Marks | The others' updates, % | Failed attempts of a returning device | 99% are current after, s |
|---|---|---|---|
| None | 35, 45, 56 | 2.1, 1.8, 1.9 | Not within the run, 27, 26 |
| On downloads and returning devices | 86, 82, 91 | 2.2, 1.9, 1.4 | 29, 25, 22 |

The aim is 90%. The rest found their round closed, probably because their requests share batches and the core with the admitted deferrable ones.
With the boot spread and 9,600 devices, the node kept up, and the others lost nothing with or without marks (one run each).

## A collapse that was the load generator's

On [separate machines](separate-machines.md#the-record-log-on-separate-machines), three nodes that serve over 3,000 contacts/s served 1,000 of 5,500. We suspected handshakes
of requests that were then shed. Scaled down: one node on one core of a busy machine, `bench fleet` on five others, 200,000 devices, 1,625,000 parameters, a tenth training.
Single runs, with the contacts that were answered in the second round of 20 s:

| Load generator | Offered a second | Answered a second |
|---|---|---|
| Retries without limit, at most 5 s apart, and a timeout of 30 s | 1,500 | 298, and it was stopped in the third round |
| The agent's schedule and timeouts, and a bound on its sockets | 800 | 489 |
| The same | 1,200 | 870 |
| The same | 1,500 | 646 |

The first had 73,000 sockets, and spent 82% of its time in `connect`: once the even ephemeral ports to an address are in use, Linux scans them all in each call.
The last three differ by the machine's other load and by the node's compilation of its scan, and not in the order of their rates.

**The gateway was not changed.** At 1,200 offered it accepted 3,200 connections a second, shed no request after its handshake, and answered 0.8 to 1.3 requests for each
handshake; a contact has 1.1. The 0.8 was while the load generator sent its ClientHello late: a silent connection does not count as load.
At 1,500, accepting and closing took about a tenth of a gateway. The retries' packets remain, and on separate machines they also cost the tunnels' CPU.

A contact now fails after the agent's four attempts, and its device returns after 180 s. `failed_contact_count` has those, and their latency is only a lower bound.

## Rules and constants in 0.4.0

| Limit of one gateway process | Value | Past it |
|---|---|---|
| Request line and headers | 8,192 bytes | 400 |
| Time without progress | 60 to 120 s, or less with small budgets; 900 s between requests | The connection is closed |
| Time for a request to arrive | 60 s, plus 1 s for every 250 bytes received | 400 |
| Requests of one device | 4 | The connection of its oldest one is closed |
| Handshakes, and requests that wait for the stores | 960; 640 for a deferrable connection | New connections wait, without a handshake. Once one has waited for 0.5 s, the newest go first |
| Requests that have arrived and await their reply | 2,048; 1,024 for a check-in without a pending update | 503 |
| Payloads of uploads in progress | 128 MiB; check-ins are exempt | 503 for an upload that has been incomplete for 5 s, outside the oldest 64 MiB, or else for the new one |
| Open connections | 16,384, or 75% of the limit on open files | One that has waited for 0.5 s is closed, or else the longest idle one, or else the new one. A device that is training keeps one connection until its deadline |

In a fleet with a `boot_spread_seconds` and a budget of at least 1 MB, an agent without a pending update marks a connection as **deferrable**
if its contact is booked as a download, or is overdue after a boot. It offers the ALPN protocol `d`, for 8 bytes. A gateway serves all other
waiting connections first, and closes deferrable ones first. Agents of 0.3.1 mark none.

## The collapse at three times the capacity

**Question for a 32-core VM:** with three nodes on a core each and seven cores of load, which share of the peak remains at three and five times the capacity, and where
does the gateway's time go? Eight shared cores cannot generate 50,000 connections a second beside the nodes.
