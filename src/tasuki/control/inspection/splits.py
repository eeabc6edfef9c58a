"""How a deployment's program was cut."""

import asyncio
from collections import defaultdict
from functools import partial

from tasuki import api, p4
from tasuki.control import views
from tasuki.control.builds import decode_split
from tasuki.control.leader import Leader
from tasuki.control.request import Request
from tasuki.rollout import Deployment, Release, Situation, version_key
from tasuki.split import Edge, Split, dependency_graph


async def split_of(leader: Leader, release: Release) -> Split:
    return await asyncio.to_thread(decode_split, await leader.blobs.get(release.build.split))


async def explain(
    leader: Leader, situation: Situation, deployment: Deployment, tenant: str | None
) -> api.Explanation:
    release = situation.state.target(deployment)
    split = await split_of(leader, release)
    shown = views.explanation(situation, release, split)
    extras = await leader.workers.run(partial(_free_of_charge, split), tenant)
    segments = [each.model_copy(update=extra) for each, extra in zip(shown.segments, extras, strict=True)]
    return shown.model_copy(update={"segments": tuple(segments)})


def _free_of_charge(split: Split) -> list[dict[str, int]]:
    """Measure what each segment has that only hardware would charge for."""
    found = []
    for segment in split.segments:
        program = p4.load_segment(segment.program)
        extra = {
            "glue_tables": sum(map(p4.is_glue, program.tables().values())),
            "header_bits": 0,
            "metadata_bits": 0,
        }
        for header in program.headers.values():
            bits = sum(kind.bits for kind in header.fields.values())
            extra["metadata_bits" if header.metadata else "header_bits"] += bits
        found.append(extra)
    return found


async def graph(
    leader: Leader, situation: Situation, deployment: Deployment, tenant: str | None
) -> api.Graph:
    state, blobs = situation.state, leader.blobs
    with blobs.reading(state):
        body = await blobs.get(state.versions[version_key(deployment.id, deployment.version)].document)
        split = await split_of(leader, state.target(deployment))
    request = (await leader.read(deployment.name, body, tenant)).request
    return await leader.workers.run(partial(_graph, deployment, request, split), tenant)


def _graph(deployment: Deployment, request: Request, split: Split) -> api.Graph:
    """One edge for each pair of tables between which something flows. Mere ordering would bury those."""
    found = dependency_graph(p4.load_program(request.program, request.entries), split)
    flows: dict[tuple[str, str], list[Edge]] = defaultdict(list)
    for edge in found.edges:
        if edge.bits or edge.kind == "match":
            flows[edge.earlier, edge.later].append(edge)
    return api.Graph(
        name=deployment.name,
        version=deployment.version,
        carried_bytes=tuple(segment.carried_bytes for segment in split.segments),
        tables=tuple(map(api.GraphTable.model_validate, found.tables)),
        edges=tuple(
            api.GraphEdge(
                writer=writer,
                reader=reader,
                bits=sum(edge.bits for edge in edges),
                values=tuple(field for edge in edges for field in edge.fields),
            )
            for (writer, reader), edges in flows.items()
        ),
    )
