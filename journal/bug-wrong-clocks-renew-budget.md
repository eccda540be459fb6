# Wrong clocks renewed the budget early

**Found by** a property test (a majority that jumps), and by a model that looked for losses (two wrong clocks of five
after a reboot of all machines). Each ended the budget day early, and so renewed every budget.

**Causes.** A day ended whenever the majority's clocks ran through midnight. After a reboot, the downtime came from the
median of the reachable clocks, which a minority of all nodes can decide.

**Fix.** A day lasts 24 hours of cluster time or more, within a minute, and returns to midnight by getting longer. After
a reboot, only the downtime that a majority of all nodes confirms is counted. Because that can be too little, the first
step forward after such a reboot may still shorten a day.

**What cannot be fixed.** After a reboot of all machines, no clock but the wall clocks knows the downtime. A majority that
is ahead then looks exactly like a longer outage.

**Still open.** A model that tested this fix rebooted a single node with a correct clock, and then stepped the clock to
just before midnight: the budget was renewed. That looks like the correction of a clock that had missed the downtime.
Accepting such steps only soon after the boot would narrow the case, but a later correction would then cost a day's
budget. That was not tried. `test_jump_hours_after_a_reboot_with_correct_clocks_renews_no_budget` is expected to fail.

**Cost.** A lasting jump of over 15 minutes, or a suspension of most machines, gives one day of up to 48 hours on one
budget, and so does its correction. The clock's record has a new field.

**Tests.** `test_jump_of_any_duration_renews_no_budget_early_and_days_return_to_midnight`,
`test_wrong_minority_renews_nothing_after_a_reboot`, `test_training_goes_on_through_jumps_that_renew_no_budget`. The
first and the last replace tests that allowed or required the early renewal.
