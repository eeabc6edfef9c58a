"""Leaves out a program's clones from egress, where they alone do not fit and its entries ask for none.

Such a clone takes all that egress reads round to a second pass, which can be far more than any cut carries.
Many programs have one for a feature that is never turned on. To refuse them would help nobody.
"""

from collections.abc import Callable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.split.result import Split

_CODE = "egress_clones"

Loaded = tuple[p4.Program, p4.Entries]


def split_with_what_fits(
    load: Callable[[bool], Loaded],
    split_program: Callable[[p4.Program], Split | Refusal],
    previous: Split | None,
) -> tuple[p4.Program, p4.Entries, Split] | Refusal:
    """`load` is told whether to keep the clones from egress.

    Once they have been left out, later versions do not try again until they have a clone session.
    """
    program, entries = load(True)
    sessions = program.tables().get(p4.EGRESS_SESSIONS)
    is_optional = sessions is not None and not entries.of(sessions.name).rows
    warning = next((each for each in previous.warnings if each.code == _CODE), None) if previous else None
    if warning is None or not is_optional:
        found = split_program(program)
        if isinstance(found, Split):
            return program, entries, replace(found, warnings=())
        if sessions is None or not is_optional:
            return found
        message = (
            f"Its clones from egress ({sessions.source}) are left out, and a clone session that is written "
            f"later will not bring them back. With them it is refused: {found.reasons[0].message}"
        )
        warning = Reason(_CODE, message, remedy="Have egress read less of what a clone keeps.")
    program, entries = load(False)
    found = split_program(program)
    return found if isinstance(found, Refusal) else (program, entries, replace(found, warnings=(warning,)))
