"""The part of the migration of saved cells to schema 5 that needs blobs. `old_entries.py` runs it, once."""

import contextlib

from tasuki.errors import NotFoundError
from tasuki.forwarding.pages import presets_of
from tasuki.p4 import presets_in_bank
from tasuki.rollout import Deployment, State
from tasuki.store import Term


async def note_presets(term: Term, state: State, deployment: Deployment) -> None:
    """Have each saved page say which presets its cells have had, lest a switch set those again.

    The presets are those of the first release that has the register, which is the one that served.
    """
    registers = {}
    for release in reversed(state.releases_of(deployment)):
        registers.update({each.id: (each, release.build) for each in release.build.registers})
    for register, build in registers.values():
        if register.presets and (pages := state.saved_cells.get(register.id)):
            with contextlib.suppress(NotFoundError):  # The bank is damaged, which the leader reports.
                bank = await term.get_blob(build.bank_with_presets_of(register))
                had = presets_of(presets_in_bank(bank).get(register.name, {}))
                spans = (page.unpacked()._replace(presets=had) for page in pages)
                state.saved_cells[register.id] = tuple(span.packed() for span in spans)
