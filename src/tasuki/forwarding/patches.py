"""The difference between two mappings, so that a stream need carry only what has changed."""

from collections.abc import Mapping
from typing import TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


def patch_between(old: Mapping[Key, Value], new: Mapping[Key, Value]) -> dict[Key, Value | None]:
    """Return the values that are new or unequal, and None for each key that has gone."""
    if old is new:
        return {}
    patch: dict[Key, Value | None] = {
        key: value for key, value in new.items() if (known := old.get(key)) is not value and known != value
    }
    if len(old) + sum(key not in old for key in patch) > len(new):
        patch.update((key, None) for key in old if key not in new)
    return patch


def patched(old: Mapping[Key, Value], patch: Mapping[Key, Value | None]) -> Mapping[Key, Value]:
    """Undo `patch_between`. Unchanged values stay the very same objects, so they compare at once."""
    if not patch:
        return old
    new = dict(old)
    for key, value in patch.items():
        if value is None:
            del new[key]
        else:
            new[key] = value
    return new
