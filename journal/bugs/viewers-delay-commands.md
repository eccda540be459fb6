# Many viewers delayed commands and moved the leader

**Found by** a model that tested access. Repeated with 40,000 devices on three nodes, with viewers that request one path of the
leader without a pause, and a change of the settings each second:

| Path | Viewers | Longest command before | Changes of leader before | Longest command now |
|---|---|---|---|---|
| `/` | 1 | 0.19 s | 0 | 0.17 s |
| `/` | 300 | 21 s | 1 | 0.22 s |
| `/?view=sites` | 300 | 15 s | 1 | 0.27 s |
| `/v1/status` | 300 | 5 s | 0 | 0.17 s |
| `/v1/devices/0` | 100 | 20 s | 1 | 1.9 s |

One run each, on 3 shared cores. The leader no longer changed, and no viewer got 503.

**Cause.** The operator listener shares the leader's event loop, and started every request at once. Each step of a command or
of a lease renewal then waited for all viewers' work.

**Fix.** Pages, and API reads with a viewer's token, take one of two slots. A slot is freed after 0.5 s, so that requests which
wait for a scan or a quorum do not stop the others. A request whose client has left is skipped.

**Cost.** Viewers wait for each other: 300 got 27 to 50% fewer answers in the same time. During an outage, a node serves about four
pages a second. API reads with an operator's token are not limited, because commands make them.

**Tests.** `tests/operations/test_viewer_queue.py`.
