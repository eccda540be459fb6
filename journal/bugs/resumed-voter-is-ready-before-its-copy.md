# A resumed voter was ready before it had got its copy

**Found by** a model that tested [the refusal of unverified copies](source-and-copy-confirm-a-read.md).

**Symptom.** A voter was paused for over 6,000 log entries, and was ready at once when it resumed. A second voter was then killed,
and the cluster answered 503 until that one returned, in 3 of 3 runs.

**Cause.** `/readyz` still had the result of the member's check from before the pause.

**Fix.** A voter is ready only if its last successful check began within 10 s, unless the quorum's disks are slow.

**What remains.** 5,000 entries in a shorter pause leave the same window until the next check. A shorter limit would make healthy
voters unready: an idle one checks every 3 s, and a check can take 4 s.
`test_voter_is_not_ready_with_a_copy_after_a_short_pause` models that window, and is expected to fail.

**Test.** `test_voter_is_not_ready_without_a_recent_check_of_its_member`.

A second script's pauses of over 10 s passed in 3 of 3 runs. The original script, which pauses for about 7 s, still failed in 2 of 3.
