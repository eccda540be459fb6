# The test of a proxy's error pages failed now and then

**Found by** CI: the interface carried 19,886 bytes, and the test requires more than a fifth of the budget of 100,000 as
proof that it has spent one. The budget held.

**Cause.** The test, not the product. The device resets the connection after the page's first segment. How much of the page
follows depends on the acknowledgements that left before the reset. A day has two such connections, and 12 runs gave 25,966 to
29,072 bytes. With 3 ms between the relay's frames, it was 16,738.

**Fix.** The device's socket now reads only after the proxy has filled the window, which is also the worse case for the budget.
All three assertions and their limits are unchanged. 24 runs on overloaded cores gave 28,922 to 36,786 bytes, and the slow relay
38,330. The earlier timing still runs in `test_budget_holds_if_the_reset_races_with_an_error_page`, with both assertions on the
budget.

**Cost.** Four more test cases.

**Test.** `test_interface_counters_stay_within_a_spent_budget`.
