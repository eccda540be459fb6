# A gateway's growth with the number of versions

A gateway grew by about 3 kB a version. `tracemalloc` attributes most live growth to the caches of
`DifferenceStore`. With a small model they filled for about 2,000 versions, although only 1,024 are retained.
They now stop at 1,152 entries.

That may not be all. These are the anonymous megabytes of the three gateways **before** the change, from one
run of `bench soak` with 24 devices, 15,000 parameters and a cohort of 3, edited to a quorum of 1 and 2% absences:

| Version | 250 | 1,000 | 2,000 | 2,500 | 2,750 | 3,250 | 3,500 | 3,750 |
|---|---|---|---|---|---|---|---|---|
| MB | 85-87 | 90-92 | 97-100 | 105-106 | 101-102 | 102-110 | 103-104 | 107-108 |

After the caches are full, the swings hide any slope of this size. The next suspect is cyclic garbage: a
gateway made about 330 kB of it in 50 s, and the collector's threshold is high. The member and storage
processes stopped growing near version 2,000. No long run followed the change.

## 20,480 versions

```sh
sparsefed bench soak --version-count 20480 --report-interval 128 --device-count 100 --cohort-size 5 --round-seconds 3600 \
    --parameter-count 15000 --process-count 1 --gateway-count 1 --concurrency 16
```

One later run of 70 minutes on three nodes of `414d4ea`, with a quorum of 1. Every version was verified.

| Version | 1,024 | 2,048 | 4,096 | 8,192 | 12,288 | 16,384 | 20,480 |
|---|---|---|---|---|---|---|---|
| Largest node's summed RSS, MiB | 686 | 709 | 720 | 719 | 720 | 725 | 720 |
| Its disk, MiB | 126.3 | 128.3 | 129.1 | 129.5 | 191.0 | 191.4 | 191.7 |

Memory levels off; 3 kB a version would have added 47 MiB. The disk's one step has the size of a second file of etcd's log, which keeps two.
