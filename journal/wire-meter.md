# The wire meter

The budget covers every byte at the interface, and the smallest model has 9,230 bytes a day: about
four TLS handshakes with their control messages. The meter must never exceed that, and must not waste
it. Measurements are from `experiments/device/link_counters.py`: two network namespaces, TAP
interfaces with MTU 1500 and no offloads, and a relay that drops frames in both directions.

## A reserve for asking the time does not fit

The plan kept a reserve, so that a spent device could ask whether the day had ended. One exchange is
about 1,700 bytes, and must be reserved as 2,000: 22% of the smallest budget, every day.

| Option | Unusable share of 9,230 bytes (computed) | Risk |
|---|---|---|
| A reserve, renewed by a day of uptime | 22% | None |
| Reset when the uptime says that the day has ended | 0 | A gateway with a fast clock renews a whole budget early |
| **Let the bytes expire by uptime, and reset only on the day index** | 0 | A fast gateway clock costs one check-in, whose reply restores the count |

The meter has two kinds of bytes. *Dated* bytes were sent after a reply in the same boot, safely before
that day's end, and stop blocking when the uptime passes that end. *Undated* bytes count for 24 hours
of uptime, or until a reply shows that they are older than its day. A first design carried all bytes
since the last reply into the new day. That includes the whole last contact of every day, a quarter to
a half of the smallest budget, so each undated amount now has its uptime.

The reserve for a lost meter has the same problem. Below 26,000 bytes a day there is none, and a wiped
device waits for a day of uptime.

## Reserving for a reply of unknown size

A reply carries the download, so its size is unknown when the request leaves. Reserving the rest of
the budget would make each power loss during a check-in cost the day. The receive buffer is the real
bound on what arrives after a crash, so the agent fixes it at 16 to 64 KiB, by budget, and reserves
that. The cost is a window of at most 64 KiB, about 1.3 MB/s at 50 ms (computed).

The device cannot stop a first burst, so it relies on the gateway to respect the reported count. Reading
the coordinator with that in mind found a bug: a *repeated* transfer ignored the count, so after a lost
response the free repeat could exceed the wire budget. It is now trimmed.

## Fixed bytes per contact

These were built together, so only their sum is measured: **1,950 bytes** with Ethernet headers, at
378 bytes of payload. The savings are computed.

| Change | Saves |
|---|---|
| Close with a reset instead of a TLS alert and FINs | 2 or 3 packets, about 200 bytes |
| TLS through memory buffers: Finished shares the request's packet | 1 or 2 packets |
| `TCP_QUICKACK` off: the handshake's ACK travels with the ClientHello | 1 packet, 66 bytes |
| No middlebox compatibility, SNI or ticket extension | About 80 bytes |

At real size the rest is 5.8% of the payload in one run (228 kB per contact) and 6.04% in another
(241 kB). The marginal cost is 6.25%, of which 4.6% is data headers and most of the rest is
acknowledgements. Without the 14 bytes of Ethernet per packet it would be about 5% (computed).

## Counting what the kernel does not

`TCP_INFO` has retransmitted bytes, but for received duplicates only a segment count. The meter assumes
that a response is full segments and one short one, and charges every other segment as a duplicate. The
worry was that window-limited short segments would inflate the count. They did not:

| Budget | Packet loss | Responses reset | Meter / interface, by day | Worst day |
|---|---|---|---|---|
| 9,230 | 0 | 0 | 1.028 to 1.030 | 4,725 |
| 9,230 | 10% | 0 | 0.981 to 1.054 | 6,666 |
| 9,230 | 10% | 40% | 0.914 to 1.041 | 8,456 |
| 9,230 | 20% | 40% | 0.923 to 1.033 | 8,767 |
| 100,000 | 5% | 0 | 1.009 to 1.016 | 73,225 |
| 100,000 | 15% | 40% | 0.990 to 0.993 | 94,382 |
| 1,000,000 | 10% | 40% | 1.013 to 1.014 | 890,396 |
| 10,000,000 | 5% | 0 | 1.003 to 1.004 | 7,076,674 |

