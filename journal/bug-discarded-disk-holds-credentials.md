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
that. A key that the metadata has never had, such as a gateway key after `rotate certificates`, would protect later
rotations there too; that was not built. A disk that also has the configuration directory has the key.

**Cost.** One decryption per read of either key. A first start without all members takes 5 s longer.

**Tests.** The first three of `tests/credentials/test_exposure.py`.
