# A reboot with clocks ahead renewed the budget early twice

**Found by** a model that read the coordinator, in the clock's test model. After a reboot at noon with clocks 30 hours ahead, and
their correction, one UTC day had three budgets.

**Cause.** The new day seemed 18 hours old. It counted as regular, so the correction did not extend it, and it ended 6 hours later.

**Fix.** A step back extends a day that began before all machines' boots to a midnight of the corrected clocks. A first version
used the recorded outage, which needs no reboot, and failed the property test. Of 600 modelled reboots with errors of up to 72
hours, 15 give two surplus budgets instead of 203. A false midnight before the correction cannot be told from a true one.

**Cost.** On the day of a reboot of all machines, a wrong step back of most clocks delays the renewal while it lasts.

**Test.** `test_corrected_reboot_with_clocks_ahead_renews_the_budget_early_once`.
