# Six small deviations from the documentation

**Found by** a model that tested the agent. Each has its cause, fix and test below.

**An unreadable `surges`** was neither logged nor read again, so no counts were saved until a restart. The runner now
calls `Host.load_state` with the agent's own files. Rows are not counted meanwhile.
`test_unreadable_surge_counts_are_logged_and_read_again`.

**A damaged `surges` or `download-N`** was discarded silently. Both now report to the agent's observer. A download that
loses only its later frames, as after a power loss, still resumes silently. `test_damaged_file_is_logged`.

**A normalization weight with `initial_scale`** passed without `initial_value`, and started around 0. It is refused if
its name or its sibling tensors identify the layer. Any other random vector can be a projection.
`test_random_normalization_weight_needs_an_initial_value`.

**An LSTM with `proj_size`** was told the wrong `block_counts`, because the hidden size came from `weight_hh`. It now
comes from `weight_hr`. `test_projected_lstm_has_four_gates`.

**A last row dated years ahead** left a first start with one row and no interval, and so without a forecast. The ignored
rows now give the interval. `test_last_row_years_ahead_has_the_interval_of_the_earlier_rows`.

**SIGHUP** ended `simulate` without deleting its temporary cluster. It is handled like SIGTERM, unless it is ignored.
`test_signal_ends_a_simulation`.
