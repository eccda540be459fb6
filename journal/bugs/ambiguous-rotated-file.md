# An agent discarded a rotated file whose date order the current one decides

**Found by** a model that tested devices: with `07/01/2027` in `FILE.1` and `08/01/2027` in `FILE`, the agent exited with
"ambiguous", while `evaluate` read both. 0.3.0 does the same.

**Cause.** The follower discarded `FILE.1` for any fault, before it had read `FILE`.

**Fix.** For an ambiguity, it reads `FILE` first. If that decides nothing, it still discards `FILE.1`, whose format may be outdated.

**Cost.** In that case, `FILE` is read twice at the start.

**Test.** `test_file_decides_the_date_order_of_its_predecessor_or_replaces_it`.
