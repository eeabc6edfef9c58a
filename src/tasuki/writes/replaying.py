"""Replays a log over a base to get the present entries, and removes changes from a log."""

from collections.abc import Generator, Mapping
from typing import TypeVar

from tasuki.entries import Catalog, Contents, ItemChange, Space
from tasuki.entries.items import WorkSlice, decode_changes, encode, has_sources
from tasuki.entries.rows import Items
from tasuki.forwarding.feeds import FeedRecord

_CHANGES_IN_A_STEP = 2000

_Result = TypeVar("_Result")


def finished(steps: Generator[None, None, _Result]) -> _Result:
    """Take all steps at once, where no event loop waits."""
    while True:
        try:
            next(steps)
        except StopIteration as end:
            result: _Result = end.value
            return result


def replay(
    catalog: Catalog, records: list[FeedRecord], known: Mapping[Space, Items] | None = None
) -> Generator[None, None, Contents]:
    """Replay a log over a base. The entries of some plain spaces may already be `known`."""
    contents, known = Contents(), known or {}
    for space, held in {**catalog.base, **known}.items():
        yield from contents.fill(space, held)
    for record in records:
        for space, encoded in record.changes.items():
            if space not in known:
                yield from _replay_changes(space, decode_changes(encoded), contents)
        yield
    return contents


def _replay_changes(
    space: Space, changes: list[ItemChange], contents: Contents
) -> Generator[None, None, None]:
    step = WorkSlice(_CHANGES_IN_A_STEP)
    for start in range(0, len(changes), _CHANGES_IN_A_STEP):
        some = changes[start : start + _CHANGES_IN_A_STEP]
        plain = {each.key: each.value for each in some if each.value and not has_sources(each.value)}
        if len(plain) == len(some) and contents.is_plain(space):
            olds = list(map(contents.spaces[space].get, plain))
            contents.put_all(space, list(plain), list(plain.values()), olds)
            yield
            continue
        for change in some:
            if step.is_full_after(change.value, contents.put(space, change.key, change.value)):
                yield


def log_without(
    records: list[FeedRecord], spaces: set[Space], keys: Mapping[Space, set[bytes]]
) -> Generator[None, None, list[FeedRecord]]:
    """Return a log without its changes to some spaces, and to some keys of other spaces."""
    kept = []
    for record in records:
        changes = {space: each for space, each in record.changes.items() if space not in spaces}
        for space in changes.keys() & keys.keys():
            others = [each for each in decode_changes(changes.pop(space)) if each.key not in keys[space]]
            changes |= {space: encode(others)} if others else {}
            yield
        if changes:
            kept.append(FeedRecord(record.revision, changes))
    return kept
