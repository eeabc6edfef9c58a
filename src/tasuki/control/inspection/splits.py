"""How a deployment's program was cut."""

import asyncio
from collections import defaultdict
from functools import partial

from tasuki import api, p4
from tasuki.control import views
from tasuki.control.builds import decode_split
from tasuki.control.inspection.sources import SourceNames, sessions_left_out
from tasuki.control.leader import Leader
from tasuki.control.request import read_request
from tasuki.errors import InputError
from tasuki.rollout import Deployment, Release, Situation, version_key
from tasuki.split import Edge, Split, dependency_graph

LARGEST_GRAPH_BYTES = 64 << 20
_BYTES_AROUND_A_NAME = 16


async def split_of(leader: Leader, release: Release) -> Split:
    return await asyncio.to_thread(decode_split, await leader.blobs.get(release.build.split))


async def explain(
    leader: Leader, situation: Situation, deployment: Deployment, tenant: str | None
) -> api.Explanation:
    release = situation.state.target(deployment)
    body, split = await _latest(leader, situation, deployment)
    names, extras = await leader.workers.run(partial(_survey, deployment.name, body, split), tenant)
    shown = views.explanation(situation, release, names.renamed(split))
    segments = [each.model_copy(update=extra) for each, extra in zip(shown.segments, extras, strict=True)]
    return shown.model_copy(update={"segments": tuple(segments), "tables": tuple(names.tables)})


async def _latest(leader: Leader, situation: Situation, deployment: Deployment) -> tuple[bytes, Split]:
    """Return the latest version's document and its split."""
    state, blobs = situation.state, leader.blobs
    with blobs.reading(state):
        body = await blobs.get(state.versions[version_key(deployment.id, deployment.version)].document)
        return body, await split_of(leader, state.target(deployment))


def _source(name: str, body: bytes, split: Split) -> p4.Program:
    request = read_request(name, body)
    return request.load_program(without=sessions_left_out(split))


def _survey(name: str, body: bytes, split: Split) -> tuple[SourceNames, list[dict[str, int]]]:
    return SourceNames(_source(name, body, split)), _free_of_charge(split)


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


async def graph(leader: Leader, situation: Situation, deployment: Deployment, tenant: str | None) -> bytes:
    """Return an `api.Graph` as JSON. It may have an edge for each pair of tables, so a worker encodes it."""
    body, split = await _latest(leader, situation, deployment)
    return await leader.workers.run(partial(_encoded_graph, deployment, body, split), tenant)


def _encoded_graph(deployment: Deployment, body: bytes, split: Split) -> bytes:
    found = _graph(deployment, body, split)
    names = (name for edge in found.edges for name in (edge.writer, edge.reader, *edge.values))
    if sum(len(name) + _BYTES_AROUND_A_NAME for name in names) > LARGEST_GRAPH_BYTES:
        raise InputError(f"The graph of {deployment.name} would take over {LARGEST_GRAPH_BYTES >> 20} MiB.")
    return found.model_dump_json().encode()


def _graph(deployment: Deployment, body: bytes, split: Split) -> api.Graph:
    """One edge for each pair of tables between which something flows. Mere ordering would bury those."""
    program = _source(deployment.name, body, split)
    found, names = dependency_graph(program, split), SourceNames(program)
    tables = []
    for table in found.tables:
        named = {"name": names.of(table.name), "is_declared": names.is_table(table.name)}
        tables.append(api.GraphTable.model_validate(table).model_copy(update=named))
    flows: dict[tuple[str, str], list[Edge]] = defaultdict(list)
    for edge in found.edges:
        if edge.bits or edge.kind == "match":
            flows[names.of(edge.earlier), names.of(edge.later)].append(edge)
    return api.Graph(
        name=deployment.name,
        version=deployment.version,
        carried_bytes=tuple(segment.carried_bytes for segment in split.segments),
        tables=tuple(tables),
        edges=tuple(
            api.GraphEdge(
                writer=writer,
                reader=reader,
                bits=sum(edge.bits for edge in edges),
                values=tuple(names.of(field) for edge in edges for field in edge.fields),
            )
            for (writer, reader), edges in flows.items()
        ),
    )
