# Half an hour on the firmware's date dropped a day's impact counts

**Found by** a model that tested a real agent of 0.4.0. The day had 0.25 device-days and no congested minute, instead of 1 and 480.

**Cause.** An outcome of any other date finished the open day. The gateway then took the rest of that day for a repeat.

**Fix.** Only the next day finishes one. Any other date suspends it. If the dates return, it continues, and gets the rows that were dated earlier meanwhile.
Otherwise it is finished when the newest rows have the coordinator's date, at the next midnight, or after a day of other rows.

The gateway could have added the parts of a day instead. It would then need to tell them from retries, with a new field, and a part would reveal fewer rows.

**Cost.** Optional fields in `impact`. The day before an outage of over a day is reported one contact later. A clock that is wrong by exactly one day ahead
still finishes a day.

**Tests.** `test_wrong_dates_do_not_finish_a_day` and `test_day_before_an_outage_is_finished_once_it_has_surely_ended`.
