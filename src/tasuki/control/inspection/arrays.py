"""A program's counters and registers, by their names in its source."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Mapping

from tasuki import api
from tasuki.control.leader import Leader
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.forwarding import Register
from tasuki.rollout import AdminState, Deployment, Generation, Situation, State, Totals, add_cells, owner_of

MOST_ATTEMPTS = 20

Arrays = Mapping[str, Mapping[int, tuple[int, int]]]


async def read_counters(leader: Leader, deployment: Deployment) -> api.Counters:
    """The totals of pipelines that are gone, plus what each copy holds now or last reported.

    A reprogramming moves a copy's counts into the totals, so a reading that one overtook is made again.
    """
    for _ in range(MOST_ATTEMPTS):
        before = leader.situation()
        copies = _copies(before.state, deployment)
        read = await asyncio.gather(*(_read_copy(leader, before, *copy[:2]) for copy in copies))
        if _copies(leader.state, deployment) == copies:
            break
    else:
        raise UnavailableError(f"The switches of {deployment.name} keep changing.")
    totals = before.state.totals.get(deployment.id, Totals()).counters
    live = {copy[:2]: arrays for copy, arrays in zip(copies, read, strict=True) if arrays is not None}
    unreachable = {switch for switch, segment, *_ in copies if (switch, segment) not in live}
    parts = [totals, *(dict(_reported(before.state, deployment)) | live).values()]
    return api.Counters(arrays=_summed(parts), unreachable=tuple(sorted(unreachable)))


def _copies(state: State, deployment: Deployment) -> list[tuple[str, str, str, int]]:
    """Each switch and segment, with the boot and the pipeline that the switch's tally is of."""
    return [
        (switch, segment.id, tally.boot, tally.pipeline)
        for switch, node in state.nodes.items()
        for segment in node.pipeline.segments
        if owner_of(segment.id) == deployment.id and (tally := state.tallies.get(switch))
    ]


def _reported(state: State, deployment: Deployment) -> Iterator[tuple[tuple[str, str], Arrays]]:
    for switch, tally in state.tallies.items():
        for segment, arrays in tally.counters.items():
            if owner_of(segment) == deployment.id:
                yield (switch, segment), arrays


async def _read_copy(leader: Leader, situation: Situation, switch: str, segment: str) -> Arrays | None:
    if not situation.up(switch) or segment not in situation.loaded(switch):
        return None
    if situation.state.node(switch).admin_state is AdminState.REPROGRAMMING:
        return None  # Its tally is of the old pipeline, and it would answer for the new one.
    try:
        return await leader.fleet.read_counters(switch, segment)
    except (NotFoundError, UnavailableError):
        return None


def _summed(parts: list[Arrays]) -> dict[str, tuple[api.CounterCell, ...]]:
    by_name = defaultdict(list)
    for arrays in parts:
        for name, cells in arrays.items():
            by_name[name].append(cells)
    return {
        name: tuple(
            api.CounterCell.model_validate({"index": index, "packets": packets, "bytes": size_bytes})
            for index, (packets, size_bytes) in sorted(add_cells(by_name[name]).items())
        )
        for name in sorted(by_name)
    }


async def read_registers(leader: Leader, situation: Situation, deployment: Deployment) -> list[api.Register]:
    current = situation.state.current(deployment.id)
    release = situation.state.release(current.release) if current else None
    if current is None or release is None:
        return []
    registers = [register for segment in release.chain.segments for register in segment.registers]
    return list(await asyncio.gather(*(_read_register(leader, situation, current, r) for r in registers)))


async def _read_register(
    leader: Leader, situation: Situation, current: Generation, register: Register
) -> api.Register:
    """From its owner, or from the standby that has taken over."""
    holders = {
        n: p
        for n in current.routing.holders.get(register.id, ())
        if situation.up(n) and (p := situation.progress(n, current))
    }
    owner = min(holders, key=lambda node: register.id not in holders[node].took_over, default=None)
    try:
        cells = await leader.fleet.read_register(owner, register.id) if owner else {}
    except NotFoundError:
        raise UnavailableError(f"{register.name} has just moved to another switch.") from None
    return api.Register(
        name=register.name, width_bits=register.width_bits, size=register.size, owner=owner, cells=cells
    )
