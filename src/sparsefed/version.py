"""The software's version, and its compact form in a check-in."""

VERSION = "0.4.1"

_PART_LIMIT = 100
_MAJOR, _MINOR, _PATCH = map(int, VERSION.split("."))

VERSION_CODE = (_MAJOR * _PART_LIMIT + _MINOR) * _PART_LIMIT + _PATCH
UNREPORTED_VERSION = "0.1.0"
"""The only release that does not report its version."""


def format_version_code(code: int) -> str:
    """`code` is the `VERSION_CODE` of any release, or 0 if none was reported."""
    rest, patch = divmod(code, _PART_LIMIT)
    major, minor = divmod(rest, _PART_LIMIT)
    return f"{major}.{minor}.{patch}" if code else UNREPORTED_VERSION
