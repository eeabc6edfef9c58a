"""The steps that bring a store of schema 6 up to schema 7. `steps_to_6.py` says what a step sees."""

from collections.abc import Callable

from tasuki.control.persistence.steps_to_6 import Tables


def _make_snapshots(tables: Tables) -> None:
    """Make a snapshot of each register's pages. Pages had a term, and ranked below its every copy."""
    saved, tables["saved_cells"] = tables["saved_cells"], {}
    for register, pages in saved.items():
        if pages:
            term, marks = [*pages[0][6:], (0, 0)][0], b"".join(pages[0][7:])
            stamp = max([0, 0, 1], [*term, -1])
            tables["saved_cells"][register] = {
                "stamp": stamp,
                "pages": [p[:6] for p in pages],
                "marks": marks,
            }


def _make_keepers_of_disks(tables: Tables) -> None:
    """Make keepers of the nodes whose disks have the best copy of a register that the store lacks."""
    for generation in tables["generations"].values():
        for register, stamps in generation.pop("left_on", {}).items():
            best = max(stamps.values())
            nodes = sorted(node for node, stamp in stamps.items() if stamp == best)
            kept = generation.setdefault("keepers", {}).setdefault(register, [])
            kept.append({"switches": nodes[:2], "generation": best[0], "vote": {"is_final": True}})
        generation.pop("stored_whole", None)
        generation.pop("restore_serial", None)
    for deployment in tables["deployments"].values():
        deployment.pop("started_s", None)


STEPS_TO_7: list[Callable[[Tables], None]] = [
    _make_snapshots,
    _make_keepers_of_disks,
]
