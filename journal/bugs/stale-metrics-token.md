# `metrics-token` printed an invalid token

**Found by.** A model that tested the operator's commands.

**Symptom.** In a directory that had missed `rotate operator-token`, it exited with 0, and `/metrics` refused its output.
It failed for the holder of a named operator token.

**Cause.** It derived the token from the local file, and never asked the cluster.

**Fix.** It asks a node. If none answers, or the node has an earlier release, it uses the file and says so.

**Cost.** One request. Unreachable nodes delay it by up to 2 s each.

**Test.** `tests/credentials/test_metrics_token.py`.
