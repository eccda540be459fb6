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

**Question for a 32-core VM:** with three nodes on a core each, which share of the peak remains at three and five times the capacity, and where
does the gateway's time go? Eight shared cores cannot generate 50,000 connections a second beside the nodes.

The load is open-loop, with 1,625,000 parameters. 50 contacts/s upload generated updates, and the rest are deferrable downloads that behave like agents of 0.4.0:
one hedge and four attempts, so five connections for each contact that is not served. The host's speed varied by a third between runs, so shares are of each run's own peak.

### What a connection costs that is not served

CPU time of one Python process on loopback, on a busy machine, two or three runs each. A served contact costs its node about 1,000 µs.

| Treatment | µs | Connections of a contact |
|---|---|---|
| `socket.accept`, a peek, and a close after the client's reset | 17.5 to 18.7 | 5 |
| The same without the Python wrapper of the socket | 14.6 to 15.3 | 5 |
| The same with a bare descriptor, and `ctypes` for the peek | 15.1 to 15.5 | 5 |
| Without the peek | 12.5 to 13.4 | 5 |
| A reset at once | 21.9 to 22.3 | 4 |
| 7 bytes of a TLS alert, and a reset | 27.7 to 29.2 | 4; 2 for an agent that knows the alert |

So the alert, which was the obvious signal, was not built: it is the dearest treatment, and released agents answer it with their next connection.

**The first attempt failed.** It emptied the kernel's queue in every iteration, classified each connection once, and dropped the wrapper (`b740c05e`). One run kept 55% of the peak at
three times and 18% at five times, with 90% and 34% of the turns. Accepting and closing took 52% and 81% of the gateway, 33 µs a connection, because at its limit
it closes connections whose clients still wait. Even 13 µs would be a third of the core at five times. No code in the process can reach the goal.

### Dropping in the kernel

An agent's ClientHello is the last packet of TCP's handshake, so the listening socket's filter sees the mark before a connection exists. `hello_filter.py` drops a share of
them, and `shedding.py` sets that share four times a second. Dropping SYNs is simpler but has no priorities, so it is kept for an overload of unmarked connections.

Alternating runs, with phases of only 15 to 17 s:

| | `e6d7c404` | `6d7fc561` |
|---|---|---|
| Peak, contacts/s | 3,147, 3,254 | 2,797, 3,167 |
| At three times, % of the peak | 42, 39 | 94, 85 |
| At five times | 41, 46 | 86, **79** |
| Turns acknowledged at three and five times, % | 61, 61 and 36, 51 | 100, 100 and 99, 100 |
| Gateways' cores at 2,730 offered | 2.43, 2.38 | 2.48, 2.34 |

The first of the three pairs is left out, because both ramps stopped early, at 841 and 1,967 contacts/s. Its new code then served 2,296 of 5,901 and 2,204 of 9,835.

Single runs at `8b3a3ad6`:

- The reproduction, unchanged, with 35 s at three times: 2,382 of a peak of 2,610 (91%), every turn, and a p99 of 0.6 s in the fifth 10 s after the load fell. 7,502 updates were exact.
- With unlimited retries, a backlog of 147,000 fell to 63,000 within 50 s at 70% load, with a goodput above the earlier peak and 99% of the turns. During the overload
  itself it served 67%, while the generator was 2.7 s late.

### What still stands in the way

**Loopback flatters the filter.** There the sender's core pays for receiving a packet, and a dropped ClientHello is sent again three to seven times. With a veth for each node, and RPS that
puts its packets on its one core (single runs side by side, 240,000 devices, which cap the rate at five times):

| | Three times, % of the peak | Turns, % | Five times | Turns, % |
|---|---|---|---|---|
| `e6d7c404` | 42 | 15 | 36 | 23 |
| `8b3a3ad6` | **50** | **71** | 83 | 99 |

So the goal is missed where one core also handles every packet. The 50% is not explained, and no profile of the kernel was taken. It fell in the 27 s in which the backlog was growing,
when most attempts are young and retransmit most often. An earlier run of this kind, whose ramp met the nodes' compilation, served 1,338 and then 759 contacts/s. Separate machines were not tried.

The retransmissions also cost a shed device up to 7 kB for five attempts, by calculation. They are its own packets, which the meter counts, and only budgets of 1 MB have the mark.

**Not measured alone:** the deferrable hedges, the pause of 15 to 30 s after a second timeout (three connections instead of five), and the dropping of SYNs for agents of 0.3.1.
The load above has none of them. A fleet without marks has no priorities, so its turns share the losses.

**A leader fault at the peak still sheds contacts.** `bench fleet --fault pause-leader --parameter-count 1625000 --device-count 200000 --contacts-per-second 1000 --duration-seconds 27
--gateway-count 2 --process-count 4` on 14 cores, beside the runs above:

| | Shed, % | Retries | p99 of the next 10 s | CPU ms a contact |
|---|---|---|---|---|
| `e6d7c404` | 46, 25, 25 | 33,919, 18,103, 18,813 | 14.6, 7.2, 11.2 | 4.43, 3.97, 3.79 |
| `6d7fc561` | 27, 23, 23 | 26,028, 13,574, 10,105 | 17.0, 6.5, 6.5 | 4.32, 3.85, 3.64 |

Every contact there is a turn, so nothing can be deferred, and the generator was 0.4 to 1.2 s late. The two causes in [the standby's entry](standby.md) are still not separated.
