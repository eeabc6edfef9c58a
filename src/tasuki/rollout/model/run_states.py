"""A deployment's run state, and the only ways in which it may change.

A stop and a restore both take a deployment's routes away, and leave it the release that served. So that
release keeps its room and its VNIs, a pause holds it, and the deployment comes back with it.

    RUNNING ─stop─▶ CLOSING ⇄ SAVING ─▶ STOPPED ─start or restore─▶ STARTING ─▶ OPENING ─▶ RUNNING

No timer leads from `CLOSING` to `SAVING`: only the nodes' report that no packet is left does. Registers are
stored only in `SAVING`, and no routes are committed then, so what is stored has the last packet's write.
`STOPPED` is what a successful stop promises, and nothing but a start or a restore ends it.
"""

import enum


class RunState(enum.Enum):
    RUNNING = "running"
    """The deployment has routes, or has yet to get its first routes."""
    CLOSING = "closing"
    """Its racks let no packet in. The packets inside, queued or buffered, are on their way out."""
    SAVING = "saving"
    """No node in reach has a packet of the deployment.

    Its registers or its final counts are not all stored yet.
    """
    STOPPED = "stopped"
    """The store has all that its switches hold."""
    STARTING = "starting"
    """The deployment waits for routes."""
    OPENING = "opening"
    """The deployment has routes again, and some of its racks have yet to let packets into them."""

    @property
    def has_routes(self) -> bool:
        return self in (RunState.RUNNING, RunState.OPENING)

    @property
    def is_stopping(self) -> bool:
        """Whether a stop has begun, and no start has come since."""
        return self in (RunState.CLOSING, RunState.SAVING, RunState.STOPPED)


class RunCause(enum.Enum):
    STOP = "the operator has asked for a stop"
    EMPTY = "every node in reach has closed its routes, and buffers none of its packets"
    NOT_EMPTY = "a node that was out of reach has come back with open routes or with packets"
    SAVED = "its registers and its final counts are stored"
    START = "the operator has asked for a start, or every node has restarted"
    RESTORE = "a backup has replaced the store"
    ROUTED = "routes for it are committed"
    OPEN = "each of its racks in reach lets packets in"


_TRANSITIONS = {
    **{(state, RunCause.STOP): RunState.CLOSING for state in RunState},
    (RunState.STOPPED, RunCause.STOP): RunState.STOPPED,
    # Routes laid during a stop only resume buffered packets. They are ended in the save that commits them.
    (RunState.CLOSING, RunCause.ROUTED): RunState.CLOSING,
    (RunState.CLOSING, RunCause.EMPTY): RunState.SAVING,
    (RunState.SAVING, RunCause.NOT_EMPTY): RunState.CLOSING,
    (RunState.SAVING, RunCause.SAVED): RunState.STOPPED,
    (RunState.CLOSING, RunCause.START): RunState.STARTING,
    (RunState.SAVING, RunCause.START): RunState.STARTING,
    (RunState.STOPPED, RunCause.START): RunState.STARTING,
    # The deployment was first submitted during the stop.
    (RunState.RUNNING, RunCause.START): RunState.RUNNING,
    **{(state, RunCause.RESTORE): RunState.STARTING for state in RunState},
    (RunState.STARTING, RunCause.ROUTED): RunState.OPENING,
    (RunState.OPENING, RunCause.ROUTED): RunState.OPENING,
    (RunState.OPENING, RunCause.OPEN): RunState.RUNNING,
    (RunState.RUNNING, RunCause.ROUTED): RunState.RUNNING,
}


def next_run_state(state: RunState, cause: RunCause) -> RunState:
    """Look up a transition. A transition that is not in the table is a bug, and nothing of it is saved."""
    if (state, cause) not in _TRANSITIONS:
        raise RuntimeError(f"A deployment that is {state.value} cannot change because {cause.value}.")
    return _TRANSITIONS[state, cause]