The meter is low where a closing reset is lost: the gateway then retransmits to a socket that no longer
exists, and no counter sees it. The margin absorbed that in every run. It is the reason why the margin
is a tenth of the smallest budget.

## Reboot loops

Each boot without a meter got one free exchange, and a restored meter knew nothing of earlier boots: 150
boots sent 146,745 of 100,000 bytes.

**A lost meter** now earns each exchange with uptime, at the reserve's daily rate. All boots of a day have
one day of uptime together, so the sum is bounded without any state. The reserve is the whole exchanges in
1% of the budget: 38 at real size, one per 38 minutes. A reserve of one exchange takes a day to earn, so
budgets below 260,000 bytes have none, and get its 2,600 bytes for training.

**A restored meter** looks valid. Two boots with equal files behave equally, so only a wait at *every* boot
bounds all cases. That would be 38 minutes at real size and a day at 100,000 bytes, also for the first
start of a new device, and was rejected. Instead the agent looks for evidence:

| Evidence | Detects |
|---|---|
| The change time of a file in `state/`, which no copy preserves. Inode numbers are reused at once on ext4, and are not stable on FAT | Any file-level copy made after the first start |
| A file beside `state/`. If it cannot be written, no start counts as the first | `state/` as enrollment wrote it |

The same 150 boots now make one connection of 1,323 payload bytes, with lost and with restored state.

What remains is a block-level snapshot, or a writable directory that is restored whole to before its first
start. No local evidence can exist there. The agent makes no contact in the machine's first 60 s, so such
a loop costs at most 1,440 exchanges, 3.7 MB (computed). The ledger serves it one transfer and 8 repeats,
and `status` adds up what the meter has forgotten.

## The other limits of P2

| Limit | Why it stays |
|---|---|
| A transfer expires with its day | Each day is charged only for bytes that can move on it |
| Retransmissions beyond the margin, and packets that no socket sees | The peer and the network send them; no code on the device can refuse them |
| A lowered budget binds from the next reply | The device cannot learn of it without an exchange |
| A gateway reads a refused upload | The unmodified agent meters it. Nothing can limit what a modified client sends |
| One early renewal if most node clocks are wrong | Outside the failure model; see `cluster-time.md` |

## A surcharge on lossy connections

The reserve for a lost meter used to be 2,600 bytes of slack in a 100,000-byte budget. Without it, one of two days at
15% packet loss reached 99,542 bytes, with the meter 3.3% low. We guessed at retransmissions after a lost reset, and
charge 1/14 more, up to one segment, for a connection that shows loss. Eight one-day runs then used 89,501 to 90,846
bytes, against 90,845 to 94,008. Those runs did not reproduce the low count, so its cause is unconfirmed.

## Rules and constants in 0.4.0

| Situation | Behavior |
|---|---|
| The budget is spent | Nothing is sent until the uptime proves that the day has ended. The time between two runs of the agent counts, unless the machine has rebooted |
| No reply since the last boot | Bytes count toward every day that they could belong to, for at most 24 hours of uptime |
| The cluster starts a day before the uptime says that the last one has ended | That day's bytes count until then. A reboot before the new day removes that evidence |
| The meter is lost or a copy | Today counts as spent. Each exchange that asks for the time needs uptime: 38 minutes with a budget of 10 MB, and 24 hours below 520,000 bytes. A proxy with a host name doubles it |
| The first 60 s after a boot, or the meter cannot be saved | Nothing is sent |
| A contact fails | Three retries within 15 seconds (8 more if a node is isolated), then exponential backoff until retries use a tenth of the budget |

The meter holds back 1/32 of the budget for retransmissions (up to a tenth of a small one, and at most
131,072 bytes), and up to 1% for the loss of the meter.

After the end of its day, a repeated transfer gets only the action `check_in`.

So does a check-in whose
`segment_bytes` is too small for its budget, and one with `is_day_end_unknown` whose download fits only into a later day than its own. With `is_day_running`, a check-in's `spent_bytes` also hold if the coordinator's day is later.
