# Two kinds of restored meter went unnoticed

**Found by** a model that read [the journal](../restored-meters.md), which named both.

**Cause.** An anchor was only its change time, so a renewal within one tick of the file system's clock changed nothing. And
the old anchor's `fsync` was put off to save flash, so a power loss could make an outdated copy valid again.

**Fix.** Each renewal also changes the anchor's size, and is durable before the reserved bytes move. Waiting for the next
tick was rejected, because some flash file systems tick once a second.

**Cost.** One journal commit for each rise of the saved count, which was about 1 MB a day when the journal measured it.

**What cannot be noticed.** A restored block-level snapshot gives the agent the same files, inodes and uptime as the first
boot from that state. A writable directory that is restored to before its first start equals a new installation. An agent
that may make a contact on that boot therefore makes it on each repeat. Only making every boot earn its bytes with uptime
would bound them. That was rejected without a trial: with the rule for a lost meter, each new device would wait 38 minutes at
10 MB and a day below 520,000 bytes, and for snapshots so would each reboot.
[The coordinator limits](replayed-download.md) what such a device costs.

**Tests.** `test_copy_from_the_same_tick_of_the_clock_is_noticed`,
`test_anchor_of_an_earlier_copy_is_durably_renewed_before_bytes_move`.
