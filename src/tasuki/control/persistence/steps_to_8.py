"""The steps that bring a store of schema 7 up to schema 8. `steps_to_6.py` says what a step sees."""

from collections.abc import Callable

from tasuki.control.persistence.old_deletions import give_deletions_records
from tasuki.control.persistence.old_events import give_events_tenants
from tasuki.control.persistence.steps_to_6 import Tables

STEPS_TO_8: list[Callable[[Tables], None]] = [
    give_deletions_records,
    give_events_tenants,
]
