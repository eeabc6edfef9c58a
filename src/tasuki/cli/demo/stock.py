"""The examples, as they must be for stock switches."""

import json
import shutil
from pathlib import Path

from tasuki import p4
from tasuki.cluster.stock_lab import with_stock_switches
from tasuki.fabric import Fabric, dump_fabric, load_fabric

_SHARE_OF_THE_DEMAND = 0.03
"""BMv2 takes some hundred microseconds for a packet, on each switch that it crosses."""


def for_a_lab(
    workload: Path, folder: Path, share_of_the_demand: float = _SHARE_OF_THE_DEMAND
) -> tuple[Path, Fabric]:
    """Copy a workload to `folder`, with stock switches, less demand, and one copy of registers."""
    shutil.copytree(workload, folder)
    fabric = with_stock_switches(load_fabric((folder / "fabric.json").read_bytes()), folder)
    (folder / "fabric.json").write_bytes(dump_fabric(fabric))
    for file in (*folder.glob("deployments/*.json"), *folder.glob("edits/*.json")):
        keys = json.loads(file.read_bytes()) | {"stock": True}
        arrays = p4.load_program((file.parent / keys["program"]).read_bytes()).arrays.values()
        if any(array.kind == "register" for array in arrays):
            keys["copies"] = 1
        for demand in keys.get("demand", ()):
            demand["pps"] *= share_of_the_demand
        file.write_text(json.dumps(keys))
    return folder, fabric
