# When a new release's formats may be used

## Problem

0.3.0 has formats and rules that 0.2.0 cannot follow, and a cluster must upgrade one node at a time. 0.2.0
has no check of a cluster's release, so any refusal must come from code that it already has.

## Options

| Option | Result |
|---|---|
| Ask the running nodes for their versions | Rejected: a node that is down returns with 0.2.0 |
| Read every member's registered release at each use | Rejected: the answer can turn false after gated data exists, and nothing stops the node that made it so |
| The last node to register records the release in the membership, with format 2 | Chosen. The transaction compares every registration. 0.2.0 refuses that format in `membership.json` and cannot decode it from etcd. The answer is final, so callers cache it |

A single node has no membership. An empty SQLite migration raises the schema version, which 0.2.0 refuses.

## Limits

- A member that never returns keeps the release inactive until it is removed.
- With its own disk, 0.2.0 exits and says why. With an empty disk it should fail on the record in etcd, with
  a less clear error; that case was not run.

`tools/upgrade_check.py` lets each release lead across a checkpoint, downgrades a node, kills all nodes and
wipes the last old one while releases are mixed. It found no fault.
