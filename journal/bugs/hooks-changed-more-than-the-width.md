# The shipped hooks turned off Wi-Fi 7, or failed on valid links

**Found by.** Models that compared the hooks with hostapd's source, and that reviewed them.

**Symptom.** `set-channel-width` disabled 802.11be, and failed with `beacon_int=1000` although the switch succeeded. `set-tc-rate` failed on an
`htb` root with the handle `1:`.

**Cause.** hostapd disables each mode that `CHAN_SWITCH` omits. The hook waited 4 s whatever the beacon interval. `tc qdisc replace` cannot change
a handle's kind. hostapd's source (`57b66fd35`) showed two more: a switch clears `punct_bitmap`, and `STATUS` has the new width from the start of
the announcement, so the hook could exit while a switch was in progress.

**Fix.** The switch names `eht`, has 3 to 5 beacons, and the hook waits for them. It refuses a punctured channel, and a width that the radio's modes
lack. `set-tc-rate` keeps the handle of an existing `tbf`, and otherwise takes a free one.

**Cost.** A call that switches takes at least its announcement, 0.5 s by default. A punctured channel keeps its width.

**Test.** `test_shipped_hooks.py`. Wi-Fi 7 and puncturing ran only against a mock.
