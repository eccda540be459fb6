# A site's budget fell below its minimum

**Found by** models that tested access, operator commands, devices and stalls. An enrollment, a change of pace and
`replace-model --undo` each left a site with too few bytes. At the minimum itself, a new device never caught up.

**Causes.** The minimum came from the plan in force alone, and only some commands checked it. A site below it was exempt
from every later check. The estimate of a day's download was 21% below the largest measured one.

**Fix.** `coordinator/state/site_budgets.py` takes the largest minimum over the later paces, for the present fleet and for
50,000 devices. Settings, enrollments, replacements, undos and restores all use it. A budget that is already too small
blocks a change that raises the minimum by over a tenth. The download counts 1.5 times, beside the meter's slack.

**Cost.** The minimum is higher: with the default model and budget, 13,976 instead of 9,394 bytes at the normal pace. Stored budgets stay. An enrollment beyond 50,000 devices can be refused between
two batches.

**Tests.** `tests/changes/test_site_budgets.py`.
