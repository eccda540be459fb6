# Tests that had become looser or failed now and then

Independent readers listed these in 0.3.0.

| Test | Then | Now |
|---|---|---|
| Spreading over gateways | No test had real sockets | `test_burst_of_connections_is_shared`. It fails if the second gateway never accepts |
| `bench soak` | A quorum of 1, so no round aborted | The planner's quorum again |
| `test_every_device_trains_again_and_no_update_is_applied_twice` | The staged device no longer met aborting rounds | A third case forces two such rounds. Only its `already_contributed` replies for the restored version are exempt from the bound |
| The count of batches | At most 289 and 406 | At most the seeded 281 and 315. The second was 289 before batches were limited to 64 requests, which is a choice of latency |
| `bench fleet` | Any shed contact passed | Each must have been refused for its timing. `verified` also needs a fast machine, so no test can demand it |
| `test_operation_limit_is_the_same_for_reads_and_writes` | Failed once with `FailoverError` | It repeats a write whose outcome is unknown, as the store's contract demands, and compares each revision and value |
| The privacy test | Random bytes matched a marker in about 1 of 2,000 runs (estimated) | See [below](#assertions-near-a-limit-that-varies). Requiring a match in a second cluster was undone, because it would pass a sporadic leak |
| The checker's mass rule | A tolerance of 2% | Exact |

These stay, because the stricter assertion would contradict another promise:

- `wrapped_difference` is not named, and the spike in the test of the newest rows is 2^32. A download on a nearly idle
  link can have the same ratio, and the earlier limit [deleted real surges](fault-evidence.md).
- The surge count after a fault covers a week. Over 40 hours, 27 to 29 of 100 devices miss the bound
  ([measurements](surge-flag.md)). No release had the shorter test.
- One wrong report among 10 or 30 devices may raise the threshold by 35%. Before, it withdrew the threshold from all.

## Listed during 0.3.1

| Test | Why the old assertion cannot return | What is checked instead |
|---|---|---|
| `test_no_shown_state_is_false` | The meter must [charge what can follow a timeout](bugs/bytes-after-a-close.md), and a device cannot tell that a simulated link sends none of it. The old bound fails in both cases: 63,111 bytes against 9,045 | The old bound for each device without a timeout, and `STRAY_BYTES` more for each timeout |
| `test_jump_of_all_clocks_changes_no_result_and_rounds_seal_early` | With that charge, faulty devices reach the default budget, where [an acknowledgement decides a contact](bugs/simulated-runs-differ.md). Three runs without a jump had 203, 203 and 204 updates | Exact results without faults, and with all faults and an ample budget. A third test compares `duplicate_requests` too, with all link faults. With reboots that count was equal in 6 runs, but had differed in 1 of 16 earlier ones, so it stays excluded there |
| `test_model_with_other_columns_keeps_the_common_ones` | It required 100 rows without a target before the file's, which were [a false gap](bugs/history-of-other-read-options.md) | `test_model_with_a_new_target_keeps_a_shared_feature`: the feature is restored from the target's first row on, and all its values stay stored |
| `test_remnant_of_a_trained_fleet_publishes_nothing_for_a_week` | Its devices all return in one round, and are next due a period of 17.1 rounds later. The first 16 rounds so have 1 or 7 versions, not over 8 | Each of the 16 rounds after that period publishes a version |

## Listed after 0.3.1

A model compared each listed test with its text in 0.3.0. These have the old assertion again:

| Test | Now |
|---|---|
| `test_history_stays_only_at_the_same_site` | `test_history_is_deleted_only_by_a_move` has its four cases with the same results, and two for a rename |
| `test_mass_reconciles_across_reboots_with_a_deflated_residual` | 1.2 bytes a parameter for the frames' data. The file has 1.222, with the parity and the padding that 0.3.0 lacked |
| The fixture of the renumbered unit | It reconciles the mass of both runs |

These cannot:

| Test | Why the old assertion cannot return | What is checked instead |
|---|---|---|
| `test_update_of_the_smallest_tier_writes_under_125_kilobytes_across_a_rewrite` | It held because the change was rounded, which lost mass. The test's changes have an entropy of 1.02 MB each, and cost 1.18 MB | A fifth more than the entropy, and again an absolute limit: 1.2 MB |
| `test_jump_of_any_duration_*`, `test_training_goes_on_through_jumps_*` | After a jump, a day cannot both end at the next midnight and last 24 hours. The old tests [allowed or required the early renewal](bugs/wrong-clocks-renew-budget.md) | No early renewal, and at most one long day for the jump and one for its correction. `test_day_ends_at_midnight` has the old end of the second test, without a jump |
| `test_page_names_the_lost_nodes_and_recovers` | Without a quorum, [a token cannot be verified](bugs/cached-revoked-token.md), and gets no table of nodes | The first lost node is `unreachable` in the table, and the outage page names both |
| `test_version_increases_if_a_restore_renumbers_a_unit` | The unit now keeps its state, so it forecasts with its old version until it joins the new epoch | The version never decreases, and ends higher |
| `test_voter_is_not_ready_without_a_recent_check_of_its_member` | A slow node or a slow quorum has another reason, and load decides which comes first | The same assertion, with those two states disabled |

The other five are in the tables above and below. Of the ten removed test functions, three were replaced by tests in this section, one by
the test of the entropy, and five tested the rounding. The tenth demanded a loss after a flipped bit, which the parity now repairs.

## Assertions near a limit that varies

A model logged both sides of each inequality in two runs on busy cores, and repeated the tests with a small margin.

| Test | Cause | Now |
|---|---|---|
| `test_contact_costs_at_most_2500_bytes_plus_6_percent_on_one_connection` | It failed in 4 of 21 runs, by up to 292 bytes. Only the packets without data vary: the kernel's timer sends an acknowledgement whenever a side computes for 40 ms | The same limit twice: with 10 such packets a contact, and with all real packets but the timer's. The first is constant. The second had a margin of at least 566 bytes in 40 runs |
| `test_fleet_that_sheds_contacts_is_not_verified` | The real clock decided which check-ins were late. The share was 0.50 and 0.21, against a limit of 0.2 | The gateway treats half of the devices as late. The share was 0.56 to 0.70 |
| The privacy test | Checksums, signatures, IDs and log times can equal a marker | Secrets are seeded, and the search skips those checksums, signatures and times. The markers and the tolerance are the same. A few dozen bytes of checksums in `metadata.sqlite-shm` and `metadata.revision` still vary |
| Tests whose gateway or link is a thread | In a worker that has collected the whole suite, a full garbage collection stops all threads for 0.4 s. No failure was traced to it | `tests/conftest.py` freezes the heap before each module |
| `test_isolated_node_refuses_a_request_in_progress_until_it_is_reconnected` | A partition can make a node slow one sample before it is isolated, and a slow node resets its connections. With that order forced, 3 of 3 runs failed | No node becomes slow in this test. A second test forces the other order |
| `test_every_device_trains_again_and_no_update_is_applied_twice` | A device returns 0.06 to 0.3 s after the deadline, and waits again if the leader has not sealed the round yet. With a seal 0.6 s late, 3 of 3 runs failed | The same bound. The gateway decides the check-in after a wait early in an open round, and each wait must name the first half of the next round |
| `test_tie_is_logged_if_the_common_revision_is_compacted` | An election can drop one of the 2,000 writes that prepare the tie. With etcd's leader paused for 5 s, 2 of 6 runs failed | It retries those writes. The assertions are the same |
| `test_third_voter_returns_and_refutes_a_copy` | The source's sixth snapshot was at entries 6,063 to 6,193, and the third voter is killed at about 6,245. A later one could give that voter [a copy too](bugs/source-and-copy-confirm-a-read.md). With forced snapshots of both other voters, 4 of 4 runs failed, but with only the source's, none of 8 | The restarted source takes no snapshot. The assertions are the same |

## Tests that follow a new refusal

| Test | Change |
|---|---|
| The intact source and its copy in `test_database_copies.py` | It waits until the copy is verified, because [an unverified one confirms nothing](bugs/source-and-copy-confirm-a-read.md). `compare_deleted_key` accepts copies |
| The dashboard without a quorum | It checks the health section, because [an unverifiable token sees no nodes](bugs/cached-revoked-token.md) |
| The uplink test, and two dates in `test_ambiguous_files.py` | Those files have two readings, and are refused without an option or stored rows |
