"""The base of the values that the compiler makes by the hundred thousand.

A frozen dataclass takes eight times as long to create as a `Struct`, and five times as long to compare.
"""

import dataclasses
import inspect

from msgspec import Struct


class Record(Struct, frozen=True):
    """`dataclasses.replace` takes one too, like every other value. `msgspec.structs.replace` is quicker."""

    def __init_subclass__(cls, **options: bool) -> None:
        twin = dataclasses.make_dataclass(
            cls.__name__, inspect.get_annotations(cls), init=False, repr=False, eq=False
        )
        cls.__dataclass_fields__ = {field.name: field for field in dataclasses.fields(twin)}
