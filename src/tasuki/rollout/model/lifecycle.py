"""A switch's admin state, and the only ways in which it may change.

New routes cross only switches that are in service. Every way from there to a state in which the switch may
drop packets needs proof that the switch is empty: its own report after a drain, or that it has restarted.
"""

import enum


class AdminState(enum.Enum):
    IN_SERVICE = "in_service"
    DRAINING = "draining"
    REPROGRAMMING = "reprogramming"
    DRAINED = "drained"


class Cause(enum.Enum):
    CLAIMED = "every deployment that crosses it has new routes that avoid it"
    RELEASED = "nothing needs it out of service any more"
    NEEDED = "traffic cannot do without it after all"
    EMPTY_FOR_LOADING = "it is proved empty, and lacks a segment or holds only retired ones"
    EMPTY_FOR_MAINTENANCE = "it is proved empty, and is under maintenance"
    EMPTY_FOR_RESTART = "no generation is left on it, and its process is to be replaced"
    EMPTY_AFTER_RESTART = "it has restarted, and lacks a segment"
    LOADING_ENDED = "it has loaded its pipeline, refused it, or restarted"


_TRANSITIONS = {
    (AdminState.IN_SERVICE, Cause.CLAIMED): AdminState.DRAINING,
    (AdminState.DRAINING, Cause.RELEASED): AdminState.IN_SERVICE,
    (AdminState.DRAINING, Cause.NEEDED): AdminState.IN_SERVICE,
    (AdminState.DRAINING, Cause.EMPTY_FOR_LOADING): AdminState.REPROGRAMMING,
    (AdminState.DRAINING, Cause.EMPTY_FOR_MAINTENANCE): AdminState.DRAINED,
    (AdminState.DRAINING, Cause.EMPTY_FOR_RESTART): AdminState.REPROGRAMMING,
    (AdminState.IN_SERVICE, Cause.EMPTY_AFTER_RESTART): AdminState.REPROGRAMMING,
    (AdminState.DRAINING, Cause.EMPTY_AFTER_RESTART): AdminState.REPROGRAMMING,
    # The switch is still empty, so if it lacks yet another segment it is loaded again without a second drain.
    (AdminState.REPROGRAMMING, Cause.LOADING_ENDED): AdminState.DRAINING,
    # The switch fell silent while it was loading.
    (AdminState.REPROGRAMMING, Cause.EMPTY_FOR_MAINTENANCE): AdminState.DRAINED,
    (AdminState.DRAINED, Cause.EMPTY_FOR_LOADING): AdminState.REPROGRAMMING,
    (AdminState.DRAINED, Cause.RELEASED): AdminState.IN_SERVICE,
}


def next_state(state: AdminState, cause: Cause) -> AdminState:
    """Look up a transition. A transition that is not in the table is a bug, and nothing of it is saved."""
    if (state, cause) not in _TRANSITIONS:
        raise RuntimeError(f"A switch that is {state.value} cannot change on the grounds that {cause.value}.")
    return _TRANSITIONS[state, cause]
