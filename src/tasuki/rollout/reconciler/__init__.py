"""The leader as one state machine: an event goes in, and what to save, send, solve and answer comes out.

It does no I/O and has no clock. `control/leading/leader.py` drives it with sockets and a store, and the
simulator drives the same object with neither.

Its safety rests on one rule: **nobody hears of a state before it is durable.** One `Save` is under way at a
time, and nothing else is decided meanwhile. Only `Saved` puts that state in force, sends the nodes their
configs, and lets the requests in it be answered. So a new leader finds all that anyone was ever told.

The one exception is a change to nothing but the nodes' counts. No config depends on the counts, so they may
wait for a later save. Clients are shown the counts in `stored`, since a node may die with the leader.

Its liveness rests on another: **work is cut into pieces, and a call returns once its time slice is over.**
A piece is one request's decision, one deployment's share of a step, or a few nodes' configs. The caller's
thread also writes the heartbeat, so a busy leader keeps its term, and one that hangs in a piece loses it.

```
events      what goes in, and what comes out
machine     the order of work in a round: upkeep, procedures, and then decisions or a step
procedures  runs the generators that wait for workers, commits and conditions, and ends overdue requests
saving      from a decided state to the store, and only then to the nodes
```
"""

from tasuki.rollout.reconciler.events import (
    Answer,
    Asked,
    BlobsSaved,
    ChangeIntent,
    Done,
    DryRun,
    DryRunDrain,
    Fault,
    Input,
    Output,
    Planned,
    Refit,
    Reported,
    Request,
    Save,
    SaveBlobs,
    Saved,
    Send,
    Solve,
    Stop,
    Submit,
    Tick,
    Withdrawn,
)
from tasuki.rollout.reconciler.machine import Reconciler
from tasuki.rollout.reconciler.procedures import too_late

__all__ = [
    "Answer",
    "Asked",
    "BlobsSaved",
    "ChangeIntent",
    "Done",
    "DryRun",
    "DryRunDrain",
    "Fault",
    "Input",
    "Output",
    "Planned",
    "Reconciler",
    "Refit",
    "Reported",
    "Request",
    "Save",
    "SaveBlobs",
    "Saved",
    "Send",
    "Solve",
    "Stop",
    "Submit",
    "Tick",
    "Withdrawn",
    "too_late",
]
