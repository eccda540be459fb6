# Failures reported for other systems

Users of other federated learning systems have reported these failures. They show classes of failure,
and many are fixed in those systems.

| Report | Failure | Test or benchmark here |
|---|---|---|
| [NVFlare 242](https://github.com/NVIDIA/NVFlare/issues/242) | A server restart invalidates the run | `test_failure_at_every_leader_write_gives_the_same_model` |
| [Flower 599](https://github.com/flwrlabs/flower/issues/599) | Checkpoints lack the round and the optimizer's state | `test_killed_server_continues_with_the_same_model_and_ledger` |
| [FLIP 684](https://github.com/londonaicentre/FLIP/issues/684) | A lost acknowledgement ends the run | `test_every_lost_message_is_repeated_without_a_second_effect` |
| [MediSwarm 466](https://github.com/KatherLab/MediSwarm/issues/466) | Timeouts long enough for slow links let one lost message hang a run | The same test, `test_slow_upload_completes_and_stalled_one_times_out`, `test_silent_gateway_times_out` |
| [NVFlare 2166](https://github.com/NVIDIA/NVFlare/issues/2166) | Server memory grows for hours | `test_segments_below_the_checkpoint_are_deleted_on_every_node`, `test_abandoned_connections_leave_no_descriptors` |
| [APPFL 360](https://github.com/APPFL/APPFL/issues/360) | The server holds one model per client | `node_peak_rss_bytes` of `sparsefed bench round` with `--update-count` 500 and 5000 |
| [Flower 3006](https://github.com/flwrlabs/flower/issues/3006) | A large model exceeds the message limit | `sparsefed bench device` downloads a real-size model in chunks; `test_oversized_length_is_rejected_without_allocation` |
| [Flower 4844](https://github.com/flwrlabs/flower/issues/4844) | A restarted client gets no work | `test_budget_and_mass_hold_with_lost_responses_and_power_losses` |
| [Flower 775](https://github.com/flwrlabs/flower/issues/775) | The connection closes during training | `test_failed_devices_abort_a_round_only_below_the_quorum` |
| [Flower 4346](https://github.com/flwrlabs/flower/issues/4346) | One failed client stops training | The same test |
| [Flower 3234](https://github.com/flwrlabs/flower/issues/3234) | One fixed timeout does not suit stragglers | `test_deadline_changes_between_rounds_and_a_straggler_keeps_its_mass` |
| [Flower 1060](https://github.com/flwrlabs/flower/issues/1060) | The server optimizer turns finite weights into NaN | `test_degenerate_sums_keep_the_optimizer_finite`, `test_invalid_updates_are_refused_and_rounds_go_on` |
| [FedScale 57](https://github.com/SymbioticLab/FedScale/issues/57) | Normalization statistics are left out by accident | `test_no_marker_is_in_a_request_or_on_a_nodes_disk` |
| [Flower 1827](https://github.com/flwrlabs/flower/issues/1827) | Traffic per client cannot be measured | `test_interface_counters_stay_within_the_budget_and_5_percent_of_the_meter` |
| [Flower 1427](https://github.com/flwrlabs/flower/issues/1427) | Updates of different sizes cannot be merged | `test_mixed_width_merge_equals_the_dense_reference`, `test_shell_without_updates_keeps_its_weights` |
