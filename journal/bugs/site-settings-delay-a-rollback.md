# A site's budget or training hours delayed a rollback beyond 6 hours

**Found by** a model that tested the gateway.

**Symptom.** With 1 MB at a site of a 10 MB fleet, contacts were 7.5 hours apart, although the budget paid for about 100. Training hours that began soon
after a regular contact moved that contact to over 6 hours.

**Cause.** The interval was the fleet's, divided by the ratio of the budgets, whatever a contact costs. Training hours moved a contact without a bound.

**Fix.** If the site's budget pays for four turns a day at the narrowest slice, the next contact is within 6 hours. A contact that this puts before the training
hours books a turn in them. The first attempt took the last regular slot within 6 hours, which gave up to 5.1 contacts a day to a budget for 4. So such a site
now leaves the regular slots, and calls every 6 hours.

**Cost.** Training hours can add one contact a day.

**Test.** `tests/coordinator/test_site_intervals.py`.
