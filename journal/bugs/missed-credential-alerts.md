# Alerts missed rejections, and outlasted a stall

Found by models that tested operations and devices. With a real Prometheus, a reused secret raised no alert if the node
restarted before the next scrape, nor did a first burst of unknown keys. In `promtool`, `SparsefedNoNewVersion` fired
after a stall of 48 minutes had ended.

**Cause.** The counts belonged to processes, in a cache that each start empties. `increase` ignores a first sample. The
stall rule's range of 15 minutes counted toward its hour.

**Fix.** The counts are per node, in files outside the cache. The rule for bursts compares with the last sample that is
an hour old, or with 0. The stall rule needs a version that is still late.

**Cost.** One unsynced write for each rejection. The counter has lost its label `process`. A new Prometheus reports a
node's earlier rejections once.

**Tests.** `test_rejection_counts_survive_the_loss_of_the_processes`, `tests/operations/alert_cases.yml`.
