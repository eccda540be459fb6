# Outcomes of the leads on storage and the cluster

Models that tested or read 0.3.0 listed these suspicions without showing them. "Earlier" means that a previous fix covers the lead.

| Lead | Outcome |
|---|---|
| A node with a full or read-only disk stays ready, or dies of SIGBUS | [Earlier](bugs/ready-without-a-disk.md) |
| A voter with little space rejoins every second, or blames the quorum | [Earlier](bugs/full-disk-taken-for-corruption.md) |
| `_read_records` evicts its own records | [Earlier](bugs/resumed-download-needs-deleted-moves.md) |
| A paused gateway holds a cache lock | [Earlier](bugs/cache-stops-downloads.md). Not run with several nodes, which share no cache |
| A paused learner blocks another rejoin | [Earlier](bugs/removed-learner-never-rejoins.md) |
| A partial log, or full disks, empty the only complete copy | [Earlier](bugs/metadata-deleted-before-its-replacement.md). The three original scripts pass |
| `metadata.revision` is ahead after a kill and a power loss | [Earlier](bugs/recovered-commit-not-synced.md) |
| A missing `history.json` misorders histories | [Earlier](bugs/missing-history-file.md) |
| A damaged leader and two copies among five voters | [Earlier](bugs/copy-outvotes-intact-database.md), and its test passes on etcd 3.4.23 and 3.5.16. Not run on 3.6 |
| Two voters have equal revisions but different keys at a cold start | Refuted: `test_tie_is_decided_while_the_third_voter_rejoins` passes |
| Voters do not form a cluster under load | Reproduced and [fixed](bugs/slow-connections-block-a-start.md) |
| `remove-node` waits for stopped non-voters | Reproduced and [fixed](bugs/removal-waits-for-non-voters.md) |
| A stale membership writes too few replicas | Reproduced and [fixed](bugs/stale-membership-too-few-replicas.md) |
| `remove-node` during a slow join or a rejoin; a sole etcd voter stays alone | [Earlier](bugs/etcd-voters-differ-from-membership.md), and its tests pass |
| One wrong clock of three after a reboot | [Earlier](bugs/wrong-clocks-renew-budget.md). With a real agent and either of two clocks a day ahead, the day stayed and training continued |
| A pending replacement overrides other options | [Earlier](bugs/pending-replacement-settings.md) for the budget. A pause, the quorum, round, cohort and device address, and a site's budget, pause and hours all survived a pending replacement and a pending undo |
| A power loss during a promotion with five voters; saturated links at real size | No loss in eight runs: one to four voters had the fifth's promotion without its commit, and the fifth had no or one further entry. Saturated links at real size were not run; they can only delay |
| A node lacks a site's time zone | [Earlier](bugs/stored-settings-end-the-leader.md) |
| A site's name is read as etcd's counter | [Earlier](bugs/site-name-read-as-etcd-counter.md) |
| A command of root changes a file's owner | Earlier: `keeps_owner` |
| Upstream etcd 3.4 refuses arm64; c-ares waits for a silent DNS server; Safari refuses the certificate | Not run: each could only refuse or delay a start |
| `listen_host = "::"` accepts only IPv6, except in etcd | Fixed. It accepts both, and is the default for a host name, because names with only IPv6 addresses formed no cluster |
| A site's minimum budget depends on the pace, or never lets a device catch up | [Earlier](bugs/site-budget-below-minimum.md) |
| Removed devices set the row interval | [Earlier](bugs/removed-devices-set-interval.md) |
| An old scan passes for a fresh one | Reproduced in process and [fixed](bugs/stale-polled-scan.md) |
| Wide rounds have two counters | Reproduced in process and [fixed](bugs/wide-rounds-after-replacement.md) |
| `--undo` to a large manifest | [Earlier](bugs/undo-to-large-manifest.md) |
| `index_limit` near 2^30 with the `exact` downlink | Reproduced in process and [fixed](bugs/exact-move-beyond-the-limit.md) |
| `second_moment_decay = 0` | [Earlier](bugs/infinite-optimizer-step.md) |
| An older firmware image retires the residual | Earlier: `accept_offer` keeps the state of the same model |
| `status --device` shows the version before the download | [Earlier](bugs/false-status-causes.md) |
| A device of a small site returns hours after midnight | Not run. By reading, the gap is the interval that its budget pays for, and no promise ties it to midnight |
| A partial download leads to a version that a rollback undid | [Earlier](bugs/download-of-rolled-back-version.md). With a cut in each of three shells, no part led to an undone version (12 cases) |
| A third replica misses blobs under saturation | No loss. A replica whose storage process was paused for 15 s lacked three segments, and had them 0.2 s after it resumed. The audit passed after another node's disk was wiped |
| The leader's memory grows by 0.3 kB a version | Not run again. It [leveled off](gateway-memory.md) over 20,480 versions |
| An edited preset keeps the old lattice | [Earlier](bugs/preset-with-another-lattice.md) |
| The first upgraded node of 0.1.0 or 0.2.0 records its model digest unchecked | Reproduced for 0.1.0: a single node with an edited `manifest.json` became ready. [No stored value can check it](epochs.md), and devices with the true files refuse that digest. A node of 0.2.0 exits and names the files |
| A damaged source and its copy both stop after 10 s, and cold starts then loop | Reproduced with a flip in the membership, and [fixed](bugs/damaged-membership-blocks-repair.md) |
| A compaction revision flips on a running leader | Reproduced and [fixed](bugs/copied-compaction-revision.md) |
| A tie is not logged on etcd 3.5 if the common revision is compacted | Reproduced on 3.4 too, and [fixed](bugs/unlogged-revision-tie.md) |
| A leaving learner says that etcd has no quorum | Reproduced and [fixed](bugs/leaving-learner-blames-quorum.md) |
| A node of 0.3.0 that is added to a cluster of 0.3.1 keeps restarting | Reproduced. The others stay ready, and it joins once it is upgraded. `add-node` cannot know its release, so it now says which to install |
