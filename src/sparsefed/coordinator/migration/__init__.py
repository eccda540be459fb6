"""Every conversion of metadata that an earlier release has stored, in a cluster or a backup."""
