# Wrong clocks renewed the budget early

**Found by** a property test (a majority that jumps), and by a model that looked for losses (two wrong clocks of five
after a reboot of all machines). Each ended the budget day early, and so renewed every budget.

**Causes.** A day ended whenever the majority's clocks ran through midnight. After a reboot, the downtime came from the
median of the reachable clocks, which a minority of all nodes can decide.

**Fix.** A day lasts 24 hours of cluster time or more, within a minute, and returns to midnight by getting longer. After
a reboot, only the downtime that a majority of all nodes confirms is counted. Because that can be too little, the first
step forward after such a reboot may still shorten a day.

**Second fix.** A model that tested the first rebooted a single node with a correct clock, and then stepped the clock to
just before midnight: the budget was renewed. Now no step counts as downtime if a majority's boot times (wall time less
uptime) are 30 s or more after the last recorded time, because those clocks ran while the machines were off. Otherwise steps
count only until a majority has an hour of uptime and agrees on a time that is not behind the cluster time. Clocks in 1970
and a missing majority may still report the downtime at any time. A day that downtime has shortened keeps following steps of
up to a minute, or a step of 5 s would cost a budget. The cost: a clock that showed a possible but early time, and is
corrected outside these conditions, gives one long day. Tests: `test_jump_after_the_downtime_is_known_renews_no_budget`,
`test_jump_hours_after_a_reboot_with_correct_clocks_renews_no_budget`.

**What cannot be fixed.** After a reboot of all machines, the nodes have only their disks, uptimes and wall clocks. An outage
of a minute with clocks a day ahead gives the same three as an outage of a day and a minute with correct clocks, after which
the budget must be renewed. Likewise, a reboot of 5 s and a wrong step ten minutes later equal a long outage of machines
without clock batteries, and NTP's correction. That case of the first test is expected to fail. Counting no downtime at all
would avoid both, but a cluster that is off at night would then renew its budgets only every second or third day.

**Cost.** A lasting jump of over 15 minutes, or a suspension of most machines, gives one day of up to 48 hours on one
budget, and so does its correction. The clock's record has a new field.

**Tests.** `test_jump_of_any_duration_renews_no_budget_early_and_days_return_to_midnight`,
`test_wrong_minority_renews_nothing_after_a_reboot`, `test_training_goes_on_through_jumps_that_renew_no_budget`. The
first and the last replace tests that allowed or required the early renewal.

The first of these became looser than needed: it allowed any number of long days, and skipped three renewals. It now requires that
only the day which starts next after the jump, and the one after the correction, are longer than 24 hours and a minute; that each
starts off the majority's midnight and ends at one, or after 48 hours; that one budget is lost at most; and that from the second
renewal after the correction on, at most 15 minutes are left, of which each day removes one. It passed 3,000 random cases.

**Third fix.** A model that tested the second switched all machines off from 20:00 to 03:00, and corrected their clocks after the
start. The day kept its 24 hours of cluster time, and by its end steps no longer counted as downtime, so the next day lasted 41
hours. Now, when steps stop counting, a midnight within the learned downtime ends the day, as it does with correct clocks. Ending it
at the step itself was rejected: a wrong step of a minute would then renew the budget. Test:
`test_each_day_after_a_late_downtime_has_one_budget`.

A model that tested the operator's tools found that a late downtime of 25 hours did not end the day: in cluster time, the last
midnight preceded the day's start. Comparing that start in true time fixed it, and was undone: a wrong step of 25 hours looks the
same, and then renewed the budget twice (`test_wrong_step_of_over_a_day_after_a_reboot_renews_the_budget_once`). The renewal
waits for the next midnight, so `test_late_downtime_with_a_midnight_renews_the_budget_once` has an expected failure.
