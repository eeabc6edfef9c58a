"""Finds the stored numbers that would stand for other names after an edit. It runs in a worker.

Cells and rows hold an enum's member, or a translated string, as a number that no edit changes.
"""

from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.compiling.request import read_request
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.p4runtime.p4info import Members
from tasuki.p4runtime.strings import FieldTypes, Numbers, carried_over, fields_set_aside


def renumbered_enums(name: str, serving: bytes, latest: bytes, members: Members) -> tuple[Reason, ...]:
    """Give a reason for each register of the `serving` document of which a member gets another number.

    Controllers can already write the members that the `latest` document appends.
    """
    reasons, writable = [], read_request(name, latest).enum_members
    for register, served in sorted(read_request(name, serving).enum_members.items()):
        longer = writable.get(register, ())
        old = longer if longer[: len(served)] == served else served
        new = {member: number for number, member in enumerate(members.get(register, ()))}
        if moved := [member for number, member in enumerate(old) if new.get(member, number) != number]:
            message = (
                f"Cells of register {register} that hold {moved[0]} would hold another member, since that "
                "gets another number. Add members at the end, or give them values."
            )
            reasons.append(Reason(DATA_LOSS, message, subjects=(register,)))
    return tuple(reasons)


def exchanged_strings(
    name: str, latest: bytes, body: bytes, numbers: Numbers, types: FieldTypes
) -> tuple[Reason, ...]:
    """Give a reason for each field that gets a type whose numbers stand for other strings.

    The stored `numbers` follow the `latest` document only once a controller has written a string.
    """
    numbers, types = carried_over(numbers, types, load_config(name, latest).pipeline.strings.types)
    merged, _ = carried_over(numbers, types, load_config(name, body).pipeline.strings.types)
    fields = sorted(field for each in merged.keys() - numbers.keys() for field in fields_set_aside(each))
    message = "The {} gets a type that has given its strings' numbers to other strings."
    return tuple(Reason(DATA_LOSS, message.format(field), subjects=(field.split()[1],)) for field in fields)
