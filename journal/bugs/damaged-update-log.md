# One flipped bit in the last log entry lost the whole residual

**Found by** a model that read the docs, and shown by a model that tested devices: 43,727 nonzero values became 0.

**Cause.** An entry had one copy and one checksum. Without its update, nothing says which of the earlier mass was sent, so
the file was discarded.

**Fix.** Every frame of a large residual, also of a rewrite, has two interleaved parity blocks
(`device/state/parity_frames.py`), which reconstruct any 4,096 damaged bytes in a row. The update has its own frame, after
those of its change. Beyond the parity, a lost change frame costs that part of the change, and the indices in it that were
sent since restart at 0: the exact subtraction would send their negation. A lost update costs the mass before it, unless
it is the last one and was refused.

A second copy of each update was considered first. It is larger than the parity, and still loses the change.

**Cost.** About 10 kB for each frame of about 256 kB or less, and at least two frames for each update. A residual of a model below
180,000 parameters, and a log of an earlier release until its first rewrite, have no parity.

**Tests.** `test_one_damaged_byte_or_page_anywhere_loses_nothing`,
`test_damage_beyond_the_parity_never_returns_acknowledged_mass`, `test_unreadable_change_costs_only_that_change`.
