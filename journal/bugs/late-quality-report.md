# The chart of the error ratio omitted late reports

**Found by.** A model that read the journal.

**Symptom.** A report on version 0 was missing if it came after the other devices had reported on version 1.

**Cause.** A device record has only its latest report, and the history kept the largest sample of any one scan, so as to
count none twice. A scan also stored only as many versions as fit one transaction.

**Fix.** A version's record lists the devices that it has counted, and a scan adds the others, in several transactions if needed.

**Second fix.** The first listed only 128 devices, so 129 reports of 80% and 100 late ones of 120% gave 0.80 instead of 0.97.
Listing every report would take 2,000 versions times a cohort. But a device has only one latest report, so the leader now removes
from each long list, every 5 minutes, the devices that have moved on. A scan that may have started before a pruned record's last
write skips that record, because it could still see a removed device.

**Cost.** Up to 5 bytes of metadata for each device, and one read of the history every 5 minutes. For a record of an earlier release,
which has no list, the largest sample still stays.

**Tests.** `test_quality_history_counts_a_late_report`, which reads the chart in Chromium,
`test_late_reports_are_added_to_a_large_sample`, `test_history_of_a_large_tier_has_early_and_late_reports` and
`test_pruned_history_counts_each_device_once_also_with_an_outdated_scan`.
