"""Each deployment's builds through a long run of edits. They do not depend on where anything is placed."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import cycle, islice

from tasuki.control.compiling.builds import compile_version
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.emulator.engine import Segment
from tasuki.emulator.traffic import TrafficVersion
from tasuki.fabric import Fabric, Refusal
from tasuki.place import Network, first_limits
from tasuki.rollout import DEFAULT_POLICY, Build, Compiled, CompileJob
from tasuki.rollout.background.searches import gain


@dataclass(frozen=True, slots=True)
class Turn:
    """An edit's build, a better one that the background search then applied, and one from scratch."""

    edited: Build
    improved: Build | None
    fresh: Build


def history(
    versions: Sequence[TrafficVersion], *, fabric: Fabric, edits: int, improve_every: int, improve_s: float
) -> list[Turn]:
    """Goes back and forth through the versions that fit, so the program is no larger in the end."""
    fitting = list(_from_scratch(versions, fabric))
    if not fitting:
        return []
    last = fitting[0][2]
    turns, searched = [Turn(last.build, None, last.build)], Counter[str]()
    for number, (job, request, fresh) in enumerate(
        islice(cycle(fitting + fitting[-2:0:-1]), 1, edits + 1), 2
    ):
        edited = _compile(replace(job, version=number, search_s=DEFAULT_POLICY.edit_search_s), request, last)
        if not isinstance(edited, Compiled):
            continue
        last = edited
        if (
            len(turns) % improve_every == 0
            and searched[last.build.split] < DEFAULT_POLICY.searches_of_a_split
        ):
            searched[last.build.split] += 1
            search = replace(job, version=number, improve=True, seed=searched.total(), search_s=improve_s)
            better = _compile(search, request, last)
            if isinstance(better, Compiled) and gain(last.build.chain, better.build.chain, DEFAULT_POLICY):
                last = better
        turns.append(Turn(edited.build, None if last is edited else last.build, fresh.build))
    return turns


def _from_scratch(
    versions: Sequence[TrafficVersion], fabric: Fabric
) -> Iterator[tuple[CompileJob, ParsedRequest, Compiled]]:
    network, last_program, last = Network(fabric), None, None
    for version in versions:
        request = read_request(version.name, version.request())
        limits = first_limits(network, request.service)
        job = CompileJob(
            version.name, version.name, 1, request.digest, limits, (), DEFAULT_POLICY.first_search_s
        )
        compiled = _compile(job, request, last if request.program == last_program else None)
        if isinstance(compiled, Compiled):
            last_program, last = request.program, compiled
            yield job, request, compiled


def _compile(job: CompileJob, request: ParsedRequest, last: Compiled | None) -> Compiled | Refusal:
    if last:
        job = replace(job, earlier=(last.build,))
    return compile_version(job, request, last.blobs if last else {}, Segment)
