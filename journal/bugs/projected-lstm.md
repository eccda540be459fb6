# An LSTM with `proj_size` was told the wrong `block_counts`

**Found by** a model that tested the device. The advice was 16 blocks for 4 gates.

**Cause.** The hidden size came from `weight_hh`, whose second axis is then the projection.

**Fix.** It comes from `weight_hr` if that exists.

**Test.** `test_projected_lstm_has_four_gates`.

**Cost.** None known.
