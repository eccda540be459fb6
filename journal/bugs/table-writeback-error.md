# The device table served an old record after a failed writeback

**Symptom.** The table was on ext4, on a loop device whose backing store was full, as with thin provisioning. A batch wrote a record at
revision 2, and every call succeeded. After the writeback had failed and Linux had dropped the pages, a read returned revision 1, with valid
checksums. Such a node serves a revoked device, or acknowledges an update that loses on all others.

**Cause.** The table is never synced, so nothing asked for the error.

**Fix.** After each read of rows, `sync_file_range` waits for a range beyond the file's end. That causes no I/O, and returns any writeback
error since the descriptor was opened. The table is then rebuilt. The same experiment now raises `TableDamagedError`. A periodic `fdatasync`
was rejected: it leaves a window, and competes with etcd's syncs.

**Related.** An unreadable header was never discarded, so its node answered 503 for good. A process whose header file had been deleted kept
its position while another loaded older rows into the remaining files.

**What stays.** A loss without an error. A write whose expected revision is above the stored one would prove it, but one such batch from a
wrong writer would then stop every node.

**Tests.** `test_table_gives_no_answer_after_a_failed_writeback`, `test_table_with_an_unreadable_header_is_not_loaded`,
`test_process_with_a_deleted_header_does_not_mix_two_loads`, and the expected failure `test_open_table_detects_a_record_that_is_valid_but_old`.
