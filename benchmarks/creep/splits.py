"""Each deployment's builds through a long run of edits. They do not depend on where anything is placed."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import cycle, islice

from tasuki.control.admission import read_request
from tasuki.control.admission.builds import Compiled, Job, compile_version
from tasuki.control.admission.edits import EDIT_SEARCH_S, FIRST_SEARCH_S
from tasuki.control.admission.searches import SEARCHES_OF_A_SPLIT, gain
from tasuki.emulator.traffic import Version
from tasuki.fabric import Fabric
from tasuki.place import Network, Occupancy, split_limits
from tasuki.rollout import Build


@dataclass(frozen=True, slots=True)
class Turn:
    """An edit's build, a better one that the background search then applied, and one from scratch."""

    edited: Build
    improved: Build | None
    fresh: Build


def history(
    versions: Sequence[Version], *, fabric: Fabric, edits: int, improve_every: int, improve_s: float
) -> list[Turn]:
    """Goes back and forth through the versions that fit, so the program is no larger in the end."""
    fitting = list(_from_scratch(versions, fabric))
    if not fitting:
        return []
    last = fitting[0][1]
    turns, searched = [Turn(last.build, None, last.build)], Counter[str]()
    for number, (job, fresh) in enumerate(islice(cycle(fitting + fitting[-2:0:-1]), 1, edits + 1), 2):
        edited = compile_version(_after(last, replace(job, version=number)), EDIT_SEARCH_S)
        if not isinstance(edited, Compiled):
            continue
        last = edited
        if len(turns) % improve_every == 0 and searched[last.build.split] < SEARCHES_OF_A_SPLIT:
            searched[last.build.split] += 1
            search = replace(job, version=number, improve=True, seed=searched.total())
            better = compile_version(_after(last, search), improve_s)
            if isinstance(better, Compiled) and gain(last.build.chain, better.build.chain):
                last = better
        turns.append(Turn(edited.build, None if last is edited else last.build, fresh.build))
    return turns


def _from_scratch(versions: Sequence[Version], fabric: Fabric) -> Iterator[tuple[Job, Compiled]]:
    network, last = Network(fabric), None
    for version in versions:
        request = read_request(version.name, version.request())
        limits = next(split_limits(network, request.service, Occupancy(), frozenset()))
        job = Job(version.name, 1, request, limits, (), {}, lambda _: None)
        same_program = last and last[0].request.program == request.program
        compiled = compile_version(_after(last[1], job) if last and same_program else job, FIRST_SEARCH_S)
        if isinstance(compiled, Compiled):
            yield (last := (job, compiled))


def _after(last: Compiled, job: Job) -> Job:
    return replace(job, earlier=(last.build,), blobs=last.blobs)
