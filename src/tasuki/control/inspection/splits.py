"""How a deployment's program was cut."""

import asyncio
from collections import defaultdict
from functools import partial

from tasuki import api, p4
from tasuki.control import views
from tasuki.control.compiling.builds import decode_split
from tasuki.control.compiling.request import read_request
from tasuki.control.inspection.sources import SourceNames, document_of, sessions_left_out
from tasuki.control.leading.leader import Leader
from tasuki.errors import InputError, NotFoundError
from tasuki.rollout import Deployment, Proposal, Release, Situation
from tasuki.split import Edge, Split, dependency_graph

LARGEST_GRAPH_BYTES = 64 << 20
_BYTES_AROUND_A_NAME = 16


async def split_of(leader: Leader, release: Release) -> Split:
    return await asyncio.to_thread(decode_split, await leader.blobs.get(release.build.split))


async def explain(
    leader: Leader, situation: Situation, deployment: Deployment, release: Release, tenant: str | None
) -> api.Explanation:
    body, split = await _stored(leader, situation, deployment, release)
    return await _explain(leader, situation, release, body, split, tenant)


async def explain_proposal(
    leader: Leader, situation: Situation, proposal: Proposal, body: bytes, number: int, tenant: str | None
) -> api.Explanation:
    """Explain what a dry run of the document `body` has made, which would be version `number`."""
    release = Release(0, number, proposal.build, proposal.placement, situation.now_s)
    split = await asyncio.to_thread(decode_split, proposal.split)
    return await _explain(leader, situation, release, body, split, tenant)


async def _explain(
    leader: Leader, situation: Situation, release: Release, body: bytes, split: Split, tenant: str | None
) -> api.Explanation:
    names, extras = await leader.workers.run(partial(_survey, release.chain.name, body, split), tenant)
    shown = views.explanation(situation, release, names.renamed(split))
    segments = [each.model_copy(update=extra) for each, extra in zip(shown.segments, extras, strict=True)]
    return shown.model_copy(update={"segments": tuple(segments), "tables": tuple(names.tables)})


async def _stored(
    leader: Leader, situation: Situation, deployment: Deployment, release: Release | None = None
) -> tuple[bytes, Split]:
    """Return the document and the split of a release, which by default is the latest version's."""
    release = release or situation.state.target(deployment)
    with leader.blobs.reading(situation.state):
        if (body := await document_of(leader, situation.state, deployment, release.version)) is None:
            raise NotFoundError(f"{deployment.name} no longer keeps version {release.version}.")
        return body, await split_of(leader, release)


async def grown_values(
    leader: Leader,
    situation: Situation,
    deployment: Deployment,
    proposal: Proposal,
    body: bytes,
    tenant: str | None,
) -> tuple[api.GrownValue, ...]:
    """List what a dry run of `body` carries on its widest cut, and the latest version does not."""
    latest = await _stored(leader, situation, deployment)
    return await leader.workers.run(partial(_grown, deployment.name, latest, body, proposal.split), tenant)


def _grown(name: str, latest: tuple[bytes, Split], body: bytes, blob: bytes) -> tuple[api.GrownValue, ...]:
    """Compare the values on the new version's widest cut with the most similar cut of the old version.

    An edit may add or move cuts, so cuts cannot be matched by position.
    """
    old, new = (
        SourceNames(_source(name, document, split)).renamed(split)
        for document, split in (latest, (body, decode_split(blob)))
    )
    widest = max(new.segments, key=lambda segment: segment.carried_bytes).carried
    cuts = [{value.name: value.bits for value in segment.carried} for segment in old.segments]
    before = max(cuts, key=lambda cut: sum(min(value.bits, cut.get(value.name, 0)) for value in widest))
    return tuple(
        api.GrownValue(**dict(api.CarriedValue.model_validate(value)), bits_before=before.get(value.name, 0))
        for value in widest
        if value.bits > before.get(value.name, 0)
    )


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
    body, split = await _stored(leader, situation, deployment)
    return await leader.workers.run(partial(_encoded_graph, deployment, body, split), tenant)


def _encoded_graph(deployment: Deployment, body: bytes, split: Split) -> bytes:
    found = _graph(deployment, body, split)
    names = (name for edge in found.edges for name in (edge.writer, edge.reader, *edge.values))
    if sum(len(name) + _BYTES_AROUND_A_NAME for name in names) > LARGEST_GRAPH_BYTES:
        raise InputError(f"The graph of {deployment.name} would take over {LARGEST_GRAPH_BYTES >> 20} MiB.")
    return found.model_dump_json().encode()


def _graph(deployment: Deployment, body: bytes, split: Split) -> api.Graph:
    """Build the graph, with one edge for each pair of tables between which data flows.

    Edges that only order tables are left out, since they would hide the others.
    """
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
