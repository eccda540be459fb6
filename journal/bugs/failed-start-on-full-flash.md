# A failed start on full flash never exited

**Found by** a model that tested the device. With a contact overdue and no valid telemetry value, the agent neither
exited nor forecast, and logged only the storage error.

**Cause.** `FailedStartHost` raised its error only once the saved schedule was no longer overdue, and that file could
not be written.

**Fix.** Any error that ends the runner's steps calls `Host.handle_interruption`, where this host raises its error. So
does an unreadable schedule.

**Cost.** After a transient storage error, the due contact waits for the restart.

**Test.** `test_failed_start_raises_its_error_if_the_due_contact_is_impossible`.
