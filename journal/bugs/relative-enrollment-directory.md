# Training stopped after a trainer changed the working directory

**Found by** a model that tested the device library, with the documented relative path: every write of the state then failed.

**Cause.** `open_agent` kept the relative path.

**Fix.** It makes the path absolute.

**Cost.** Later errors name absolute paths.

**Test.** `test_relative_directory_survives_a_change_of_the_working_directory`.

Below a directory that the user cannot search, the relative path failed too, in a trial: `tempfile` makes each path absolute.
