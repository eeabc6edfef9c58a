"""The steps that bring a store of schema 5 up to schema 6. `schema.py` says when a change needs one.

Each step is a function of its own, which changes the tables in place. It sees plain dictionaries, in which a
field that has its default may be missing.
"""

from collections.abc import Callable
from typing import Any

Tables = dict[str, dict[str, Any]]
"""Each table's records, by key."""


def _keep_the_sound_splits(tables: Tables) -> None:
    """Spare compiler 2's splits from being made again, unless they have assertions or a sharded meter."""
    for release in tables["releases"].values():
        build = release["build"]
        cut = [name for names in build.get("sharding", {}).values() for name in names]
        has_sharded_meter = any(name.startswith("tasuki.meter_") for name in cut)
        has_assertions = any(each["code"] == "assertions" for each in build["chain"].get("warnings", ()))
        if build["compiler"] == 2 and not (has_sharded_meter or has_assertions):
            build["compiler"] = 3


def _drop_votes_and_learners(tables: Tables) -> None:
    """Make a plain relay of each arbiter, which named no cells, and forget the holders of abandoned routes.

    No node holds these routes after an upgrade.
    """
    for generation in tables["generations"].values():
        for action, *_ in (
            entry for of_node in generation["routing"]["entries"].values() for entry in of_node
        ):
            if action[0] == "Arbiter":
                action[:] = ["Forward"]
        for kept in generation.get("keepers", {}).values():
            kept[:] = [replicas for replicas in kept if not replicas.pop("is_a_learner", False)]
            for replicas in kept:
                replicas.pop("is_awaited", None)


def _note_committed_clearings(tables: Tables) -> None:
    """A clearing that is rolling out was committed. One that a pause holds back is taken to be only saved."""
    epochs = {serial: each["build"].get("counter_epoch", 0) for serial, each in tables["releases"].items()}
    for deployment in tables["deployments"].values():
        epoch = epochs.get(str(deployment.get("target")), 0)
        if epoch > deployment.get("counter_epoch", 0) and not deployment.get("paused"):
            deployment["committed_epoch"] = epoch


def _doubt_estimated_losses(tables: Tables) -> None:
    """Call all of `switch_failure` of unknown fate where it may hold estimates, which were not kept apart."""
    for totals in tables["totals"].values():
        counts = totals.get("counts", {})
        has_estimates = any(map(totals.get, ("count_gaps", "overestimate", "unsettled")))
        if unknown := counts.get("switch_failure" if has_estimates else "unread_trains"):
            counts["unknown_fate"] = unknown
    for tally in tables["tallies"].values():
        for counts in tally.get("counts", {}).values():
            if unknown := counts.get("unread_trains"):
                counts["unknown_fate"] = unknown


def _forget_sweeps(tables: Tables) -> None:
    """A negative sweep only found packets, and would now drop them."""
    for node in tables["nodes"].values():
        node.pop("sweeps", None)


STEPS_TO_6: list[Callable[[Tables], None]] = [
    _keep_the_sound_splits,
    _drop_votes_and_learners,
    _note_committed_clearings,
    _doubt_estimated_losses,
    _forget_sweeps,
]
"""They run in this order."""
