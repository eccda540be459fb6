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
