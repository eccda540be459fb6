# A membership change ended the processes of a node with a full disk

**Found by** a model that tested the core. After `add-node`, the storage process of a voter with a full disk kept exiting.

**Cause.** Each refresh of the membership wrote its cache file, and no caller handled an error of that write.

**Fix.** The process keeps the membership in memory, and the storage process repeats the write until it succeeds. The node thus
notices its own removal. A starting node registers only once the file is written, because its other processes read that file.

**Test.** `test_node_with_a_full_disk_follows_the_membership_and_stores_it_later`.
