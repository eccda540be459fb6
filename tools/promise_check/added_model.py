"""The model that the recorder adds beside the default one."""

from sparsefed.protocol.models import SHARE_RESOLUTION, AnnouncedModel

BUDGET_SHARE = 0.4
MINIMUM_UPDATE_COUNT = 4
PARAMETER_COUNT = 20_000
ADDED_MODEL = AnnouncedModel(1, "added", round(BUDGET_SHARE * SHARE_RESOLUTION))
