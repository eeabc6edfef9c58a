"""Writes a plan's programs for stock switches."""

from collections.abc import Iterable
from pathlib import Path

import msgspec
from google.protobuf import text_format

from tasuki import p4, stock
from tasuki.errors import UnsupportedError
from tasuki.offline.plan import WorkloadPlan

LINKED_FOLDER = "_linked"
"""No deployment's name begins with an underscore."""


def write_linked(plan: WorkloadPlan, switches: Iterable[str], folder: Path) -> dict[str, str]:
    """Write a program and a P4Info for each switch, and last `linked.json`, which gives the segments' slots.

    A deployment that cannot be linked is left out of every switch. Returns the reasons, by deployment.
    """
    held: dict[str, dict[str, p4.Program]] = {switch: {} for switch in switches}
    refusals = {}
    for deployment in plan.deployments:
        name = deployment.chain.name
        segments = [p4.load_segment(each.program) for each in deployment.compiled.split.segments]
        try:
            stock.require_linkable(name, *segments)
        except UnsupportedError as error:
            refusals[name] = str(error)
            continue
        for index, copies in enumerate(deployment.placement.copies):
            for copy in copies:
                held[copy.switch][f"{name}/{index}"] = segments[index]
    (out := folder / LINKED_FOLDER).mkdir(exist_ok=True)
    slots = {}
    for switch, own in held.items():
        linked = stock.link(own)
        (out / f"{switch}.bmv2.json").write_bytes(linked.dump())
        (out / f"{switch}.p4info.txtpb").write_text(
            text_format.MessageToString(stock.p4info_of(linked.program))
        )
        slots[switch] = {segment: slot.number for segment, slot in linked.segments.items()}
    (out / "linked.json").write_bytes(msgspec.json.encode({"slots": slots, "refused": refusals}))
    return refusals
