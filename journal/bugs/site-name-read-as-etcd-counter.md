# A site's name was read as etcd's applied index

**Found by** a model that reviewed the checks of etcd's database.

**Symptom.** After a device was enrolled at the site `consistent_index-lab`, every voter's database counted as corrupt at
its next start. A killed voter did not rejoin, because its new copy failed the same check.

**Cause.** The applied index, the compacted revision and the cluster's version were found by searching the whole file for
their names. The file also holds users' text. The new checks before each start and promotion made a false match fatal.

**Fix.** The search covers only the bucket that holds the value, which is found through the file's tree.

**Test.** `test_text_that_resembles_the_counters_of_etcd_is_not_read_as_them` in `tests/cluster/test_data_replacement.py`.

**Cost.** A walk of the tree instead of a search, which was not timed.
