# No contact without its worst case

**Problem.** Two kinds of accepted budgets could be exceeded at the interface: one below 14,000 bytes behind a proxy or a load balancer,
and a stored or a site's one below 7,000. The smallest model's default is 9,230. [An earlier attempt](bugs/tiny-budgets-lack-slack.md) reserved
everything, and was reverted because 9,230 bytes then never trained behind a load balancer.

| Option | Result |
|---|---|
| Refuse every budget below 14,000 | Not built: the model of 15,000 parameters must still fit its 9,230 bytes, and a direct device holds them |
| Segments of 240 bytes and 16 retransmissions (the earlier attempt) | Holds, but 0 updates at 9,230 bytes behind a load balancer |
| Segments of 96 bytes for every peer (also tried earlier) | Halves the updates of direct devices |
| **96 bytes only for a peer that is no gateway, below 14,000 bytes** | Holds, and trains daily at 9,230 bytes |

The segment size is announced in the SYN, and only the SYN-ACK shows the kind of peer. A process therefore closes its first connection to a load
balancer and connects again. The gateway still plans for 240 bytes, so the check-in reports the difference as unavailable, as it does for IPv6.
No message changed. Below 7,000 bytes, a failed handshake alone can exceed the budget, so the device sends nothing and logs why.

**Check.** An uplink cut of 17 s behind a load balancer, through all 16 retransmissions, at 9 offsets, over IPv4 and IPv6. The most bytes at the
interface were 3,206 of 7,000, 8,095 of 9,230 and 9,612 of 13,999.

**Cost.** Updates of one device with 15,376 parameters in four days, one run each:

| Daily bytes | 7,000 | 8,000 | 9,230 | 12,000 | 13,999 | 14,000 |
|---|---|---|---|---|---|---|
| Direct, before and after | 4 | 5 | 8 | 12 | 12 | 12 |
| Behind a load balancer, before | 4 | 4 | 5 | 8 | 8 | 8 |
| Behind a load balancer, after | 0 | 0 | 4 | 4 | 6 | 8 |

A model that tested this found the cost larger. In eight days at 9,230 bytes behind a load balancer, updates fell from 16 to 8, and with a host name and a daily
reboot from 8 to 0 (6 at 10,000 bytes). Accepted budgets of 7,000 and 8,000 bytes silenced devices behind a proxy, so a change of the budget now requires 9,000. Over IPv6, a first boot
behind one needs up to 12,000, which is open.

A device that makes no contact cannot learn of a raised budget, and 8,000 bytes silenced one behind a proxy. So `configure` accepts no less than 9,000: a
renewal through a proxy with a name reserves 8,692. Over IPv6, a first boot failed at 9,230 bytes, and passed at 11,000, or at 12,000 with the longest factory key.
Adopting the budget of a credential with a later day was written and removed: after a
restore has lowered the day index, an old credential looks newer, and would raise the budget at every start.

## Days that end early

After a reboot of all nodes, a wrong clock step equals a missed downtime, so [the coordinator cannot decide](bugs/wrong-clocks-renew-budget.md). A device that
stayed up can: its uptime is exact. The meter keeps the day's end as its first reply named it, and counts that day's bytes until then. The check-in says that its
day is still running, because the gateway would otherwise size the first download for an empty meter. In a test with a budget of 60,000 bytes, a true day had
97,984 before, and holds now. The first version took a kill during a contact for a reboot, and lost that end.

| Not chosen | Reason, by reading |
|---|---|
| Keep every later day 24 hours apart as well | A device whose first reply came from clocks that were behind would be offset from the cluster's days for months, and lose about half of its contacts |
| Keep the evidence across a reboot | The saved uptime is only a lower bound, so a device that is off at night would never be renewed on time |
| End a day of over 24 hours of late downtime at once, now that devices hold their bytes | The ledger, and devices that rebooted too, would be renewed twice by a wrong step of 25 hours |

**Open.** The ledger, and a device that rebooted with the nodes, are still renewed early once. A late downtime of over 24 hours still delays a renewal.

`init` refused less than 9,000 too at first, which broke a documented budget that direct devices can use. A new cluster has no working device to silence, so it accepts 7,000 again.

## Rules and constants in 0.4.0

No counter sees the packets that arrive after a close. The agent waits until its close is acknowledged, if the budget pays for that.
Otherwise the meter charges the most that can follow: the receive window, the retransmissions of one segment, and a reset for each
packet. So does a proxy's error page of unknown length. Until a gateway is authenticated, the window fits the rest of the budget.

The agent never spends the bytes that retransmissions can take: those of a gateway, which its SYN-ACK shows, or 16 from a
load balancer or a proxy. With a small budget it asks for smaller segments, and sends fewer values if an update does not fit.

| Daily budget, bytes | Segment, bytes | A gateway's retransmissions | Left unspent, bytes | With another peer |
|---|---|---|---|---|
| 7,000 to 13,999 | 240; 96 with another peer | 3, for 1 s | 1,876 | 3,968 |
| 14,000 | 240 | 3, for 1 s | 1,876 | 6,272 |
| 40,000 | 681 | 3, for 1 s | 3,199 | 13,328 |
| 100,000 | 1,448 | 4, for 2.6 s | 7,100 | 25,600 |
| Each further 25,000 | 1,448 | One more, for twice as long, up to 60 s | 1,600 more | 25,600 |
| From 400,000 | 1,448 | 16, for 60 s | 26,300 | 26,300 |

Over IPv6, a device leaves a further tenth of its budget, at most 2,000 bytes. Until a device has authenticated, a gateway process uses
the smallest budget that it has served.

Transfers on the wire:

A transfer is a day, an increasing number and a list of **parts**, each a byte range of the difference between two
versions of one shell. A device repeats its transfer number until it has a whole reply, and gets the rest free of
charge. After the day's end, a repeat gets only the action `check_in`, and the device uses the next number.
With `is_day_running`, a check-in's `spent_bytes` also hold if the coordinator's day is later.
A check-in whose `segment_bytes` is that of a smaller budget also gets only that action, and the device connects again
with larger segments. If such a reply changes its budget, a repeat keeps its number.
