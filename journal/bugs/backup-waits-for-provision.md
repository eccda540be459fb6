# `backup` could not end while `provision` ran

**Found by.** A model that started a backup during a provision of 400,000 units.

**Symptom.** It took 50 and 88 s instead of 6, and ended with the provision.

**Cause.** A backup reads the records before the head, so that none refers to a later version, and the head's device count must match them. It repeated both reads until no device had enrolled between them.

**Fix.** It reads the head once, and then the records that the count includes. Of those it keeps only the enrollment, which gives a record as old as one that was read right after it.
The backup's receipts add any update that it holds. The head is read again only if a device has both enrolled and uploaded during that one request.
The backup then took 8.8 s and ended at 240,000 devices, against 3.2 s for the idle final fleet (one run, `9e4095b0`).

**Rejected.** Lowering the count to the records that were read would need another plan, and the segments can have updates of later devices.

**Cost.** The first charges of a device that enrolls during the backup are not in it. The promise covers what was acknowledged before the backup began.

**Test.** `tests/backup/test_concurrent_enrollment.py`.
