"""The steps that bring a store of schema 5 up to schema 6. `schema.py` says when a change needs one.

Each step is a function of its own, which changes the tables in place. It sees plain dictionaries, in which a
field that has its default may be missing.
"""

from collections.abc import Callable
from typing import Any

Tables = dict[str, dict[str, Any]]
"""Each table's records, by key."""


def _keep_the_sound_splits(tables: Tables) -> None:
    """Spare compiler 2's splits from being made again, unless they have assertions or a sharded meter."""
    for release in tables["releases"].values():
        build = release["build"]
        cut = [name for names in build.get("sharding", {}).values() for name in names]
        has_sharded_meter = any(name.startswith("tasuki.meter_") for name in cut)
        has_assertions = any(each["code"] == "assertions" for each in build["chain"].get("warnings", ()))
        if build["compiler"] == 2 and not (has_sharded_meter or has_assertions):
            build["compiler"] = 3


STEPS_TO_6: list[Callable[[Tables], None]] = [
    _keep_the_sound_splits,
]
"""They run in this order."""
