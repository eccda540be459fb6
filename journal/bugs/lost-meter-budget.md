# A device without a meter spent by the budget of its enrollment

**Found by** a model that tested devices. After its site's budget was lowered to 10,000 bytes, a device that lost `state/` at
each start asked for the time at each start, and its interface counted 10,325 bytes.

**Cause.** A lost meter took its budget, and so its reserve for time queries, from the credential, which never changes.

**Fix.** A budget below the credential's is saved in the file `budget`, beside `state/`. A lost meter takes the smaller one.

**Cost.** One write when such a budget changes. A device whose only writable directory is `state/` loses the file with it.
That has no fix: such a device cannot tell a lowered budget from none, and must ask for the time after 38 minutes at 10 MB.

**Test.** `test_lost_meter_has_the_budget_of_the_last_reply`.
