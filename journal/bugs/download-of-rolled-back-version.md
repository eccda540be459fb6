# After a rollback, a device activated a rejected version

**Found by** a model that looked for stalls. After `pause` and `rollback`, a device with the good weights moved to
rejected ones, and used them for up to a day.

**Cause.** Downloads knew nothing of rollbacks. A route's anchors, a partial download and the parts of a repeated
transfer could all lead to a version that had been undone. A repeat also told an excluded device to wait.

**Fix.** Each gateway derives the undone versions from the version records, so rollbacks of earlier releases count too.
No part leads to one. A repeat that leaves the device before the last rollback asks for another check-in, and a device
with an undone version gets its download also when it only asks for a verdict.

**Cost.** A gateway reads the retained version records once when it starts. A device whose anchors are undone gets a
difference that no other device may share. Dropped parts stay charged. The first version of the fix dropped them
without a reason, which the audit reported as an excess charge; the reply now says `VERSION_CLOSED`.

**Tests.** `tests/coordinator/test_rollback_downloads.py`.
