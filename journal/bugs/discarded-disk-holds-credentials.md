# A discarded data disk held the operator token and the cluster secret

**Found by.** A model that compared the documents with the promises.

**Symptom.** Both were plain in `metadata.sqlite` and in etcd's log and database, so a replaced disk controlled the cluster.

**Cause.** Nodes learn of a rotation through the metadata.

**Fix.** `cluster/node/encrypted_credentials.py` encrypts the two values with AES-GCM. The key derives from the first
cluster secret. A new key file was rejected: an existing cluster could only distribute it through the metadata, and a node
without it could not start. Every `cluster.secret` already has the first secret, or its node exits. A restore and a
backup need no key, because neither value is in a backup.

The values stay plain until 0.3.1 is active, and are then written again. On empty disks, the first write waits up to 5 s
for all members to register. In a run with the released 0.3.0 as one of three nodes, three files held the token; none held
the one from after the upgrade, and none after a restore.

**What remains.** Logs and free pages keep a plain value, and with it the key. That concerns every upgraded cluster, and a
first start without all members, where a late one might run 0.3.0. A model that tested the fix found the values also on a
disk that joined 330 s after the upgrade, because etcd copies its log and database. Only a restore onto new disks ends
that. A disk that also has the configuration directory has the key.

**Cost.** One decryption per read of either key. A first start without all members takes 5 s longer.

**Tests.** The first three of `tests/credentials/test_exposure.py`.

## Upgraded clusters

Two attempts followed, once an upgrade stopped all nodes.

**Purging the plain values failed.** `experiments/cluster/plain_credentials.py` overwrites a value on three voters, one of which has
its data on an ext4 image (etcd 3.4.23, one run):

| Step | Voters with the value in a file | Copies in the image's blocks |
|---|---|---|
| Overwritten | 3: log and database | 3 |
| Compacted and defragmented | 3: log | 2 |
| Every voter has rejoined empty | 3; in the database of 2 again, because a learner replays the leader's log | 3 |
| 6,100 more entries, so that learners get a snapshot, and every voter has rejoined again | 0 | 3 |

The last step cleans the files, and so the disks that join later. But a discarded disk is read as blocks, and a process cannot
erase those that the file system has freed. So the purge is not in the product, and `test_no_file_holds_the_token_after_an_upgrade`
still fails. Values that a disk has had can only be made invalid.

**A key that rotates makes that possible.** Rotating did not help beforehand: the first secret, which is plain on those disks, also
decrypted every later value. So did any old configuration directory. Now each certificate rotation brings a storage key,
`device_authorities/N.storage.key`, which never enters the metadata. After one rotation of the certificates, the token and the
secret, no earlier or later data directory reveals a valid credential, once the secret's overlap has ended.

| Rejected | Why |
|---|---|
| Deriving the key from the gateway key, which all nodes share | The next rotation issues that file again, so the stored values would become unreadable |
| Rotating during the migration | It would invalidate the tokens of operators and Prometheus unannounced, and nodes have no authority keys |

**Cost.** A node whose directory lacks the key exits, and names the file. So a copy of the directory from before a rotation no longer
starts a single node on its later data. **Tests.** The last two of `tests/credentials/test_earlier_keys.py`.
