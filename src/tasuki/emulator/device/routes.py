"""Decides which changes and routes a node accepts, and whether it has room for them. No I/O."""

import itertools
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol

from tasuki.errors import ConflictError, InputError
from tasuki.fabric import TAG_BYTES, StageUse, SwitchModel
from tasuki.forwarding import NodeRoutes, Pipeline, check_routes
from tasuki.forwarding.entries import blocks_beside_the_pipeline
from tasuki.forwarding.packets import TAGS
from tasuki.wire.p4runtime.externs import DeviceConfig, NodeChange, unpack


class Forwarder(Protocol):
    """The part of a node that runs its routes."""

    def install(self, routes: NodeRoutes, /) -> None: ...
    def remove(self, generation: int, /) -> None: ...
    def commit(self, deployment: str, generations: tuple[int, ...], invited: frozenset[str], /) -> None: ...
    def confirm_invitations(self, revision: int, invited: Mapping[int, frozenset[str]], /) -> None: ...
    def unloaded(self) -> list[NodeRoutes]: ...
    def leave_generations(self, orders: Mapping[int, int], /) -> None: ...
    def note_closed(self, generations: frozenset[int], /) -> None: ...
    def sweep(self, deployment: str, number: int, /) -> None: ...
    def transfer_vnis(self, transfers: Mapping[int, int], /) -> None: ...
    def await_ports(self, ports: Mapping[int, str] | None, /) -> None: ...
    def probe(self, neighbours: frozenset[str], /) -> None: ...
    def keep_registers(self, register_ids: frozenset[str], /) -> None: ...
    def forget(self, deployment: str, /) -> None: ...


def require_current(node: str, boot: str, revision: int, order: NodeChange | DeviceConfig) -> None:
    """Raise `ConflictError` if an order is for another boot of a node, or older than its last."""
    if order.boot != boot:
        raise ConflictError(f"The change is for another boot of {node}.")
    if order.revision < revision:
        raise ConflictError(f"{node} is at revision {revision}, which is past {order.revision}.")


def returnable(forwarder: Forwarder, pipeline: Pipeline) -> frozenset[int]:
    """Return the generations that a switch has left for an outage, and whose segments it has again."""
    segments = {segment.id for segment in pipeline.segments}
    return frozenset(
        routes.generation
        for routes in forwarder.unloaded()
        if segments.issuperset(binding.segment for binding in routes.bindings.values())
    )


def routes_after(
    change: NodeChange,
    held: Mapping[int, NodeRoutes],
    node: str,
    neighbours: Collection[str],
    returning: Collection[int] = (),
) -> dict[int, NodeRoutes]:
    """Return the routes that a node holds after a change. Raises `InputError` for any that are malformed."""
    after = {number: routes for number, routes in held.items() if number not in change.remove_generations}
    for encoded in change.add_routes:
        routes: NodeRoutes = unpack(encoded, NodeRoutes)
        # A committed generation's edges belong to sessions that this node was no part of, unless it returns.
        is_committed = routes.generation in change.commits.get(routes.deployment, ())
        if routes.generation not in after and (routes.generation in returning or not is_committed):
            check_routes(routes, node, neighbours)  # `check_room` sees to its tags.
            after[routes.generation] = routes
    return after


def apply_routes(
    forwarder: Forwarder,
    change: NodeChange,
    before: Mapping[int, NodeRoutes],
    after: Mapping[int, NodeRoutes],
) -> None:
    """Carry out a change that has been checked. It cannot fail."""
    forwarder.keep_registers(change.kept_registers)
    forwarder.confirm_invitations(change.revision, change.invited)
    unloaded = {routes.generation for routes in forwarder.unloaded()}
    for number in sorted(before.keys() & change.remove_generations | unloaded - after.keys()):
        forwarder.remove(number)
    for number, routes in after.items():
        if routes is not before.get(number):
            forwarder.install(routes)
    for deployment, generations in change.commits.items():
        forwarder.commit(
            deployment, generations, change.invited.get(max(generations, default=0), frozenset())
        )
    forwarder.leave_generations(change.leaving)
    forwarder.note_closed(change.closed)
    for deployment, number in change.sweeps.items():
        forwarder.sweep(deployment, number)
    forwarder.transfer_vnis(change.transfers)
    forwarder.await_ports(change.ports)
    forwarder.probe(change.probes)
    for deployment in change.forget:
        forwarder.forget(deployment)


def kept_sram_blocks(held: Iterable[NodeRoutes]) -> int:
    """Adds up the SRAM that a node's generations take for cells beside its pipeline."""
    return sum(blocks_beside_the_pipeline(entry for routes in held for entry in routes.entries).values())


def check_room(
    node: str, model: SwitchModel | None, held: Collection[NodeRoutes], stages: Iterable[StageUse]
) -> None:
    """Raises `InputError` unless the generations fit the node together, beside its pipeline's `stages`."""
    if model is not None:
        blocks, free = kept_sram_blocks(held), model.totals.sram_blocks - sum(s.sram_blocks for s in stages)
        if blocks > free:
            raise InputError(f"The routes keep cells in {blocks} SRAM blocks, and {node} has {free} free.")
    needed = sum(len(routes.entries) for routes in held)
    if model is not None and needed > model.route_entries:
        raise InputError(f"The routes need {needed} entries, and {node} has {model.route_entries}.")
    spans = sorted((routes.first_tags[node], len(routes.entries)) for routes in held if routes.entries)
    bounds = [0, *itertools.chain.from_iterable((first, first + size) for first, size in spans), TAGS]
    if bounds != sorted(bounds):
        raise InputError(f"The tags of {node}'s routes overlap, or do not fit {TAG_BYTES} bytes.")
