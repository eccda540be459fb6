# A restored device was sent its download up to nine times

**Found by** a model that read the limits of P2. A device whose disk returned to a snapshot after each contact took 363,930 of
100,000 bytes in four boots. An enrollment directory that is restored to before its first start does the same.

**Cause.** An older transfer number or sequence proves a restore, and the device then treats the day as spent. After exactly one
contact, the restored number is that of a repeat. The gateway sized each repeat by the restored meter, which lacked the download.

**Fix.** A real retry has paid for a handshake. If the meter has grown by less since the last check-in, the ledger adds the
transfer's parts to `replayed_bytes`, which every further download of that day leaves free. The device is not told that its state
is lost, because a delayed duplicate of a check-in looks the same.

**Cost.** One more field in the ledger, which 0.3.0 ignores. A delayed duplicate lowers that day's downloads by its transfer.

**No fix for the rest.** Each such boot still costs one check-in of about 1,900 bytes, at most one a minute. Until its first
reply, a restored device has the same files, change times and uptime as on its first boot from that state, and the bytes are spent
before the coordinator can answer. So either both boots make that contact or neither does. Making each boot earn it with uptime
would delay every reboot and every new device by 38 minutes at 10 MB, and by a day below 520,000 bytes; devices that reboot more
often would never train. For first starts alone, the same delay would apply to every enrollment.

**Tests.** `test_restored_device_is_not_sent_its_download_again`, and, expected to fail,
`test_restore_at_every_boot_stays_within_the_budget`.
