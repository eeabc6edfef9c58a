"""A restore never locks the operator of one machine out, and never brings an ended token back.

A backup may be from after a rotation that the state folder has missed. One machine has no cluster file from
which to get the later token. So the restore leaves a note, and the supervisor makes a new token.
"""

import os
import time
from functools import partial

from tasuki.cluster.layout import drafting, rotation
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.cluster.state import StateFolder
from tasuki.system.private_files import create_for_folders_owner

_POLL_S = 0.05
_RENEWED_WITHIN_S = 30.0


def after_a_restore(blueprint: Blueprint, state: StateFolder, oldest_token: int) -> list[str]:
    """Have the folder's token replaced if the store has ended it. Return what the operator must be told."""
    if max(blueprint.keys().token_numbers) >= oldest_token:
        return []
    ended = "The backup is from after a rotation, which has ended this machine's operator's token."
    if not blueprint.is_alone:
        return [f"{ended} Start each machine with the latest cluster file."]
    create_for_folders_owner(state.ended_token_file)
    with os.fdopen(os.open(state.ended_token_file, os.O_RDWR | os.O_NOFOLLOW), "r+") as note:
        highest = max(oldest_token, int(note.read() or 0))  # The store keeps an earlier restore's too.
        note.seek(0)
        note.write(str(highest))
    deadline_s = time.monotonic() + _RENEWED_WITHIN_S
    while state.info_file.exists() and state.ended_token_file.exists() and time.monotonic() < deadline_s:
        time.sleep(_POLL_S)
    return [f"{ended} `tasuki up` puts a new one in {state.info_file}."]


async def renew(supervisor: Supervisor, state: StateFolder) -> None:
    """Make a new token, if a restore has left a note. An empty note is still being written."""
    if state.ended_token_file.exists() and (number := state.ended_token_file.read_text()):
        token = drafting.new_operator_token()
        await supervisor.adopt(partial(rotation.with_a_token_after, oldest_token=int(number), token=token))
        state.ended_token_file.unlink()
