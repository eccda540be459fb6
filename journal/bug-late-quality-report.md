# The chart of the error ratio omitted late reports

**Found by.** A model that read the journal.

**Symptom.** A report on version 0 was missing if it came after the other devices had reported on version 1.

**Cause.** A device record has only its latest report, and the history kept the largest sample of any one scan, so as to
count none twice. A scan also stored only as many versions as fit one transaction.

**Fix.** A version's record lists the devices that it has counted, and a scan adds the others, in several transactions if needed.

**Cost.** Up to 128 device numbers for each version and tier. Above that, and for a record of an earlier release, the
largest sample still stays: listing a large fleet would take megabytes, and the chart shows only the sample's mean.

**Open.** 129 reports of 80% and 100 late ones of 120% give 0.80 instead of 0.97.

**Tests.** `test_quality_history_counts_a_late_report`, which reads the chart in Chromium, and
`test_late_reports_are_added_to_a_large_sample`, which is expected to fail above the limit.
