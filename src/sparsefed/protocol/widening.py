"""When a device widens its link. An operator chooses this for the fleet, or for a site."""

from typing import Literal, get_args

Widening = Literal["forecast", "reactive", "off"]
"""On the load or the forecast; on the present load alone; or never (the default width)."""

WIDENINGS: tuple[Widening, ...] = get_args(Widening)
"""The index is the code in `Reply.widening`, so a new value goes last."""
DEFAULT_WIDENING: Widening = "forecast"


def decode_widening(code: int) -> Widening:
    """A code of a later release gives the default."""
    return WIDENINGS[code] if code < len(WIDENINGS) else DEFAULT_WIDENING
