# First use, from the documentation alone

The question: can someone who has not read the source deploy and operate a cluster? The trial used a
fresh clone, `make install` (54 s), Debian 12 and its HAProxy 2.6.12.

## What was run

- Three nodes on three loopback addresses, each with its own copy of the configuration without the
  other nodes' keys, behind `deploy/haproxy.cfg`.
- Enrollment, singly and from an inventory. Four `sparsefed device` processes trained for 37 versions.
  One had a wrong telemetry path, and a fifth device was never started: `status --device` named the
  cause among those that it lists, for both.
- `configure`, `pause`, `rollback`, `resume`, `revoke`, `export`, and a login to the dashboard. After
  the rollback to version 2, the device's forecast was again that of version 2.
- While the devices trained: one node killed and replaced under a new name, and another restarted with
  an empty disk and an outdated `cluster.toml`. Both rejoined without further commands.
- The PyTorch example: the exported slice and the device both gave 5.325962543487549 at version 30.
- A simulation of 25 devices, `audit`, `report`, `plan`, and an export from the simulation's cluster.
- About 30 mistakes: wrong paths, a port in use, a stopped cluster, repeated commands, odd CSV files.

Not run: the systemd and procd units, the `sudo` steps, `cluster recover` on a cluster without quorum,
the CESNET example, and the long scenarios and benchmarks.

## What blocked or misled

| Finding | Fix |
|---|---|
| Three pages started `cluster up &` and enrolled on the next line, before `cluster.toml` existed | `sparsefed cluster wait`. It also serves rolling restarts |
| The docs said that the same `cluster up` command restarts a cluster, but any option made it fail | Options that match the existing cluster are accepted, and the error names those that differ |
| Every device example needed a `telemetry.csv` that did not exist | `examples/telemetry.csv`, from the generator. The README now reaches a forecast |
| The deployment page called a script by an old name, with old arguments | Corrected |
| HAProxy refused to start: `maxconn 20000` needs 40,111 file descriptors, and the limit was 20,000 | `maxconn 8000`, with a comment |
| With HAProxy down, `status` showed a healthy cluster and devices that were never seen | The deployment and device pages name the load balancer as a cause |
| `--device-address lb.example` printed a regular expression | The error asks for `HOST:PORT` |
| A small fleet's first 8 versions gave one forecast and empty downloads, which looks like a fault | Explained on the device page |
| `status --silent` omits a device that checks in but has no telemetry | Stated on the operations page. The listing itself is unchanged |
| Settings were spread over four pages, and none said that `[settings.recipe]` ignores the preset | `docs/configuration.md` |
| No page showed how to install the node's unit, or created the device unit's user | Added |

The other mistakes each gave one line that names the cause. Two are terse: a missing telemetry file in
`check-telemetry`, and `add-node` without the authorities' files, print the operating system's error.

## Rules and constants in 0.4.0

The pilot, with forecaster format 3:

Over the reference regression, the gain after a day was 7.4 to 8.6%. Without any fleet it
was 7.6%: 20 devices added 0.5 to 0.8 points after an hour, and -0.1 to 1.0 after a day.

The runs use every fifth of the 100 campus access points. The first 12 minutes are one run
of 20 real agents on one machine, with a week of history and an earlier recipe. The rest is from `sparsefed simulate`
for one day, with `full_history`, the model and budget above, the default target scale and link faults, no late joins,
and seeds 1 and 2.
