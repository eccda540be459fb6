# Campaigns and bit flips during the fixes for 0.3.1

All ran on one busy machine, with etcd 3.4.23 unless noted.

## `sparsefed campaign --kind operations`

| Commit | Seeds | Result |
|---|---|---|
| 40eb613, 0343d72 | From 6101 to 6145, and from 6301 to 6340 | About 80 passed; their logs are lost. [6130](bugs/campaign-repairs-removed-node.md) and [6311](bugs/missed-undo-logged-as-restore.md) failed |
| e0f8373 | 6401 to 6427 | All 27 passed |
| d4198ca | 6501 to 6518 | All 18 passed |
| b970beb | 6601 to 6611 | All 11 passed |
| ac5f9df | 6701 to 6748 | All 48 passed |
| A draft of 1342825 | 7001 to 7004 | All 4 passed |
| 432d68b | 7101 to 7104 | **All 4 failed**, with timeouts or without a quorum. They shared 3 cores with the test suite, at 27 to 47 runnable threads a core |
| dce1093 | 7101 to 7112 | All 12 passed, on 17 shared cores |

Seed 6001 had [failed earlier](bugs/slow-connections-block-a-start.md). No single commit has had 100 seeds.

## `python -m tools.bit_flips --with-failures`

| Commit | Voters | Seed | Flips | Result |
|---|---|---|---|---|
| f437f18 | | | 16 | 5 failed; the log is lost |
| f437f18 | 3 | 9101 | 16 | 4 failed: 2 with wrong or missing device records, and 2 outages |
| d4198ca | 3 | 7201 | 35 | 27 rejoined, 8 intact |
| d4198ca | 3 | 7202 | 35 | 24 rejoined, 11 intact |
| d4198ca | 5 | 7203 | 30 | 26 rejoined, 4 intact |

A model that tested storage ran 70 more flips (seeds 88101 to 88104). Two timed out while six clusters shared four cores. With
fewer clusters, both seeds passed those trials.

The tool finds [the copy that outvotes an intact database](bugs/copy-outvotes-intact-database.md) on the released commit, here
installed in `RELEASE`:

```sh
python -m tools.bit_flips --node-count 3 --with-failures --flip-count 16 --seed 9101 --python RELEASE/bin/python
```

After a power loss with a lagging voter and a flipped element count on node0, node2 stopped as corrupt, and an enrolled device
was gone: `no device has the number 26`. Seed 9102 lost a device in the same way. In another of its trials the intact voter was
replaced and no round ended again. The tool used to hang in that case, and now reports it after 120 s. Which trial fails depends on timing.
