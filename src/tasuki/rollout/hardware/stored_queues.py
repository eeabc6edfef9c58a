"""Moves a leaving node's packet-ins and digests to the store, where controllers read on as they would have.

A queue keeps its name, its numbers and its cursors, and only one copy of it is ever read:

1. The node **seals** the queue. It lets nobody read it any more, and puts later messages in a new queue.
2. Once a report shows the seal, the leader **stores** the queue. The node may go from then on.
3. The node **releases** its copy.
4. The leader **forgets** the queue once it is read, and no report shows a copy that could be stored again.

Each step follows from the stored state, so a new leader just carries on.

A node that restarts after a crash begins at step 2, with the queues that it has recovered. If their messages
have been counted as lost by then, the queues are void, and the node releases them unread.
"""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.forwarding import Phase
from tasuki.forwarding.controller_queue import ROOM_BYTES, Cursors, HandOver, SavedQueue
from tasuki.rollout.hardware import departures, restarts
from tasuki.rollout.hardware.departures import Departure
from tasuki.rollout.model.count_records import StoredQueue, Tally
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals
from tasuki.rollout.view.situation import Situation

MOST_STORED_BYTES = 4 * ROOM_BYTES
"""For each deployment, so that a controller which never returns cannot fill the store."""


def orders(situation: Situation) -> dict[str, HandOver]:
    """Say what each node is to do next with its queues."""
    state, found = situation.state, {}
    for node, tally in sorted(state.tallies.with_queues.items()):
        waiting = [name for name, count in tally.queued.items() if count]
        order = HandOver(
            seal=tuple(name for name in waiting if _is_to_be_sealed(situation, node, name)),
            fetch=next(iter(state.unstored_queues(node)), None),
            release=(
                *(name for name in tally.sealed_queues if name in state.stored_queues),
                *tally.void_queues,
            ),
        )
        if order != HandOver() and situation.up(node):
            found[node] = order
    return found


def _is_to_be_sealed(situation: Situation, node: str, deployment: str) -> bool:
    """Say whether a node is leaving, and has queued its last message of a deployment."""
    state = situation.state
    if state.stop:
        return all(situation.reached(node, each, Phase.CLOSED) for each in state.generations_of(deployment))
    return _is_leaving(situation, node) and not departures.held_by_traffic(
        situation, node, Departure.POWER_OFF
    )


def _is_leaving(situation: Situation, node: str) -> bool:
    state, topology = situation.state, situation.state.topology
    if node in situation.fabric.switches:
        is_claimed = situation.admin_state(node) is not AdminState.IN_SERVICE
        return is_claimed and (node in state.under_maintenance() or node in restarts.due(situation))
    is_retired = topology is not None and topology.is_under_way and node in topology.difference.retired_nodes
    return is_retired or (state.move is not None and node in state.move.targets)


def store(given: Situation, node: str, saved: SavedQueue) -> State:
    """Store a sealed queue, unless it is stored already, or was counted as lost with its node."""
    state = given.draft().state
    if (summary := state.unstored_queues(node).get(saved.name)) is None:
        return state
    state.stored_queues[saved.name] = StoredQueue(node, state.next_serial(), summary, saved.cursors)
    state.stored_messages[saved.name] = saved.messages
    _make_room(state, summary.deployment)
    if state.topology and state.move and node in state.move.targets:
        move = replace(state.move, handed_over=state.move.handed_over | {node})
        state.set_topology(replace(state.topology, move=move))
    return state


def _make_room(state: State, deployment: str) -> None:
    """Give up the oldest of a deployment's stored queues beyond its room, and count their messages."""
    size_bytes = 0
    for name, queue in reversed(state.stored_queues_of(deployment).items()):
        size_bytes += queue.summary.size_bytes
        if size_bytes > MOST_STORED_BYTES:
            add_to_totals(state, deployment, counts={queue.summary.unread_reason: queue.summary.waiting})
            state.stored_queues[name] = replace(queue, summary=replace(queue.summary, waiting=0))


def note_reading(
    given: Situation, name: str, *, before: Cursors, after: Cursors, waiting: int, losses: Mapping[str, int]
) -> State:
    """Store how far a queue has been read. That must be durable before a controller gets the messages."""
    state = given.draft().state
    queue = state.stored_queues.get(name)
    if queue is None or queue.cursors != before or not queue.summary.waiting:
        raise ConflictError("The queue has changed while it was being read.")
    state.stored_queues[name] = replace(queue, cursors=after, summary=replace(queue.summary, waiting=waiting))
    if losses:
        add_to_totals(state, queue.summary.deployment, counts=losses)
    return state


def forget_finished(state: State) -> None:
    for name, queue in list(state.stored_queues.items()):
        is_finished = not queue.summary.waiting or queue.summary.deployment not in state.deployments
        if is_finished and name not in state.tallies.get(queue.node, Tally()).sealed_queues:
            del state.stored_queues[name], state.stored_messages[name]
