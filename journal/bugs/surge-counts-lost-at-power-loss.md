# A power loss dropped the day's surge counts

**Found by.** A model that tested the forecasts.

**Symptom.** An access point that was switched off every evening reported 0 device-days after three days.

**Cause.** The counts were saved only at SIGTERM, and when a later day began in the same process.

**Fix.** They are saved in place after each hour of counted rows, with the forecasts that still wait for their outcome.
The file keeps 15 days instead of 8, so that days of a wrong clock do not evict reported ones.

**Cost.** By arithmetic, 24 writes of 8 KiB a day. The record has one appended field.

**Test.** `test_power_loss_costs_less_than_an_hour_of_counts`.
