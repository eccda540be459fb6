# The operator interface

Timings are single runs of `python -m experiments.operations.time_commands 40000` (3 nodes, real-size
model) or of the function named, on a 32-core AMD EPYC VM with a load average of 26 to 155 from other
work. Treat differences below 2x as noise.

## Credential: a token, not a client certificate

The dashboard must open in a browser and Prometheus must scrape, so the listener uses a bearer token.
Browsers attach Basic credentials to cross-site requests, so Basic opens only the read-only page.
Prometheus gets an HMAC of the token that opens only `/metrics`. The middleware denies by default,
so a route that another package adds is protected too.

## Enrollment

An ID maps to a device number through one more key. A transaction enrolls 1,000 devices and compares
only the control record, which every enrollment rewrites. A rerun of an inventory skips revoked
devices: otherwise it would silently readmit a stolen one.

The first version took 21 s for 40,000 devices. The wrong guess was etcd: the cluster's share was
3.1 s, and creating 200,000 files and directories took 14.9 s.

| Writing 20,000 directories | Two runs |
|---|---|
| One thread | 12.8 s, 26.0 s |
| Four threads | 33.0 s, 44.8 s |
| Four processes (chosen, up to eight) | 4.9 s, 6.9 s |

With processes the whole command took 12.9 s. 1,000,000 devices through the client took 114 s and
139 s. Repeating that enrollment, which only reads, took 94 s and 100 s, so the cost is in the point
reads. That was left: it happens once per fleet.

Revoking 40,000 devices with one transaction each took 22 s. Batches that are halved after a
conflict with a gateway take 6 s.

## Fleet totals: a scan, not counters

Counters that gateways maintain would add a contended key to every transaction. A scan of the device
records adds nothing to that path. It takes about 0.4 s for 40,000 devices and 21 s for 1,000,000, and
its result is reused for 20 times its duration. At first, `status` failed at 1,000,000 devices,
because its retries ended before the scan, and each retry started a scan on another node. It now
prints the rest at once.

## Listing and enrolling a million devices

`status --silent` took 91 to 114 s. etcd 3.4 visits every key up to a range's end to count them, even
with a limit, so reading pages of 4,096 records was quadratic. The old and the new code ran at the same
time on the same 10 shared cores, once each:

| 1,000,000 devices | Old: wall, CPU of the three etcd members | New |
|---|---|---|
| `status --silent`: ranges that end at the page's last key, and no width lookup for ASCII cells | 73 s, 90 s | 34 s, 19 s |
| New enrollment: unchanged | 78 s, 109 s | 100 s, 114 s |
| Repeated enrollment: consecutive records are read as one range | 75 s, 86 s | 76 s, 71 s |

The second row shows the noise. Not transposing the table with `zip(*rows)` then cut its formatting
from 4.4 s to 1.9 s of CPU. The node now also filters by site and state; that was not timed.

Enrollment has no hot spot. Overlapping the lookups of one batch with the commit of the previous one
might give 1.4x, by estimate. It needs larger requests and a chain of control revisions to keep IDs
unique, which is not worth it for a step that happens once per fleet.

## Quality reports

The first design read the error ratio from a device's last contact. A simulated fleet showed the
mistake: devices report every 6 hours, and later check-ins erased the value, so only 126 of 1,771
active devices had one. The record now keeps the latest report with its version.

Successive scans see the same report. A time cursor would have to be shared between leaders, so the
history keeps the largest sample of each version and tier instead, which is idempotent. It loses the
reports of stragglers that arrive after the others have moved on.

Pooling an equal number of versions per chart point ended in a false jump from 0.72 to 0.93, because
the newest versions have few reports. It would have prompted a rollback. Points now pool an equal
number of reports.

## Retries of changes

The client repeats a request on the next node after a timeout, and a paused node may still apply the
first attempt later. A rollback therefore names the version that the client saw, and a settings
change names the revision of the control record. Without the latter, `pause` and then `resume` could
end paused.

## The commands' times before the record log

Local nodes on a busy machine, with devices that are enrolled but idle, recorded at `d9c85936` and `b970beb1`. Times include the interpreter's start.
The scripts are in `experiments/operations/`.

| Command | 40,000 devices | 1,000,000 | Script, and runs |
|---|---|---|---|
| `configure --site` | 3.2 to 5.2 s | 4.3 to 4.6 s | `time_fleet_changes.py`, 3 |
| `replace-model` | 5.6 to 7.9 s | 4.9 to 7.1 s | The same |
| `replace-device`, `token create`, `token revoke` | 0.6 to 1.1 s | 0.8 to 1.0 s | `time_credentials.py`, 3 with 40,000 devices on an idle machine |
| `rotate operator-token`, `rotate cluster-secret` | 0.9 s, 2.1 s | 2.0 s, 2.7 s | The same |
| `rotate certificates` | 21 to 23 s | 74 s on separate 4-core nodes | The same |
| `backup` | 12 to 14 s; up to 22.5 s during a round | Not run | `time_backup.py`, 3 with 40,000 devices |
| `restore` | 16 to 23 s | Not run | The same |

The backup of 40,000 devices has 861 MB, with two real-size rounds of 5,000 updates.

## Rules and constants in 0.4.0

The order of changes:

| Status | The later change | What to do |
|---|---|---|
| 409 | Gave the same device, token, node, setting, secret or model another value. Also after a restore, or after more than 1,024 changes (128 during a large enrollment) | Decide again. An earlier attempt may have taken effect before that change |
| 412 | Any other, except between enrollments of different devices (not `replace-device`), and between revocations, quarantines and releases of different devices | Repeat the request with the response's `Sparsefed-Last-Change` |

A request without the header is ordered from the start of its connection, or from the previous request on it. After a
conflicting change since then, it gets 503 and changes nothing: repeat it. The response to such a request closes the
connection. It gets 409 for a change after its arrival, and never 412. A proxy that ends TLS hides a delay before it.

An error's plain-text body names the cause. The status is 400 for an invalid request, 401 for an invalid token, 403 for an insufficient role, 408 for a body
that takes over 60 s, and 413 for one above 1 MiB.

| Status | The later change | What to do |
|---|---|---|
| 409 | Gave the same thing another value, was a restore, or was one of over 1,024 (128 during a large enrollment) | Decide again. An earlier attempt may have taken effect |
| 412 | Was any other. Changes of different devices can pass each other | Repeat the request with the response's `Sparsefed-Last-Change` |

The limits of `cluster.toml`:

This file and a
scenario may have up to 1 MiB, and a manifest 32 MiB. Each may have 32 levels of nesting and integers of 256 bits.
