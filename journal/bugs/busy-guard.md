# A busy device never refitted its guard

**Found by** a model that tested the device. Busy from row 10 on, a device still forecast with persistence at row 100
(RMSE 4.13, against 3.10 for its regression).

**Cause.** The guard and the longer calibration were one sequence of steps, which ran only while the device was idle.

**Fix.** They are two sequences, and the guard's also runs on a busy device. Neither runs while a training is paused,
because it would add to the peak of memory. That pause ends at the round's deadline.

**Cost.** One guard fit every 12 rows while busy, at nice 19. A calibration that stays interrupted until the next guard
fit starts again.

**Tests.** `test_busy_device_refits_its_guard`, `test_interrupted_calibration_stays_due` and
`test_nothing_is_refitted_while_training_is_paused`.
