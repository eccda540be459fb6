# A resumed first download got only status 503

**Found by** three models, which tested storage, checked histories and reviewed the code. A device whose first download
was cut returned about 1,000 versions later, and every check-in failed with `cannot read blob moves/1/...`.

**Cause.** Version 0 always counts as retained, but a short difference from it is composed from the moves of the model's
first versions, which expire.

**Fix.** A download is resumed or repeated only if `is_difference_available` holds. Otherwise the device gets a new
route. Computing the same difference from snapshots was rejected: its bytes can differ from those on the device.

The same readers found a `KeyError`: `DifferenceStore._read_records` could evict its own records from the cache before it
returned them. It now collects them outside the cache.

**Cost.** Such a device discards its partial download.

**Tests.** `test_cut_first_download_restarts_once_its_moves_are_deleted`,
`test_difference_survives_the_eviction_of_its_own_records`.
