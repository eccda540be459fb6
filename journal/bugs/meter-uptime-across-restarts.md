# A spent day never ended for an agent that kept restarting

**Found by** a model that tested devices. An agent with a copied meter and a missing column made no contact in 39 starts, so
it never got the corrected model.

**Cause.** The meter continued from its saved uptime, which was first saved after 900 s.

**Fix.** The meter stores the kernel's boot ID and the machine's uptime, and a later process of that boot adds the time since.
The 900 s in which reserved bytes may still move do not count, because they are dated at the save. A lost meter is saved at
once. For reboot loops, the first save is after 60 s.

**Second fix.** A model that reviewed the first found that a first boot still saved after 900 s. A unit with a lost meter that
rebooted every 10 minutes never enrolled. Both loops now use `generate_save_intervals`.

**Cost.** Four more small writes after each start.

**Tests.** `test_spent_day_ends_for_a_process_that_restarts_every_minute`,
`test_reservation_of_a_process_that_is_killed_after_midnight_counts_for_the_new_day`,
`test_unit_without_a_meter_enrolls_although_it_keeps_rebooting`.
