# A captive portal took a device over its budget

**Found by** a model that tested the fix for [packets after a close](bytes-after-a-close.md). A server that answers the TLS
handshake with a page of 20 kB gave 14,615 of 9,230 bytes at the interface, and 26,244 of 22,600.

**Cause.** A direct connection started if a gateway's handshake fitted, but advertised the whole receive window. Behind a
proxy the opposite held: no contact started unless a whole window fitted, which left 18 kB of a budget of 100,000 unused.

**Fix.** Until the TLS handshake has authenticated a gateway, the receive buffer of every connection is what the rest of the
budget pays for, and at least 3,072 bytes, so that the handshake stays one segment.

**Cost.** Near the end of a budget, a download starts with a narrower window, and can have smaller segments.

**Test.** The `captive_portal` cases of `test_interface_counters_stay_within_a_spent_budget`.
