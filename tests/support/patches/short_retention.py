"""A patch for `inject_patch` with which a cluster archives versions 1 to 7 at version 16."""

from sparsefed.coordinator.downloads import differences
from sparsefed.coordinator.leader import retention
from sparsefed.coordinator.models import version_archive


def shorten_retention():
    retention.RETAINED_VERSION_COUNT = 4
    retention.SNAPSHOT_INTERVAL = differences.SNAPSHOT_INTERVAL = 8
    version_archive.VERSION_PAGE_SIZE = 8
