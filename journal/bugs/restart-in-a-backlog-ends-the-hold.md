# A restart during a backlog of forecasts forgot single overloads

**Found by** a model that reviewed [the reading ahead](forecast-backlog-delays-widening.md), with a real agent that it restarted during a backlog of 6,000 rows.

**Symptom.** After the first restart, the lines of rows with one overloaded sample had the width `narrow`. A test then showed that the link's hold ends too,
if 64 loads have followed the overload.

**Cause.** The source's position is past all loads that were read ahead, but the checkpoint had only the last 64. A row's mean does not show one overload.

**Fix.** The checkpoint also has the last 64 overloads before those.

**What remains.** Earlier overloads of the backlog count only with their rows' means. All of them would need a checkpoint that grows with the backlog. This changes the
field `width` of those late lines, and not the link. A restart also estimates the pending rows' times from their dates, so a hold can start or end one line off.

**Cost.** Up to 1 KB more in the checkpoint during a backlog.

**Tests.** `test_restart_in_a_backlog_continues_the_hold_of_a_single_overload`, and `test_restart_in_a_backlog_keeps_the_single_overloads_of_its_lines`, whose second case is expected to fail.
