"""Gives a batch's new strings their numbers, durably, before it is written. See `p4runtime/strings.py`."""

import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from functools import partial

from finsy.proto import p4r

from tasuki.control.p4runtime.kinds import Reader, kind_of
from tasuki.control.p4runtime.switch import Switch
from tasuki.control.pacing import Pace
from tasuki.p4runtime.pipeline import Pipeline
from tasuki.p4runtime.strings import Numbers, with_numbers_for
from tasuki.rollout import Situation, State

_ENTRIES = (
    p4r.Entity(table_entry=p4r.TableEntry()),
    p4r.Entity(table_entry=p4r.TableEntry(is_default_action=True)),
    p4r.Entity(action_profile_member=p4r.ActionProfileMember()),
)


@contextlib.asynccontextmanager
async def numbered(switch: Switch, updates: Iterable[p4r.Update]) -> AsyncIterator[None]:
    """The batch must be written inside. No other frees its numbers meanwhile, although no entry has them yet.

    Once a type's numbers run out, those that no entry has any more are freed.
    """
    version = switch.deployment.version
    pipeline = (await switch.config(version)).pipeline
    if not pipeline.strings:
        yield
        return
    wanted, pace = [], Pace()
    for update in updates:
        if update.type != p4r.Update.DELETE:
            wanted += [(place.type, place.value) for place in pipeline.strings.places(update.entity)]
        await pace.step()
    async with switch.controllers.strings_turn:
        before = switch.translator(pipeline).numbers
        after, has_all = with_numbers_for(wanted, before)
        if not has_all:
            after, _ = with_numbers_for(wanted, before, await _numbers_in_use(switch, version, pipeline))
        if after != before:
            await switch.leader.change(partial(_store, deployment=switch.found.id, numbers=after))
        yield


async def _numbers_in_use(switch: Switch, version: int, pipeline: Pipeline) -> dict[str, set[int]]:
    in_use: dict[str, set[int]] = defaultdict(set)
    with contextlib.closing(Reader(switch, version, pipeline)) as reader:
        for wanted in _ENTRIES:
            kind, message = kind_of(wanted)
            async for entity in kind.read(reader, message):
                for place in pipeline.strings.places(entity):
                    in_use[place.type.name].add(int.from_bytes(place.value))
                await reader.pace.step()
    return in_use


def _store(given: Situation, deployment: str, numbers: Numbers) -> State:
    state = given.draft().state
    if deployment in state.deployments:
        state.strings[deployment] = numbers
    return state
