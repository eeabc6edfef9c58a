"""The steps that bring a store of schema 5 up to schema 6. `schema.py` says when a change needs one.

Each step is a function of its own, which changes the tables in place. It sees plain dictionaries, in which a
field that has its default may be missing.
"""

from collections.abc import Callable
from typing import Any

Tables = dict[str, dict[str, Any]]
"""Each table's records, by key."""


STEPS_TO_6: list[Callable[[Tables], None]] = []
"""They run in this order."""
