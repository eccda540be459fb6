# A tie was not logged if the common revision was compacted

- **Found by** a model that tested storage, on etcd 3.5.16. It repeats on 3.4.23.
- **Symptom:** the members had different revisions, but no node logged `etcd_members_disagree`.
- **Cause:** the comparison reads at the lowest member's revision. Members that had compacted it refused, and that error
  ended the pass before it reached the tie.
- **Fix:** after a tie of the revisions, a failed read goes on to the checks of the files and the warning. The keys that
  were compared until then decide nothing.
- **Test:** `test_tie_is_logged_if_the_common_revision_is_compacted`.
- **Cost:** none.
