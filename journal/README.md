# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Entries describe their own time, and the
[docs](../README.md#documentation) describe the present. The rules and constants that the docs omit are in the last section of
the matching entry, under "Rules and constants in 0.4.0". [`bugs/`](bugs) has one file for each fixed or open bug.

## Learning

- [The quantile branch (format 4)](quantile-branch.md)
- [Pretraining the quantile branch](pretraining.md)
- [Format 4: the remaining gaps and their limits](remaining-gaps.md)
- [Calibration, and the agent's own threshold](calibration.md)
- [Incremental refits: one path for the agent and the simulator](incremental-refits.md)
- [The agent's CPU time for a row and for a contact](row-cost.md)
- [The forecaster: a local regression under a shared network](forecaster.md)
- [Making the fleet pay off on real traffic](real-traffic.md)
- [The anchors and the target](anchors.md)
- [Baseline](baseline.md)
- [A fair `stc`](stc.md)
- [The training recipe and the planner](recipe.md)
- [A server step that more bytes cannot destabilize](server-optimizer.md)
- [Turning a model's first day of bytes into learning](first-day.md)
- [Spending a real-size budget](real-size-pace.md)
- [Forecasts of a new device](cold-start.md)
- [The guard's prior](guard-prior.md)
- [The scale of the target](target-scale.md)
- [Bounding a row's influence, instead of rewriting history](bounded-influence.md)
- [Scheduled jobs and rare loads](rare-loads.md)
- [The surge flag](surge-flag.md)
- [The surge classifier's inputs](surge-inputs.md)
- [One surge threshold for the fleet](fleet-threshold.md)
- [Quarantine](quarantine.md)
- [Manifests of standard layers](standard-layers.md)
- [PyTorch modules in ten lines](pytorch-modules.md)
- [What the fixes of 0.3.1 cost in gain](gain-after-fixes.md)

## Telemetry and the width

- [The age of a load](load-clock.md)
- [What runs at which priority in the agent](process-priorities.md)
- [A contract instead of inference](sample-contract.md)
- [From counters to a width](width-decision.md)
- [One telemetry reader](telemetry-reader.md)
- [Cleaning telemetry, and forecasts that outlive faults](telemetry-cleaning.md)
- [What counts as evidence of a telemetry fault](fault-evidence.md)

## The device and its budget

- [A second set of weights on the device](serving-weights.md)
- [The wire meter](wire-meter.md)
- [No contact without its worst case](worst-case-contacts.md)
- [Restored meters, clones and second agents](restored-meters.md)
- [Hedged requests](hedging.md)
- [The sparse codec](sparse-codec.md)
- [Memory and flash on the device](device-memory-and-flash.md)
- [Flash writes](flash-writes.md)
- [The agent's CPU time for a contact at real size](update-cost.md)
- [Running the agent on other platforms](other-platforms.md)

## The coordinator

- [Coordinator design](coordinator-design.md)
- [Rollouts and the gate](rollouts.md)
- [Owners for the coordinator's state](state-owners.md)
- [Several models within one budget](several-models.md)
- [The record log](record-log.md)
- [A model of the record log](record-log-model.md)
- [Backups, the migration and recovery on the record log](record-log-operations.md)
- [The device table, compact records and the totals](device-table.md)
- [A quorum and pace that follow participation](participation.md)
- [Downloads without training, and storms](synchronization.md)
- [Cluster time](cluster-time.md)
- [Epochs, the model digest and enrollments](epochs.md)
- [Replacing the model of a running fleet, and settings per site](model-replacement.md)
- [Old version records](version-archive.md)
- [Formats that can gain fields](extensible-formats.md)
- [When a new release's formats may be used](release-gate.md)
- [Partitions, late seals and slow quorums](failover.md)
- [Takeovers, wasted uploads and slow disks at full load](takeover.md)
- [The standby and the lease](standby.md)
- [Overload](overload.md)
- [Downloads on saturated links](download-queue.md)
- [Limits on slow and idle connections](connection-limits.md)

## Storage and nodes

- [One table for the kinds of blobs](blob-kinds.md)
- [The processes of a node](node-processes.md)
- [A node's life cycle](node-life-cycle.md)
- [A file per segment, or a log](segment-storage.md)
- [Blob replication](blob-replication.md)
- [Integrity of stored values](stored-value-integrity.md)
- [Telling Raft histories apart](raft-histories.md)
- [Restarting a voter from its own disk](stop-records.md)
- [Routing around a failed etcd member](metadata-failover.md)
- [etcd's versions and its quota](etcd-versions.md)
- [Slow and silent nodes](slow-nodes.md)
- [A node's return](node-return.md)

## Speed

- [The gateway's server](gateway-server.md)
- [A gateway's growth with the number of versions](gateway-memory.md)
- [Batch pacing and the gateways' CPU](batch-pacing.md)
- [A gateway that handles requests in batches](batch-gateway.md)
- [What remains in the cost of a contact](contact-cost.md)
- [Differences in a burst of check-ins](check-in-burst.md)
- [The round trips of a request](request-round-trips.md)
- [The merge kernel](merge-kernel.md)
- [Partial sums](partial-sums.md)
- [The cost of a full round](round-cost.md)
- [The cost of a version](version-cost.md)
- [From a round's end to the next round](version-latency.md)
- [The cost of an idle cluster](idle-cost.md)
- [A million devices on three nodes](million-devices.md)
- [Runs on separate machines](separate-machines.md)
- [The fleet benchmark](fleet-benchmark.md)
- [The round benchmark](round-benchmark.md)
- [What the fixes of 0.3.1 cost in speed](cost-of-fixes.md)
- [Simulator: threads, greenlets, stages and shards](simulator-speed.md)
- [The simulator at real size](simulator-real-size.md)
- [Where the time of the main job goes](time-profile.md)

## Operation

- [Restrictions that outlast a restore](restrictions.md)
- [Privacy that holds against the coordinator](privacy.md)
- [Control groups and their intervals](impact.md)
- [The operator interface](operator-interface.md)
- [One scan, and one table of states and advice](health-table.md)
- [Dashboard: health first, and a path to each device](dashboard-navigation.md)
- [Tokens, provisioning and rotation](credentials.md)
- [A unit's identity, its factory key, and what a restore must not forget](unit-identity.md)
- [Certificate rotations that overlap other commands](overlapping-rotations.md)
- [Backup and restore](backup.md)
- [Backups that overlap other operations](backup-references-and-credentials.md)
- [First use, from the documentation alone](first-use.md)

## Checks

- [Independent check of the promises](promise-check.md)
- [Independent check of the promises of 0.1.0](promise-check-0.1.0.md)
- [The reproductions of earlier bugs, after the redesign for 0.4.0](reproductions.md)
- [The audit](audit.md)
- [Faults on a simulated clock](simulated-faults.md)
- [Own models in the simulator](own-models-in-simulation.md)
- [A campaign of overlapping operations](operator-campaign.md)
- [Campaigns and bit flips during the fixes for 0.3.1](fault-runs-0.3.1.md)
- [Failures reported for other systems](reported-failures.md)
- [Tests that had become looser or failed now and then](test-strictness.md)
- [The cost of the test suite](suite-cost.md)
- [Limits that have no fix](limits-without-a-fix.md)
- [Leads on the device and its forecasts](leads-device.md)
- [Leads on the operator's tools and on access](leads-operator.md)
- [Leads about rounds, clocks and status](leads-rounds.md)
- [Outcomes of the leads on storage and the cluster](leads-storage.md)
