# The fleet's totals named the sites of erased units

**Found by.** A model that tested access control and privacy.

**Symptom.** With 20,000 devices, `/v1/fleet` named an erased unit's site 3 s after the erasure. `/metrics` could for 300 s.

**Cause.** A node reuses the scan of a fleet of over 1,000 devices, whatever has changed since.

**Fix.** A scan that began before the last erasure is neither reused nor returned.

**Cost.** One read of the metadata for each request and each scan. If the next scan takes over 3 s, the totals are absent until it ends. A node that cannot read
the metadata within 0.5 s still returns its last scan.

**Test.** `test_scan_from_before_an_erasure_is_not_reused`.
