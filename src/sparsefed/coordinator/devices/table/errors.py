"""The errors of the table."""

from sparsefed.storage.metadata import MetadataUnavailableError


class TableUnavailableError(MetadataUnavailableError):
    """The table cannot answer now, for example because its disk is full."""


class TableDamagedError(TableUnavailableError):
    """The table is damaged, or not loaded. It gives no answer until it has been loaded again."""
