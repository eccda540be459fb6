"""The query selects the page, because a site or a device ID such as ".." cannot be in a path."""

import re
from collections.abc import Mapping
from urllib.parse import urlencode

import msgspec

from sparsefed.coordinator.devices.totals.index import CONDITIONS
from sparsefed.errors import InputError

_PAGE_ROW_COUNT = 100
_CHOICES = {"view": ("sites", "rollouts", "settings"), "condition": CONDITIONS}


class Query(msgspec.Struct, frozen=True, omit_defaults=True):
    view: str = ""
    device: str = ""
    site: str = ""
    condition: str = ""
    search: str = ""
    page: int = 1
    model: str = ""

    @property
    def rows(self) -> slice:
        return slice((self.page - 1) * _PAGE_ROW_COUNT, self.page * _PAGE_ROW_COUNT)

    def create_url(self, **changes: object) -> str:
        fields = msgspec.to_builtins(self) | changes
        return "?" + urlencode({name: value for name, value in fields.items() if value})


def parse_query(fields: Mapping[str, str]) -> Query:
    for name, choices in _CHOICES.items():
        if fields.get(name) and fields[name] not in choices:
            raise InputError(f"The {name} {fields[name]!r} is not one of {', '.join(choices)}")
    if not re.fullmatch(r"[1-9][0-9]{0,8}", page := fields.get("page") or "1"):
        raise InputError(f"The page {page!r} is not a whole number from 1 to 999,999,999")
    values = {**fields, "page": int(page), "search": fields.get("search", "").strip()}
    return msgspec.convert(values, Query)
