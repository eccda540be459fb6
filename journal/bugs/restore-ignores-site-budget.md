# `restore` accepted settings that a site's budget cannot follow

**Found by.** A model that tested the operator's tools.

**Symptom.** `restore --daily-bytes` succeeded where `configure` refused, and left a site below its minimum.

**Cause.** The settings were checked against a view without the backup's sites.

**Fix.** The request carries them.

**Cost.** None.

**Test.** `test_site_name_and_budget_must_stay_usable`.
