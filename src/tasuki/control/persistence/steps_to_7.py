"""The steps that bring a store of schema 6 up to schema 7. `steps_to_6.py` says what a step sees."""

from collections.abc import Callable

from tasuki.control.persistence.steps_to_6 import Tables

STEPS_TO_7: list[Callable[[Tables], None]] = []
