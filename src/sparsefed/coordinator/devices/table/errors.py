"""The errors of the table."""

from sparsefed.storage.metadata import MetadataUnavailableError


class TableUnavailableError(MetadataUnavailableError):
    """The table cannot answer now, for example because it is not loaded, or its disk is full."""


class TableDamagedError(TableUnavailableError):
    """The table is damaged. It gives no answer until it has been loaded again."""
