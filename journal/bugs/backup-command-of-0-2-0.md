# The `backup` of 0.2.0 fails against later nodes

**Found by.** A model that checked 0.3.1.

**Symptom.** A traceback that ends with `Invalid enum value 'kronecker'`. No file is written.

**Cause.** The command decodes the cluster's settings, which have named that optimizer since 0.3.0.

**Why there is no fix.** The released program cannot change, and a node that hid the value would serve a backup with false settings.
`docs/upgrades.md` says which program to use. The `backup` of 0.3.1 worked against a single node of 0.2.0 and of 0.3.0, and each
of those releases verified its file.
