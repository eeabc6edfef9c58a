"""Sends the files of one `apply` side by side, so that their rollouts share outages.

A file may count on an earlier one to give up room or a VNI. So a file that is turned down for a reason that
could have passed is sent once more, after all earlier files have been answered.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from multiprocessing.pool import ThreadPool
from typing import TypeVar

from tasuki.errors import InputError, QuotaError

Given = TypeVar("Given")
Outcome = TypeVar("Outcome")

MOST_AT_ONCE = 64


def map_side_by_side(work: Callable[[Given], Outcome], given: Sequence[Given]) -> list[Outcome]:
    """Do work that needs a core, such as running p4c. Raise the error of the first item that has one."""
    with ThreadPool(min(len(given), os.cpu_count() or 1)) as pool:
        return list(pool.imap(work, given))


@contextmanager
def begun_side_by_side(
    work: Callable[[Given], Outcome], given: Sequence[Given]
) -> Iterator[Callable[[], list[Outcome]]]:
    """Begin a `map_side_by_side`, and give a function that waits for it."""
    with ThreadPool(1) as pool:
        yield pool.apply_async(map_side_by_side, (work, given)).get


@contextmanager
def sent_side_by_side(sends: Sequence[Callable[[], Outcome]]) -> Iterator[Iterator[Callable[[], Outcome]]]:
    """Begin every send, and give for each a function that waits for its outcome. Call those in order."""
    with ThreadPool(MOST_AT_ONCE) as pool:  # Unlike an executor's, its threads do not outlast a Ctrl-C.
        sent = [pool.apply_async(send).get for send in sends]
        yield chain(sent[:1], map(_with_a_second_chance, sent[1:], sends[1:]))


def _with_a_second_chance(sent: Callable[[], Outcome], send: Callable[[], Outcome]) -> Callable[[], Outcome]:
    from tasuki import api  # `apply` imports this module before it starts p4c, and the API meanwhile.

    def outcome() -> Outcome:
        try:
            return sent()
        except api.RefusedError as refusal:
            if any(reason.proven for reason in refusal.reasons):
                raise
        except (InputError, QuotaError):
            pass
        return send()

    return outcome
