# Secrets in a world-readable file and in an error message

**Found by** a model that tested access control of 0.3.0.

**Symptom.** In an existing data directory of mode 755, every user could read the operator token and the cluster secret
from `metadata.sqlite`. `provision` printed the first factory key of an inventory without a header.

**Cause.** SQLite created its files with the umask, and a repeated `enroll` kept the mode of `credential.json`. Inventory
errors quoted lines and cells.

**Fix.** The store gives the database and its log mode 600 whenever it opens them, and `enroll` sets the mode of existing
files too. The directory keeps its mode, because the node may not own a mount point. Inventory errors quote no line, and
no ID or tier that is long enough to be a key in the wrong column.

**Cost.** Those errors name a long device ID only by its line number. Secrets that were readable need a rotation.

**Tests.** `test_database_in_a_readable_directory_is_private`, `test_existing_readable_credential_file_becomes_private`,
`test_error_quotes_no_factory_key`.
