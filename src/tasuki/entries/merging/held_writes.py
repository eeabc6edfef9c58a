"""Finds the writes that were made behind a pause, for an undo that starts from the version that serves.

Every write reaches the version that serves, but is no difference there if it leaves a row as that version's
file has it. A held version's differences show it, among others that nobody wrote, such as the rows that a
held undo brought back. **A held version's difference is a write just if the serving version agrees with it.**
"""

import contextlib
from collections.abc import Sequence

from tasuki.entries import items
from tasuki.entries.edits import SetAside
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, Rows, Steps
from tasuki.entries.schema import Schema
from tasuki.p4.key_conversion import CannotFollowError


def keys_written_while_held(
    held: Sequence[SetAside], serving: Schema, present: Rows, space: Space
) -> Steps[list[bytes]]:
    """`held` has the latest version's differences, then what each held version set aside, the latest first.

    The latest mention of a row decides. If that is its return, only a write can have ended the difference.
    """
    is_written, step = dict[bytes, bool](), items.WorkSlice(ITEMS_IN_A_STEP)
    for each in held:
        if returned := each.returned:
            follower = Follower(returned.schema, serving)
            for key in returned.keys.get(space, ()):
                if step.is_full_after(None):
                    yield
                with contextlib.suppress(CannotFollowError):
                    is_written.setdefault(follower.key(space, key, present), True)
        follower = Follower(each.schema, serving, drops_arguments=True)
        for key in each.withdrawn.get(space, ()):
            if step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                is_written.setdefault(follower.key(space, key, present), False)
        for key, row in each.writes.get(space, {}).items():
            if step.is_full_after(row.body if row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                if (own_key := follower.key(space, key, present)) not in is_written:
                    own, is_written[own_key] = present.get(own_key), False
                    body = follower.body(space, own_key, row.body) if row else None
                    is_written[own_key] = body == (own.body if own else None)
    return [key for key in is_written if is_written[key]]
