# A new quorum left a site's budget below its minimum

**Found by.** A model that tested the operator's commands.

**Symptom.** With 40,000 devices, `configure --quorum auto` raised the minimum from 17,099 to 19,249 bytes, above a site's budget.

**Cause.** The quorum's exemption from the check of the cohort also skipped that of the sites, although it changes the plan.

**Fix.** A change of the quorum checks the sites.

**Cost.** Such a site needs a higher budget first.

**Test.** `test_quorum_that_raises_the_minimum_above_a_site_budget_is_refused`.
